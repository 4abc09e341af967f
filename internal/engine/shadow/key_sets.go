package shadow

import (
	"maps"
	"slices"
	"sync"
)

// keySets has a set of keys for each table. It is safe for concurrent use.
type keySets struct {
	mutex sync.Mutex
	keys  map[uint32]map[string]bool
}

// addKeys returns the new size of the set of tableOID.
func (s *keySets) addKeys(tableOID uint32, keys []string) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keys == nil {
		s.keys = map[uint32]map[string]bool{}
	}
	for _, key := range keys {
		if s.keys[tableOID] == nil {
			s.keys[tableOID] = map[string]bool{}
		}
		s.keys[tableOID][key] = true
	}
	return len(s.keys[tableOID])
}

func (s *keySets) listKeys(tableOID uint32) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.keys[tableOID]))
}

func (s *keySets) removeAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = nil
}
