package pagestore

import "slices"

const (
	fanOutBits = 6
	fanOut     = 1 << fanOutBits
)

// node is a node of a radix tree. It is immutable while more than one parent or
// pageMap refers to it. A leaf holds one reference to each of its pages.
type node struct {
	referenceCount int
	children       []*node
	pages          []address
}

// pageMap maps the page indexes of one file to addresses. Copies share their
// nodes, so a copy takes constant time and a change copies one path.
type pageMap struct {
	root *node
	// height is the number of levels above the leaves.
	height int
}

func (m *pageMap) coversIndex(index int64) bool { return index>>(fanOutBits*(m.height+1)) == 0 }

func (m *pageMap) getPage(index int64) address {
	current := m.root
	for level := m.height; level > 0 && current != nil; level-- {
		current = current.children[index>>(fanOutBits*level)%fanOut]
	}
	if current == nil || !m.coversIndex(index) {
		return 0
	}
	return current.pages[index%fanOut]
}

// setPage takes over the caller's reference to page.
func (m *pageMap) setPage(pool *pagePool, index int64, page address) {
	if page == 0 && m.getPage(index) == 0 {
		return
	}
	for ; !m.coversIndex(index); m.height++ {
		children := make([]*node, fanOut)
		children[0] = m.root
		m.root = &node{referenceCount: 1, children: children}
	}
	link := &m.root
	for level := m.height; ; level-- {
		*link = makeExclusive(pool, *link, level)
		if level == 0 {
			break
		}
		link = &(*link).children[index>>(fanOutBits*level)%fanOut]
	}
	pool.release((*link).pages[index%fanOut])
	(*link).pages[index%fanOut] = page
}

// makeExclusive exchanges a reference to shared, which may be nil, for the only
// reference to an equal node.
func makeExclusive(pool *pagePool, shared *node, level int) *node {
	switch {
	case shared == nil && level == 0:
		return &node{referenceCount: 1, pages: make([]address, fanOut)}
	case shared == nil:
		return &node{referenceCount: 1, children: make([]*node, fanOut)}
	case shared.referenceCount == 1:
		return shared
	}
	shared.referenceCount--
	pool.retain(shared.pages...)
	for _, child := range shared.children {
		if child != nil {
			child.referenceCount++
		}
	}
	return &node{referenceCount: 1, children: slices.Clone(shared.children), pages: slices.Clone(shared.pages)}
}

func (m *pageMap) copyMap() pageMap {
	if m.root != nil {
		m.root.referenceCount++
	}
	return *m
}

func (m *pageMap) releasePages(pool *pagePool) {
	releaseNode(pool, m.root)
	*m = pageMap{}
}

func releaseNode(pool *pagePool, released *node) {
	if released == nil {
		return
	}
	if released.referenceCount--; released.referenceCount == 0 {
		pool.release(released.pages...)
		for _, child := range slices.Backward(released.children) {
			releaseNode(pool, child)
		}
	}
}
