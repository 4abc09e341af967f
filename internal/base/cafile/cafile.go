// Package cafile builds the TLS configuration of a client from a PEM file of
// certificate authorities.
package cafile

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/pgland/pgland/internal/base/smallfile"
)

// LoadTLSConfig returns a configuration that trusts the authorities in the file
// at path, or the system's if path is empty. Errors name the file as settingName.
func LoadTLSConfig(settingName, path string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if path == "" {
		return config, nil
	}
	certificates, err := smallfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", settingName, err)
	}
	config.RootCAs = x509.NewCertPool()
	if !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s %s contains no PEM certificate", settingName, path)
	}
	return config, nil
}
