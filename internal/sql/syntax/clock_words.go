package syntax

import (
	"slices"
	"strings"
	"unicode"
)

// HasClockWord reports whether the input function of a date or time type can replace a word of text by the time of parsing.
func HasClockWord(text string) bool {
	words := strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !unicode.IsLetter(character) })
	return slices.ContainsFunc(words, func(word string) bool {
		return slices.Contains([]string{"now", "today", "tomorrow", "yesterday"}, word)
	})
}
