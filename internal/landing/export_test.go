package landing

// WaitForSessionResets returns when every released session is idle or closed.
func (l *Lander) WaitForSessionResets() { l.sessions.resets.Wait() }
