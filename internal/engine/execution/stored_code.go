package execution

import "context"

const codeVersionQuery = `SELECT pgland.get_session_version(), coalesce(pgland.get_stored_code_version(), '')`

// CodeVersion is the result of pgland.get_stored_code_version, or empty if that is unknown.
type CodeVersion string

// ReadCodeVersion must precede the session's first use of a user's function. An error gives an empty result.
func (s *Session) ReadCodeVersion(ctx context.Context) (codeVersion CodeVersion) {
	var version string
	err := s.connection.QueryRow(ctx, codeVersionQuery).Scan(&version, &codeVersion)
	if err != nil || version != s.version {
		return ""
	}
	return codeVersion
}

// AcceptSchemaChanges reports whether the session still equals a new one, although [Session.IsCurrent]
// is false. If so, IsCurrent is true afterwards. loginVersion is the result of ReadCodeVersion.
func (s *Session) AcceptSchemaChanges(ctx context.Context, loginVersion CodeVersion) bool {
	if loginVersion == "" {
		return false
	}
	var version string
	var codeVersion CodeVersion
	err := s.connection.QueryRow(ctx, codeVersionQuery).Scan(&version, &codeVersion)
	if err != nil || codeVersion != loginVersion {
		return false
	}
	s.version = version
	return true
}
