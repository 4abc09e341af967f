package model

// OverwriteRisk is a write that the overwrite rule can refuse once someone else has written the same value.
type OverwriteRisk struct {
	Table string `json:"table"`
	// Column is absent if the change deletes rows of the table.
	Column string `json:"column,omitempty"`
	// Directive is the line that allows the write.
	Directive string `json:"directive"`
	// HasChanged is true if a sample of the rehearsed rows showed such a write during the rehearsal.
	HasChanged bool `json:"has_changed,omitempty"`
	// TableWriteRate is the number of updates and deletes per second in the whole table.
	TableWriteRate float64 `json:"table_write_rate,omitempty"`
}
