package rowlog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/rowlog"
)

// The encoder of schema version 28 produced these chunks.
const (
	version28RehearsalChunk = "\vK{\"Name\":\"public.a\",\"Columns\":[\"id\",\"a\",\"b\"],\"Key\":[\"id\"],\"IsReadable\":true}\f(1,100,text)\x05\x06\x015\x06\x00\x00\x06(2,0,)\x01\a(3,7,x)"
	version28LandingChunk   = "\x1bK{\"Name\":\"public.a\",\"Columns\":[\"id\",\"a\",\"b\"],\"Key\":[\"id\"],\"IsReadable\":true}\x00\x05\x06\x015\x06\x00\x00\x06(2,0,)\x11\x02"
)

func TestChunksOfSchemaVersion28StillOpen(t *testing.T) {
	t.Parallel()
	table := &rowlog.Table{Name: "public.a", Columns: []string{"id", "a", "b"}, Key: []string{"id"}, IsReadable: true}
	expected := []rowlog.Write{
		{Table: table, StartsStatement: true, Before: new("(1,100,text)"), After: new("(1,105,text)")},
		{Table: table, IsFromTrigger: true, After: new("(2,0,)")},
		{Table: table, Before: new("(3,7,x)")},
	}
	rehearsed, err := rowlog.DecodeChunk(nil, []byte(version28RehearsalChunk), nil)
	require.NoError(t, err)
	assert.Equal(t, expected, rehearsed)
	landed, err := rowlog.DecodeChunk(nil, []byte(version28LandingChunk), rehearsed)
	require.NoError(t, err)
	assert.Equal(t, expected, landed)
}
