package host

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"
)

// A new volume has an empty page cache, and a session's first statements read hundreds of catalog pages
// one after another. The host therefore reads the catalogs while the postmaster starts.

const (
	// listCatalogFilesSQL omits the catalogs that neither a login nor a plan reads.
	listCatalogFilesSQL = `
SELECT pg_relation_filepath(c.oid) FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid
WHERE c.oid < 12000 AND relkind IN ('r', 'i') AND relpages > 0 AND coalesce(indrelid, c.oid) <> 'pg_description'::regclass
ORDER BY coalesce(indrelid, c.oid)`
	maxPrefetchBytes     = 1 << 20
	prefetchWorkerCount  = 2
	catalogListingMaxAge = 10 * time.Minute
)

// catalogPrefetcher is safe for concurrent use. An outdated list of files only costs time.
type catalogPrefetcher struct {
	mutex    sync.Mutex
	paths    []string
	listedAt time.Time
}

// updatePaths lists the files on a branch's server, unless the last list is recent.
func (p *catalogPrefetcher) updatePaths(ctx context.Context, admin *pgx.Conn) error {
	p.mutex.Lock()
	isRecent := time.Since(p.listedAt) < catalogListingMaxAge
	p.mutex.Unlock()
	if isRecent {
		return nil
	}
	rows, _ := admin.Query(ctx, listCatalogFilesSQL)
	paths, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.paths = paths
	p.listedAt = time.Now()
	return nil
}

// startPrefetch requests the first maxPrefetchBytes of each file in dataDirectory, in goroutines of workers.
func (p *catalogPrefetcher) startPrefetch(workers *sync.WaitGroup, dataDirectory string) {
	p.mutex.Lock()
	paths := p.paths
	p.mutex.Unlock()
	for firstIndex := range prefetchWorkerCount {
		workers.Go(func() {
			root, err := os.OpenRoot(dataDirectory)
			if err != nil {
				return // The server fails too.
			}
			defer root.Close()
			for index := firstIndex; index < len(paths); index += prefetchWorkerCount {
				file, err := root.Open(paths[index])
				if err == nil {
					_ = unix.Fadvise(int(file.Fd()), 0, maxPrefetchBytes, unix.FADV_WILLNEED) // A session's own read reports the error.
					_ = file.Close()
				}
			}
		})
	}
}
