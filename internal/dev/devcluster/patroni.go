package devcluster

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
)

const (
	etcdMemberCount   = 3
	anchorRecordName  = "anchor.json"
	replicaScriptName = "create_replica.sh"

	// Patroni requires loop_wait + 2 * retry_timeout <= ttl. All are in seconds.
	patroniTTL          = 8
	patroniLoopWait     = 1
	patroniRetryTimeout = 3
)

//go:embed create_replica.sh
var replicaScript []byte

// IsPatroniOutdated reports whether the installed Patroni is 3.0.2 or earlier. With
// etcd's API version 3, a former leader can then overwrite the new leader's key.
// With either API, it takes a key that is free, although its timeline is older.
var IsPatroniOutdated = sync.OnceValue(func() bool {
	program, _ := findTool("patroni")
	output, _ := exec.Command(program, "--version").Output()
	var name string
	version := make([]int, 3)
	_, err := fmt.Sscanf(string(output), "%s %d.%d.%d", &name, &version[0], &version[1], &version[2])
	return err == nil && slices.Compare(version, []int{3, 0, 2}) <= 0
})

// CheckPatroni returns an error that says what to install, unless Patroni and
// etcd are available.
func CheckPatroni() error {
	_, patroniErr := findTool("patroni")
	_, etcdErr := findTool("etcd")
	if err := errors.Join(patroniErr, etcdErr); err != nil {
		return fmt.Errorf("install the packages patroni and etcd-server (Debian, Ubuntu): %w", err)
	}
	return nil
}

func (p *Process) startEtcd(environment []string) error {
	program, err := findTool("etcd")
	if err != nil {
		return err
	}
	var peers []string
	for _, member := range p.cluster.EtcdMembers {
		peers = append(peers, member.Name+"=http://"+member.getAddress(secondPort))
	}
	peerURL := "http://" + p.getAddress(secondPort)
	return p.launch(mainRecordName, p.newCommand(program, "--name", p.Name, "--data-dir", "data",
		"--listen-client-urls", p.GetURL(), "--advertise-client-urls", p.GetURL(),
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
		"--initial-cluster", strings.Join(peers, ",")), append([]string{"ETCD_ENABLE_V2=true"}, environment...))
}

// getPatroniDirectory returns the part of a node's directory that the
// PostgreSQL account owns.
func (p *Process) getPatroniDirectory() string { return filepath.Join(p.Directory, "patroni") }

// startAnchor returns a path by which the PostgreSQL account reaches the Patroni
// directory, whatever the permissions of its parents.
//
// Patroni needs absolute paths that stay valid across its own restarts. The
// anchor is an idle process of that account, and the path is /proc/PID/cwd.
func (p *Process) startAnchor() (string, error) {
	anchor, isRunning := p.readRecord(anchorRecordName)
	if !isRunning {
		directory := p.getPatroniDirectory()
		if err := errors.Join(os.MkdirAll(directory, 0o700), postgres.GetAccount().TakeOwnership(directory)); err != nil {
			return "", err
		}
		command := p.newCommand("sleep", "infinity")
		release, err := postgres.RunInDirectory(command, directory)
		if err != nil {
			return "", err
		}
		defer release()
		if err := p.launch(anchorRecordName, command, nil); err != nil {
			return "", err
		}
		anchor = process.Identity{PID: command.Process.Pid}
	}
	return fmt.Sprintf("/proc/%d/cwd", anchor.PID), nil
}

func (p *Process) startPatroni(environment []string) error {
	program, err := findTool("patroni")
	if err != nil {
		return err
	}
	root, err := p.startAnchor()
	if err != nil {
		return err
	}
	// Patroni 4.1.6 resolves the anchor to the real path, so its account must pass through the parents.
	err = errors.Join(os.Chmod(p.Directory, 0o711), os.Chmod(filepath.Dir(p.Directory), 0o711))
	if err != nil {
		return err
	}
	// JSON is valid YAML.
	const configName = "patroni.yaml"
	configPath := filepath.Join(p.getPatroniDirectory(), configName)
	scriptPath := filepath.Join(p.getPatroniDirectory(), replicaScriptName)
	if err := errors.Join(writeJSON(configPath, p.getPatroniConfig(root)), postgres.GetAccount().TakeOwnership(configPath),
		os.WriteFile(scriptPath, replicaScript, 0o600), postgres.GetAccount().TakeOwnership(scriptPath)); err != nil {
		return err
	}
	command := p.newCommand(program, filepath.Join(root, configName))
	command.Dir = "/"
	command.SysProcAttr.Credential = postgres.GetAccount().Credential
	return p.launch(mainRecordName, command, append([]string{"HOME=" + root, "LC_ALL=C", "PATH=" + p.cluster.state.Binaries.Directory + ":" + os.Getenv("PATH")}, environment...))
}

func (p *Process) getPatroniConfig(root string) table {
	c := p.cluster
	var etcdAddresses []string
	for _, member := range c.EtcdMembers {
		etcdAddresses = append(etcdAddresses, c.network.getAddress(p, member, mainPort))
	}
	settings := c.getNodeSettings()
	settings["unix_socket_directories"] = ""
	etcdSection := "etcd3"
	if IsPatroniOutdated() {
		etcdSection = "etcd"
	}
	dataPath := strings.TrimPrefix(p.GetDataDirectory(), p.getPatroniDirectory())
	superuser := table{"username": postgres.Superuser, "password": c.state.SuperuserPassword, "sslmode": "disable"}
	return table{
		"scope": "pgland",
		"name":  p.Name,
		// With use_proxies, Patroni keeps these addresses and does not discover others.
		etcdSection: table{"hosts": etcdAddresses, "use_proxies": true},
		"restapi": table{
			"listen":          p.getAddress(secondPort),
			"connect_address": c.network.getSharedAddress(c.Nodes, p, secondPort),
			"authentication":  table{"username": "patroni", "password": c.state.ControlToken},
		},
		"watchdog": table{"mode": "off"},
		"bootstrap": table{
			"initdb": []any{"data-checksums", "no-sync", table{"encoding": "UTF8"}, table{"locale": "C"}},
			"dcs": table{
				"ttl":                     patroniTTL,
				"loop_wait":               patroniLoopWait,
				"retry_timeout":           patroniRetryTimeout,
				"synchronous_mode":        true,
				"synchronous_mode_strict": true,
				"synchronous_node_count":  len(c.Nodes) / 2,
				// Patroni drops every slot that it does not know, pgland's included.
				"ignore_slots": []table{{"type": "logical"}, {"name": "checker_catalog"}},
				"postgresql":   table{"use_pg_rewind": false, "parameters": settings},
			},
		},
		"postgresql": table{
			"listen":          p.getAddress(mainPort),
			"connect_address": c.network.getSharedAddress(c.Nodes, p, mainPort),
			"bin_dir":         c.state.Binaries.Directory,
			"data_dir":        filepath.Join(root, dataPath),
			"pgpass":          filepath.Join(root, "pgpass"),
			"authentication":  table{"superuser": superuser, "replication": superuser},
			"pg_hba":          []string{"host all all 127.0.0.1/32 scram-sha-256", "host replication all 127.0.0.1/32 scram-sha-256"},

			// An interrupted pg_rewind can leave a data directory that starts, but is corrupt.
			"remove_data_directory_on_diverged_timelines": true,

			"create_replica_methods": []string{"script"},
			"script":                 table{"command": "sh " + filepath.Join(root, replicaScriptName)},
		},
	}
}
