package model

// StrategySchema is that of a migration's part that changes the schema.
const StrategySchema Strategy = "schema"

// MigrationPart is one of the transactions in which a file with `-- pgland:migration` lands.
// The first [Series.LandedPartCount] of them have landed.
type MigrationPart struct {
	Line        int    `json:"line"`
	Description string `json:"description"`
	// IsChange is true for the data change, and false for a schema step.
	IsChange bool `json:"is_change,omitempty"`
	// IsRefused is true for the part at which the rehearsal stopped. The file can have later ones.
	IsRefused bool `json:"is_refused,omitempty"`
	// Statements is the SQL that pgland runs for a schema step. Redacted records omit it.
	Statements []string `json:"statements,omitempty"`
}

// IsMigration reports whether the proposal is a file with schema steps. It is false for its parts.
func (p *Proposal) IsMigration() bool { return p.Series != nil && p.Series.IsMigration }
