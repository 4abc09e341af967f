package pagestore

// A clone needs every cached write of its source. Storing them early shortens that wait, but is wasted
// on each page that changes again before the clone. The interval therefore follows the observed waste.

import (
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	minWritebackInterval = 20 * time.Millisecond
	maxWritebackInterval = 3 * time.Second
	// excessRewriteCost is the pause for each rewrite beyond one for each other write. It limits those to 4,000 a second, or about 0.1 cores.
	excessRewriteCost = 250 * time.Microsecond
)

// WriteCounts counts the pages that a volume has stored. Rewrites are those that replaced a page of no other volume.
type WriteCounts struct{ Total, Rewrites int64 }

func (s *service) TakeWriteCounts(name string, reply *WriteCounts) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, err := s.findVolume(name)
	if found != nil {
		*reply = found.writeCounts
		found.writeCounts = WriteCounts{}
	}
	return err
}

// TakeWriteCounts returns the counts of a volume since the previous call.
func (c *Client) TakeWriteCounts(name string) (counts WriteCounts, err error) {
	err = c.callMethod("TakeWriteCounts", name, &counts)
	return counts, err
}

// ComputeWritebackDelay returns the pause after a writeback that had these counts.
func (c WriteCounts) ComputeWritebackDelay() time.Duration {
	excessCount := c.Rewrites - (c.Total - c.Rewrites)
	return min(max(time.Duration(excessCount)*excessRewriteCost, minWritebackInterval), maxWritebackInterval)
}

// StartWriteback makes the kernel send the cached writes of queue, at a pace that suits the volume name, until
// stop is called. trigger begins a writeback at once, and does not wait for it.
func (c *Client) StartWriteback(queue Queue, name string) (trigger, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	triggers := make(chan struct{}, 1)
	var writer sync.WaitGroup
	writer.Go(func() {
		mount, err := os.Open(c.GetPath(queue, ""))
		if err != nil {
			return // Exited reports the failure.
		}
		defer mount.Close()
		var counts WriteCounts
		for {
			select {
			case <-ctx.Done():
				return
			case <-triggers:
			case <-time.After(counts.ComputeWritebackDelay()):
			}
			_ = unix.Syncfs(int(mount.Fd()))    // A failed write fails its volume.
			counts, _ = c.TakeWriteCounts(name) // The volume's user reports the failure.
		}
	})
	trigger = func() {
		select {
		case triggers <- struct{}{}:
		default:
		}
	}
	return trigger, func() { cancel(); writer.Wait() }
}
