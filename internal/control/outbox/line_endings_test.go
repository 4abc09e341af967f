package outbox

import (
	"bytes"
	"io"
	"mime/quotedprintable"
	"net/mail"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestMessageKeepsEveryLineEndingOfItsBody(t *testing.T) {
	t.Parallel()
	address := &mail.Address{Address: "a@example.com"}
	content := email{recipients: []*mail.Address{address}, subject: "Address", body: "Ada\r東京\n100\r\n\n\r\r\nJapan"}.
		formatMessage(address, model.Effect{IdempotencyKey: "k"}, time.Now())
	message, err := mail.ReadMessage(bytes.NewReader(content))
	require.NoError(t, err)
	body, err := io.ReadAll(quotedprintable.NewReader(message.Body))
	require.NoError(t, err)
	require.Equal(t, "Ada\r\n東京\r\n100\r\n\r\n\r\n\r\nJapan", string(body))
}
