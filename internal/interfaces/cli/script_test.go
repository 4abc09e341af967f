package cli_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/rogpeppe/go-internal/testscript"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/interfaces/cli"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	scriptPassword = "script password"
	waitTimeout    = 2 * time.Minute
)

type testRunner struct{ *testing.M }

func (r testRunner) Run() int {
	defer pgtest.Shutdown()
	return r.M.Run()
}

func TestMain(m *testing.M) {
	testscript.Main(testRunner{m}, map[string]func(){"pgland": func() { os.Exit(cli.Main()) }})
}

// TestScripts runs each file in testdata/scripts. pgland is a separate process.
func TestScripts(t *testing.T) {
	t.Parallel()
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/scripts",
		RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"start-database": func(script *testscript.TestScript, _ bool, _ []string) { startDatabase(t, script) },
			"report-version": reportVersion,
			"expect-exit":    expectExit,
			"expect-json":    expectJSON,
			"save-json":      saveJSON,
			"run-sql":        runSQL,
			"expand-file":    expandFile,
			"wait-for-http":  waitForHTTP,
		},
	})
}

// startDatabase starts a database without pgland, and sets the variables that
// configuration files need.
func startDatabase(t *testing.T, script *testscript.TestScript) {
	node := pgtest.NewCluster(t, 0, postgres.Settings{"fsync": "on"}).Primary // `pgland doctor` requires fsync.
	binaries, err := postgres.FindBinaries()
	script.Check(err)
	script.Setenv("PGLAND_POSTGRES_BIN", binaries.Directory)
	script.Setenv("DATABASE_URL", node.URL)
	script.Setenv("SERVICE_URL", node.GetRoleURL("pgland", "replaced-by-the-environment"))
	script.Setenv("PGLAND_DATABASE_PASSWORD", scriptPassword)
	script.Setenv("BRANCH_DIRECTORY", pgtest.NewDirectory(t))
	for _, name := range []string{"SERVER_1", "SERVER_2", "BRANCH_HOST"} {
		port, err := postgres.ReservePort()
		script.Check(err)
		script.Setenv(name, "127.0.0.1:"+strconv.Itoa(port))
	}
}

// expectExit implements "expect-exit CODE PROGRAM ARGUMENT...".
func expectExit(script *testscript.TestScript, _ bool, arguments []string) {
	exitCode := 0
	err := script.Exec(arguments[1], arguments[2:]...)
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		exitCode = exitError.ExitCode()
	} else {
		script.Check(err)
	}
	if strconv.Itoa(exitCode) != arguments[0] {
		script.Fatalf("exit code is %d, expected %s", exitCode, arguments[0])
	}
}

// getJSONField returns a field of the last command's output, which must be exactly
// one JSON object. path has keys and array indexes separated by dots.
func getJSONField(script *testscript.TestScript, path string) string {
	var object map[string]any
	script.Check(json.Unmarshal([]byte(script.ReadFile("stdout")), &object))
	var value any = object
	for key := range strings.SplitSeq(path, ".") {
		exists := false
		switch parent := value.(type) {
		case map[string]any:
			value, exists = parent[key]
		case []any:
			index, _ := strconv.Atoi(key)
			if exists = index < len(parent); exists {
				value = parent[index]
			}
		}
		if !exists {
			script.Fatalf("the output has no field %s", path)
		}
	}
	return fmt.Sprint(value)
}

// expectJSON implements "expect-json PATH=VALUE...".
func expectJSON(script *testscript.TestScript, _ bool, arguments []string) {
	for _, argument := range arguments {
		path, expected, _ := strings.Cut(argument, "=")
		if actual := getJSONField(script, path); actual != expected {
			script.Fatalf("%s is %q, expected %q", path, actual, expected)
		}
	}
}

// saveJSON implements "save-json VARIABLE=PATH...".
func saveJSON(script *testscript.TestScript, _ bool, arguments []string) {
	for _, argument := range arguments {
		variable, path, _ := strings.Cut(argument, "=")
		script.Setenv(variable, getJSONField(script, path))
	}
}

// runSQL implements "run-sql STATEMENTS", and prints the rows of the last one.
func runSQL(script *testscript.TestScript, _ bool, arguments []string) {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, script.Getenv("DATABASE_URL"))
	script.Check(err)
	defer connection.Close(ctx)
	results, err := connection.PgConn().Exec(ctx, arguments[0]).ReadAll()
	script.Check(err)
	output := script.Stdout()
	for _, row := range results[len(results)-1].Rows {
		fmt.Fprintf(output, "%s\n", bytes.Join(row, []byte("|")))
	}
}

// expandFile implements "expand-file SOURCE DESTINATION", which substitutes variables.
func expandFile(script *testscript.TestScript, _ bool, arguments []string) {
	script.Check(os.WriteFile(script.MkAbs(arguments[1]), []byte(os.Expand(script.ReadFile(arguments[0]), script.Getenv)), 0o600))
}

// waitForHTTP implements "wait-for-http URL TEXT". It waits until the response contains TEXT.
func waitForHTTP(script *testscript.TestScript, _ bool, arguments []string) {
	var body []byte
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		response, err := http.Get(arguments[0])
		if err != nil {
			continue
		}
		body, _ = io.ReadAll(response.Body)
		_ = response.Body.Close()
		if strings.Contains(string(body), arguments[1]) {
			return
		}
	}
	script.Fatalf("%s answers %q, expected %q", arguments[0], body, arguments[1])
}
