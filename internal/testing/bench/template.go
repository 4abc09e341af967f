package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/testing/workload"
)

// PrepareCluster fills the empty directory with a stopped cluster of one node that
// has the dataset. [devcluster.Up] then adds standbys and pgland, which thus never
// replay or decode the dataset's WAL.
//
// Unless template is empty, the cluster is a copy of that directory, which is
// created first if it does not exist. The copy shares its blocks where the file
// system allows, and has the template's dataset whatever the options say.
func PrepareCluster(ctx context.Context, directory, template, executable string, dataset workload.DatasetOptions) error {
	if template == "" {
		return createSingleNode(ctx, directory, executable, dataset)
	}
	if _, err := os.Stat(template); errors.Is(err, os.ErrNotExist) {
		incomplete, err := os.MkdirTemp(filepath.Dir(template), filepath.Base(template)+"-")
		if err != nil {
			return fmt.Errorf("create the template: %w", err)
		}
		if err = createSingleNode(ctx, incomplete, executable, dataset); err == nil {
			err = os.Rename(incomplete, template)
		}
		if err != nil {
			return errors.Join(err, os.RemoveAll(incomplete))
		}
	}
	if cluster, err := devcluster.Open(template); err != nil {
		return fmt.Errorf("open the template: %w", err)
	} else if cluster.IsRunning() {
		return fmt.Errorf("the template %s is a running cluster", template)
	}
	if output, err := exec.CommandContext(ctx, "cp", "--archive", "--reflink=auto", "--no-target-directory", "--", template, directory).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the template: %w: %s", err, output)
	}
	return nil
}

func createSingleNode(ctx context.Context, directory, executable string, dataset workload.DatasetOptions) error {
	cluster, err := devcluster.Up(ctx, directory, devcluster.Options{
		Executable: executable, NodeCount: 1, Logger: dataset.Logger,
		Settings: postgres.Settings{"fsync": "off", "full_page_writes": "off", "wal_keep_size": "0", "max_wal_size": "1GB"},
	})
	if err != nil {
		return err
	}
	// Without pgland, the cluster suits every version of it.
	if err = install.Uninstall(ctx, cluster.GetDatabaseURL(), true); err == nil {
		dataset.Parallelism = runtime.GOMAXPROCS(0)
		_, err = workload.CreateDataset(ctx, cluster.GetAppURL(), dataset)
	}
	if err == nil {
		// The shutdown's own checkpoint must be short.
		_, err = queryText(ctx, cluster.GetDatabaseURL(), "CHECKPOINT")
	}
	if err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx))); err != nil {
		return err
	}
	// The writes would otherwise reach the disk during the measurement.
	return exec.CommandContext(ctx, "sync", "--file-system", directory).Run()
}
