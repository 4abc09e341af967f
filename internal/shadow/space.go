package shadow

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/clock"
	"github.com/pgland/pgland/model"
)

const (
	spaceCheckInterval = 250 * time.Millisecond
	// walFactor is the WAL that staging writes for each byte of a copy.
	walFactor = 2
)

// volume is a file system that holds data or WAL of a node.
type volume struct {
	// Identity is equal for nodes that share it.
	Identity       string
	AvailableBytes int64
	HoldsData      bool
	// WALGrowthBytes is what pg_wal can still grow by, unless a slot retains more.
	WALGrowthBytes int64
}

// spaceMonitor watches the free space on every node that answers.
type spaceMonitor struct {
	stop         func()
	minFreeBytes int64

	mutex   sync.Mutex
	refusal error
}

// startSpaceMonitor returns a refusal if some node has no room for the copies.
// Otherwise the caller stops j.space.
func (j *job) startSpaceMonitor(ctx context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var tasks, firstChecks sync.WaitGroup
	m := &spaceMonitor{stop: func() { cancel(); tasks.Wait() }, minFreeBytes: int64(j.stager.Config.MinFreeGigabytes * 1e9)}
	j.space = m
	copyBytes, requiredBytes := j.estimateCopyBytes(j.request.AuthorResult), map[string]int64{}
	for _, config := range j.stager.Pool.ListNodeConfigs(ApplicationName) {
		firstChecks.Add(1)
		tasks.Go(func() {
			node := &nodeSession{config: config}
			defer node.close()
			for isFirst := true; isFirst || clock.Sleep(ctx, spaceCheckInterval) == nil; isFirst = false {
				volumes, err := node.listVolumes(ctx, j.listSwappedOIDs())
				m.mutex.Lock()
				for _, current := range volumes {
					if !isFirst {
						m.check(config, current, 0)
						continue
					}
					if requiredBytes[current.Identity] += min(current.WALGrowthBytes, walFactor*copyBytes); current.HoldsData {
						requiredBytes[current.Identity] += copyBytes
					}
					m.check(config, current, requiredBytes[current.Identity])
				}
				m.mutex.Unlock()
				if isFirst {
					if firstChecks.Done(); err != nil {
						j.stager.Logger.Warn("the free disk space of a node is unknown", "host", config.Host, "port", config.Port, "error", err)
					}
				}
			}
		})
	}
	firstChecks.Wait()
	return m.getRefusal()
}

func (m *spaceMonitor) check(config *pgx.ConnConfig, current volume, requiredBytes int64) {
	if m.refusal != nil || current.AvailableBytes >= requiredBytes+m.minFreeBytes {
		return
	}
	message := fmt.Sprintf("%s:%d has %.3g GB free on %s, and %.3g GB must stay free", config.Host, config.Port,
		float64(current.AvailableBytes)/1e9, current.Identity, float64(m.minFreeBytes)/1e9)
	if requiredBytes > 0 {
		message = fmt.Sprintf("the shadow tables and their WAL need %.3g GB, but %s", float64(requiredBytes)/1e9, message)
	} else {
		message = "staging was stopped, because " + message
	}
	m.refusal = &model.Refusal{
		Reason: model.ReasonUnsupported, Message: message,
		Hint: "Free disk space, look for a replication slot or an archiver that retains WAL, or change fewer partitions at once.",
	}
}

// getRefusal returns nil until a node is short of space. m may be nil.
func (m *spaceMonitor) getRefusal() error {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.refusal
}

// estimateCopyBytes scales each table's size by the rows that the rehearsal added and removed.
func (p *plan) estimateCopyBytes(rehearsed model.Result) (byteCount int64) {
	const minRowBytes = 100
	for _, t := range p.tables {
		size, rowCount := t.sumLeaves(func(leaf leafFacts) int64 { return leaf.ByteCount }), t.sumLeaves(func(leaf leafFacts) int64 { return leaf.RowCount })
		for _, counts := range rehearsed.Tables {
			if counts.Table == t.QualifiedName {
				size += (counts.Inserted - counts.Deleted) * max(size/max(rowCount, 1), minRowBytes)
			}
		}
		if t.isSwapped() {
			byteCount += max(size, 0)
		}
	}
	return byteCount
}

func (n *nodeSession) listVolumes(ctx context.Context, tableOIDs []uint32) ([]volume, error) {
	return queryNode(ctx, n, pgx.RowToStructByPos[volume], `SELECT * FROM pgland_shadow.list_volumes($1)`, tableOIDs)
}
