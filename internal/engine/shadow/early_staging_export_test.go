package shadow

import "github.com/pgland/pgland/internal/engine/resultdigest"

// OffsetEarlyDigests waits for StartStaging, and adds offset to one of its digests. It returns false if there are none.
func (a *Assessor) OffsetEarlyDigests(offset int64) bool {
	<-a.early.isDone
	if a.early.digests != nil {
		a.early.digests[resultdigest.Feature{Description: "the offset"}] = offset
	}
	return a.early.digests != nil
}
