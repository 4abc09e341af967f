package parserprocess

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"

	"github.com/pganalyze/pg_query_go/v6/parser"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// childName is the os.Args[0] of a child.
	childName = "pgland-parser"
	// maxMemoryBytes limits a child's growth, and maxCPUSeconds one call. A pause uses no CPU time.
	maxMemoryBytes = 2 << 30
	maxCPUSeconds  = 60
)

type operation int

const (
	operationScan operation = iota
	operationParse
	operationParsePLpgSQL
	operationDeparse
)

type request struct {
	Operation operation
	Input     string
}

type response struct {
	Output []byte
	Error  *parser.Error
}

// Every program that parses SQL can be its own child, and so can each test binary.
func init() {
	if os.Args[0] != childName {
		return
	}
	if err := serveRequests(); !errors.Is(err, io.EOF) {
		os.Exit(1)
	}
	os.Exit(0)
}

// serveRequests sends an empty response once it is ready, and then answers until the parent closes its pipe.
func serveRequests() error {
	// A signal to the process group leaves the child to its parent, which may still be shutting down.
	signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
	cpuLimitSignals := make(chan os.Signal, 1)
	signal.Notify(cpuLimitSignals, unix.SIGXCPU)
	go func() {
		<-cpuLimitSignals
		os.Exit(1)
	}()
	if err := limitMemory(); err != nil {
		return err
	}

	decoder := gob.NewDecoder(os.Stdin)
	encoder := gob.NewEncoder(os.Stdout)
	var result response
	for {
		if err := encoder.Encode(result); err != nil {
			return err
		}
		var call request
		if err := decoder.Decode(&call); err != nil {
			return err
		}
		if err := limitCPUTime(); err != nil {
			return err
		}
		output, err := runOperation(call)
		result = response{Output: output}
		errors.As(err, &result.Error) // The library returns no other type.
	}
}

func runOperation(call request) ([]byte, error) {
	switch call.Operation {
	case operationScan:
		return parser.ScanToProtobuf(call.Input)
	case operationParse:
		return parser.ParseToProtobuf(call.Input)
	case operationParsePLpgSQL:
		text, err := parser.ParsePlPgSqlToJSON(call.Input)
		return []byte(text), err
	case operationDeparse:
		text, err := parser.DeparseFromProtobuf([]byte(call.Input))
		return []byte(text), err
	}
	panic(fmt.Sprintf("unknown operation %d", call.Operation))
}

// limitMemory adds to the present size, which is terabytes under the race detector.
func limitMemory() error {
	process, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := process.NewStatus()
	if err != nil {
		return err
	}
	return setSoftLimit(unix.RLIMIT_DATA, status.VmData+maxMemoryBytes)
}

func limitCPUTime() error {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return err
	}
	return setSoftLimit(unix.RLIMIT_CPU, uint64(usage.Utime.Sec+usage.Stime.Sec)+maxCPUSeconds)
}

func setSoftLimit(resource int, value uint64) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		return err
	}
	limit.Cur = min(value, limit.Max)
	return unix.Setrlimit(resource, &limit)
}
