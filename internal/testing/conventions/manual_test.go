package conventions

import (
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	manualRoots = []string{"README.md", "docs"}

	linkPattern        = regexp.MustCompile(`\]\(([^():#]*)(?:#([^()]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern    = regexp.MustCompile("`([^`]+)`")
	wordPattern        = regexp.MustCompile(`\w+`)
	flagPattern        = regexp.MustCompile(`(?:^|[\s\["])--([a-z][\w-]*)`)
	// referencePattern matches the pages and packages that text names by their path.
	referencePattern = regexp.MustCompile(`(?:^|[^\w-])((?:docs|journal)(?:/[\w-]+)+\.md|internal(?:/\w+)+(?:\.(?:go|sql))?)\b`)
	// namePattern matches settings, variables, metrics and tests.
	namePattern   = regexp.MustCompile(`^(?:[a-z0-9]+(?:_[a-z0-9]+)+|PGLAND_\w+|Test[A-Z]\w+)$`)
	metricPattern = regexp.MustCompile(`\bpgland_\w+`)
)

// exemptNames are in the manual but not in the source: placeholders, and the
// settings and flags of other programs.
var exemptNames = strings.Fields(`
	PGLAND_DESTINATION_NAME_PASSWORD PGLAND_DESTINATION_NAME_SECRET PGLAND_DESTINATION_NAME_URL PGLAND_NOTIFICATIONS_NAME_SECRET PGLAND_NOTIFICATIONS_NAME_URL
	ignore_startup_parameters max_standby_streaming_delay pg_background tcp_user_timeout
	--exit-on-error --help --roles-only --single-transaction`)

func TestLinksHaveTargets(t *testing.T) {
	t.Parallel()
	pages := readFiles(t, append([]string{"journal"}, manualRoots...), ".md")
	for page, content := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(content, ""), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			if _, err := fs.Stat(repository, target); err != nil || (anchor != "" && !slices.Contains(listAnchors(pages[target]), anchor)) {
				t.Errorf("%s: the link %s has no target", page, link[0])
			}
		}
	}
}

func listAnchors(content string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(content, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestNamedPathsExist(t *testing.T) {
	t.Parallel()
	for filePath, content := range readFiles(t, slices.Concat(manualRoots, sourceDirectories), ".md", ".go", ".sql", ".sh") {
		for _, reference := range referencePattern.FindAllStringSubmatch(content, -1) {
			_, err := fs.Stat(repository, reference[1])
			assert.NoError(t, err, filePath)
		}
	}
}

func TestIndexLinksToEveryPage(t *testing.T) {
	t.Parallel()
	pages := readFiles(t, manualRoots, ".md")
	for page := range pages {
		isLinked := strings.Contains(pages["docs/README.md"], "("+strings.TrimPrefix(page, "docs/")+")")
		assert.True(t, isLinked || path.Base(page) == "README.md", "docs/README.md has no link to %s", page)
	}
}

// readSource returns the text of all source files except this package's and the manual.
func readSource(t *testing.T, extensions ...string) string {
	t.Helper()
	files := readFiles(t, sourceDirectories, extensions...)
	maps.DeleteFunc(files, func(filePath, _ string) bool {
		return path.Dir(filePath) == "internal/testing/conventions" || strings.HasPrefix(filePath, "docs/")
	})
	return strings.Join(slices.Collect(maps.Values(files)), "\n")
}

func TestDocumentedFlagsAndNamesAreInTheSource(t *testing.T) {
	t.Parallel()
	source := readSource(t)
	isKnown := map[string]bool{}
	for _, word := range append(wordPattern.FindAllString(source, -1), exemptNames...) {
		isKnown[word] = true
	}
	for page, content := range readFiles(t, manualRoots, ".md") {
		spans := codeSpanPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(content, ""), -1)
		var commands []string
		for _, span := range spans {
			commands = append(commands, span[1])
			if name, _, _ := strings.Cut(span[1], "{"); namePattern.MatchString(name) && !isKnown[name] {
				t.Errorf("%s: the source has no %s", page, name)
			}
		}
		for line := range strings.Lines(strings.Join(codeBlockPattern.FindAllString(content, -1), "\n")) {
			if strings.Contains(line, "pgland ") || strings.Contains(line, "pgland-bench ") {
				commands = append(commands, line)
			}
		}
		for _, flag := range flagPattern.FindAllStringSubmatch(strings.Join(commands, "\n"), -1) {
			if !strings.Contains(source, `"`+flag[1]+`", `) && !isKnown["--"+flag[1]] {
				t.Errorf("%s: no command has the flag --%s", page, flag[1])
			}
		}
	}
}

func TestEveryMetricIsDocumented(t *testing.T) {
	t.Parallel()
	const page = "docs/operations/monitoring.md"
	documented := metricPattern.FindAllString(readFiles(t, []string{page})[page], -1)
	for filePath, content := range readFiles(t, sourceDirectories, ".go") {
		if path.Base(filePath) == "metrics.go" {
			assert.Subset(t, documented, metricPattern.FindAllString(content, -1), filePath)
		}
	}
}

func TestAlertsUseExistingMetrics(t *testing.T) {
	t.Parallel()
	const rulesPath = "packaging/prometheus/alerts.yml"
	source := readSource(t, ".go")
	for _, metric := range metricPattern.FindAllString(readFiles(t, []string{rulesPath})[rulesPath], -1) {
		name := strings.TrimSuffix(strings.TrimSuffix(metric, "_bucket"), "_count")
		if !strings.Contains(source, `"`+name+`"`) {
			t.Errorf("%s: the source has no metric %s", rulesPath, metric)
		}
	}
}
