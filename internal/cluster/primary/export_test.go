package primary

// PauseProbes stops each probe of pool before its comparison with the history.
func PauseProbes(pool *Pool) (resume func()) {
	pool.history.mutex.Lock()
	return pool.history.mutex.Unlock
}
