package pagestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/base/process"
)

// allowOtherArgument lets the PostgreSQL account use the mount of a root process.
const allowOtherArgument = "--allow-other"

// Queue selects one of the store's mounts. The kernel sends the requests of a
// mount in order, so a read waits for all writeback before it. Each mount has a
// cache of its own, so a volume must be used through only one.
type Queue int

// BulkQueue is for the volume that is written most, and DefaultQueue for the others.
const (
	DefaultQueue Queue = iota
	BulkQueue
	queueCount
)

// deviceSettings lift the kernel's limits for untrusted FUSE servers, under which
// a writer pauses once 1% of the dirty page limit is in use. Only root can set them.
var deviceSettings = map[string]string{"strict_limit": "0", "max_ratio": "100", "read_ahead_kb": "512"}

// Client controls a store's process. Its methods are safe for concurrent use.
// Volume names must be valid file names.
type Client struct {
	// RecoveredNames lists the volumes that an earlier process synced.
	RecoveredNames []string

	directory string
	rpc       *rpc.Client
	process   *os.Process
	exited    chan struct{}
	exitErr   error
}

// Start runs the store whose files are in directory, an absolute path. It needs
// /dev/fuse and Linux 5.2, and either root or an unprivileged user namespace.
func Start(ctx context.Context, directory string) (*Client, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{programName}, Dir: "/", Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	if attributes := command.SysProcAttr; os.Geteuid() == 0 {
		command.Args = append(command.Args, allowOtherArgument)
	} else {
		attributes.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	requests, requestErr := command.StdinPipe()
	replies, replyErr := command.StdoutPipe()
	if err := errors.Join(requestErr, replyErr); err != nil {
		return nil, err
	}
	exited, err := process.Start(command)
	if err != nil {
		return nil, err
	}
	c := &Client{directory: directory, rpc: rpc.NewClient(pipeConnection{replies, requests}), process: command.Process, exited: make(chan struct{})}
	go func() { c.exitErr = <-exited; close(c.exited) }()
	if err := c.openStore(ctx); err != nil {
		c.Close()
		if errors.Is(err, io.ErrUnexpectedEOF) { // The process exited by itself.
			err = errors.Join(err, c.exitErr)
		}
		return nil, err
	}
	return c, nil
}

func (c *Client) openStore(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.Close)()
	var reply OpenReply
	if err := c.callMethod("Open", c.directory, &reply); err != nil {
		return err
	}
	c.RecoveredNames = reply.VolumeNames
	for queue := range queueCount {
		link, target := c.GetPath(queue, ""), fmt.Sprintf("/proc/%d/fd/%d%s", c.process.Pid, reply.MountDescriptors[queue], c.directory)
		var status unix.Stat_t
		if err := errors.Join(os.RemoveAll(link), os.Symlink(target, link), unix.Stat(link, &status)); err != nil {
			return fmt.Errorf("link to the mount at %s: %w", target, err)
		}
		for name, value := range deviceSettings {
			_ = os.WriteFile(fmt.Sprintf("/sys/class/bdi/%d:%d/%s", unix.Major(status.Dev), unix.Minor(status.Dev), name), []byte(value), 0)
		}
	}
	return nil
}

func (c *Client) callMethod(name string, request, reply any) error {
	if err := c.rpc.Call(programName+"."+name, request, reply); err != nil {
		return fmt.Errorf("page store: %w", err)
	}
	return nil
}

// GetPath returns the directory of a volume. It stays the same after a restart.
func (c *Client) GetPath(queue Queue, name string) string {
	return filepath.Join(c.directory, fmt.Sprint("mount-", queue), name)
}

// Create makes a clone of the volume sourceName, or an empty volume if that is
// empty. The clone lacks writes to the source's files that are still open.
func (c *Client) Create(name, sourceName string) error {
	return c.callMethod("Create", CreateRequest{Name: name, SourceName: sourceName}, &struct{}{})
}

// Sync makes a volume survive the process and a power loss, with the contents
// that it has at the first successful call.
func (c *Client) Sync(name string) error { return c.callMethod("Sync", name, &struct{}{}) }

// Remove deletes a volume, if it exists.
func (c *Client) Remove(name string) error { return c.callMethod("Remove", name, &struct{}{}) }

// GetSize returns the total size of a volume's files. path leads to its directory.
func (c *Client) GetSize(name, path string) (int64, error) {
	var reply SizeReply
	err := c.callMethod("GetSize", name, &reply)
	for _, cachedPath := range reply.CachedPaths {
		if info, err := os.Lstat(filepath.Join(path, cachedPath)); err == nil { // It may have been deleted.
			reply.ByteCount += info.Size()
		}
	}
	return reply.ByteCount, err
}

// GetReusableBytes returns the disk space that the store holds for new pages.
func (c *Client) GetReusableBytes() (byteCount int64) {
	_ = c.callMethod("GetReusableBytes", struct{}{}, &byteCount) // Exited reports the failure.
	return byteCount
}

// Exited is closed when the store's process has ended.
func (c *Client) Exited() <-chan struct{} { return c.exited }

// Close kills the store's process, as a crash would.
func (c *Client) Close() {
	_ = c.process.Kill() // It may have exited.
	<-c.exited
	_ = c.rpc.Close()
}
