package primary

// A physical copy shares its source's identity, and an adoption gives it higher numbers. So a file is named by the identity,
// the first number since the last adoption, and a digest of the hosts. A file that differs in both belongs to another copy.

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// markFormat has a fixed width, so one write replaces the file's content. Schema version 73 wrote the first two fields.
const markFormat = "%10d %20d %20d %20d\n"

// historyMark describes the confirmation with the highest number.
type historyMark struct {
	timeline uint32
	number   int64
	lsn      uint64
	// primaryStartMicroseconds is the start time of the primary's process, as in [time.Time.UnixMicro].
	primaryStartMicroseconds int64
}

func selectHighestMark(marks ...historyMark) historyMark {
	return slices.MaxFunc(marks, func(left, right historyMark) int { return cmp.Compare(left.number, right.number) })
}

func computeHostsDigest(hosts []*host) string {
	addresses := make([]string, len(hosts))
	for index, host := range hosts {
		addresses[index] = host.address
	}
	slices.Sort(addresses)
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(addresses, ","))))
}

// openHistoryFile returns the file for this server's marks, and the highest mark that applies to the database.
func openHistoryFile(directory, identity string, firstNumber int64, hostsDigest string) (*os.File, historyMark, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, historyMark{}, err
	}
	prefix := "history-" + identity
	adoptionPrefix := prefix + "." + strconv.FormatInt(firstNumber, 10) + "."
	var highest historyMark
	for _, entry := range entries {
		name := entry.Name()
		hasSameHosts := strings.HasPrefix(name, prefix+".") && strings.HasSuffix(name, "."+hostsDigest)
		if name != prefix && !strings.HasPrefix(name, adoptionPrefix) && !hasSameHosts {
			continue
		}
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			return nil, historyMark{}, err
		}
		// A file that a power loss has damaged counts as empty.
		var mark historyMark
		if fieldCount, _ := fmt.Sscan(string(content), &mark.timeline, &mark.number, &mark.lsn, &mark.primaryStartMicroseconds); fieldCount >= 2 {
			highest = selectHighestMark(highest, mark)
		}
	}
	file, err := os.OpenFile(filepath.Join(directory, adoptionPrefix+hostsDigest), os.O_RDWR|os.O_CREATE, 0o600)
	return file, highest, err
}
