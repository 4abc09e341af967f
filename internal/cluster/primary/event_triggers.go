package primary

import (
	"maps"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// WithParameters adds parameters to the startup packet of every session.
func WithParameters(parameters map[string]string) Option {
	return func(p *Pool) {
		for _, host := range p.hosts {
			maps.Copy(host.config.ConnConfig.RuntimeParams, parameters)
		}
	}
}

// ConnectWithoutEventTriggers calls connect with the startup parameters that keep the application's event
// triggers on login from running with an administrator's privileges. If the role may not set them, it calls
// connect again without any. The service role has that setting from ALTER ROLE.
func ConnectWithoutEventTriggers[T any](connect func(parameters map[string]string) (T, error)) (T, error) {
	connection, err := connect(map[string]string{"event_triggers": "off"})
	if sqlstate.GetCode(err) == pgerrcode.InsufficientPrivilege {
		return connect(nil)
	}
	return connection, err
}
