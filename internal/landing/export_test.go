package landing

// WaitForSessionResets returns when every released session is idle or closed.
func (l *Lander) WaitForSessionResets() { l.sessions.resets.Wait() }

// PreferGroupRepair makes the next attempt act as if another repair had failed.
func (l *Landing) PreferGroupRepair() {
	l.groupRepair = groupRepairPolicy{isAllowed: true, isPreferred: true}
}
