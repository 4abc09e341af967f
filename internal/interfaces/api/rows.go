package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/interfaces/report"
	"github.com/pgland/pgland/model"
)

const (
	// maxRowLogReaders is the number of requests that can hold all rows of a proposal in memory.
	maxRowLogReaders = 2
	rowLogTimeout    = 20 * time.Second
	// exportPageSize is the number of rows that an export keeps in parsed form.
	exportPageSize = 500
)

// RowLogInput is the input of an operation that reads all rows of a proposal. huma
// reads only the exported fields of an input.
type RowLogInput struct {
	ID string `path:"id"`
}

func (*RowLogInput) getWait() time.Duration { return rowLogTimeout }

// RowFilterInput selects row writes.
type RowFilterInput struct {
	RowLogInput
	Table string `query:"table" doc:"A written table, with or without its schema."`
	Key   string `query:"key" doc:"Values of the row before or after the write: 4 for a key column, id=4 for any column, or a=1,b=x."`
}

type listRowsInput struct {
	RowFilterInput
	Limit  int    `query:"limit" minimum:"1" maximum:"10000" default:"100"`
	Cursor string `query:"cursor" pattern:"^(rehearsal|landing)-[0-9]{1,9}$" patternDescription:"the next_cursor of the previous page"`
}

type csvOutput struct {
	ContentType        string `header:"Content-Type"`
	ContentDisposition string `header:"Content-Disposition"`
	Body               []byte
}

func (a *API) addRowOperations() {
	addOperation(a, huma.Operation{
		OperationID: "list-rows", Method: http.MethodGet, Path: "/v1/proposals/{id}/rows", Summary: "List every row that the landing, or else the rehearsal, wrote",
	}, limitRowLogReaders(a, listRows))
	addRawOperation(a, huma.Operation{
		OperationID: "export-rows", Method: http.MethodGet, Path: "/v1/proposals/{id}/rows.csv", Summary: "Get the same rows as one CSV file",
	}, limitRowLogReaders(a, exportRows))
	addOperation(a, huma.Operation{
		OperationID: "get-undo", Method: http.MethodGet, Path: "/v1/proposals/{id}/undo", Summary: "Get a proposal file that reverts a landing",
	}, limitRowLogReaders(a, getUndo))
}

func limitRowLogReaders[Input, Output any](a *API, handle handler[Input, Output]) handler[Input, Output] {
	return func(ctx context.Context, current *call, input *Input) (*Output, error) {
		if a.rowLogSlots.Acquire(ctx, 1) != nil {
			return nil, newProblem(model.ErrorUnavailable, "the server is busy with other requests for rows")
		}
		defer a.rowLogSlots.Release(1)
		return handle(ctx, current, input)
	}
}

// rowLog is the row writes of a proposal's landing if it has landed, and otherwise of its rehearsal.
type rowLog struct {
	stage  model.Stage
	tables []string
	writes []rowlog.Write
	// accessByTable is by the table's qualified name.
	accessByTable map[string]auth.TableAccess
}

// readRowLog marks the tables and the columns that the principal cannot read.
func (c *call) readRowLog(ctx context.Context, proposal model.Proposal) (log rowLog, err error) {
	var result *model.Result
	switch {
	case proposal.ValuesRemoved:
		return log, newProblem(model.ErrorInvalidState, "%v", store.ErrValuesRemoved)
	case proposal.State == model.StateLanded && proposal.Series != nil:
		return log, newSeriesRowsProblem(proposal.ID)
	case proposal.State == model.StateLanded:
		log.stage = model.StageLanding
		result = proposal.Verdict.Result
	case proposal.Rehearsal != nil:
		log.stage = model.StageRehearsal
		result = &proposal.Rehearsal.Result
	default:
		return log, newProblem(model.ErrorInvalidState, "proposal %s has no rows, because no rehearsal has completed", proposal.ID)
	}
	if !result.HasAllRows {
		return log, newProblem(model.ErrorInvalidState, "the rows of the %s of proposal %s were not stored", log.stage, proposal.ID).setHint(report.StoredRowsRule)
	}
	log.writes, err = c.Store.ReadRowLog(ctx, proposal.ID, log.stage, result)
	if errors.Is(err, store.ErrValuesRemoved) {
		return log, newProblem(model.ErrorInvalidState, "%v", err)
	} else if err != nil {
		return log, err
	}
	var tables []auth.StageTable
	for _, table := range result.Tables {
		tables = append(tables, auth.StageTable{Stage: log.stage, Name: table.Table})
		log.tables = append(log.tables, table.Table)
	}
	accesses, err := c.principal.ListTableAccess(ctx, c.Pool, &proposal, tables)
	log.accessByTable = map[string]auth.TableAccess{}
	for index, access := range accesses {
		log.accessByTable[log.tables[index]] = access
	}
	isMarked := map[*rowlog.Table]bool{}
	for _, write := range log.writes {
		table := write.Table
		if isMarked[table] {
			continue
		}
		isMarked[table] = true
		access := log.accessByTable[table.Name]
		table.HiddenColumns = access.ListHiddenColumns(table.Columns, table.ColumnNumbers)
		table.IsReadable = table.IsReadable && (access.IsComplete || len(table.HiddenColumns) < len(table.Columns))
	}
	return log, err
}

