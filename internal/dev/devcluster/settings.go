package devcluster

import (
	"fmt"
	"maps"
	"runtime"
	"syscall"

	"github.com/pgland/pgland/internal/base/postgres"
)

// getNodeSettings scales memory and WAL with the machine, which all nodes and
// branches share.
func (c *Cluster) getNodeSettings() postgres.Settings {
	var system syscall.Sysinfo_t
	_ = syscall.Sysinfo(&system)
	memoryMegabytes := int(uint64(system.Unit) * system.Totalram >> 20)
	coreCount := runtime.GOMAXPROCS(0)
	formatMegabytes := func(value, minimum, maximum int) string {
		return fmt.Sprintf("%dMB", min(max(value, minimum), maximum))
	}

	settings := postgres.Settings{
		"wal_level": "logical",
		// These two undo the Settings of an earlier start.
		"fsync":                  "on",
		"full_page_writes":       "on",
		"max_connections":        "400",
		"max_wal_senders":        "64",
		"max_replication_slots":  "64",
		"shared_buffers":         formatMegabytes(min(memoryMegabytes/32, 128*coreCount), 128, 4096),
		"max_wal_size":           formatMegabytes(128*coreCount, 1024, 4096),
		"min_wal_size":           formatMegabytes(int(c.state.Options.PreallocatedWALBytes>>20), 80, 1<<20),
		"wal_keep_size":          "1GB",
		"max_slot_wal_keep_size": "8GB",
		// Zero-filling a new segment stalls every commit for about 140 ms.
		"wal_init_zero": "off",
		// A segment switch would fill smaller buffers, and a landing would keep its locks until the segment is flushed.
		"wal_buffers": "64MB",
		// The default of 5 s would be added to every failover.
		"wal_retrieve_retry_interval": "200ms",
		"log_line_prefix":             "%m [%p] %a ",
	}
	maps.Copy(settings, c.state.Options.Settings)
	return settings
}
