package smallfile_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/base/cafile"
	"github.com/pgland/pgland/internal/base/httpserver"
	"github.com/pgland/pgland/internal/base/tomlfile"
)

func TestEndlessFileIsRefusedByEveryLoader(t *testing.T) {
	t.Parallel()
	const path, message = "/dev/zero", "/dev/zero is larger than the limit of 4 MiB"
	assert.ErrorContains(t, tomlfile.Load(path, &struct{}{}), message)
	_, err := cafile.LoadTLSConfig("ca_file", path)
	assert.ErrorContains(t, err, message)
	_, err = httpserver.Config{TLSCertFile: path, TLSKeyFile: "/dev/null"}.LoadTLSConfig()
	assert.ErrorContains(t, err, message)
	_, err = httpserver.Config{TLSCertFile: "/dev/null", TLSKeyFile: path}.LoadTLSConfig()
	assert.ErrorContains(t, err, message)
}
