package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/model"
)

// Kind is what a process does.
type Kind string

// The kinds of processes. Each is also the prefix of their names.
const (
	KindNode       Kind = "node"
	KindNodeAgent  Kind = "node-agent"
	KindServer     Kind = "server"
	KindBranchHost Kind = "branch-host"
	KindReceiver   Kind = "receiver"
	KindEtcd       Kind = "etcd"
)

// Indexes into a process's ports. The second is Patroni's REST API for a node,
// SMTP for the receiver, and the peer protocol for etcd.
const (
	mainPort = iota
	secondPort
	portsPerProcess
)

const (
	// stopTimeout is the time between a request to stop and SIGKILL.
	stopTimeout = 30 * time.Second
	// crashCleanupTimeout is the time that orphans get to free shared memory.
	crashCleanupTimeout = 2 * time.Second
	pollInterval        = 25 * time.Millisecond
	probeTimeout        = 3 * time.Second
)

// Process is one member of the cluster with all its children: a node includes
// its backends and its Patroni, and a branch host includes its branches.
type Process struct {
	Name      string
	Kind      Kind
	Directory string
	LogPath   string

	cluster *Cluster
}

func (c *Cluster) newProcess(kind Kind, name string) *Process {
	directory := filepath.Join(c.Directory, name)
	if parent := c.state.Options.BranchHostDirectory; kind == KindBranchHost && parent != "" {
		directory = filepath.Join(parent, name)
	}
	return &Process{Name: name, Kind: kind, Directory: directory, LogPath: filepath.Join(directory, "output.log"), cluster: c}
}

func (p *Process) getAddress(portIndex int) string {
	return "127.0.0.1:" + strconv.Itoa(p.cluster.state.Ports[p.Name][portIndex])
}

// GetAddress returns the host and port of the process's main service.
func (p *Process) GetAddress() string { return p.getAddress(mainPort) }

// GetURL returns a node's superuser URL, or another process's HTTP base URL.
func (p *Process) GetURL() string {
	if p.Kind == KindNode {
		return p.GetInstance().GetURL(DatabaseName)
	}
	return "http://" + p.getAddress(mainPort)
}

// isPlainNode reports whether the main process is a postmaster.
func (p *Process) isPlainNode() bool {
	return p.Kind == KindNode && !p.cluster.state.Options.Patroni
}

// GetMainProcess returns the process that Start started, and whether it still runs.
func (p *Process) GetMainProcess() (process.Identity, bool) {
	if p.isPlainNode() {
		return p.GetInstance().FindPostmaster()
	}
	return p.readRecord(mainRecordName)
}

// IsRunning reports whether the main process exists, paused or not.
func (p *Process) IsRunning() bool {
	_, isRunning := p.GetMainProcess()
	return isRunning
}

// SignalMainProcess signals the main process alone. Stopping or killing only
// Patroni, for example, leaves an old primary running.
func (p *Process) SignalMainProcess(signal syscall.Signal) error {
	main, isRunning := p.GetMainProcess()
	if !isRunning {
		return fmt.Errorf("%s is not running", p.Name)
	}
	return main.Signal(signal)
}

// ListTree returns the main process, its descendants, and the PostgreSQL
// processes that use Directory, which may have lost their parent.
func (p *Process) ListTree() []process.Identity {
	tree := process.ListByWorkingDirectory("postgres", p.Directory)
	if main, isRunning := p.GetMainProcess(); isRunning {
		for _, id := range main.ListTree() {
			if !slices.Contains(tree, id) {
				tree = append(tree, id)
			}
		}
	}
	return tree
}

// Pause suspends the whole tree with SIGSTOP.
func (p *Process) Pause() error {
	_, err := p.pauseTree()
	return err
}

// pauseTree repeats until no process has forked since it was listed.
func (p *Process) pauseTree() ([]process.Identity, error) {
	var paused []process.Identity
	for {
		remaining := slices.DeleteFunc(p.ListTree(), func(id process.Identity) bool { return slices.Contains(paused, id) })
		if len(remaining) == 0 {
			return paused, nil
		}
		if err := process.SignalAll(remaining, syscall.SIGSTOP); err != nil {
			return nil, err
		}
		paused = append(paused, remaining...)
	}
}

// Resume undoes Pause, or a failpoint's SIGSTOP.
func (p *Process) Resume() error {
	return process.SignalAll(p.ListTree(), syscall.SIGCONT)
}

