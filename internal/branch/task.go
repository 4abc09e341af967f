package branch

import (
	"context"
	"net/http"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/branch/hostapi"
)

// CanRunTask reports whether the branch's host has a [hostapi.TaskRunner] with buildID.
func (b *Branch) CanRunTask(buildID string) bool { return b.handle.Response.TaskBuildID == buildID }

// RunTask sends request to the host's [hostapi.TaskRunner], and decodes its response into result. The host
// drops the branch when the task ends. After an error, a task that has detached may still be running.
func (b *Branch) RunTask(ctx context.Context, request, result any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.lifetime, cancel)()
	err := b.fleet.client.Call(ctx, b.registration, http.MethodPost, b.path+"/task", request, result)
	if err != nil {
		b.endIfDropped(err)
		if cause := context.Cause(b.lifetime); cause != nil {
			return cause
		}
	}
	return err
}

// NewConnConfig returns [Branch.ConnConfig] for connections whose sockets come from dial.
func (h Handle) NewConnConfig(dial hostapi.DialFunc) (*pgx.ConnConfig, error) {
	config, err := hostapi.NewTunnelConfig(h.Host, dial)
	if err != nil {
		return nil, err
	}
	config.User = h.LoginRole
	config.Password = h.Response.Password
	config.Database = h.Response.Database
	config.RuntimeParams["application_name"] = "pgland_rehearsal"
	return config, nil
}
