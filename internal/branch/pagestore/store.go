// Package pagestore is a copy-on-write file system in user space, for clones of
// a PostgreSQL data directory. A clone takes time in proportion to the number of
// files, whatever their size and fragmentation, and writes nothing.
//
//	PostgreSQL --> kernel's cache --FUSE--> volume: inodes and page maps (memory)
//	                                          | addresses
//	                                        page pool: files of fixed-size slots (disk)
//
// The store runs in a child process, which [Start] creates and a [Client]
// controls. A process that served its own file system could deadlock in fork or
// at its exit. The mount is attached nowhere, so it ends with that process.
//
// Invariants:
//
//  1. A page is never changed. Its space is reused only after its last reference,
//     and a read in progress holds one.
//  2. A manifest on disk holds references to its pages, which were synced before
//     it. A volume without a manifest ends with the process.
//  3. The kernel can drop the error of a cached write. A volume in which a write
//     has failed therefore refuses every later read, write and clone.
//  4. Each read verifies a checksum, and a damaged page fails all volumes.
package pagestore

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"syscall"
)

// attributes is the metadata of an inode.
type attributes struct {
	Mode, UserID, GroupID uint32
	Size                  int64
	// ModifiedAt is in seconds since 1970.
	ModifiedAt uint64
}

// inode is a file, directory, symbolic link or socket. It has one name at most.
type inode struct {
	attributes
	id uint64
	// volume is nil for the directories above the volumes.
	volume   *volume
	pages    pageMap
	children map[string]*inode
	// linkTarget is in no clone or manifest.
	linkTarget string
	// listing caches the names of children, ordered by their IDs.
	listing []string
	// An unlinked inode keeps its pages until the kernel has no reference to it.
	lookupCount uint64
	isUnlinked  bool
}

// volume is a directory tree that can be cloned.
type volume struct {
	root *inode
	// isSeed is true until the first clone of a volume that was created empty. Its
	// pages are compressed, because most pages of a base backup never change.
	isSeed bool
	// err is set after a failed read or write, or the removal.
	err error
	// durableCopy holds the references of the volume's manifest.
	durableCopy *inode
	writeCounts WriteCounts
}

// store holds the volumes. Its mutex guards all inodes, volumes and nodes.
type store struct {
	pool *pagePool
	// syncMutex orders the creation and the deletion of manifests.
	syncMutex sync.Mutex

	mutex  sync.Mutex
	lastID uint64
	// parent is the directory whose children are the volumes' roots.
	parent *inode
}

func (s *store) newInode(owner *volume, initial attributes) *inode {
	s.lastID++
	created := &inode{attributes: initial, id: s.lastID, volume: owner}
	if initial.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		created.children = map[string]*inode{}
	}
	return created
}

// setChild removes the name if child is nil.
func (i *inode) setChild(name string, child *inode) {
	if i.children[name], i.listing = child, nil; child == nil {
		delete(i.children, name)
	}
}

// visitTree calls visit for i, whose path is name, and then for its descendants.
func (i *inode) visitTree(name string, visit func(name string, visited *inode)) {
	visit(name, i)
	for childName, child := range i.children {
		child.visitTree(path.Join(name, childName), visit)
	}
}

func (s *store) copyTree(source *inode, owner *volume) *inode {
	copied := s.newInode(owner, source.attributes)
	copied.pages = source.pages.copyMap()
	for name, child := range source.children {
		copied.children[name] = s.copyTree(child, owner)
	}
	return copied
}

func (s *store) releaseTree(root *inode) {
	root.pages.releasePages(s.pool)
	root.isUnlinked = true
	for _, child := range root.children {
		s.releaseTree(child)
	}
}

// findVolume requires the mutex.
func (s *store) findVolume(name string) (*volume, error) {
	root := s.parent.children[name]
	if root == nil {
		return nil, fmt.Errorf("volume %s: %w", name, fs.ErrNotExist)
	}
	return root.volume, root.volume.err
}

// createVolume makes a clone of the volume sourceName, or an empty volume if that is empty.
func (s *store) createVolume(name, sourceName string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.parent.children[name] != nil {
		return fmt.Errorf("volume %s: %w", name, fs.ErrExist)
	}
	created := &volume{isSeed: sourceName == ""}
	if created.isSeed {
		created.root = s.newInode(created, getDirectoryAttributes(0o700))
	} else {
		source, err := s.findVolume(sourceName)
		if err != nil {
			return err
		}
		created.root, source.isSeed = s.copyTree(source.root, created), false
	}
	s.parent.setChild(name, created.root)
	return nil
}

