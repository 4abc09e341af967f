package changefeed

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// checkingConsumer counts changes and the tuples that do not fit their relation.
type checkingConsumer struct{ changeCount, invalidCount int }

func (*checkingConsumer) StartCoverage(Position)        {}
func (*checkingConsumer) EndCoverage(error)             {}
func (*checkingConsumer) BeginTransaction(Transaction)  {}
func (*checkingConsumer) CommitTransaction(Transaction) {}

func (c *checkingConsumer) ApplyChange(change *Change) {
	c.changeCount++
	if change.Relation != nil && len(change.GetOldKey()) != len(change.Relation.Columns) {
		c.invalidCount++
	}
}

func wrapMessage(body string) []byte {
	return slices.Concat([]byte{'w'}, make([]byte, 24), []byte(body))
}

func encodeText(text string) string {
	return string(binary.BigEndian.AppendUint32([]byte{'t'}, uint32(len(text)))) + text
}

const (
	relationOID     = "\x00\x00\x40\x00"
	typeAndModifier = "\x00\x00\x00\x19\xff\xff\xff\xff"
)

var (
	beginMessage    = wrapMessage("B" + string(make([]byte, 20)))
	relationMessage = wrapMessage("R" + relationOID + "public\x00accounts\x00d\x00\x04" + "\x01id\x00" + typeAndModifier +
		"\x00balance\x00" + typeAndModifier + "\x00status\x00" + typeAndModifier + "\x00updated_at\x00" + typeAndModifier)
	updateMessage = wrapMessage("U" + relationOID + "N\x00\x04" +
		encodeText("1234567") + encodeText("990000") + encodeText("active") + encodeText("2030-01-02 03:04:05.678901+00"))
	keylessMessage = wrapMessage("M\x01" + string(make([]byte, 8)) + "pgland.keyless\x00" + encodeText("16384")[1:])
)

func newOpenDecoder(t require.TestingT) (*decoder, *checkingConsumer) {
	consumer := &checkingConsumer{}
	decoder := newDecoder(consumer, &atomic.Uint64{}, newMetrics(nil).changes)
	for _, message := range [][]byte{beginMessage, relationMessage} {
		_, err := decoder.decodeCopyData(message)
		require.NoError(t, err)
	}
	return decoder, consumer
}

func TestDecodingChangesDoesNotAllocate(t *testing.T) {
	decoder, consumer := newOpenDecoder(t)
	assert.Zero(t, testing.AllocsPerRun(100, func() {
		_, _ = decoder.decodeCopyData(updateMessage)
		_, _ = decoder.decodeCopyData(keylessMessage)
	}))
	assert.Equal(t, 2*101, consumer.changeCount)
}

func TestTruncatedMessagesAreRejected(t *testing.T) {
	t.Parallel()
	for _, message := range [][]byte{beginMessage, relationMessage, updateMessage, keylessMessage} {
		for length := range message {
			decoder, consumer := newOpenDecoder(t)
			_, err := decoder.decodeCopyData(message[:length])
			assert.Error(t, err, "%q", message[:length])
			assert.Zero(t, consumer.changeCount)
		}
	}
}

func TestCorruptMessagesNeverYieldAnInvalidTuple(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		decoder, consumer := newOpenDecoder(t)
		message := slices.Clone(updateMessage)
		message[rapid.IntRange(25, len(message)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "value")
		if _, err := decoder.decodeCopyData(message); err != nil {
			assert.Zero(t, consumer.changeCount)
		}
		assert.Zero(t, consumer.invalidCount)
	})
}

func TestWidenTransactionID(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		reference := rapid.Uint64Range(1<<31, 1<<40).Draw(t, "reference")
		id := reference + uint64(rapid.Int32().Draw(t, "distance"))
		assert.Equal(t, id, widenTransactionID(uint32(id), reference))
	})
}

func BenchmarkDecodeUpdate(b *testing.B) {
	decoder, _ := newOpenDecoder(b)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = decoder.decodeCopyData(updateMessage)
	}
}
