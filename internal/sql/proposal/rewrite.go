package proposal

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// ImageReference is a use of pgland_old.TABLE or pgland_new.TABLE.
type ImageReference struct {
	IsOld bool
	// Table is the unquoted table name.
	Table string
	// Schema is set only for the form pgland_new.SCHEMA.TABLE.
	Schema string
}

func isImageSchema(name string) bool { return name == OldImageSchema || name == NewImageSchema }

// GetImageReference returns the row image that relation names, if it names one.
func GetImageReference(relation *pg.RangeVar) (ImageReference, bool) {
	if isImageSchema(relation.Catalogname) {
		return ImageReference{IsOld: relation.Catalogname == OldImageSchema, Schema: relation.Schemaname, Table: relation.Relname}, true
	}
	return ImageReference{IsOld: relation.Schemaname == OldImageSchema, Table: relation.Relname}, isImageSchema(relation.Schemaname)
}

// Rewrite returns the query with each image reference replaced by the FROM item
// that getFromItem returns for it: a function call or a parenthesized subquery,
// without an alias. Aliases and qualified column references keep their meaning,
// and every token stays on its line if the FROM items contain no newline.
// An error from getFromItem is returned unchanged.
func (q Query) Rewrite(getFromItem func(ImageReference) (fromItemSQL string, err error)) (string, error) {
	statements, err := syntax.Parse(q.SQL)
	if err != nil {
		return "", newError(q.Line, "%v", err)
	}
	r := &rewriter{nameCounts: map[string]int{}, needsSchema: map[string]bool{}, aliases: map[ImageReference]string{}}
	if r.tokens, err = syntax.Scan(q.SQL); err != nil {
		return "", newError(q.Line, "%v", err)
	}
	for _, statement := range statements {
		syntax.Walk(statement.Node, r.collectNames)
		r.assignAliases()
		r.rewriteColumns(statement.Node, nil)
	}
	for _, relation := range r.images {
		reference, _ := GetImageReference(relation)
		fromItem, err := getFromItem(reference)
		if err != nil {
			return "", err
		}
		r.rewriteRelation(relation, fromItem)
	}
	return r.applyEdits(q.SQL), nil
}

// edit replaces the tokens from first to last, inclusive.
type edit struct {
	first, last int
	text        string
}

type rewriter struct {
	tokens []*syntax.Token
	images []*pg.RangeVar
	// nameCounts counts the FROM items that are visible under each name.
	nameCounts map[string]int
	// needsSchema holds the table names that the query tells apart by their schema.
	needsSchema map[string]bool
	// aliases holds the alias given to each image that has none in the query.
	aliases map[ImageReference]string
	edits   []edit
}

// getItemName returns the name under which a FROM item is visible, or "".
func getItemName(node any) string {
	if aliased, ok := node.(interface{ GetAlias() *pg.Alias }); ok && aliased.GetAlias() != nil {
		return aliased.GetAlias().Aliasname
	}
	if relation, ok := node.(*pg.RangeVar); ok {
		return relation.Relname
	}
	return ""
}

func (r *rewriter) collectNames(node any) bool {
	r.nameCounts[getItemName(node)]++
	switch node := node.(type) {
	case *pg.RangeVar:
		if _, isImage := GetImageReference(node); isImage {
			r.images = append(r.images, node)
		}
	case *pg.ColumnRef:
		if names := syntax.GetNames(node.Fields); len(names) > 2 {
			r.needsSchema[names[len(names)-2]] = true
		}
	case *pg.SelectStmt:
		isSeen := map[string]bool{}
		for _, item := range listFromItems(node) {
			name := getItemName(item)
			r.needsSchema[name], isSeen[name] = r.needsSchema[name] || isSeen[name], true
		}
	}
	return true
}

// listFromItems returns the FROM items of query, including those inside joins.
func listFromItems(query *pg.SelectStmt) (items []any) {
	syntax.Walk(query.FromClause, func(node any) bool {
		items = append(items, node)
		_, isJoin := node.(*pg.JoinExpr)
		return isJoin
	})
	return items
}

func (r *rewriter) needsUniqueAlias(name string) bool {
	return r.nameCounts[name] > 1 && r.needsSchema[name]
}

