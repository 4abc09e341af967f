package model

import "fmt"

// ObjectChangeKind says what happened to the object of an [ObjectChange].
type ObjectChangeKind string

// The kinds of object change.
const (
	ObjectCreatedTable     ObjectChangeKind = "created_table"
	ObjectRefreshedView    ObjectChangeKind = "refreshed_view"
	ObjectAdvancedSequence ObjectChangeKind = "advanced_sequence"
	// ObjectSchemaStep is a table that a migration's schema steps create or alter.
	ObjectSchemaStep ObjectChangeKind = "schema_step"
	// ObjectAffectedTable is a table that can use a function, a type or a view which those steps change, or that a changed foreign key references.
	ObjectAffectedTable ObjectChangeKind = "affected_table"
)

// ObjectChange is a change other than a write to an existing table. No undo reverts it.
type ObjectChange struct {
	Kind ObjectChangeKind `json:"kind"`
	// Name is schema-qualified, and quoted where SQL requires it.
	Name string `json:"name"`
	// RowCount is the size of a created table. Only a rehearsal's result has it.
	RowCount *int64 `json:"row_count,omitempty"`
	// NextValue is the decimal value that an advanced sequence returns next, unless it is already past that.
	NextValue *string `json:"next_value,omitempty"`
}

// Describe returns the change as a phrase, such as "creates the table public.backup".
func (c ObjectChange) Describe() string {
	switch {
	case c.Kind == ObjectRefreshedView:
		return "refreshes the materialized view " + c.Name
	case c.Kind == ObjectSchemaStep:
		return "creates or alters the table " + c.Name
	case c.Kind == ObjectAffectedTable:
		return "can affect the table " + c.Name + " through a function, a type, a view or a foreign key"
	case c.NextValue != nil:
		return fmt.Sprintf("advances the sequence %s to the next value %s, unless it is past that", c.Name, *c.NextValue)
	case c.Kind == ObjectAdvancedSequence:
		return "advances the sequence " + c.Name
	case c.RowCount != nil:
		return fmt.Sprintf("creates the table %s (row count: %d)", c.Name, *c.RowCount)
	}
	return "creates the table " + c.Name
}
