package bench

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pgland/pgland/internal/dev/devcluster"
)

// The classes of a CPUUsage. cpuSteal is the time for which a virtual machine waited for its host.
const (
	cpuPrimary    = "primary"
	cpuStandbys   = "standbys"
	cpuBranchHost = "branch host"
	cpuServices   = "services"
	cpuLoad       = "load"
	cpuSteal      = "steal"
)

var cpuClasses = []string{cpuPrimary, cpuStandbys, cpuBranchHost, cpuServices, cpuLoad, cpuSteal}

// CPUUsage sums the CPU time of a development cluster whose first node is the primary.
type CPUUsage struct {
	Seconds float64 `json:"duration_s"`
	// CPUSeconds has an entry for each class.
	CPUSeconds map[string]float64 `json:"cpu_s"`
}

// startMeasurement begins a period, which finish adds to u. It measures nothing if cluster is nil.
func (u *CPUUsage) startMeasurement(cluster *devcluster.Cluster) (finish func()) {
	if cluster == nil {
		return func() {}
	}
	startTime := time.Now()
	initialSeconds := readCPUSecondsByClass(cluster)
	return func() {
		cpuSeconds := readCPUSecondsByClass(cluster)
		for class := range cpuSeconds {
			// The time of a process that exits as an orphan leaves the sum.
			cpuSeconds[class] = u.CPUSeconds[class] + max(cpuSeconds[class]-initialSeconds[class], 0)
		}
		u.CPUSeconds = cpuSeconds
		u.Seconds += time.Since(startTime).Seconds()
	}
}

func readCPUSecondsByClass(cluster *devcluster.Cluster) map[string]float64 {
	secondsByName := newMachineSampler(cluster, "").readCPUSeconds()
	seconds := map[string]float64{cpuLoad: secondsByName[benchmarkProcessName], cpuSteal: readStealSeconds()}
	for _, process := range cluster.ListProcesses() {
		class := cpuServices
		switch {
		case process.Name == cluster.Nodes[0].Name:
			class = cpuPrimary
		case process.Kind == devcluster.KindNode:
			class = cpuStandbys
		case process.Kind == devcluster.KindBranchHost:
			class = cpuBranchHost
		}
		seconds[class] += secondsByName[process.Name]
	}
	return seconds
}

// readStealSeconds returns 0 if /proc/stat cannot be read.
func readStealSeconds() float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := fileSystem.Stat()
	return stat.CPUTotal.Steal
}

// formatCores returns the mean number of busy cores of each of cpuClasses.
func (u *CPUUsage) formatCores() string {
	var cells []string
	for _, class := range cpuClasses {
		cells = append(cells, fmt.Sprintf("%.1f", u.CPUSeconds[class]/u.Seconds))
	}
	return strings.Join(cells, "/")
}
