package nodeagent

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/sql/catalog"
)

const (
	reportInterval = 200 * time.Millisecond
	// reportPrefix and reportApplicationName are those that pgland.get_agent_report expects.
	reportPrefix          = "SELECT -- "
	reportApplicationName = "pgland_node_report"
	// maxReportBytes fits the default of track_activity_query_size.
	maxReportBytes = 1000
)

// Report is the state of one node.
type Report struct {
	// Problem says why the agent cannot give priority. It is empty if it can.
	Problem string `json:"problem,omitempty"`
	// CPUPressure and IOPressure are the percentages of the last interval in which some
	// process waited for that resource. They are 0 on a kernel without /proc/pressure.
	CPUPressure int `json:"cpu"`
	IOPressure  int `json:"io"`
	// Volumes is empty if the agent cannot list all of them.
	Volumes []Volume `json:"volumes,omitempty"`
}

// Volume is a file system that holds data or WAL.
type Volume struct {
	Identity       string `json:"identity"`
	AvailableBytes uint64 `json:"available"`
	// HasDiscard is true if the file system discards blocks as soon as they are freed.
	HasDiscard bool `json:"discard,omitempty"`
	// Directories are relative to the data directory.
	Directories []string `json:"directories"`
}

// GetReport returns the current report of the node of querier, or nil if no agent runs there.
func GetReport(ctx context.Context, querier catalog.Querier) (report *Report, err error) {
	err = querier.QueryRow(ctx, `SELECT pgland.get_agent_report()`).Scan(&report)
	return report, err
}

// GetProblem returns why fences have no priority on the node, or "". r may be nil.
func (r *Report) GetProblem() string {
	if r == nil {
		return "no node agent is running"
	}
	return r.Problem
}

// publishReport makes report the last query of connection.
func publishReport(ctx context.Context, connection *pgx.Conn, report Report) error {
	text, err := json.Marshal(report)
	if err != nil {
		return err
	}
	if len(text) > maxReportBytes && report.Volumes != nil {
		report.Volumes = nil
		return publishReport(ctx, connection, report)
	}
	_, err = connection.Exec(ctx, reportPrefix+string(text))
	return err
}

// pressureMeter turns the kernel's total stall time of a resource into a percentage.
type pressureMeter struct {
	resource string
	total    time.Duration
	readAt   time.Time
}

func (m *pressureMeter) measurePercentage(system procfs.FS) int {
	statistics, err := system.PSIStatsForResource(m.resource)
	if err != nil {
		return 0
	}
	previous := *m
	m.total = time.Duration(statistics.Some.Total) * time.Microsecond
	m.readAt = time.Now()
	return min(int(100*(m.total-previous.total).Seconds()/m.readAt.Sub(previous.readAt).Seconds()), 100)
}

func getDataDirectory(backendPID int) string { return fmt.Sprintf("/proc/%d/cwd", backendPID) }

// listVolumes returns the file systems of the node to which the backend pid belongs.
func listVolumes(pid int) ([]Volume, error) {
	dataDirectory := getDataDirectory(pid)
	hostName, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	tablespaces, err := os.ReadDir(filepath.Join(dataDirectory, "pg_tblspc"))
	if err != nil {
		return nil, err
	}
	directories := []string{"pg_wal", "base"}
	for _, tablespace := range tablespaces {
		directories = append(directories, filepath.Join("pg_tblspc", tablespace.Name()))
	}
	var volumes []Volume
	for _, directory := range directories {
		var status unix.Statfs_t
		err = unix.Statfs(filepath.Join(dataDirectory, directory), &status)
		if err != nil {
			return nil, err
		}
		identity := fmt.Sprintf("file system %x of %s", uint64(uint32(status.Fsid.Val[0]))<<32|uint64(uint32(status.Fsid.Val[1])), hostName)
		index := slices.IndexFunc(volumes, func(volume Volume) bool { return volume.Identity == identity })
		if index < 0 {
			index = len(volumes)
			hasDiscard, err := isMountedWithDiscard(pid, filepath.Join(dataDirectory, directory))
			if err != nil {
				return nil, err
			}
			volumes = append(volumes, Volume{Identity: identity, HasDiscard: hasDiscard, AvailableBytes: status.Bavail * uint64(status.Frsize)})
		}
		volumes[index].Directories = append(volumes[index].Directories, directory)
	}
	return volumes, nil
}

func isMountedWithDiscard(pid int, path string) (bool, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	if err != nil {
		return false, err
	}
	device := fmt.Sprintf("%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))
	mounts, err := procfs.GetProcMounts(pid)
	return slices.ContainsFunc(mounts, func(mount *procfs.MountInfo) bool {
		mode, hasOption := mount.SuperOptions["discard"]
		return mount.MajorMinorVer == device && hasOption && mode != "async"
	}), err
}
