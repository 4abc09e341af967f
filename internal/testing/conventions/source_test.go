package conventions

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePath = "github.com/pgland/pgland/"

// interfaceMethods are called only by libraries, through their interfaces.
var interfaceMethods = []string{
	"ContentType", "Logout", "MarshalJSON", "MarshalText", "Resolve", "TypeMap", "UnmarshalJSON", "UnmarshalTOML", "Unwrap",
	"Forget", "GetAttr", "Mknod", "OpenDir", "Rmdir", "SetAttr",
}

func parseGoFiles(t *testing.T) map[string]*ast.File {
	t.Helper()
	files := map[string]*ast.File{}
	for filePath, content := range readFiles(t, sourceDirectories, ".go") {
		file, err := parser.ParseFile(token.NewFileSet(), filePath, content, parser.SkipObjectResolution)
		require.NoError(t, err)
		files[filePath] = file
	}
	return files
}

// readPackageOrder returns the packages in the table of docs/design/architecture.md.
func readPackageOrder(t *testing.T) (names []string) {
	t.Helper()
	const page = "docs/design/architecture.md"
	_, section, _ := strings.Cut(readFiles(t, []string{page})[page], "\n## Packages\n")
	for line := range strings.Lines(section) {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			for _, match := range codeSpanPattern.FindAllStringSubmatch(cells[1], -1) {
				names = append(names, match[1])
			}
		}
	}
	return names
}

// findPackageIndex returns the index in order of a package or of its nearest
// listed parent, or -1.
func findPackageIndex(order []string, directory string) int {
	for name := strings.TrimPrefix(directory, "internal/"); name != "."; name = path.Dir(name) {
		if index := slices.Index(order, name); index >= 0 {
			return index
		}
	}
	return -1
}

func TestImportsFollowTheDocumentedOrder(t *testing.T) {
	t.Parallel()
	order := readPackageOrder(t)
	unusedNames := slices.Clone(order)
	for filePath, file := range parseGoFiles(t) {
		directory := path.Dir(filePath)
		if strings.HasSuffix(filePath, "_test.go") || strings.HasSuffix(directory, "test") || file.Name.Name == "conventions" {
			continue
		}
		index := findPackageIndex(order, directory)
		if !assert.GreaterOrEqual(t, index, 0, "docs/design/architecture.md does not list %s", directory) {
			continue
		}
		unusedNames = slices.DeleteFunc(unusedNames, func(name string) bool { return name == order[index] })
		for _, spec := range file.Imports {
			importPath, _ := strconv.Unquote(spec.Path.Value)
			if imported, isOwn := strings.CutPrefix(importPath, modulePath); isOwn && findPackageIndex(order, imported) < index {
				t.Errorf("%s imports %s, which docs/design/architecture.md does not list after %s", filePath, imported, order[index])
			}
		}
	}
	assert.Empty(t, unusedNames, "docs/design/architecture.md lists packages that do not exist")
}

// The linter finds only unexported declarations that are unused. This test compares
// names, so it misses a declaration whose name is also used for something else.
func TestExportedDeclarationsAreUsed(t *testing.T) {
	t.Parallel()
	pathByName, useCounts := map[string]string{}, map[string]int{}
	for filePath, file := range parseGoFiles(t) {
		addDeclaration := func(name *ast.Ident) {
			useCounts[name.Name]--
			if name.IsExported() && strings.HasPrefix(filePath, "internal/") && !strings.HasSuffix(filePath, "_test.go") {
				pathByName[name.Name] = filePath
			}
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.Ident:
				useCounts[node.Name]++
			case *ast.FuncDecl:
				addDeclaration(node.Name)
			case *ast.TypeSpec:
				addDeclaration(node.Name)
			case *ast.ValueSpec:
				for _, name := range node.Names {
					addDeclaration(name)
				}
			}
			return true
		})
	}
	for name, filePath := range pathByName {
		if useCounts[name] == 0 && !slices.Contains(interfaceMethods, name) {
			t.Errorf("%s: %s is never used", filePath, name)
		}
	}
}

func TestMigrationsStartWithTheirVersion(t *testing.T) {
	t.Parallel()
	for index, filePath := range slices.Sorted(maps.Keys(readFiles(t, []string{"internal/cluster/install/migrations"}))) {
		assert.Regexp(t, fmt.Sprintf("^%04d_", index+19), path.Base(filePath))
	}
}
