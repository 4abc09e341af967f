package primary

import (
	"slices"
	"strconv"
	"strings"
)

// standbyNames is a parsed value of synchronous_standby_names.
type standbyNames struct {
	// requiredCount is the number of standbys that a commit waits for.
	requiredCount int
	// names is in lower case, as PostgreSQL ignores case, without duplicates.
	names []string
}

// parseStandbyNames parses "a, b", "N (a, b)", "FIRST N (a, b)" and
// "ANY N (a, b)". PostgreSQL has already validated the syntax.
func parseStandbyNames(setting string) standbyNames {
	var parsed standbyNames
	var tokens []string
	var token strings.Builder
	endToken := func() {
		if token.Len() > 0 {
			tokens = append(tokens, strings.ToLower(token.String()))
			token.Reset()
		}
	}
	isQuoted := false
	for index := 0; index < len(setting); index++ {
		switch character := setting[index]; {
		case isQuoted && strings.HasPrefix(setting[index:], `""`):
			token.WriteByte('"')
			index++
		case character == '"':
			isQuoted = !isQuoted
		case isQuoted || !strings.ContainsRune("(), \t\n\r\f\v", rune(character)):
			token.WriteByte(character)
		default:
			endToken()
			if character == '(' && len(tokens) > 0 {
				parsed.requiredCount, _ = strconv.Atoi(tokens[len(tokens)-1])
				tokens = nil
			}
		}
	}
	endToken()
	slices.Sort(tokens)
	parsed.names = slices.Compact(tokens)
	if len(parsed.names) > 0 {
		parsed.requiredCount = max(parsed.requiredCount, 1)
	}
	return parsed
}
