package model

// Revision is the position of a proposal among those of one change, of which at most one lands.
type Revision struct {
	ChangeKey string `json:"change_key"`
	// Number is counted from 1.
	Number     int    `json:"number"`
	PreviousID string `json:"previous_id,omitempty"`
	NextID     string `json:"next_id,omitempty"`
}

// RevisionDiff is the difference between the files of a revision and the previous one.
type RevisionDiff struct {
	PreviousID string `json:"previous_id"`
	// Text is a unified diff. It is empty if the files are equal.
	Text string `json:"text"`
}

// Duplicate is another proposal with the same file.
type Duplicate struct {
	ID string `json:"id"`
	// HasLanded is false if the proposal is open.
	HasLanded bool `json:"has_landed"`
}
