package footprint

// This file follows the parts of a document through variables, rows and text. The overwrite rule treats
// a document that has a constant part beside a changing one as a constant.

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

const (
	// dataPlaceholder stands for a computed part of document.text. It is valid JSON both inside and outside a string.
	dataPlaceholder = "918273645546372819"
	// constantPlaceholder does the same for a constant whose text is unknown.
	constantPlaceholder = "0"
	// maxDocumentBytes limits a computed document.text.
	maxDocumentBytes = 1 << 16
)

// convertingFunctions return a document with all parts of their first argument.
var convertingFunctions = []string{
	"to_json", "to_jsonb", "row_to_json", "array_to_json", "json_agg", "jsonb_agg", "array_agg", "json_strip_nulls", "jsonb_strip_nulls",
}

// formatSpecifierPattern matches a specifier of format. Its group is the position of the argument.
var formatSpecifierPattern = regexp.MustCompile(`%%|%(?:(\d+)\$)?-?\d*[sIL]`)

// document describes a JSON document, an array or a row, or a value that can become a part of one. The zero value is for an undescribed column.
type document struct {
	// text is set unless isContainer is true.
	text        string
	isContainer bool
	// hasConstant is true for a container with a constant element. hasData is true if any part of the value is computed.
	hasConstant, hasData bool
	// mayBeStored is true if a part can come from a stored container, and so from the old value.
	mayBeStored bool
	// hasConstantRow is true for a column of VALUES or UNION that is a constant in some row.
	hasConstantRow bool
}

func newComputedDocument(mayBeStored bool) document {
	return document{text: dataPlaceholder, hasData: true, mayBeStored: mayBeStored}
}

// hasConstantBesideData reports whether d replaces a whole container, and has both constant and computed parts.
func (d document) hasConstantBesideData() bool {
	return d.hasData && !d.mayBeStored && d.parseJSON().hasConstant
}

// parseJSON returns d as a container if its text is a JSON object or array, and otherwise d.
func (d document) parseJSON() document {
	text := strings.TrimSpace(d.text)
	if !strings.HasSuffix(text, "}") && !strings.HasSuffix(text, "]") || !json.Valid([]byte(text)) {
		return d
	}
	var value any
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&value) == nil {
		d.text, d.isContainer, d.hasConstant = "", true, hasConstantLeaf(value)
	}
	return d
}

// parseArray returns d as a container if its text is that of an array, and otherwise d.
func (d document) parseArray() document {
	if strings.HasPrefix(d.text, "{") {
		elements := strings.FieldsFunc(d.text, func(character rune) bool { return strings.ContainsRune("{,}", character) })
		d.hasConstant = slices.ContainsFunc(elements, func(element string) bool { return hasConstantLeaf(element) })
		d.text, d.isContainer = "", true
	}
	return d
}

func (d document) applyCast(typeName *pg.TypeName) document {
	switch _, name := syntax.SplitName(typeName.GetNames()); {
	case len(typeName.GetArrayBounds()) > 0:
		return d.parseArray()
	case d.isContainer && (name == "text" || name == "varchar"): // "||" then concatenates text, and adds no element.
		return newTextDocument("["+d.getText()+"]", []document{d})
	}
	return d
}

func hasConstantLeaf(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return hasConstantLeaf(slices.Collect(maps.Values(value)))
	case []any:
		return slices.ContainsFunc(value, hasConstantLeaf)
	case json.Number:
		return hasConstantLeaf(value.String())
	case string:
		return !strings.Contains(value, dataPlaceholder)
	}
	return true
}

// mergeDocuments returns the container that has all of parts.
func mergeDocuments(parts ...document) document {
	merged := document{isContainer: true}
	for _, part := range parts {
		part = part.parseJSON()
		merged.hasConstant = merged.hasConstant || part.hasConstant || !part.isContainer && !part.hasData
		merged.hasConstantRow = merged.hasConstantRow || part.hasConstantRow
		merged.hasData = merged.hasData || part.hasData
		merged.mayBeStored = merged.mayBeStored || part.mayBeStored
	}
	return merged
}

// newTextDocument describes text, which is computed from parts.
func newTextDocument(text string, parts []document) document {
	result := document{text: text}
	for _, part := range parts {
		result.hasData = result.hasData || part.hasData
		result.mayBeStored = result.mayBeStored || part.mayBeStored
	}
	if len(text) > maxDocumentBytes {
		return newComputedDocument(result.mayBeStored)
	}
	return result
}

