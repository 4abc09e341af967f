package execution

import (
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Dependencies has the definitions on which the analysis of a rehearsal depends,
// and the results of it that an execution uses while they are unchanged.
type Dependencies struct {
	// ObjectOIDs lists relations and functions. nil stands for all.
	ObjectOIDs []uint32 `json:"object_oids"`
	// ObjectVersion is pgland.get_object_version(ObjectOIDs).
	ObjectVersion int64 `json:"object_version"`
	// SettingsDigest covers the session's settings and the role's memberships.
	SettingsDigest string `json:"settings_digest"`

	// IsOpaque is true if the proposal can run SQL that the analysis has not seen.
	IsOpaque bool `json:"is_opaque,omitempty"`
	// ChangesSettings is true if it can change or define a setting.
	ChangesSettings bool `json:"changes_settings,omitempty"`
	// CallsImmutableFunction is true if it can call a user's IMMUTABLE function. A
	// session caches the result, although such a function can read a table.
	CallsImmutableFunction bool `json:"calls_immutable_function,omitempty"`
	// HasClockLiteral is true if a stored function can have a literal such as 'now', whose value a session's plans keep.
	HasClockLiteral bool `json:"has_clock_literal,omitempty"`
	// UsesLoginTable is true if it uses a table that each login writes. A branch then has rows that no change feed reports.
	UsesLoginTable bool `json:"uses_login_table,omitempty"`
	// BaseImageOIDs lists the tables whose images have values that their row type rejects. See [catalog.BaseColumns].
	BaseImageOIDs []uint32 `json:"base_image_oids,omitempty"`
	// SoleWriters is the result of analyzer.Analysis.ListSoleWriters.
	SoleWriters map[uint32]int `json:"sole_writers,omitempty"`
}

const dependenciesQuery = `
	SELECT pgland.get_object_version($1), pgland.has_immutable_function($1),
	  ARRAY(SELECT pgland.escape_text(prosrc) FROM pg_catalog.pg_proc WHERE oid OPERATOR(pg_catalog.=) ANY ($1) AND oid OPERATOR(pg_catalog.>=) 16384)`

// LoadDependencies returns the dependencies of an execution in this session.
func (s *Session) LoadDependencies(ctx context.Context, executed *footprint.Footprint, soleWriters map[uint32]int) (*Dependencies, error) {
	dependencies := &Dependencies{
		ObjectOIDs: executed.SchemaObjects, SettingsDigest: s.settingsDigest, IsOpaque: executed.IsOpaque,
		ChangesSettings: executed.ChangesSettings || executed.DefinesSettings, SoleWriters: soleWriters,
	}
	var sources []string
	err := s.connection.QueryRow(ctx, dependenciesQuery, dependencies.ObjectOIDs).Scan(&dependencies.ObjectVersion, &dependencies.CallsImmutableFunction, &sources)
	if err != nil {
		return nil, fmt.Errorf("read the version of the proposal's tables and functions: %w", err)
	}
	dependencies.HasClockLiteral = dependencies.IsOpaque || dependencies.ObjectOIDs == nil || slices.ContainsFunc(sources, hasClockLiteral)
	return dependencies, nil
}

// hasClockLiteral is also true if source cannot be divided into tokens.
func hasClockLiteral(source string) bool {
	tokens, err := syntax.Scan(source)
	return err != nil || slices.ContainsFunc(tokens, func(token *syntax.Token) bool {
		isString := token.Token == pg.Token_SCONST || token.Token == pg.Token_USCONST
		return isString && syntax.HasClockWord(source[token.Start:max(token.Start, token.End)])
	})
}

// HasSchemaChanged reports whether DDL may have affected one of the objects. It is true for nil.
func (d *Dependencies) HasSchemaChanged(ctx context.Context, querier catalog.Querier) (hasChanged bool, err error) {
	if d == nil {
		return true, nil
	}
	err = querier.QueryRow(ctx, `SELECT pgland.get_object_version($1) <> $2`, d.ObjectOIDs, d.ObjectVersion).Scan(&hasChanged)
	return hasChanged, err
}

// Matches reports whether the proposal's SQL means in this session what it meant
// in the rehearsal. Otherwise neither dependencies nor the footprint hold. Call it
// before running any of that SQL outside an execution, or Reset fails afterwards.
func (s *Session) Matches(ctx context.Context, dependencies *Dependencies) (bool, error) {
	hasChanged, err := dependencies.HasSchemaChanged(ctx, s.connection)
	if err != nil || hasChanged || dependencies.SettingsDigest != s.settingsDigest {
		return false, err
	}
	s.recordUse(dependencies)
	return true, nil
}

// leavesSessionState reports whether a session can keep something of the proposal
// that no command removes: a custom setting's name, a function that was compiled
// under another search path, or a constant in a domain's cached constraint.
func (d *Dependencies) leavesSessionState() bool {
	return d == nil || d.IsOpaque || d.ChangesSettings || d.CallsImmutableFunction
}

// ContainsAnyObject reports whether the proposal can use one of the relations or functions in oids. d can be nil.
func (d *Dependencies) ContainsAnyObject(oids []uint32) bool {
	return slices.ContainsFunc(oids, func(oid uint32) bool { return d == nil || d.ObjectOIDs == nil || slices.Contains(d.ObjectOIDs, oid) })
}
