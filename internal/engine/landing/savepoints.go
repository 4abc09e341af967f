package landing

// canObserveSavepoints reports whether the proposal's writes must have the top-level transaction ID, as they do in psql.
func (l *Landing) canObserveSavepoints() bool {
	return l.keepsOrder || l.request.Evidence.Footprint.CanObserveSavepoints()
}
