package relational

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// A field that a new version of the parser adds fails this test until it is lowered, or listed here.
func TestEachFieldOfANodeIsLoweredOrRejected(t *testing.T) {
	t.Parallel()
	rejectedFields := map[protoreflect.Name]string{
		"BoolExpr":         "xpr",
		"CommonTableExpr":  "cterecursive cterefcount ctecolnames ctecoltypes ctecoltypmods ctecolcollations",
		"JoinExpr":         "is_natural join_using_alias rtindex",
		"RangeVar":         "catalogname",
		"SelectStmt":       "into_clause locking_clause",
		"SQLValueFunction": "xpr type",
		"SubLink":          "xpr sub_link_id",
	}
	for typeName, lowered := range loweredFields {
		messageType, err := protoregistry.GlobalTypes.FindMessageByName("pg_query." + protoreflect.FullName(typeName))
		require.NoError(t, err)
		fields := messageType.Descriptor().Fields()
		var names []string
		for index := range fields.Len() {
			field := fields.Get(index)
			names = append(names, string(field.Name()))
			if !slices.Contains(lowered, string(field.Name())) {
				node := newNodeWithField(messageType, field)
				assert.Panics(t, func() { rejectOmittedFields(node.Interface()) }, field.FullName())
			}
		}
		assert.ElementsMatch(t, names, slices.Concat(lowered, strings.Fields(rejectedFields[typeName])), typeName)
	}
}

func newNodeWithField(messageType protoreflect.MessageType, field protoreflect.FieldDescriptor) protoreflect.Message {
	node := messageType.New()
	switch {
	case field.IsList():
		node.Mutable(field).List().AppendMutable()
	case field.Kind() == protoreflect.MessageKind:
		node.Mutable(field)
	default:
		node.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.BoolKind: true, protoreflect.StringKind: "name", protoreflect.Int32Kind: int32(1), protoreflect.Uint32Kind: uint32(1),
		}[field.Kind()]))
	}
	return node
}
