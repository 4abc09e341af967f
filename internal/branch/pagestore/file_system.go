package pagestore

import (
	"cmp"
	"errors"
	"log"
	"maps"
	"slices"
	"sort"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// cacheTimeout is long, because a volume changes only through the kernel.
const cacheTimeout = 24 * time.Hour

// linkTargetPrefix limits links to the descriptors of the process that follows them.
const linkTargetPrefix = "/proc/self/fd/"

// fileSystem answers the kernel's requests for a store. It leaves open, flush,
// fsync and access unimplemented, so the kernel completes them by itself.
// Only the store's own user can create a link, so no other can make a volume lead outside.
// Permissions are not checked: only a process that was given a volume can reach it.
type fileSystem struct {
	fuse.RawFileSystem
	*store
	// inodes has each inode to which the kernel holds a reference.
	inodes map[uint64]*inode
}

// newFileSystem puts the volumes at the path of the store's directory within the
// mount. The working directory of a process in a volume then shows its store.
func newFileSystem(s *store) *fileSystem {
	root := s.parent
	for _, name := range slices.Backward(strings.Split(strings.Trim(s.pool.directory, "/"), "/")) {
		child := root
		root = s.newInode(nil, s.parent.attributes)
		root.setChild(name, child)
	}
	root.id = fuse.FUSE_ROOT_ID
	return &fileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), store: s, inodes: map[uint64]*inode{root.id: root}}
}

func convertError(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, _ := errors.AsType[syscall.Errno](err); errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.ESTALE {
		return fuse.Status(errno)
	}
	log.Print(err)
	return fuse.EIO
}

func (i *inode) fillAttributes(out *fuse.Attr) {
	*out = fuse.Attr{
		Ino: i.id, Mode: i.Mode, Owner: fuse.Owner{Uid: i.UserID, Gid: i.GroupID}, Nlink: 1,
		Size: uint64(i.Size), Blocks: uint64(i.Size+511) / 512, Blksize: pageSize,
		Atime: i.ModifiedAt, Mtime: i.ModifiedAt, Ctime: i.ModifiedAt,
	}
}

// fillEntry gives the kernel a reference to found.
func (f *fileSystem) fillEntry(found *inode, out *fuse.EntryOut) {
	found.lookupCount++
	f.inodes[found.id], out.NodeId = found, found.id
	found.fillAttributes(&out.Attr)
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
}

func (f *fileSystem) getInode(id uint64) (found *inode, size int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.inodes[id], f.inodes[id].Size
}

func (f *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch parent := f.inodes[in.NodeId]; {
	case parent.children[name] != nil:
		f.fillEntry(parent.children[name], out)
	case parent.volume == nil:
		return fuse.ENOENT // The kernel does not see the creation of a volume, so it must not cache this.
	default:
		out.SetEntryTimeout(cacheTimeout)
	}
	return fuse.OK
}

func (f *fileSystem) Forget(id, count uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if forgotten := f.inodes[id]; id != fuse.FUSE_ROOT_ID {
		if forgotten.lookupCount -= count; forgotten.lookupCount == 0 {
			delete(f.inodes, id)
			f.releaseIfUnreachable(forgotten)
		}
	}
}

func (f *fileSystem) releaseIfUnreachable(candidate *inode) {
	if candidate.isUnlinked && candidate.lookupCount == 0 {
		candidate.pages.releasePages(f.pool)
	}
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.inodes[in.NodeId].fillAttributes(&out.Attr)
	out.SetTimeout(cacheTimeout)
	return fuse.OK
}

