package footprint

// markDefiningFunctions treats a function that may have a SET clause for a custom setting like a call of
// set_config, if the file reads a setting. After the function has returned or was rolled back, the session
// reads a setting that was undefined as an empty string instead of NULL.
func (a *analyzer) markDefiningFunctions() {
	if !a.hasValueSettings || !a.definesSettings || !a.readsSettings {
		return
	}
	a.changesAnySetting = true
	for _, current := range a.sites {
		if current.changesContext {
			current.addNontransactionalUse()
		}
	}
}
