package overwrite

// This file compares JSON values by key, at any depth of objects. An array is one value.

import (
	"encoding/binary"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const keyHashBytes = 8

// absentKey is the value of a key that an object lacks, and of an SQL NULL.
type absentKey struct{}

// documentChange describes the keys that differ between two JSON values.
type documentChange struct {
	// keyHashes has a hash of the path and the old value of each.
	keyHashes []byte
	// replacesValue is false if all of them were absent.
	replacesValue bool
}

func compareDocuments(before, after value) (change documentChange) {
	change.addDifferences("", parseDocument(before), parseDocument(after))
	return change
}

func parseDocument(cell value) (document any) {
	if cell.isNull {
		return absentKey{}
	}
	decoder := json.NewDecoder(strings.NewReader(cell.text))
	decoder.UseNumber()
	if decoder.Decode(&document) != nil { // It is nested too deeply, or has escaped text.
		return []string{cell.text}
	}
	return document
}

func (c *documentChange) addDifferences(path string, before, after any) {
	oldObject, isOldObject := before.(map[string]any)
	newObject, isNewObject := after.(map[string]any)
	if !isOldObject || !isNewObject {
		if !reflect.DeepEqual(before, after) {
			c.addKey(path, before)
		}
		return
	}
	for key, oldValue := range oldObject {
		newValue, isKept := newObject[key]
		if !isKept {
			newValue = absentKey{}
		}
		c.addDifferences(path+strconv.Quote(key), oldValue, newValue)
	}
	for key := range newObject {
		if _, isOld := oldObject[key]; !isOld {
			c.addKey(path+strconv.Quote(key), absentKey{})
		}
	}
}

func (c *documentChange) addKey(path string, oldValue any) {
	if _, isAbsent := oldValue.(absentKey); !isAbsent {
		encoded, _ := json.Marshal(oldValue) //nolint:errchkjson // It was decoded from JSON.
		path += "=" + string(encoded)
		c.replacesValue = true
	}
	c.keyHashes = binary.BigEndian.AppendUint64(c.keyHashes, xxhash.Sum64String(path))
}

// isCoveredBy reports whether the rehearsal changed each key of c too, and found the same value there.
func (c *documentChange) isCoveredBy(rehearsedKeyHashes string) bool {
	return len(intersectKeyHashes(c.keyHashes, rehearsedKeyHashes)) == len(c.keyHashes)
}

// intersectKeyHashes returns those of keyHashes that otherKeyHashes has.
func intersectKeyHashes(keyHashes []byte, otherKeyHashes string) (shared []byte) {
	isOther := map[string]bool{}
	for hash := range slices.Chunk([]byte(otherKeyHashes), keyHashBytes) {
		isOther[string(hash)] = true
	}
	for hash := range slices.Chunk(keyHashes, keyHashBytes) {
		if isOther[string(hash)] {
			shared = append(shared, hash...)
		}
	}
	return shared
}
