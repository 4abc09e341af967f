package wal

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSwitchFollowsOnlyACompleteRecord(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "wal")
	history := parseHistory(t, 1, "")
	rapid.Check(t, func(t *rapid.T) {
		start := 2*LSN(testLayout) - LSN(rapid.IntRange(0, 3).Draw(t, "page count")*PageSize)
		log, err := NewLog(directory, history, testLayout, Position{LSN: start})
		require.NoError(t, err)
		defer log.Close()
		var records [][]byte
		recordStartsByEnd := map[LSN]LSN{}
		offset := testLayout.toStreamOffset(start)
		for _, bodyLength := range rapid.SliceOfN(rapid.IntRange(1, 3*PageSize), 1, 6).Draw(t, "body lengths") {
			records = append(records, formatRecord(infoNoOperation, 0, make([]byte, bodyLength)))
			endOffset := offset + alignLength(uint64(recordHeaderSize+bodyLength))
			recordStartsByEnd[testLayout.toLSN(endOffset-1)+1] = testLayout.toLSN(offset)
			offset = endOffset
		}
		pages, _ := log.formatPages(Boundary{}, testLayout.toStreamOffset(start), records...)
		require.NoError(t, log.append(pages, time.Now()))

		for recordEnd := range recordStartsByEnd {
			pageStart := recordEnd - recordEnd%PageSize
			for _, end := range []LSN{recordEnd, recordEnd - recordAlignment, pageStart, min(recordEnd, pageStart+shortPageHeaderSize)} {
				expected := recordStartsByEnd[end]
				if (end-1)/PageSize != (end+recordHeaderSize-1)/PageSize {
					expected = 0
				}
				require.Equal(t, expected, log.buildSwitch(start, end).LastRecord, "end %s", end)
			}
		}
	})
}
