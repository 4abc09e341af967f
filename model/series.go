package model

// Series says what a proposal with the strategy [StrategySeries] has committed so
// far. That stays committed if the series is refused or cancelled.
type Series struct {
	// IsAtomic is always false: readers see each part when it lands.
	IsAtomic bool `json:"is_atomic"`
	// IsMigration is true if the parts are those of [Rehearsal.MigrationParts], and not ranges of keys.
	IsMigration     bool `json:"is_migration,omitempty"`
	LandedPartCount int  `json:"landed_part_count"`
	// RevertedPartCount is the number of those parts that have been undone. Landed still counts them.
	RevertedPartCount int `json:"reverted_part_count,omitempty"`
	// RefusedPartNumber is that of the part at which a refused series stopped, or 0 if it had begun none.
	RefusedPartNumber int `json:"refused_part_number,omitempty"`
	// LandedKeys is an SQL condition for the keys of those parts. Lists and redacted records omit it,
	// and it is empty if the role can no longer read the keys.
	LandedKeys string `json:"landed_keys,omitempty"`
	// Landed has the total counts of those parts.
	Landed Result `json:"landed"`
}

// Part identifies a proposal that pgland generated for one key range of a series, or one part of a migration.
type Part struct {
	SeriesID string `json:"series_id"`
	// Number is counted from 1. A part that replaces a refused one has the same number.
	Number int `json:"number"`
}

// HasLandedParts reports whether the proposal is a series that has committed something.
func (p *Proposal) HasLandedParts() bool { return p.Series != nil && p.Series.LandedPartCount > 0 }
