package wal

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// PostgreSQL ends its replay at a record with a damaged length.
func TestReplayEndAtADamagedLengthIsAnError(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "wal")
	history := parseHistory(t, 1, "")
	rapid.Check(t, func(t *rapid.T) {
		start := 2*LSN(testLayout) - LSN(rapid.IntRange(0, 3).Draw(t, "page count")*PageSize)
		log, err := NewLog(directory, history, testLayout, Position{LSN: start})
		require.NoError(t, err)
		defer func() { log.Close() }()
		firstLength := rapid.IntRange(1, 2*PageSize).Draw(t, "first length")
		secondLength := rapid.IntRange(16, 2*PageSize).Draw(t, "second length")
		pages, _ := log.formatPages(Boundary{}, testLayout.toStreamOffset(start),
			formatRecord(infoNoOperation, 0, make([]byte, firstLength)), formatRecord(infoNoOperation, 0, make([]byte, secondLength)))
		secondOffset := testLayout.toStreamOffset(start) + alignLength(uint64(recordHeaderSize+firstLength))
		secondStart := testLayout.toLSN(secondOffset)
		end := testLayout.toLSN(secondOffset+alignLength(uint64(recordHeaderSize+secondLength))-1) + 1
		splitIndex := rapid.IntRange(0, int(end-start)).Draw(t, "split index")
		require.NoError(t, log.append(pages[:splitIndex], time.Now()))
		if rapid.Bool().Draw(t, "has a failover") {
			require.NoError(t, log.append([]byte("discarded"), time.Now()))
			promoted := History{SystemID: history.SystemID, Timelines: []Timeline{{ID: 1}, {ID: 2, Begin: start + LSN(splitIndex)}}}
			log, err = log.CreateSuccessor(promoted, testLayout, Position{LSN: start})
			require.NoError(t, err)
		}
		require.NoError(t, log.append(pages[splitIndex:end-start], time.Now()))
		require.NoError(t, log.CheckReplayEnd(secondStart, end-recordAlignment), "the second record is incomplete there")

		file, err := os.OpenFile(log.getSegmentPath(secondStart), os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte{0x10}, int64(secondStart%LSN(testLayout))+2)
		require.NoError(t, err)
		require.Error(t, log.CheckReplayEnd(secondStart, end))
	})
}

func TestFingerprintCoversTheRecordsBeforeASegmentSwitch(t *testing.T) {
	t.Parallel()
	var fingerprints []Fingerprint
	for _, record := range []string{"first history", "other history"} {
		log, err := NewLog(filepath.Join(t.TempDir(), "wal"), parseHistory(t, 1, ""), testLayout, Position{LSN: LSN(testLayout)})
		require.NoError(t, err)
		require.NoError(t, log.append(append([]byte(record), make([]byte, int(testLayout)-len(record))...), time.Now()))
		fingerprint, err := log.ComputeFingerprint(2 * LSN(testLayout))
		require.NoError(t, err)
		fingerprints = append(fingerprints, fingerprint)
		log.Close()
	}
	require.NotEqual(t, fingerprints[0], fingerprints[1])
}
