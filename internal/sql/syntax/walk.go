package syntax

import (
	"reflect"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Walk calls visit for root and, unless visit returns false, for its
// descendants. visit receives concrete node types such as *pg.SelectStmt, never
// the *pg.Node wrapper. root is a node, a slice of nodes or nil.
func Walk(root any, visit func(node any) bool) { walkValue(reflect.ValueOf(root), visit) }

// Contains reports whether isSought is true for root or one of its descendants.
func Contains(root any, isSought func(node any) bool) (isFound bool) {
	Walk(root, func(node any) bool {
		isFound = isFound || isSought(node)
		return !isFound
	})
	return isFound
}

// WalkChildren calls [Walk] for each child of node, which is a concrete node type.
func WalkChildren(node any, visit func(node any) bool) {
	fields := reflect.ValueOf(node).Elem()
	for index := range fields.NumField() { //nolint:modernize // Fields also builds a StructField for each field.
		if field := fields.Field(index); field.CanInterface() {
			walkValue(field, visit)
		}
	}
}

func walkValue(value reflect.Value, visit func(node any) bool) {
	if value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Pointer {
		for index := range value.Len() {
			walkValue(value.Index(index), visit)
		}
	}
	if value.Kind() != reflect.Pointer || value.IsNil() {
		return
	}
	node := value.Interface()
	if wrapper, ok := node.(*pg.Node); ok {
		if node = Unwrap(wrapper); node == nil {
			return
		}
	}
	if visit(node) {
		WalkChildren(node, visit)
	}
}

// Unwrap returns the concrete node inside wrapper, or nil.
func Unwrap(wrapper *pg.Node) any {
	if wrapper.GetNode() == nil {
		return nil
	}
	return reflect.ValueOf(wrapper.Node).Elem().Field(0).Interface()
}

// GetNames returns the parts of a qualified name. A star is returned as "*".
func GetNames(nodes []*pg.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		if names[index] = node.GetString_().GetSval(); node.GetAStar() != nil {
			names[index] = "*"
		}
	}
	return names
}

// SplitName returns the schema, which may be empty, and the last part of a qualified name.
func SplitName(nodes []*pg.Node) (schema, name string) {
	names := append([]string{"", ""}, GetNames(nodes)...)
	return names[len(names)-2], names[len(names)-1]
}

// GetStringConstant returns the value of a string literal, with or without a cast to text.
func GetStringConstant(node *pg.Node) (string, bool) {
	if cast := node.GetTypeCast(); cast != nil {
		if _, name := SplitName(cast.TypeName.Names); name == "text" {
			node = cast.Arg
		}
	}
	value := node.GetAConst().GetSval()
	return value.GetSval(), value != nil
}

// QuoteIdentifier returns name as a quoted SQL identifier.
func QuoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// QuoteLiteral returns value as a SQL string literal that does not depend on
// standard_conforming_strings.
func QuoteLiteral(value string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(value) + "'"
}

// IsHeldCursor reports whether statement has the option WITH HOLD.
func IsHeldCursor(statement *pg.DeclareCursorStmt) bool {
	const cursorOptionHold = 0x20
	return statement.Options&cursorOptionHold != 0
}
