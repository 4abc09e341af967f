// Command find-postgres prints the directory of the PostgreSQL programs that
// pgland would use, so that scripts need no search of their own.
package main

import (
	"fmt"
	"os"

	"github.com/pgland/pgland/internal/base/postgres"
)

func main() {
	binaries, err := postgres.FindBinaries()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Println(binaries.Directory)
}
