package commitlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
)

// Copy is a private physical copy of a database node.
type Copy struct {
	instance *postgres.Instance
	source   *pgx.ConnConfig
}

// GetURL returns the superuser's URL of the running copy.
func (c *Copy) GetURL() string {
	return postgres.FormatURL(c.source.User, c.source.Password, c.source.Database, c.instance.GetAddress())
}

func (r *Recorder) copyNode(ctx context.Context, node nodes.Node, name string) (*Copy, error) {
	source, err := pgx.ParseConfig(node.URL)
	if err != nil {
		return nil, err
	}
	instance := &postgres.Instance{Binaries: r.binaries, DataDirectory: filepath.Join(r.directory, name), LogPath: filepath.Join(r.directory, name+".log")}
	if err := instance.BaseBackup(ctx, node.URL); err != nil {
		return nil, fmt.Errorf("copy %s: %w", node.Address, err)
	}
	return &Copy{instance: instance, source: source}, nil
}

// start discards the source's configuration, recovers the copy and returns the
// end of the last WAL record that it contains.
func (c *Copy) start(ctx context.Context, settings postgres.Settings) (pglogrepl.LSN, error) {
	var err error
	if c.instance.Port, err = postgres.ReservePort(); err != nil {
		return 0, err
	}
	if err := errors.Join(
		c.instance.WriteFile("postgresql.conf", ""),
		c.instance.WriteFile("postgresql.auto.conf", ""),
		c.instance.WriteFile("pg_hba.conf", "host all all 127.0.0.1/32 scram-sha-256\n"),
		c.instance.Configure(postgres.Settings{"fsync": "off", "full_page_writes": "off", "synchronous_commit": "off", "jit": "off",
			"shared_buffers": c.formatBufferSize(), "work_mem": "64MB", "max_parallel_workers_per_gather": "7", "max_wal_size": "512MB", "wal_init_zero": "off", "event_triggers": "off"}),
		c.instance.Configure(settings),
	); err != nil {
		return 0, err
	}
	if err := c.instance.Start(ctx); err != nil {
		return 0, err
	}
	connection, err := pgx.Connect(ctx, c.GetURL())
	if err != nil {
		return 0, err
	}
	defer connection.Close(ctx)
	var endLSN pglogrepl.LSN
	if err := connection.QueryRow(ctx, "SELECT pg_last_wal_replay_lsn()::text").Scan(&endLSN); err != nil {
		return 0, fmt.Errorf("read the end of recovery: %w", err)
	}
	return endLSN, nil
}

// formatBufferSize gives the copy room for its data, up to an eighth of the memory.
func (c *Copy) formatBufferSize() string {
	const minMegabytes = 256
	var dataBytes int64
	_ = filepath.Walk(filepath.Join(c.instance.DataDirectory, "base"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			dataBytes += info.Size()
		}
		return err
	})
	var system syscall.Sysinfo_t
	_ = syscall.Sysinfo(&system)
	memoryBytes := int64(uint64(system.Unit) * system.Totalram)
	return fmt.Sprintf("%dMB", max(min(2*dataBytes, memoryBytes/8)>>20, minMegabytes))
}

func (c *Copy) stop(ctx context.Context) error {
	defer postgres.ReleasePort(c.instance.Port)
	return c.instance.StopImmediately(ctx)
}
