package bench

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pgland/pgland/internal/dev/devcluster"
)

// clockTicksPerSecond is USER_HZ, the unit of /proc/PID/stat.
const clockTicksPerSecond = 100

// benchmarkProcessName is the name of this program among the processes of a cluster.
const benchmarkProcessName = "benchmark"

// MachineFigures describes the machine that runs the benchmark. A figure that
// cannot be read is 0.
type MachineFigures struct {
	// CPUShare is the busy share of all cores.
	CPUShare float64 `json:"cpu_share"`
	// IOStallShare is the share of the time in which some process waited for the disk.
	IOStallShare float64 `json:"io_stall_share"`
	// WorkDiskBytes is the used space of the work directory's file system.
	WorkDiskBytes int64 `json:"work_disk_bytes"`
}

type machineSampler struct {
	// processes is empty if the cluster is not a local one.
	processes     []*devcluster.Process
	workDirectory string
	previous      machineCounters
}

type machineCounters struct {
	time                                     time.Time
	busySeconds, idleSeconds, ioStallSeconds float64
}

func newMachineSampler(cluster *devcluster.Cluster, workDirectory string) *machineSampler {
	sampler := &machineSampler{workDirectory: workDirectory, previous: readMachineCounters()}
	if cluster != nil {
		sampler.processes = cluster.ListProcesses()
	}
	return sampler
}

func readUsedBytes(directory string) int64 {
	var status syscall.Statfs_t
	_ = syscall.Statfs(directory, &status)
	return int64(status.Blocks-status.Bfree) * status.Bsize
}

func readMachineCounters() machineCounters {
	counters := machineCounters{time: time.Now()}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return counters
	}
	if stat, err := fileSystem.Stat(); err == nil {
		cpu := stat.CPUTotal
		counters.busySeconds, counters.idleSeconds = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ+cpu.Steal, cpu.Idle+cpu.Iowait
	}
	if pressure, err := fileSystem.PSIStatsForResource("io"); err == nil && pressure.Some != nil {
		counters.ioStallSeconds = float64(pressure.Some.Total) / 1e6
	}
	return counters
}

// takeFigures returns the figures since the previous call.
func (m *machineSampler) takeFigures() MachineFigures {
	previous, current := m.previous, readMachineCounters()
	m.previous = current
	busySeconds := current.busySeconds - previous.busySeconds
	return MachineFigures{
		CPUShare:      busySeconds / max(busySeconds+current.idleSeconds-previous.idleSeconds, 1e-9),
		IOStallShare:  (current.ioStallSeconds - previous.ioStallSeconds) / current.time.Sub(previous.time).Seconds(),
		WorkDiskBytes: readUsedBytes(m.workDirectory),
	}
}

// readCPUSeconds returns the CPU time of this program and of each process of the
// cluster, with the children that run or have exited.
func (m *machineSampler) readCPUSeconds() map[string]float64 {
	seconds := map[string]float64{benchmarkProcessName: readProcessStat(os.Getpid()).CPUTime()}
	for _, process := range m.processes {
		for _, id := range process.ListTree() {
			seconds[process.Name] += getTreeCPUSeconds(readProcessStat(id.PID))
		}
	}
	return seconds
}

// readProcessStat returns zeros for a process that has exited.
func readProcessStat(pid int) procfs.ProcStat {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}
	}
	stat, _ := process.Stat()
	return stat
}

// getTreeCPUSeconds includes the children that have exited.
func getTreeCPUSeconds(stat procfs.ProcStat) float64 {
	return stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/clockTicksPerSecond
}
