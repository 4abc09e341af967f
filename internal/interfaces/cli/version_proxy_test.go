package cli_test

import (
	"io"
	"net"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/rogpeppe/go-internal/testscript"
)

// reportVersion implements "report-version VERSION". It points the script's database
// URLs to a proxy, through which the database reports that server_version.
func reportVersion(script *testscript.TestScript, _ bool, arguments []string) {
	database, err := url.Parse(script.Getenv("DATABASE_URL"))
	script.Check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	script.Check(err)
	script.Defer(func() { _ = listener.Close() })
	for _, variable := range []string{"DATABASE_URL", "SERVICE_URL"} {
		script.Setenv(variable, strings.Replace(script.Getenv(variable), database.Host, listener.Addr().String(), 1))
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardWithVersion(client, database.Host, arguments[0])
		}
	}()
}

func forwardWithVersion(client net.Conn, databaseAddress, version string) {
	defer client.Close()
	database, err := net.Dial("tcp", databaseAddress)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(database, client)
		_ = database.Close()
	}()
	frontend := pgproto3.NewFrontend(database, nil)
	backend := pgproto3.NewBackend(nil, client)
	for backend.Flush() == nil {
		message, err := frontend.Receive()
		if err != nil {
			return
		}
		if status, ok := message.(*pgproto3.ParameterStatus); ok && status.Name == "server_version" {
			status.Value = version
		}
		backend.Send(message)
	}
}
