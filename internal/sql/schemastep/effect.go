package schemastep

// This file classifies a step by what customers' writes can observe of it.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

type effectKind int

const (
	// effectAddition creates an object that no existing write uses.
	effectAddition effectKind = iota
	effectComment
	// effectRule adds a constraint or an index to an existing table, and reads the rows that customers wrote before it.
	effectRule
	// effectAdjustment changes no write's result, but depends on the order of the statements.
	effectAdjustment
	// effectRemoval drops an object that gives no write another result, apart from rejecting it.
	effectRemoval
	// effectDefault sets or drops the default of an existing column.
	effectDefault
	// effectBehavior changes what a write does, or what a name denotes.
	effectBehavior
)

// effect is known only during the rehearsal.
type effect struct {
	kind effectKind
	// removesRule is true if the step drops a constraint, a unique index or a trigger.
	removesRule bool
	// removesConstraint is the same without triggers.
	removesConstraint bool
	// reusesName is true if the step gives an object a name that another had at the start of the block.
	reusesName bool
	// skipsRows is true for a constraint that stays NOT VALID, and so never examines an earlier write.
	skipsRows bool
	// createdNames are those that the step gives to objects.
	createdNames []string
	// usedNames are those in the step's SQL.
	usedNames []string
	// storesValue is true if a new column can give the existing rows a value, which no comparison of schemas includes.
	storesValue bool
	// altersExistingTable is true for an ALTER TABLE, whose new column existing code can observe through a star or a row type.
	altersExistingTable bool
	// extendedTables has the OIDs of the existing tables to which the step adds a column.
	extendedTables []uint32
	// isRename is true for a RENAME, and replacesView if the step gives an existing name another query.
	isRename     bool
	replacesView bool
	defaults     []defaultChange
}

// defaultChange sets or drops the default of a column of an existing table.
type defaultChange struct {
	column objectKey
	isDrop bool
	// isAdded is true if the statement's group adds the column, and hadDefault is from before that group. isExisting is false if the block adds it.
	isAdded    bool
	hadDefault bool
	isExisting bool
	// usesState is true if the new default calls a function that can read a table or a sequence.
	usesState bool
}

// statelessFunctions are common in defaults.
var statelessFunctions = []string{"clock_timestamp", "gen_random_uuid", "now", "timezone", "uuid_generate_v4", "uuidv4", "uuidv7"}

func usesState(expression *pg.Node) bool {
	return syntax.Contains(expression, func(node any) bool {
		call, isCall := node.(*pg.FuncCall)
		_, name := syntax.SplitName(call.GetFuncname())
		return isCall && !slices.Contains(statelessFunctions, name)
	})
}

// startsCore reports whether the later steps of a block must commit with this one.
func (e effect) startsCore() bool { return e.kind >= effectRemoval }

// isRule reports whether o can reject a write, or acts on it.
func (o Object) isRule() bool {
	switch o.Kind {
	case kindCheck, kindForeignKey, kindUnique, kindPrimaryKey, kindTrigger:
		return true
	}
	return o.IsNotNull || o.isUniqueIndex()
}

// hasSameName reports whether o and other could not both exist, or are overloads of one function.
func (o Object) hasSameName(other Object) bool {
	isInTable := func(object Object) bool {
		return object.Kind != kindIndex && object.Kind != kindRelation && object.Kind != kindType
	}
	switch {
	case o.Schema != other.Schema || isInTable(o) != isInTable(other):
		return false
	case !isInTable(o):
		return o.Name == other.Name
	}
	isConstraint := func(object Object) bool { return len(object.Kind) == 1 }
	return o.Table == other.Table && (o.Kind == other.Kind || isConstraint(o) && isConstraint(other)) && (o.Name == other.Name || o.Kind == kindFunction)
}

// isExisting reports whether customers can have used object, or its name, before the block.
func (o Observation) isExisting(object Object) bool {
	return slices.ContainsFunc(o.BlockStart, func(earlier Object) bool { return earlier.isSameObject(object) || earlier.hasSameName(object) })
}

func (o Observation) isExistingTable(oid uint32) bool {
	return slices.ContainsFunc(o.After, func(object Object) bool {
		return object.Kind == kindRelation && object.OID == oid && o.isExisting(object)
	})
}

// classifyDefinition is for a statement that has one step, and is no ALTER TABLE or CREATE INDEX.
func (p *planner) classifyDefinition(tree *pg.Node) (result effect) {
	if tree.GetCommentStmt() != nil {
		return effect{kind: effectComment}
	}
	// These can depend on an earlier statement whose objects they do not name.
	if len(p.listAdded()) == 0 || copiesColumns(tree) || tree.GetViewStmt() != nil || tree.GetCreateDomainStmt() != nil || len(tree.GetCreateStmt().GetInhRelations()) > 0 {
		result.kind = effectAdjustment
	}
	result.isRename = tree.GetRenameStmt() != nil
	result.replacesView = tree.GetViewStmt() != nil
	after := indexObjects(p.After)
	renameType := tree.GetRenameStmt().GetRenameType()
	for _, object := range p.Before {
		current, isPresent := after[object.getKey()]
		isChanged := !isPresent || current.Definition != object.Definition || object.Kind == kindRelation && object.Definition == "v" && current.Properties != object.Properties
		switch {
		case !isChanged || !p.isExisting(object):
		case renameType == pg.ObjectType_OBJECT_INDEX || renameType == pg.ObjectType_OBJECT_TABCONSTRAINT:
		case tree.GetAlterEnumStmt() != nil && tree.GetAlterEnumStmt().OldVal == "":
		case tree.GetDropStmt() != nil:
			result.removesRule = result.removesRule || object.isRule()
			result.removesConstraint = result.removesConstraint || object.isUniqueIndex()
			result.kind = max(result.kind, effectRemoval)
			if object.Kind == kindTrigger {
				result.kind = effectBehavior
			}
		default:
			result.kind = effectBehavior
		}
	}
	for _, object := range p.listAdded() {
		isReused := p.isExisting(object)
		result.createdNames = append(result.createdNames, p.getUsableName(object))
		result.reusesName = result.reusesName || isReused
		switch {
		case renameType == pg.ObjectType_OBJECT_INDEX || renameType == pg.ObjectType_OBJECT_TABCONSTRAINT:
			result.kind = effectAdjustment
		case isReused || object.Kind == kindTrigger && object.ParentOID == 0 && p.isExistingTable(object.TableOID):
			result.kind = effectBehavior
		case renameType != pg.ObjectType_OBJECT_TYPE_UNDEFINED:
			result.kind = max(result.kind, effectAdjustment)
		}
	}
	return result
}

