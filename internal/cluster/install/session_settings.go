package install

// GetSyntaxSettings returns the startup parameters under which pgland's own SQL has its
// intended meaning. They override the settings of the server and the database.
func GetSyntaxSettings() map[string]string {
	return map[string]string{
		"array_nulls":                 "on",
		"quote_all_identifiers":       "off",
		"standard_conforming_strings": "on",
		"transform_null_equals":       "off",
	}
}
