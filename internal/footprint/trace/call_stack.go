package trace

// This file finds, in the call stack of a traced write, the code that has computed its values.

import (
	"slices"
	"strings"
)

const (
	// maxCallerCount and maxCallerBytes limit [Trace.Callers].
	maxCallerCount = 1000
	maxCallerBytes = 1 << 20
)

// Caller is code that has updated or deleted rows, itself or through other code. It has SQL or FunctionName.
type Caller struct {
	// Label is that of the step.
	Label int
	// SQL is the text of an EXECUTE.
	SQL string
	// FunctionName is the unqualified name of a PL/pgSQL function.
	FunctionName string
}

// parseCallers returns the callers in callStack, outermost first. It finds none if PostgreSQL has translated its messages.
func parseCallers(callStack string, label int) (callers []Caller) {
	frames := strings.Split("\n"+callStack, "\nPL/pgSQL function ")
	for index := len(frames) - 1; index > 0; index-- {
		line, _, _ := strings.Cut(frames[index], "\n")
		if name, _, hasArguments := strings.Cut(line, "("); hasArguments {
			callers = append(callers, Caller{Label: label, FunctionName: strings.Trim(name[strings.LastIndex(name, ".")+1:], `"`)})
		}
		// The executed text precedes the frame of its EXECUTE.
		if _, sql, hasSQL := strings.Cut(frames[index-1], "\nSQL statement \""); hasSQL && strings.HasSuffix(line, " at EXECUTE") {
			callers = append(callers, Caller{Label: label, SQL: strings.TrimSuffix(sql, `"`)})
		}
	}
	return callers
}

// addCallers adds those of query. With includesOwnText, that can be the text of query itself.
func (r *Recorder) addCallers(query *Query, sql, callStack string, includesOwnText bool) {
	if !r.countsScans || query.IsInternal || !query.replacesRows() {
		return
	}
	for _, caller := range parseCallers(callStack, query.Label) {
		if r.hasCaller[caller] || caller.SQL == sql && !includesOwnText {
			continue
		}
		if len(r.Callers) >= maxCallerCount || r.callerBytes+len(caller.SQL) > maxCallerBytes {
			r.OmitsCallers = true
			return
		}
		r.Callers, r.hasCaller[caller] = append(r.Callers, caller), true
		r.callerBytes += len(callStack) // The strings of caller refer to it.
	}
}

// replacesRows reports whether q can update or delete a row.
func (q *Query) replacesRows() bool {
	return len(q.Upserts) > 0 || slices.ContainsFunc(q.Scans, func(scan *Scan) bool { return scan.IsTarget })
}