// getUsableName returns the name that a statement needs in order to use object, which is new. That is its table's if the table is new too.
func (p *planner) getUsableName(object Object) string {
	isNewTable := slices.ContainsFunc(p.added, func(other Object) bool { return other.Kind == kindRelation && other.OID == object.TableOID })
	if isNewTable || object.Kind == kindFunction {
		return object.Table
	}
	return object.Name
}

// classifyCommands is for the subcommands of an ALTER TABLE that change only the catalog.
func (p *planner) classifyCommands(commands []*pg.AlterTableCmd) (result effect) {
	find := func(objects []Object, name string, isColumn bool) (Object, bool) {
		index := slices.IndexFunc(objects, func(object Object) bool {
			return object.TableOID == p.TableOID && object.Name == name && (isColumn && object.Kind == kindColumn || !isColumn && len(object.Kind) == 1)
		})
		if index < 0 {
			return Object{}, false
		}
		return objects[index], p.isExisting(objects[index])
	}
	// A drop that IF EXISTS has skipped must not move behind the step that adds a constraint with that name.
	isSkippedDrop := func(command *pg.AlterTableCmd) bool {
		current, _ := find(p.Before, command.Name, false)
		earlier, _ := find(p.GroupStart, command.Name, false)
		return command.Subtype == pg.AlterTableType_AT_DropConstraint && current.Kind == "" && earlier.Kind == ""
	}
	result.altersExistingTable = p.isExistingTable(p.TableOID)
	for _, command := range slices.DeleteFunc(slices.Clone(commands), isSkippedDrop) {
		switch command.Subtype {
		case pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull:
			object, isExisting := find(p.Before, command.Name, command.Subtype == pg.AlterTableType_AT_DropNotNull)
			result.kind = max(result.kind, effectAdjustment)
			if isExisting && (object.isRule() || object.Kind == kindNotNull) {
				result.kind = max(result.kind, effectRemoval)
				result.removesRule = true
				result.removesConstraint = true
			}
		case pg.AlterTableType_AT_ColumnDefault:
			column, isExisting := find(p.After, command.Name, true)
			if isExisting {
				result.kind = max(result.kind, effectDefault)
			}
			if p.isExistingTable(p.TableOID) {
				// A column that the group adds follows every earlier data change.
				index := slices.IndexFunc(p.GroupStart, column.isSameObject)
				result.defaults = append(result.defaults, defaultChange{
					column: column.getKey(), isDrop: command.Def == nil, isAdded: index < 0, hadDefault: index >= 0 && p.GroupStart[index].HasDefault,
					isExisting: isExisting, usesState: usesState(command.Def),
				})
			}
		case pg.AlterTableType_AT_AddColumn:
			name := command.Def.GetColumnDef().Colname
			result.createdNames = append(result.createdNames, name)
			if result.altersExistingTable {
				result.extendedTables = []uint32{p.TableOID}
			}
			result.storesValue = result.storesValue || p.canHaveDefault(command.Def.GetColumnDef())
			earlier, _ := find(p.Before, name, true)
			if _, isExisting := find(p.After, name, true); isExisting && earlier.Kind == "" {
				result.kind = effectBehavior
				result.reusesName = true
			}
		case pg.AlterTableType_AT_AlterColumnType:
			result.kind = max(result.kind, effectAdjustment)
		default:
		}
	}
	return result
}

// canHaveDefault is true for a column of a domain too. Another type of the application with that name also counts.
func (p *planner) canHaveDefault(column *pg.ColumnDef) bool {
	_, typeName := syntax.SplitName(column.TypeName.Names)
	return hasConstraint(column, pg.ConstrType_CONSTR_DEFAULT) ||
		slices.ContainsFunc(p.After, func(object Object) bool { return object.Kind == kindType && object.Name == typeName })
}

// classifyRule is for the step that adds object, which is an index, a constraint or a column that becomes NOT NULL.
func (p *planner) classifyRule(object Object) effect {
	if !p.isExistingTable(p.TableOID) {
		return effect{kind: effectAddition, createdNames: []string{object.Name}}
	}
	result := effect{kind: effectRule, createdNames: []string{object.Name}, reusesName: object.Kind != kindColumn && p.isExisting(object)}
	if !object.isRule() && !result.reusesName {
		result.kind = effectAddition
	}
	return result
}

// classifyUnscanned is for a constraint that is added as NOT VALID or with USING INDEX.
func (p *planner) classifyUnscanned(object Object) effect {
	result := p.classifyRule(object)
	if result.kind == effectRule && object.Kind != kindCheck && object.Kind != kindForeignKey {
		result.kind = effectAdjustment
	}
	result.skipsRows = result.kind == effectRule
	return result
}
