package landing

import "time"

// ClockState is the content of a [TransactionClock] in a form that another machine can import.
type ClockState struct {
	// Samples has, for each sample, its age in microseconds and the next transaction ID.
	Samples [][2]int64 `json:"samples"`
	// Rates has, by the OID of a written table, the inserts and all writes per second in the last interval, and then those of the one before.
	Rates map[uint32][4]float64 `json:"rates"`
}

// ExportState returns the argument of [TransactionClock.ImportState].
func (c *TransactionClock) ExportState() ClockState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tables.mutex.Lock()
	defer c.tables.mutex.Unlock()
	state := ClockState{Rates: map[uint32][4]float64{}}
	for _, sample := range c.samples {
		state.Samples = append(state.Samples, [2]int64{time.Since(sample.time).Microseconds(), sample.nextID})
	}
	for oid, last := range c.tables.rates {
		earlier := c.tables.earlierRates[oid]
		if last.all > 0 || earlier.all > 0 {
			state.Rates[oid] = [4]float64{last.inserts, last.all, earlier.inserts, earlier.all}
		}
	}
	return state
}

// ImportState replaces the content of c by state, unless c is current and has a longer history.
func (c *TransactionClock) ImportState(state ClockState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.samples) > len(state.Samples) && time.Since(c.samples[len(c.samples)-1].time) < writeRateInterval {
		return
	}
	now := time.Now()
	c.samples = nil
	for _, sample := range state.Samples {
		c.samples = append(c.samples, clockSample{now.Add(-time.Duration(sample[0]) * time.Microsecond), sample[1]})
	}
	c.tables.mutex.Lock()
	defer c.tables.mutex.Unlock()
	c.tables.rates = map[uint32]tableWrites{}
	c.tables.earlierRates = map[uint32]tableWrites{}
	for oid, rates := range state.Rates {
		c.tables.rates[oid] = tableWrites{rates[0], rates[1]}
		c.tables.earlierRates[oid] = tableWrites{rates[2], rates[3]}
	}
}
