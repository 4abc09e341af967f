package seal

import (
	"bytes"
	"slices"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

// KeyList holds distinct keys in about 20 bytes each. They are sorted by length and then
// by text, so neighbours in the list are usually neighbours in an index.
type KeyList struct {
	// data has the encoded tuples, and spans their offsets.
	data  []byte
	spans []keySpan
}

type keySpan struct{ start, end uint32 }

func (l *KeyList) add(key changefeed.Tuple) {
	start := len(l.data)
	l.data = appendTuple(l.data, key)
	l.spans = append(l.spans, keySpan{uint32(start), uint32(len(l.data))})
}

func (l *KeyList) removeDuplicates() {
	compareKeys := func(left, right keySpan) int {
		return bytes.Compare(l.data[left.start:left.end], l.data[right.start:right.end])
	}
	slices.SortFunc(l.spans, compareKeys)
	l.spans = slices.CompactFunc(l.spans, func(left, right keySpan) bool { return compareKeys(left, right) == 0 })
}

// CountKeys returns the length of the list.
func (l *KeyList) CountKeys() int { return len(l.spans) }

// DecodeKeys returns at most maxCount keys from firstIndex on. A nil value is NULL.
func (l *KeyList) DecodeKeys(firstIndex, maxCount int) [][]*string {
	keys := make([][]*string, min(maxCount, len(l.spans)-firstIndex))
	var tuple changefeed.Tuple
	for index := range keys {
		reader := chunkReader{data: l.data[l.spans[firstIndex+index].start:]}
		for _, value := range reader.readTuple(&tuple) {
			keys[index] = append(keys[index], copyText(value))
		}
	}
	return keys
}