func getDirectoryAttributes(permissions uint32) attributes {
	return attributes{Mode: syscall.S_IFDIR | permissions, UserID: uint32(syscall.Geteuid()), GroupID: uint32(syscall.Getegid())}
}

// removeVolume does nothing if the volume does not exist.
func (s *store) removeVolume(name string) error {
	s.mutex.Lock()
	removed, _ := s.findVolume(name)
	if removed == nil {
		s.mutex.Unlock()
		return nil
	}
	removed.err = fmt.Errorf("volume %s was removed: %w", name, syscall.ESTALE)
	s.parent.setChild(name, nil)
	s.releaseTree(removed.root)
	hasManifest := removed.durableCopy != nil
	s.mutex.Unlock()
	if !hasManifest {
		return nil
	}
	return s.removeManifest(name, removed)
}

// pinPages returns count addresses of file from firstIndex. The caller releases them.
func (s *store) pinPages(file *inode, firstIndex int64, count int) (pages []address, isSeed bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.volume.err != nil {
		return nil, false, file.volume.err
	}
	pages = make([]address, count)
	for index := range pages {
		pages[index] = file.pages.getPage(firstIndex + int64(index))
	}
	s.pool.retain(pages...)
	return pages, file.volume.isSeed, nil
}

func countPages(byteCount int64) int64 { return (byteCount + pageSize - 1) / pageSize }

// readFile fills buffer with the bytes of file from offset. Those beyond its end are zero.
func (s *store) readFile(file *inode, buffer []byte, offset int64) error {
	pages, _, err := s.pinPages(file, offset/pageSize, int(countPages(offset%pageSize+int64(len(buffer)))))
	if err != nil {
		return err
	}
	defer s.pool.release(pages...)
	start := offset % pageSize
	for _, page := range pages {
		if start == 0 && len(buffer) >= pageSize {
			err, buffer = s.pool.read(buffer[:pageSize], page), buffer[pageSize:]
		} else {
			content := make([]byte, pageSize)
			err = s.pool.read(content, page)
			buffer, start = buffer[copy(buffer, content[start:]):], 0
		}
		if err != nil {
			s.failVolumes(err)
			return err
		}
	}
	return nil
}

// failVolumes fails every volume, because any of them can share a damaged page.
func (s *store) failVolumes(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, root := range s.parent.children {
		root.volume.err = cmp.Or(root.volume.err, cause)
	}
}

func (s *store) writeFile(file *inode, data []byte, offset int64) error {
	for len(data) > 0 {
		part := data[:min(int64(len(data)), pageSize-offset%pageSize)]
		isWritten, err := s.tryWritePage(file, part, offset)
		if err != nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			file.volume.err = cmp.Or(file.volume.err, fmt.Errorf("a write to the volume has failed: %w", err))
			return err
		}
		if isWritten {
			data, offset = data[len(part):], offset+int64(len(part))
		}
	}
	return nil
}

// tryWritePage writes part, which lies within one page. It returns false if
// another write, to another part of that page, came first.
func (s *store) tryWritePage(file *inode, part []byte, offset int64) (bool, error) {
	index, content := offset/pageSize, part
	previous, isSeed, err := s.pinPages(file, index, 1)
	if err != nil {
		return false, err
	}
	defer s.pool.release(previous...)
	if len(part) < pageSize {
		content = make([]byte, pageSize)
		if err := s.pool.read(content, previous[0]); err != nil {
			return false, err
		}
		copy(content[offset%pageSize:], part)
	}
	page, err := s.pool.write(content, isSeed)
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.volume.err != nil || file.pages.getPage(index) != previous[0] {
		s.pool.release(page)
		return false, file.volume.err
	}
	file.pages.setPage(s.pool, index, page)
	file.volume.writeCounts.Total++
	if s.pool.hasOneReference(previous[0]) { // Only this call's pin remains, so no clone has the page.
		file.volume.writeCounts.Rewrites++
	}
	file.Size = max(file.Size, offset+int64(len(part)))
	return true, nil
}

// truncateFile sets the size of file. The kernel sends no write for the file meanwhile.
func (s *store) truncateFile(file *inode, size int64) error {
	s.mutex.Lock()
	tailLength := min(file.Size, countPages(size)*pageSize) - size
	s.mutex.Unlock()
	if tailLength > 0 {
		if err := s.writeFile(file, zeroPage[:tailLength], size); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if size == 0 {
		file.pages.releasePages(s.pool)
	}
	for index := countPages(size); index < countPages(file.Size); index++ {
		file.pages.setPage(s.pool, index, 0)
	}
	file.Size = size
	return nil
}