// Kill ends the whole tree as a crash would, and waits for that.
func (p *Process) Kill(ctx context.Context) error {
	if p.Kind == KindBranchHost {
		// Branches are never restarted, so nothing else would free their shared memory.
		main, _ := p.GetMainProcess()
		tree := p.ListTree()
		err := errors.Join(main.Signal(syscall.SIGKILL), process.SignalAll(tree, syscall.SIGQUIT), process.SignalAll(tree, syscall.SIGCONT))
		if err != nil {
			return err
		}
		cleanupContext, cancel := context.WithTimeout(ctx, crashCleanupTimeout)
		defer cancel()
		_ = process.WaitForAll(cleanupContext, tree)
	}
	tree, err := p.pauseTree()
	if err == nil {
		err = process.SignalAll(tree, syscall.SIGKILL)
	}
	return errors.Join(err, process.WaitForAll(ctx, tree))
}

// Stop shuts the process down gracefully, and kills it after 30 seconds. It
// does nothing if the process is not running.
func (p *Process) Stop(ctx context.Context) error {
	if main, isRunning := p.GetMainProcess(); isRunning {
		signal := syscall.SIGTERM
		if p.isPlainNode() {
			signal = syscall.SIGINT
		}
		if err := errors.Join(main.Signal(signal), p.Resume()); err != nil {
			return err
		}
		stopContext, cancel := context.WithTimeout(ctx, stopTimeout)
		defer cancel()
		if main.WaitForExit(stopContext) != nil {
			p.cluster.logger.Warn("killing a process that did not stop", "name", p.Name, "timeout", stopTimeout)
		}
	}
	return p.Kill(ctx)
}

// Start starts a stopped process with extra NAME=VALUE environment entries. It
// does not wait for other processes: see [Process.WaitUntilReady].
//
// A node without Patroni comes back in the role that it had. To make a
// replaced primary a standby, use [Cluster.Rejoin] instead.
func (p *Process) Start(ctx context.Context, environment ...string) error {
	if p.IsRunning() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	err := errors.Join(os.MkdirAll(p.Directory, 0o700), p.mountNodeLoopFile(ctx))
	if err != nil {
		return err
	}
	switch {
	case p.isPlainNode():
		err = p.startPlainNode(ctx)
	case p.Kind == KindNode:
		err = p.startPatroni(environment)
	case p.Kind == KindEtcd:
		err = p.startEtcd(environment)
	default:
		err = p.startService(ctx, environment)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return nil
}

// Restart kills the process, starts it with environment, and waits until it is ready.
func (p *Process) Restart(ctx context.Context, environment ...string) error {
	if err := p.Kill(ctx); err != nil {
		return err
	}
	if err := p.Start(ctx, environment...); err != nil {
		return err
	}
	return p.WaitUntilReady(ctx)
}

// WaitUntilReady waits until the process serves requests. It fails at once, with
// the end of the log, if the process exits.
func (p *Process) WaitUntilReady(ctx context.Context) error {
	err := waitUntil(ctx, func(ctx context.Context) (bool, error) {
		if !p.IsRunning() {
			return true, errors.New("it exited")
		}
		err := p.probe(ctx)
		return err == nil, err
	})
	if err != nil {
		return fmt.Errorf("%s is not ready: %w\n%s ends with:\n%s", p.Name, err, p.LogPath, process.ReadLogTail(p.LogPath))
	}
	return nil
}

func (p *Process) probe(ctx context.Context) error {
	if p.Kind == KindNode {
		_, err := p.getNodeStatus(ctx)
		return err
	}
	if p.Kind == KindNodeAgent {
		return p.probeNodeAgent(ctx)
	}
	path := map[Kind]string{KindReceiver: "/healthz", KindEtcd: "/health"}[p.Kind]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.GetURL()+cmp.Or(path, "/readyz"), nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// A drained branch host stays unready until an operator resumes it, even after a restart.
	var readiness struct{ Status model.BranchHostState }
	isDrained := p.Kind == KindBranchHost && json.NewDecoder(response.Body).Decode(&readiness) == nil && readiness.Status == model.BranchHostDraining
	if response.StatusCode != http.StatusOK && !isDrained {
		return fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return nil
}

// waitUntil calls attempt until it reports that it is final, and returns that
// call's error. Each call gets probeTimeout.
func waitUntil(ctx context.Context, attempt func(context.Context) (isFinal bool, err error)) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, probeTimeout)
		isFinal, err := attempt(attemptContext)
		cancel()
		if isFinal {
			return err
		}
		if clock.Sleep(ctx, pollInterval) != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// newCommand returns a command for its own session, with Directory as its
// working directory.
func (p *Process) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir = p.Directory
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return command
}
