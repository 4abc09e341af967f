package api

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"github.com/pgland/pgland/model"
)

// landedKeysPattern matches the scheduler's description of landed keys, in a progress text or a refusal's message.
var landedKeysPattern = regexp.MustCompile(`(?s)the parts for .* have landed`)

// removeUnreadableKeyBounds removes the key bounds of a series or a part, unless its role can still read the keys.
func (c *call) removeUnreadableKeyBounds(ctx context.Context, proposal *model.Proposal) error {
	hasLandedKeys := proposal.HasLandedParts() && (proposal.Series.LandedKeys != "" || proposal.Progress != "" || proposal.Verdict != nil)
	hasPartSource := proposal.Part != nil && proposal.Source != ""
	if proposal.Redacted || (!hasLandedKeys && !hasPartSource) {
		return nil
	}
	canRead, err := c.canReadKeyBounds(ctx, proposal)
	if err != nil || canRead {
		return err
	}
	explanation := fmt.Sprintf("The key bounds are hidden, because role %q cannot read the keys or they have expired.", proposal.Role)
	if hasPartSource {
		proposal.Source = "-- " + explanation + " The series has the file.\n"
		return nil
	}
	proposal.Series.LandedKeys = ""
	progress := fmt.Sprintf("the parts up to number %d have landed", proposal.Series.LandedPartCount)
	proposal.Progress = landedKeysPattern.ReplaceAllLiteralString(proposal.Progress, progress)
	if proposal.Verdict != nil && proposal.Verdict.Refusal != nil {
		refusal := proposal.Verdict.Refusal
		refusal.Message = landedKeysPattern.ReplaceAllLiteralString(refusal.Message, progress)
		hint, _, hasCondition := strings.Cut(refusal.Hint, "To continue, ")
		if hasCondition {
			refusal.Hint = hint + explanation
		}
	}
	return nil
}

// canReadKeyBounds reports whether the role of a series or a part can read the key's columns, without row security that began after the series.
func (c *call) canReadKeyBounds(ctx context.Context, proposal *model.Proposal) (canRead bool, err error) {
	keyRange, hasValidOIDs, err := c.Store.GetKeyRange(ctx, proposal.ID)
	if err != nil || keyRange == "" {
		return false, err
	}
	var decoded struct {
		// Key is a series.Key.
		Key struct {
			Table          string   `json:"table"`
			Columns        []string `json:"columns"`
			Signature      string   `json:"signature"`
			HasRowSecurity bool     `json:"has_row_security"`
		} `json:"key"`
	}
	err = json.Unmarshal([]byte(keyRange), &decoded)
	if err != nil {
		return false, err
	}
	key := decoded.Key
	err = c.Pool.QueryRow(ctx, `
		SELECT EXISTS (
		  SELECT FROM pg_roles r, pg_class c
		  WHERE r.rolname = $1 AND c.oid = CASE WHEN $2 THEN substring($3::text FROM '[0-9]+')::oid ELSE pgland.find_table_oid($4) END
		    AND has_schema_privilege(r.oid, c.relnamespace, 'USAGE')
		    AND (has_table_privilege(r.oid, c.oid, 'SELECT') OR $5::name[] <@ ARRAY(
		      SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND has_column_privilege(r.oid, attrelid, attnum, 'SELECT')))
		    AND ($6 OR NOT c.relrowsecurity OR r.rolbypassrls OR (NOT c.relforcerowsecurity AND pg_has_role(r.oid, c.relowner, 'USAGE'))))`,
		proposal.Role, hasValidOIDs, key.Signature, key.Table, key.Columns, key.HasRowSecurity).Scan(&canRead)
	if err != nil {
		return false, fmt.Errorf("check the privileges on the keys of %s: %w", key.Table, err)
	}
	return canRead, nil
}
