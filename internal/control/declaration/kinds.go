package declaration

import (
	"fmt"
	"strings"
)

// ObjectType is the class of database object that a declaration names.
type ObjectType string

// The values of pgland.declarations.object_type.
const (
	objectTable        ObjectType = "table"
	objectColumn       ObjectType = "column"
	objectTrigger      ObjectType = "trigger"
	objectFunction     ObjectType = "function"
	objectLoginTrigger ObjectType = "login trigger"
	objectPublication  ObjectType = "publication"
)

// Kind is a property that an administrator can declare for an object.
type Kind struct {
	// Name is the argument of `pgland declare`, and is stored in the database.
	Name        string
	ObjectType  ObjectType
	Description string
}

// Kinds has every kind, in the order of registration.
var Kinds []Kind

// The registry. docs/reference/declarations.md lists the same kinds.
var (
	Overwrite            = registerKind("overwrite", objectColumn, "Proposals may overwrite customers' writes to it.")
	AuditTable           = registerKind("audit-table", objectTable, "An undo leaves its rows.")
	Skippable            = registerKind("skippable", objectTrigger, "A proposal may skip it with pgland:skip-trigger.")
	Pure                 = registerKind("pure", objectFunction, "It reads and writes no table, and its result depends only on its arguments and on settings.")
	NoIncrementalReaders = registerKind("no-incremental-readers", objectTable, "No consumer finds its changed rows by xmin or by a timestamp.")
	HarmlessLoginTrigger = registerKind("harmless-login-trigger", objectLoginTrigger, "Proposals are correct although it sees their runner as session_user.")
	LockIndependent      = registerKind("lock-independent", objectFunction, "Its result does not depend on other sessions' locks.")
	GradualUpdates       = registerKind("gradual-updates", objectPublication, "Its consumers may receive a large update row by row, after it has committed.")
	// Only pgland.replace_functions reads this kind.
	_ = registerKind("queueable", objectFunction, "A landing may queue its updates although the proposal's role does not own it.")
)

func registerKind(name string, objectType ObjectType, description string) Kind {
	kind := Kind{Name: name, ObjectType: objectType, Description: description}
	Kinds = append(Kinds, kind)
	return kind
}

// ParseKind returns the kind with the given name.
func ParseKind(name string) (Kind, error) {
	var names []string
	for _, kind := range Kinds {
		if kind.Name == name {
			return kind, nil
		}
		names = append(names, kind.Name)
	}
	return Kind{}, fmt.Errorf("the kind is %q, expected one of %s", name, strings.Join(names, ", "))
}

// FormatCommand returns the shell command that declares k for object, for the hint of a refusal.
func (k Kind) FormatCommand(object string) string {
	if strings.Trim(object, "abcdefghijklmnopqrstuvwxyz0123456789_.") != "" {
		object = "'" + strings.ReplaceAll(object, "'", `'\''`) + "'"
	}
	return "pgland declare " + k.Name + " " + object
}
