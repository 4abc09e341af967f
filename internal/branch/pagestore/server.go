package pagestore

import (
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"net/rpc"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// programName is argv[0] of the store's process.
	programName = "pgland-page-store"
	// maxBackgroundCount bounds the kernel's concurrent requests for readahead and writeback.
	maxBackgroundCount = 512
)

// init turns any program that imports this package into a store when Start
// executes it, so test binaries need no support for it.
func init() {
	if os.Args[0] != programName {
		return
	}
	log.SetPrefix(programName + ": ")
	_ = os.WriteFile("/proc/self/comm", []byte("pgland-pages"), 0) // Otherwise ps shows "exe".
	// The parent stops its servers first, and they need their files until then.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	server := rpc.NewServer()
	if err := server.RegisterName(programName, &service{}); err != nil {
		log.Fatal(err)
	}
	server.ServeConn(pipeConnection{os.Stdin, os.Stdout})
	os.Exit(0)
}

type pipeConnection struct {
	io.Reader
	io.WriteCloser
}

// service has the calls of a Client. Open must be the first.
type service struct {
	*store
	servers [queueCount]*fuse.Server
	// lock is the store's directory, open for the life of the process.
	lock *os.File
}

// OpenReply is the result of opening a store.
type OpenReply struct {
	// MountDescriptors has the file descriptor of each Queue's mount in the store's process.
	MountDescriptors [queueCount]int
	VolumeNames      []string
}

// CreateRequest asks for a clone of SourceName, or for an empty volume.
type CreateRequest struct{ Name, SourceName string }

// SizeReply divides the files of a volume. The kernel knows the size of those in
// CachedPaths better, and ByteCount is the total size of the others.
type SizeReply struct {
	ByteCount   int64
	CachedPaths []string
}

func (s *service) Open(directory string, reply *OpenReply) (err error) {
	if s.lock, err = os.Open(directory); err != nil {
		return err
	}
	// The store of a killed parent may still be exiting.
	if err := unix.Flock(int(s.lock.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	if s.store, err = openStore(directory); err != nil {
		return err
	}
	reply.VolumeNames = slices.Collect(maps.Keys(s.parent.children))
	served := newFileSystem(s.store)
	for queue := range queueCount {
		if s.servers[queue], reply.MountDescriptors[queue], err = startServer(served); err != nil {
			return err
		}
	}
	go s.pool.manageSpace()
	return nil
}

func startServer(served *fileSystem) (_ *fuse.Server, mountDescriptor int, err error) {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, 0, fmt.Errorf("open /dev/fuse: %w", err)
	}
	if mountDescriptor, err = createMount(device); err != nil {
		return nil, 0, fmt.Errorf("mount a FUSE file system: %w", err)
	}
	const capabilities = fuse.CAP_WRITEBACK_CACHE | fuse.CAP_NO_OPENDIR_SUPPORT
	server, err := fuse.NewServer(served, "/dev/fd/"+strconv.Itoa(device), &fuse.MountOptions{
		ExtraCapabilities: capabilities | fuse.CAP_CACHE_SYMLINKS, MaxBackground: maxBackgroundCount,
		ExplicitDataCacheControl: true, DisableXAttrs: true, DisableReadDirPlus: true, DisableSplice: true,
		// After a panic, a lock may be held and reference counts may be wrong.
		PanicHandler: func(cause any) fuse.Status { panic(cause) },
	})
	if err != nil {
		return nil, 0, err
	}
	if offered := server.KernelSettings().Flags64(); offered&capabilities != capabilities {
		return nil, 0, fmt.Errorf("the kernel offers the FUSE capabilities %#x, expected %#x among them", offered, capabilities)
	}
	go func() { server.Serve(); log.Fatal("the kernel closed the FUSE connection") }()
	return server, mountDescriptor, nil
}

// createMount returns the descriptor of a mount that has no mount point.
func createMount(device int) (int, error) {
	configuration, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(configuration)
	for name, value := range map[string]string{
		"fd": strconv.Itoa(device), "rootmode": "40000", "user_id": strconv.Itoa(os.Geteuid()), "group_id": strconv.Itoa(os.Getegid()),
	} {
		err = errors.Join(err, unix.FsconfigSetString(configuration, name, value))
	}
	if len(os.Args) > 1 && os.Args[1] == allowOtherArgument {
		err = errors.Join(err, unix.FsconfigSetFlag(configuration, "allow_other"))
	}
	if err = errors.Join(err, unix.FsconfigCreate(configuration)); err != nil {
		return 0, err
	}
	return unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
}

func (s *service) Create(request CreateRequest, _ *struct{}) error {
	return s.createVolume(request.Name, request.SourceName)
}

func (s *service) Sync(name string, _ *struct{}) error { return s.syncVolume(name) }

func (s *service) Remove(name string, _ *struct{}) error {
	err := s.removeVolume(name)
	for _, server := range s.servers {
		// This frees the kernel's cache of the volume. It fails if there is none.
		_ = server.EntryNotify(s.parent.id, name)
	}
	return err
}

func (s *service) GetReusableBytes(_ struct{}, byteCount *int64) error {
	*byteCount = s.pool.getReusableBytes()
	return nil
}

func (s *service) GetSize(name string, reply *SizeReply) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	measured, err := s.findVolume(name)
	if measured == nil {
		return err
	}
	measured.root.visitTree(".", func(path string, visited *inode) {
		switch {
		case visited.Mode&syscall.S_IFMT != syscall.S_IFREG:
		case visited.lookupCount > 0:
			reply.CachedPaths = append(reply.CachedPaths, path)
		default:
			reply.ByteCount += visited.Size
		}
	})
	return nil
}
