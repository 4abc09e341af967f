package overwrite

// This file shows that a value of a key such as lower(email), or of the type citext, collides with no listed row.

import (
	"slices"
	"strings"
	"unicode"
)

// canFoldKey reports whether rows can collide in key only if their results of hashFoldedValues are equal.
func canFoldKey(root *table, key insertedKey, inserts InsertAnalysis) bool {
	hasKnownEquality := matchesAll(key.columns, func(keyColumn column) bool {
		definition := root.Columns[keyColumn.index]
		return definition.IsDeterministic && (keyColumn.class != "" || definition.OutputFunction == "citextout")
	})
	return !key.isExact && hasKnownEquality &&
		(!key.hasCustomEquality || slices.Contains(inserts.LowerCaseKeys, FormatColumnList(key.listColumnNames())))
}

// hashFoldedValues is hashValues for the texts after foldRune. Its results differ from those of hashValues.
func (k *insertedKey) hashFoldedValues(values []value) uint64 {
	folded := slices.Clone(values)
	for position, keyColumn := range k.columns {
		if !keyColumn.class.IsOrdered() {
			folded[position].text = strings.Map(foldRune, folded[position].text)
		}
	}
	hash, _ := k.hashValues(folded)
	return ^hash
}

// foldRune gives equal results for two texts that lower() makes equal in any locale. It omits the characters whose case depends on that.
func foldRune(character rune) rune {
	switch {
	case character <= unicode.MaxASCII:
		return unicode.ToLower(character)
	case character == '\u212a': // The Kelvin sign
		return 'k'
	case strings.ContainsRune("İıÌìÍíĨĩ", character): // Turkish or Lithuanian rules turn one of each pair into an ASCII letter.
		return 'i'
	}
	return -1
}