func (f *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	changed, _ := f.getInode(in.NodeId)
	if size, isSet := in.GetSize(); isSet {
		if err := f.truncateFile(changed, int64(size)); err != nil {
			return convertError(err)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if mode, isSet := in.GetMode(); isSet {
		changed.Mode = changed.Mode&syscall.S_IFMT | mode
	}
	if userID, isSet := in.GetUID(); isSet {
		changed.UserID = userID
	}
	if groupID, isSet := in.GetGID(); isSet {
		changed.GroupID = groupID
	}
	if modifiedAt, isSet := in.GetMTime(); isSet {
		changed.ModifiedAt = uint64(modifiedAt.Unix())
	}
	changed.fillAttributes(&out.Attr)
	out.SetTimeout(cacheTimeout)
	return fuse.OK
}

func (f *fileSystem) addInode(in *fuse.InHeader, name string, mode uint32, linkTarget string, out *fuse.EntryOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	parent := f.inodes[in.NodeId]
	switch {
	case parent.volume == nil:
		return fuse.EPERM
	case parent.isUnlinked:
		return fuse.ENOENT
	case parent.children[name] != nil:
		return fuse.Status(syscall.EEXIST)
	}
	added := f.newInode(parent.volume, attributes{Mode: mode, UserID: in.Uid, GroupID: in.Gid, Size: int64(len(linkTarget)), ModifiedAt: uint64(time.Now().Unix())})
	added.linkTarget = linkTarget
	parent.setChild(name, added)
	f.fillEntry(added, out)
	return fuse.OK
}

// Mknod also creates regular files. Create would add a request for each close.
func (f *fileSystem) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.addInode(&in.InHeader, name, in.Mode, "", out)
}

func (f *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.addInode(&in.InHeader, name, syscall.S_IFDIR|in.Mode, "", out)
}

func (f *fileSystem) Symlink(_ <-chan struct{}, in *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	if int(in.Uid) != syscall.Geteuid() || !strings.HasPrefix(target, linkTargetPrefix) {
		return fuse.EPERM
	}
	return f.addInode(in, name, syscall.S_IFLNK|0o777, target, out)
}

func (f *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	link, _ := f.getInode(in.NodeId)
	return []byte(link.linkTarget), fuse.OK
}

// unlinkChild requires the mutex.
func (f *fileSystem) unlinkChild(parent *inode, name string) fuse.Status {
	child := parent.children[name]
	switch {
	case parent.volume == nil:
		return fuse.EPERM
	case child == nil:
		return fuse.ENOENT
	case len(child.children) > 0:
		return fuse.Status(syscall.ENOTEMPTY)
	}
	parent.setChild(name, nil)
	child.isUnlinked = true
	f.releaseIfUnreachable(child)
	return fuse.OK
}

func (f *fileSystem) Unlink(_ <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.unlinkChild(f.inodes[in.NodeId], name)
}

func (f *fileSystem) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(cancel, in, name)
}

func (f *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	oldParent, newParent := f.inodes[in.NodeId], f.inodes[in.Newdir]
	moved := oldParent.children[oldName]
	switch {
	case in.Flags != 0:
		return fuse.EINVAL
	case oldParent.volume == nil || oldParent.volume != newParent.volume:
		return fuse.EXDEV
	case moved == nil:
		return fuse.ENOENT
	}
	if status := f.unlinkChild(newParent, newName); status != fuse.OK && status != fuse.ENOENT {
		return status
	}
	oldParent.setChild(oldName, nil)
	newParent.setChild(newName, moved)
	return fuse.OK
}

func (f *fileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (f *fileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

func (f *fileSystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// ReadDir uses inode IDs as offsets, which stay valid while entries are removed.
func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	directory := f.inodes[in.NodeId]
	if directory.volume == nil {
		return fuse.EACCES
	}
	children := directory.children
	if directory.listing == nil {
		directory.listing = slices.SortedFunc(maps.Keys(children), func(a, b string) int { return cmp.Compare(children[a].id, children[b].id) })
	}
	names := directory.listing
	for _, name := range names[sort.Search(len(names), func(index int) bool { return children[names[index]].id > in.Offset }):] {
		if child := children[name]; !out.AddDirEntry(fuse.DirEntry{Name: name, Mode: child.Mode, Ino: child.id, Off: child.id}) {
			break
		}
	}
	return fuse.OK
}

func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	file, size := f.getInode(in.NodeId)
	buffer = buffer[:max(0, min(int64(in.Size), size-int64(in.Offset)))]
	if err := f.readFile(file, buffer, int64(in.Offset)); err != nil {
		return nil, convertError(err) // go-fuse ignores the status if there is a result.
	}
	return fuse.ReadResultData(buffer), fuse.OK
}

func (f *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	file, _ := f.getInode(in.NodeId)
	return uint32(len(data)), convertError(f.writeFile(file, data, int64(in.Offset)))
}

// Fallocate extends a file and reserves nothing, since every write takes a new page.
func (f *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	if in.Mode != 0 {
		return fuse.ENOTSUP
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.inodes[in.NodeId]
	file.Size = max(file.Size, int64(in.Offset+in.Length))
	return fuse.OK
}
