package shadow

import (
	"slices"
	"sync"
)

// tableClaims gives each table to one landing at a time. A swap would invalidate another's copy of it.
type tableClaims struct {
	mutex        sync.Mutex
	claimedNames []string
}

// tryClaim claims all of tableNames, or none.
func (c *tableClaims) tryClaim(tableNames []string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(tableNames, func(name string) bool { return slices.Contains(c.claimedNames, name) }) {
		return false
	}
	c.claimedNames = append(c.claimedNames, tableNames...)
	return true
}

func (c *tableClaims) releaseClaim(tableNames []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.claimedNames = slices.DeleteFunc(c.claimedNames, func(name string) bool { return slices.Contains(tableNames, name) })
}
