package overwrite

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// clockTolerance covers a column that rounds to seconds.
	clockTolerance = time.Second
	// The capture prints times in ISO style and in UTC.
	timestampWithZoneLayout = time.DateTime + "-07"
)

// modificationTimeNames match in any case, and with or without underscores.
var modificationTimeNames = []string{
	"updated_at", "updated_on", "update_time", "modified_at", "modified_on", "date_modified", "last_update", "last_updated", "last_modified",
}

// isModificationTime reports whether the current time may replace a customer's time in a column with this name.
func isModificationTime(name string) bool {
	isName := func(listed string) bool {
		return strings.EqualFold(strings.ReplaceAll(listed, "_", ""), strings.ReplaceAll(name, "_", ""))
	}
	return slices.ContainsFunc(modificationTimeNames, isName)
}

// Clock has the readings of the database's clock between which an execution has run.
type Clock struct {
	// StartedAt is the execution's now(). It follows Now if the landing is staged for the end of a hold.
	StartedAt time.Time
	// Now follows the writes that are recorded.
	Now time.Time
	// ZoneOffset is that of the session's time zone, east of UTC.
	ZoneOffset time.Duration
}

// isStamp reports whether after is the current time, and before is NULL or not in the future.
// A value without a time zone can be in the session's, or in UTC.
func (c Clock) isStamp(before, after value, kind valueKind) bool {
	switch kind {
	case kindTimestampWithZone:
		return c.isStampInZone(before, after, timestampWithZoneLayout, 0)
	case kindTimestamp:
		return c.isStampInZone(before, after, time.DateTime, c.ZoneOffset) || c.isStampInZone(before, after, time.DateTime, 0)
	case kindDate:
		return c.isStampInZone(before, after, time.DateOnly, c.ZoneOffset)
	default:
		return false
	}
}

// isInValue reports whether cell is the current time, or has now() in its text, as a range can.
func (c Clock) isInValue(cell value, kind valueKind) bool {
	hasStart := func(offset time.Duration) bool {
		return strings.Contains(cell.text, c.StartedAt.UTC().Add(offset).Format(time.DateTime+".999999"))
	}
	return kind != kindDate && c.isStamp(value{isNull: true}, cell, kind) || hasStart(0) || hasStart(c.ZoneOffset)
}

// removeCurrentTime returns the text of cell, with a replacement for the current time that is equal in all executions.
func (c Clock) removeCurrentTime(cell value, kind valueKind) string {
	switch {
	case len(cell.text) < len(time.DateTime):
		return cell.text
	case c.isInValue(cell, kind):
		return "now"
	}
	return c.replaceRelativeTimes(cell.text)
}

var fractionalTimestampPattern = regexp.MustCompile(`\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d+`)

// replaceRelativeTimes replaces each timestamp in text that has the microseconds of now(), as now() + '1 day' does, by its offset from now().
func (c Clock) replaceRelativeTimes(text string) string {
	return fractionalTimestampPattern.ReplaceAllStringFunc(text, func(timestamp string) string {
		parsed, err := time.Parse(time.DateTime, timestamp)
		if err != nil || parsed.Nanosecond() != c.StartedAt.Nanosecond() {
			return timestamp
		}
		return "now + " + strconv.FormatInt(parsed.Unix()-c.StartedAt.Unix(), 10)
	})
}

func (c Clock) isStampInZone(before, after value, layout string, offset time.Duration) bool {
	earliest := c.StartedAt.Add(offset - clockTolerance)
	latest := c.Now.Add(offset + clockTolerance)
	if layout == time.DateOnly {
		earliest = earliest.Truncate(24 * time.Hour)
	}
	newTime, err := time.Parse(layout, after.text)
	if err != nil || newTime.Before(earliest) || newTime.After(latest) && newTime.After(c.StartedAt.Add(offset+clockTolerance)) {
		return false
	}
	if before.isNull || before.text == "-infinity" {
		return true
	}
	oldTime, err := time.Parse(layout, before.text)
	return err == nil && !oldTime.After(latest)
}