// getText returns the text for d inside that of another document.
func (d document) getText() string {
	switch {
	case d.hasConstant:
		return constantPlaceholder
	case d.isContainer:
		return dataPlaceholder
	}
	return d.text
}

func concatenateDocuments(parts []document) document {
	var text strings.Builder
	for _, part := range parts {
		text.WriteString(part.getText())
	}
	return newTextDocument(text.String(), parts)
}

// formatDocuments describes a call of format with arguments.
func formatDocuments(arguments []document) document {
	index, byteCount := 0, 0
	return newTextDocument(formatSpecifierPattern.ReplaceAllStringFunc(arguments[0].getText(), func(specifier string) string {
		if specifier == "%%" {
			return "%"
		}
		index++
		if position, err := strconv.Atoi(formatSpecifierPattern.FindStringSubmatch(specifier)[1]); err == nil {
			index = position
		}
		if index >= len(arguments) || byteCount > maxDocumentBytes {
			return dataPlaceholder
		}
		byteCount += len(arguments[index].getText())
		return arguments[index].getText()
	}), arguments)
}

// getDocument describes the values of c.
func (c *column) getDocument() document {
	fields := c.inputs
	switch {
	case c.fields != nil:
		fields = c.fields.columns
	case c.isWholeRow:
	case c.document != document{}:
		return c.document
	case c.attribute != nil:
		return newComputedDocument(c.attribute.class == "")
	default:
		return newComputedDocument(!c.isConstant)
	}
	parts := make([]document, len(fields))
	for index, field := range fields {
		parts[index] = newComputedDocument(true)
		if !field.isWholeRow { // Nested rows can share inputs, which would take exponential time.
			parts[index] = field.getDocument()
		}
	}
	if len(parts) == 0 {
		return newComputedDocument(true)
	}
	return mergeDocuments(parts...)
}

// selectDocument describes a value that is either previous or next.
func selectDocument(previous, next document) document {
	if previous.hasData && !next.hasData || previous.hasConstantBesideData() && !next.mayBeStored {
		return previous
	}
	next.mayBeStored = next.mayBeStored || previous.mayBeStored
	return next
}

// uniteDocuments describes a column that has the rows of both previous, which can be undescribed, and next.
func uniteDocuments(previous, next document) document {
	united := selectDocument(previous, next)
	united.hasConstantRow = previous.hasConstantRow || next.hasConstantRow || !next.hasData || previous != document{} && !previous.hasData
	return united
}

// collectDocuments describes an aggregate that has each row of values as an element.
func collectDocuments(values document) document {
	collected := mergeDocuments(values)
	collected.hasConstant = collected.hasConstant || values.hasConstantRow
	return collected
}

// assignDocuments records that env's fragment stores output in its targets. An assignment in a branch may not run.
func assignDocuments(output *relation, env environment) {
	targets := env.location.Fragment.ListTargets()
	for position, target := range targets {
		for _, variable := range env.scope.listAssignedVariables(target) {
			assigned := newComputedDocument(true)
			if variable.name == target && len(targets) == len(output.columns) && !output.hasUnknownWidth {
				assigned = output.columns[position].getDocument()
			} else if variable.name == env.location.Fragment.Target && len(output.columns) == 2 && variable.document != (document{}) {
				assigned = mergeDocuments(variable.document.applyCast(variable.parseType()), output.columns[1].getDocument()) // The target has a subscript.
			}
			if env.location.Fragment.Branch != "" {
				assigned = selectDocument(variable.document, assigned)
			}
			variable.document = assigned
		}
	}
}

