// Command pgland rehearses data changes on branches of a PostgreSQL database and
// lands them on the primary. It contains the client, the server and the branch host.
package main

import (
	"os"

	"github.com/pgland/pgland/internal/interfaces/cli"
)

func main() { os.Exit(cli.Main()) }
