package postgres

import (
	"errors"
	"fmt"
)

// pgland writes PostgreSQL's catalogs and reads its WAL, so it accepts only the tested major versions.
// The SQL function pgland.is_supported_version has the same range.
const (
	minMajorVersion = 17
	maxMajorVersion = 18
)

// ErrUnsupportedVersion means that pgland was not tested with a major version.
var ErrUnsupportedVersion = errors.New("pgland supports only PostgreSQL 17 and 18")

// ParseSupportedVersion returns the major version in a text such as "18.1" or
// "19beta1", or an error that wraps ErrUnsupportedVersion.
func ParseSupportedVersion(version string) (majorVersion int, err error) {
	_, err = fmt.Sscanf(version, "%d", &majorVersion)
	if err != nil || majorVersion < minMajorVersion || majorVersion > maxMajorVersion {
		return 0, fmt.Errorf("the version is %q, and %w", version, ErrUnsupportedVersion)
	}
	return majorVersion, nil
}
