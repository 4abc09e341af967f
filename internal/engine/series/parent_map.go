package series

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
)

// parentMap has the series' key in each row of a joined table, by the hash of that row's identity.
// The change feed lacks the old value of a column outside the replica identity, and this map supplies it.
// It keeps the last key of a row that is deleted or gets a NULL, because that row can return with another.
type parentMap struct {
	seed maphash.Seed
	// entries has the rows of the stored chunks, and keyTexts their keys. It is sorted before the first call of findKey.
	entries  []parentEntry
	keyTexts [][]byte
	// changedKeys overrides entries.
	changedKeys map[uint64]string
}

// parentEntry has its key at keyTexts[chunkIndex][offset:], after the length.
type parentEntry struct {
	hash       uint64
	chunkIndex uint32
	offset     uint32
}

func newParentMap() *parentMap {
	return &parentMap{seed: maphash.MakeSeed(), changedKeys: map[uint64]string{}}
}

func (m *parentMap) addChunk(chunk rowChunk) {
	var text []byte
	for index, identity := range chunk.Identities {
		m.entries = append(m.entries, parentEntry{hash: maphash.String(m.seed, identity), chunkIndex: uint32(len(m.keyTexts)), offset: uint32(len(text))})
		text = append(binary.AppendUvarint(text, uint64(len(chunk.Keys[index]))), chunk.Keys[index]...)
	}
	m.keyTexts = append(m.keyTexts, text)
}

func (m *parentMap) sortEntries() {
	slices.SortFunc(m.entries, func(left, right parentEntry) int { return cmp.Compare(left.hash, right.hash) })
}

func (m *parentMap) findKey(identity string) (key string, isFound bool) {
	hash := maphash.String(m.seed, identity)
	key, isFound = m.changedKeys[hash]
	if isFound {
		return key, true
	}
	index, isFound := slices.BinarySearchFunc(m.entries, hash, func(entry parentEntry, hash uint64) int { return cmp.Compare(entry.hash, hash) })
	if !isFound {
		return "", false
	}
	text := m.keyTexts[m.entries[index].chunkIndex][m.entries[index].offset:]
	length, prefixLength := binary.Uvarint(text)
	return string(text[prefixLength:][:length]), true
}

func (m *parentMap) setKey(identity, key string) {
	m.changedKeys[maphash.String(m.seed, identity)] = key
}
