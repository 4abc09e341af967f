package rehearsal

import (
	"encoding/json"

	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// EvidenceFormat is the version of the stored form of [Evidence]. A release that
// changes a field, or the analysis that fills it, increases it.
const EvidenceFormat = 8

// DecodeEvidence decodes stored evidence. For another format it returns only a baseline under
// which every value counts as changed since the rehearsal. Another rehearsal must supply the rest.
func DecodeEvidence(format int, encoded []byte) (evidence Evidence, err error) {
	if format != EvidenceFormat {
		return Evidence{Baseline: overwrite.NewUnknownBaseline(), Footprint: &footprint.Footprint{}}, nil
	}
	err = json.Unmarshal(encoded, &evidence)
	return evidence, err
}
