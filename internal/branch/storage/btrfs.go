package storage

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Requests from linux/btrfs.h. Each takes a volumeArguments.
const (
	btrfsCreateSnapshot  = 0x50009401
	btrfsCreateSubvolume = 0x5000940e
	btrfsDeleteSubvolume = 0x5000940f
)

// volumeArguments is struct btrfs_ioctl_vol_args.
type volumeArguments struct {
	sourceDescriptor int64
	name             [4088]byte
}

// btrfsDriver makes each volume a subvolume. A clone takes one file system
// transaction, whose time grows with the number of extents that replay has made.
type btrfsDriver struct{ fileDriver }

func (btrfsDriver) GetKind() string { return Btrfs }

func (btrfsDriver) Create(path string) error {
	if err := callBtrfs(btrfsCreateSubvolume, path, 0); err != nil {
		return fmt.Errorf("create subvolume %s: %w", path, err)
	}
	return os.Chmod(path, 0o700)
}

func (btrfsDriver) Clone(_ context.Context, source, target string) error {
	sourceDirectory, err := os.Open(source)
	if err != nil {
		return err
	}
	defer sourceDirectory.Close()
	if err := callBtrfs(btrfsCreateSnapshot, target, sourceDirectory.Fd()); err != nil {
		return fmt.Errorf("snapshot %s as %s: %w", source, target, err)
	}
	return nil
}

// Sync has nothing to do, because a snapshot is durable when it is created.
func (btrfsDriver) Sync(context.Context, string) error { return nil }

func (btrfsDriver) Remove(path string) error {
	if callBtrfs(btrfsDeleteSubvolume, path, 0) == nil {
		return nil
	}
	// Without the mount option user_subvol_rm_allowed, an ordinary user can
	// delete only an empty subvolume.
	return os.RemoveAll(path)
}

// callBtrfs sends request for path to the parent directory of path.
func callBtrfs(request uintptr, path string, sourceDescriptor uintptr) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	arguments := volumeArguments{sourceDescriptor: int64(sourceDescriptor)}
	copy(arguments.name[:len(arguments.name)-1], filepath.Base(path))
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, parent.Fd(), request, uintptr(unsafe.Pointer(&arguments))); errno != 0 {
		return errno
	}
	return nil
}
