package devcluster

import (
	"context"
	"errors"
	"net/http"
)

// WaitForFailoverCandidate waits until Patroni has recorded a synchronous standby
// in etcd. It does so about two seconds after commits begin to wait for that
// standby, and promotes nobody if the primary is lost before then. Without
// Patroni it returns at once.
func (c *Cluster) WaitForFailoverCandidate(ctx context.Context) error {
	if !c.state.Options.Patroni {
		return nil
	}
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		for _, node := range c.Nodes {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.getAddress(secondPort)+"/synchronous", nil)
			if err != nil {
				return true, err
			}
			request.Close = true
			if response, err := http.DefaultClient.Do(request); err == nil {
				_ = response.Body.Close()
				if response.StatusCode == http.StatusOK {
					return true, nil
				}
			}
		}
		return false, errors.New("no node is a synchronous standby in Patroni's record")
	})
}
