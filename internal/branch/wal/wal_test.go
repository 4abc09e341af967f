package wal

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testLayout = Layout(1 << 20)

func TestStreamOffsetsSkipExactlyThePageHeaders(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		layout := Layout(1 << rapid.IntRange(20, 30).Draw(t, "segment size"))
		pageStart := LSN(rapid.Uint64Range(1, 1<<20).Draw(t, "segment"))*LSN(layout) + LSN(rapid.IntRange(-2, 2).Draw(t, "page")*PageSize)
		headerSize := layout.getHeaderSize(pageStart)
		index := rapid.Uint64Range(0, PageSize-headerSize-1).Draw(t, "index")
		offset := layout.toStreamOffset(pageStart)
		require.Equal(t, pageStart+LSN(headerSize+index), layout.toLSN(offset+index))
		require.Equal(t, offset+index, layout.toStreamOffset(pageStart+LSN(headerSize+index)))
		require.Equal(t, offset+PageSize-headerSize, layout.toStreamOffset(pageStart+PageSize))
	})
}

func parseHistory(t *testing.T, currentID uint32, content string) History {
	history, err := ParseHistory(7, currentID, content)
	require.NoError(t, err)
	return history
}

func TestHistoryContainsOnlyItsAncestry(t *testing.T) {
	t.Parallel()
	history := parseHistory(t, 4, "1\t0/100\tno recovery target specified\n\n# comment\n2\t0/200\tx\n")
	for point, expected := range map[Point]bool{
		{7, Timeline{1, 0}, 0x100}:     true,
		{7, Timeline{1, 0}, 0x108}:     false,
		{7, Timeline{2, 0x100}, 0x200}: true,
		{7, Timeline{2, 0x0f0}, 0x180}: false, // Another promotion chose the same ID.
		{7, Timeline{3, 0x180}, 0x190}: false,
		{7, Timeline{4, 0x200}, 0x900}: true,
		{8, Timeline{1, 0}, 0x10}:      false,
	} {
		assert.Equal(t, expected, history.Contains(point), "%+v", point)
	}
	name, content := history.formatFile()
	assert.Equal(t, "00000004.history", name)
	assert.Equal(t, history, parseHistory(t, 4, content))
	_, err := ParseHistory(7, 2, "1 nowhere")
	assert.ErrorContains(t, err, "invalid line")
}

func TestLogKeepsOnlySharedWALAcrossAFailover(t *testing.T) {
	t.Parallel()
	const start, fork = LSN(testLayout) - 8, 2*LSN(testLayout) + 64
	log, err := NewLog(filepath.Join(t.TempDir(), "wal"), parseHistory(t, 1, ""), testLayout, Position{LSN: start})
	require.NoError(t, err)
	require.NoError(t, log.append(bytes.Repeat([]byte("o"), 2*int(testLayout)), time.Now()))

	successor, err := log.CreateSuccessor(parseHistory(t, 2, "1 "+fork.String()), testLayout, Position{LSN: start})
	require.NoError(t, err)
	buffer := make([]byte, 4)
	assert.ErrorIs(t, log.read(buffer, start), ErrClosed)
	assert.False(t, successor.IsCurrent(time.Hour))
	assert.ErrorContains(t, successor.read(buffer, fork-2), "outside the stored WAL")
	require.NoError(t, successor.append([]byte("nn"), time.Now()))
	require.NoError(t, successor.Trim(fork))
	require.NoError(t, successor.read(buffer, fork-2))
	assert.Equal(t, "oonn", string(buffer))
	assert.ErrorContains(t, successor.read(buffer, start), "outside the stored WAL")
}

func TestCheckReplayEndDetectsASkippedRecord(t *testing.T) {
	t.Parallel()
	const start = LSN(testLayout) + PageSize - 8
	log, err := NewLog(filepath.Join(t.TempDir(), "wal"), parseHistory(t, 1, ""), testLayout, Position{LSN: start})
	require.NoError(t, err)
	require.NoError(t, log.append(append(byteOrder.AppendUint32(nil, 64), make([]byte, 200)...), time.Now()))
	const recordEnd = start + shortPageHeaderSize + 64
	assert.NoError(t, log.CheckReplayEnd(start, start))
	assert.NoError(t, log.CheckReplayEnd(start, recordEnd-8))
	assert.ErrorContains(t, log.CheckReplayEnd(start, recordEnd), "before a record that is complete")
	assert.ErrorContains(t, log.CheckReplayEnd(recordEnd, start), "after the supplied WAL")
}
