package rehearsal

import (
	"encoding/json"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
)

// EvidenceFormat is the version of the stored form of [Evidence]. A release that
// changes a field, or the analysis that fills it, increases it.
const EvidenceFormat = 3

// DecodeEvidence decodes stored evidence. Of another format it returns only the
// before-images, which record what the author saw and have one encoding in all
// formats. Another rehearsal must supply the rest.
func DecodeEvidence(format int, encoded []byte) (evidence Evidence, err error) {
	if format == EvidenceFormat {
		err = json.Unmarshal(encoded, &evidence)
		return evidence, err
	}
	var stable struct {
		BeforeImages execution.BeforeImages `json:"before_images"`
	}
	err = json.Unmarshal(encoded, &stable)
	return Evidence{BeforeImages: stable.BeforeImages, Footprint: &footprint.Footprint{}}, err
}
