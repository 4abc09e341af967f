package analyzer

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

// markDefiningSites makes a.definingSites nontransactional if the code so far reads a setting.
// In a second try, that read would find the setting defined.
func (a *analyzer) markDefiningSites() {
	if !a.readsSettings {
		return
	}
	for _, current := range a.definingSites {
		current.addNontransactionalUse()
	}
	a.definingSites = nil
}