// removePartlyReadableRows empties the records of each table of which the principal cannot read all present columns.
func (l rowLog) removePartlyReadableRows() {
	for index := range l.writes {
		write := &l.writes[index]
		write.Table.IsReadable = write.Table.IsReadable && (len(write.Table.HiddenColumns) == 0 || l.accessByTable[write.Table.Name].IsComplete)
		for _, record := range []**string{&write.Before, &write.After} {
			if *record != nil && !write.Table.IsReadable {
				*record = new("")
			}
		}
	}
}

func newSeriesRowsProblem(id string) error {
	return newProblem(model.ErrorInvalidState, "proposal %s is a series, whose landed rows can be listed only part by part", id).
		setHint("`pgland list --series " + id + " --state landed` lists the parts.")
}

func (c *call) getAccessibleProposal(ctx context.Context, id string) (model.Proposal, error) {
	if err := c.checkAccess(ctx, id); err != nil {
		return model.Proposal{}, err
	}
	return c.Store.GetProposal(ctx, id)
}

func listRows(ctx context.Context, current *call, input *listRowsInput) (*model.RowPage, error) {
	proposal, err := current.getAccessibleProposal(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	return current.readRowPage(ctx, proposal, input)
}

func (c *call) readRowPage(ctx context.Context, proposal model.Proposal, input *listRowsInput) (*model.RowPage, error) {
	log, err := c.readRowLog(ctx, proposal)
	if err != nil {
		return nil, err
	}
	return log.selectPage(input)
}

func (l rowLog) selectPage(input *listRowsInput) (*model.RowPage, error) {
	tables := slices.DeleteFunc(slices.Clone(l.tables), func(table string) bool { return !matchesTable(table, input.Table) })
	cursorStage, cursorIndex, _ := strings.Cut(cmp.Or(input.Cursor, string(l.stage)+"-0"), "-")
	switch {
	case len(tables) == 0 && input.Table != "":
		return nil, newProblem(model.ErrorInvalidRequest, "the %s wrote no table %.200q", l.stage, input.Table).
			setHint("It wrote: " + cmp.Or(strings.Join(l.tables, ", "), "nothing") + ".")
	case cursorStage != string(l.stage):
		return nil, newProblem(model.ErrorInvalidState, "proposal %s has landed since the previous page", input.ID).setHint("List its rows from the start.")
	}
	firstIndex, _ := strconv.Atoi(cursorIndex) // The parameter's pattern allows only digits.
	return l.buildPage(tables, input.Key, firstIndex, input.Limit)
}

// matchesTable reports whether name is empty or is qualifiedName, with or without its schema and quotes.
func matchesTable(qualifiedName, name string) bool {
	return name == "" || strings.HasSuffix("."+strings.ReplaceAll(qualifiedName, `"`, ""), "."+strings.ReplaceAll(name, `"`, ""))
}

func (l rowLog) buildPage(tables []string, key string, firstIndex, limit int) (*model.RowPage, error) {
	page := &model.RowPage{Stage: l.stage, Rows: []model.RowWrite{}, Columns: map[string][]string{}, HiddenColumns: map[string][]string{}}
	var searchedTables []*rowlog.Table
	for index, write := range l.writes {
		table := write.Table
		isSelected := slices.Contains(tables, table.Name)
		if isSelected && !table.IsReadable && !slices.Contains(page.HiddenTables, table.Name) {
			page.HiddenTables = append(page.HiddenTables, table.Name)
		}
		if !isSelected || !table.IsReadable || index < firstIndex || page.NextCursor != "" {
			continue
		}
		if !slices.Contains(searchedTables, table) {
			searchedTables = append(searchedTables, table)
		}
		if len(table.HiddenColumns) > 0 {
			page.HiddenColumns[table.Name] = table.HiddenColumns
		}
		change, err := write.Parse()
		switch {
		case err != nil:
			return nil, err
		case key != "" && !table.MatchesKey(change.Before, key) && !table.MatchesKey(change.After, key):
		case len(page.Rows) == limit:
			page.NextCursor = fmt.Sprintf("%s-%d", l.stage, index)
		default:
			page.AddColumns(table.Name, table.ListParsedColumns())
			page.Rows = append(page.Rows, model.RowWrite{
				Table: table.Name, Operation: change.GetOperation(), RowChange: change,
				Key: cmp.Or(table.FormatRowKey(change.Before), table.FormatRowKey(change.After)),
			})
		}
	}
	if len(page.Rows) == 0 && len(searchedTables) > 0 && firstIndex == 0 && len(page.HiddenTables) == 0 {
		return page, checkSearchedColumns(searchedTables, key)
	}
	return page, nil
}

// checkSearchedColumns returns an error if key names a column that none of tables has, or cannot be compared with their values.
func checkSearchedColumns(tables []*rowlog.Table, key string) error {
	unknownColumn := rowlog.FindUnknownColumn(tables, key)
	if unknownColumn == "" {
		if problem := rowlog.FindUnevaluatedTerm(tables, key); problem != "" {
			return newProblem(model.ErrorInvalidRequest, "the search cannot be evaluated: %s", problem)
		}
		return nil
	}
	var columns []string
	for _, table := range tables {
		columns = append(columns, table.ListParsedColumns()...)
	}
	slices.Sort(columns)
	return newProblem(model.ErrorInvalidRequest, "no written table has a column %.200q that you can read, and no row has that key", unknownColumn).
		setHint("The columns are: " + strings.Join(slices.Compact(columns), ", ") + ".")
}

func exportRows(ctx context.Context, current *call, input *RowFilterInput) (*csvOutput, error) {
	proposal, err := current.getAccessibleProposal(ctx, input.ID)
	if err != nil {
		return nil, err
	}
	if proposal.HasLandedParts() { // The file could not say that its rows are those of the rehearsal.
		return nil, newSeriesRowsProblem(proposal.ID)
	}
	log, err := current.readRowLog(ctx, proposal)
	if err != nil {
		return nil, err
	}
	tableColumns, err := log.listMatchingColumns(input)
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	columns := report.WriteCSVHeader(&body, tableColumns)
	pageInput := &listRowsInput{RowFilterInput: *input, Limit: exportPageSize}
	for hasMoreRows := true; hasMoreRows; hasMoreRows = pageInput.Cursor != "" {
		page, err := log.selectPage(pageInput)
		if err != nil {
			return nil, err
		}
		report.WriteCSVRows(&body, columns, page.Rows)
		pageInput.Cursor = page.NextCursor
	}
	return &csvOutput{ContentType: "text/csv; charset=utf-8", ContentDisposition: `attachment; filename="` + input.ID + `.csv"`, Body: body.Bytes()}, nil
}

// listMatchingColumns returns [model.RowPage.Columns] for all rows that filter selects.
func (l rowLog) listMatchingColumns(filter *RowFilterInput) (map[string][]string, error) {
	page := &model.RowPage{Columns: map[string][]string{}}
	isDone := map[*rowlog.Table]bool{}
	for _, write := range l.writes {
		table := write.Table
		if isDone[table] || !table.IsReadable || !matchesTable(table.Name, filter.Table) {
			continue
		}
		change, err := write.Parse()
		if err != nil {
			return nil, err
		}
		if filter.Key == "" || table.MatchesKey(change.Before, filter.Key) || table.MatchesKey(change.After, filter.Key) {
			isDone[table] = true
			page.AddColumns(table.Name, table.ListParsedColumns())
		}
	}
	return page.Columns, nil
}