// assignAliases names each image after its table, unless that would be
// ambiguous: pgland_old.t and pgland_new.t may appear together without aliases.
func (r *rewriter) assignAliases() {
	for index, relation := range r.images {
		if reference, _ := GetImageReference(relation); relation.Alias == nil {
			r.aliases[reference] = syntax.QuoteIdentifier(relation.Relname)
			if r.needsUniqueAlias(relation.Relname) {
				r.aliases[reference] = "pgland_image_" + strconv.Itoa(index+1)
			}
		}
	}
}

// rewriteColumns redirects column references to the assigned aliases. visible
// maps each FROM item name in scope to its assigned alias, or to "" if it has none.
func (r *rewriter) rewriteColumns(root any, visible map[string]string) {
	syntax.Walk(root, func(node any) bool {
		switch node := node.(type) {
		case *pg.SelectStmt:
			if node != root {
				r.rewriteColumns(node, r.enterScope(node, visible))
				return false
			}
		case *pg.ColumnRef:
			r.rewriteColumn(node, visible)
		}
		return true
	})
}

func (r *rewriter) enterScope(query *pg.SelectStmt, outer map[string]string) map[string]string {
	visible := map[string]string{}
	for _, node := range listFromItems(query) {
		name := getItemName(node)
		_, isAmbiguous := visible[name]
		visible[name] = ""
		if relation, ok := node.(*pg.RangeVar); ok && relation.Alias == nil && !isAmbiguous {
			if reference, isImage := GetImageReference(relation); isImage && r.needsUniqueAlias(name) {
				visible[name] = r.aliases[reference]
			}
		}
	}
	for name, alias := range outer {
		if _, isShadowed := visible[name]; !isShadowed {
			visible[name] = alias
		}
	}
	return visible
}

func (r *rewriter) rewriteColumn(column *pg.ColumnRef, visible map[string]string) {
	names := syntax.GetNames(column.Fields)
	alias, partCount := "", max(len(names)-1, 1)
	switch {
	case len(names) <= 2:
		alias = visible[names[0]]
	case isImageSchema(names[0]):
		reference := ImageReference{IsOld: names[0] == OldImageSchema, Table: names[partCount-1]}
		if partCount == 3 {
			reference.Schema = names[1]
		}
		alias = r.aliases[reference]
	}
	if alias != "" {
		first := r.findToken(column.Location)
		r.edits = append(r.edits, edit{first: first, last: first + 2*(partCount-1), text: alias})
	}
}

func (r *rewriter) rewriteRelation(relation *pg.RangeVar, fromItem string) {
	reference, _ := GetImageReference(relation)
	first := r.findToken(relation.Location)
	last := first + 2
	if reference.Schema != "" {
		last += 2
	}
	if r.hasToken(first-1, pg.Token_ASCII_40) && r.hasToken(first-2, pg.Token_ONLY) {
		first, last = first-1, last+1
	}
	if r.hasToken(first-1, pg.Token_ONLY) {
		first--
	} else if r.hasToken(last+1, pg.Token_ASCII_42) {
		last++
	}
	if r.hasToken(first-1, pg.Token_TABLE) {
		first, fromItem = first-1, "SELECT * FROM "+fromItem
	}
	if relation.Alias == nil {
		fromItem += " AS " + r.aliases[reference]
	}
	r.edits = append(r.edits, edit{first: first, last: last, text: fromItem})
}

func (r *rewriter) hasToken(index int, kind pg.Token) bool {
	return index >= 0 && index < len(r.tokens) && r.tokens[index].Token == kind
}

func (r *rewriter) findToken(offset int32) int {
	index, _ := slices.BinarySearchFunc(r.tokens, offset, func(token *syntax.Token, offset int32) int {
		return cmp.Compare(token.Start, offset)
	})
	return index
}

func (r *rewriter) applyEdits(sql string) string {
	slices.SortFunc(r.edits, func(left, right edit) int { return left.first - right.first })
	var result strings.Builder
	var offset int32
	for _, current := range r.edits {
		start, end := r.tokens[current.first].Start, r.tokens[current.last].End
		result.WriteString(sql[offset:start])
		if sql[start] == '"' { // A quoted identifier may follow a keyword without a space.
			result.WriteByte(' ')
		}
		result.WriteString(current.text)
		if sql[end-1] == '"' {
			result.WriteByte(' ')
		}
		result.WriteString(strings.Repeat("\n", strings.Count(sql[start:end], "\n")))
		offset = end
	}
	return result.String() + sql[offset:]
}
