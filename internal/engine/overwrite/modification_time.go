package overwrite

// IsModificationTime reports whether columnName is one of the conventional names for the time of a row's last update.
func IsModificationTime(columnName string) bool { return isModificationTime(columnName) }
