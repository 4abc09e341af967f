package changefeed

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestReceiveBufferGrowsOnlyWhileTheConsumerIsBlocked(t *testing.T) {
	var sizes []int
	buffer := &receiveBuffer{baseBytes: 8000, setSize: func(byteCount int) error {
		sizes = append(sizes, byteCount)
		return nil
	}}
	buffer.startRead()
	buffer.growIfUnread()
	buffer.finishRead()
	buffer.growIfUnread()
	assert.Empty(t, sizes)

	buffer.growIfUnread()
	buffer.growIfUnread()
	buffer.startRead()
	buffer.finishRead()
	assert.Equal(t, []int{10000, 12000, 8000}, sizes)
}
