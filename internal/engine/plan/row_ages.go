package plan

import (
	"math/bits"
	"time"
)

// Level classifies a row by the time since its last write. Level 0 is the most recent,
// and each further level covers twice the time of the one before.
type Level int

const (
	// LevelCold has the rows that were not written for about four minutes.
	LevelCold Level = 16
	// firstLevelAge is the greatest age of a row of level 0.
	firstLevelAge = 8 * time.Millisecond
)

// GetLevel returns the level of a row that was last written ageSeconds ago.
func GetLevel(ageSeconds float64) Level {
	if ageSeconds >= (LevelCold - 1).getMaxAge().Seconds() {
		return LevelCold
	}
	return Level(bits.Len(uint(max(ageSeconds, 0) / firstLevelAge.Seconds())))
}

func (l Level) getMaxAge() time.Duration { return firstLevelAge << l }

// AgeHistogram describes how recently the rows of a set were written.
type AgeHistogram struct {
	RowCounts [LevelCold + 1]int
	// Horizon is the level of the oldest row version, or 0 if that is unknown. Nothing is
	// known about earlier traffic, for example if the table was loaded a minute ago.
	Horizon Level
}

// countRows returns the number of rows with a level from first to last.
func (h *AgeHistogram) countRows(first, last Level) int {
	rowCount := 0
	for level := first; level <= last; level++ {
		rowCount += h.RowCounts[level]
	}
	return rowCount
}

// getRateFrom estimates the writes per second to all rows of level first or colder.
//
// A row with Poisson rate λ was last written at age a with density λ·exp(-λa), and
// earlier than that with probability exp(-λa). The density of ages at a therefore
// equals the expected total rate of the rows that are older than a. That rate cannot
// grow with a, so the greatest density of the levels counts.
func (h *AgeHistogram) getRateFrom(first Level) float64 {
	if h.countRows(first, LevelCold) == 0 {
		return 0
	}
	if h.Horizon > 0 {
		first = min(first, h.Horizon-1)
	}
	rate := 0.0
	for level := first; level < LevelCold; level++ {
		rate = max(rate, float64(h.RowCounts[level])/max(level-1, 0).getMaxAge().Seconds())
	}
	return rate
}

// getRate estimates the writes per second to the rows with a level from first to last.
func (h *AgeHistogram) getRate(first, last Level) float64 {
	return h.getRateFrom(first) - h.getRateFrom(last+1)
}