// describeDocument describes node, whose subqueries must have been analyzed.
func (a *analyzer) describeDocument(node *pg.Node, env environment) document {
	_, operator := syntax.SplitName(node.GetAExpr().GetName())
	switch elements := slices.Concat(listElements(node), listConstructorValues(node)); {
	case node.GetAConst() != nil:
		literal, _ := syntax.GetLiteral(node)
		return document{text: literal.Text}
	case node.GetColumnRef() != nil:
		return env.scope.resolve(node.GetColumnRef()).getDocument()
	case node.GetTypeCast() != nil:
		return a.describeDocument(node.GetTypeCast().Arg, env).applyCast(node.GetTypeCast().TypeName)
	case len(elements) > 0:
		return mergeDocuments(a.describeDocuments(elements, env)...)
	case operator == "||" && node.GetAExpr().Lexpr != nil:
		parts := a.describeDocuments([]*pg.Node{node.GetAExpr().Lexpr, node.GetAExpr().Rexpr}, env)
		if parts[0].isContainer || parts[1].isContainer || parts[1].parseJSON().isContainer && parts[0].parseJSON().isContainer {
			return mergeDocuments(parts...)
		}
		return concatenateDocuments(parts)
	case node.GetCaseExpr() != nil || node.GetCoalesceExpr() != nil:
		var selected document
		for _, result := range slices.Backward(syntax.ListResults(node)) {
			selected = selectDocument(selected, a.describeDocument(result, env))
		}
		return selected
	case node.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK:
		if output := a.subLinkOutputs[node.GetSubLink()]; output != nil && len(output.columns) == 1 {
			return output.columns[0].getDocument()
		}
	case node.GetSubLink().GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK:
		if output := a.subLinkOutputs[node.GetSubLink()]; output != nil && len(output.columns) == 1 && output.columns[0].getDocument().hasConstantRow {
			return collectDocuments(output.columns[0].getDocument())
		}
	case len(node.GetFuncCall().GetArgs()) > 0 && a.isBuiltinCall(node.GetFuncCall()):
		return a.describeDocumentCall(node, env)
	}
	return newComputedDocument(a.mayReadContainer(node, env))
}

func (a *analyzer) describeDocuments(nodes []*pg.Node, env environment) []document {
	documents := make([]document, len(nodes))
	for index, node := range nodes {
		documents[index] = a.describeDocument(node, env)
	}
	return documents
}

// describeDocumentCall describes node, which calls a built-in function with arguments.
func (a *analyzer) describeDocumentCall(node *pg.Node, env environment) document {
	_, name := syntax.SplitName(node.GetFuncCall().Funcname)
	arguments := a.describeDocuments(node.GetFuncCall().Args, env)
	switch {
	case name == "concat":
		return concatenateDocuments(arguments)
	case name == "format":
		return formatDocuments(arguments)
	case name == "replace" && len(arguments) == 3 && arguments[1].text != "" && !arguments[1].hasData:
		replacement := arguments[2].getText()
		return newTextDocument(strings.Replace(arguments[0].getText(), arguments[1].text, replacement, maxDocumentBytes/(len(replacement)+1)+1), arguments)
	case slices.Contains(collectingAggregates, name) && name != "string_agg" && strings.HasSuffix(name, "_agg") && arguments[len(arguments)-1].hasConstantRow:
		return collectDocuments(arguments[len(arguments)-1])
	case slices.Contains(convertingFunctions, name):
		return arguments[0]
	case isEditingCall(node) && len(arguments) > 2: // The second argument is a path.
		return mergeDocuments(arguments[0], arguments[2])
	case name == "array_prepend" && len(arguments) == 2:
		if getPrependTarget(node.GetFuncCall()) == nil {
			return mergeDocuments(arguments[0])
		}
		return mergeDocuments(arguments[0], arguments[1].parseArray())
	case isEditingCall(node):
		return mergeDocuments(arguments...)
	case !slices.ContainsFunc(arguments, func(argument document) bool { return argument.hasData }) && a.isConstant(node, env):
		return document{text: constantPlaceholder}
	}
	return newComputedDocument(slices.ContainsFunc(arguments, func(argument document) bool { return argument.mayBeStored }))
}

// mayReadContainer returns document.mayBeStored for any expression.
func (a *analyzer) mayReadContainer(expression *pg.Node, env environment) (mayRead bool) {
	syntax.Walk(expression, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			mayRead = mayRead || env.scope.resolve(node).getDocument().mayBeStored
		case *pg.ParamRef:
			mayRead = mayRead || !a.getParameter(node, env).isConstant
		case *pg.SubLink:
			output := a.subLinkOutputs[node]
			mayRead = mayRead || output == nil || slices.ContainsFunc(output.columns, func(result *column) bool { return result.getDocument().mayBeStored })
			return false
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			mayRead = mayRead || !a.isBuiltinCall(node) && !slices.Contains(generatorFunctions, name)
		}
		return !mayRead
	})
	return mayRead
}
