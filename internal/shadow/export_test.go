package shadow

// TreatTablesAsLarge lets a swap of small tables commit beside older snapshots.
func (s *Stager) TreatTablesAsLarge() { s.minWatchedRows = -1 }
