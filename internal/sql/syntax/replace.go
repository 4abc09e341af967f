package syntax

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Replace replaces, in place, each topmost node under root for which replace returns another one.
func Replace(root proto.Message, replace func(*pg.Node) *pg.Node) {
	node, isNode := root.(*pg.Node)
	if isNode {
		replacement := replace(node)
		if replacement != nil {
			node.Node = replacement.Node
			return
		}
	}
	root.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Message() != nil && field.IsList() {
			for index := range value.List().Len() {
				Replace(value.List().Get(index).Message().Interface(), replace)
			}
		} else if field.Message() != nil {
			Replace(value.Message().Interface(), replace)
		}
		return true
	})
}
