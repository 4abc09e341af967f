package proxy

import (
	"encoding/json"
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/generate/recording/record"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

const (
	// maxCopyBytes limits the data of one COPY FROM that is recorded.
	maxCopyBytes = 32 << 20

	listCopyColumnsSQL = `
		SELECT coalesce(pg_catalog.json_agg(pg_catalog.json_build_object('name', attname, 'type_oid', atttypid::bigint) ORDER BY attnum), '[]')
		FROM pg_catalog.pg_attribute WHERE attrelid = pg_catalog.to_regclass($1) AND attnum > 0 AND NOT attisdropped AND attgenerated = ''`
)

// copyColumn is a column that COPY FROM can write.
type copyColumn struct {
	Name    string `json:"name"`
	TypeOID uint32 `json:"type_oid"`
}

// loadCopyColumns precedes a COPY FROM. It uses the client's session, because the table can be temporary.
func (s *session) loadCopyColumns(bound *portal) error {
	row, err := s.server.queryRow(listCopyColumnsSQL, nil, nil, [][]byte{[]byte(record.FormatRelation(bound.CopyFrom.Relation))})
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(*row[0]), &bound.copyColumns)
}

// fillCopyEntry sets the SQL and the rows of entry to those of a COPY in text format.
func (s *session) fillCopyEntry(entry *record.Entry, bound *portal) (err error) {
	if len(bound.copyData) > maxCopyBytes {
		return errors.New("its data is too large to record: the limit is 32 MiB")
	}
	statement := proto.CloneOf(bound.CopyFrom)
	typeOIDs := map[string]uint32{}
	for _, column := range bound.copyColumns {
		typeOIDs[column.Name] = column.TypeOID
		if len(bound.CopyFrom.Attlist) == 0 {
			statement.Attlist = append(statement.Attlist, pg.MakeStrNode(column.Name))
		}
	}
	entry.SQL = record.FormatTextCopy(statement)
	if !slices.ContainsFunc(statement.Options, isBinaryFormat) {
		entry.CopyRows, err = proposal.ParseCopyRows(statement, string(bound.copyData))
		return err
	}
	names := syntax.GetNames(statement.Attlist)
	rows, err := record.ParseBinaryCopy(bound.copyData, len(names))
	if err != nil {
		return err
	}
	var binaries []binaryValue
	for _, row := range rows {
		for index, name := range names {
			if row[index] != nil {
				binaries = append(binaries, binaryValue{typeOIDs[name], &row[index]})
			}
		}
	}
	err = s.recorder.convertToExactText(binaries, entry.Settings)
	if err == nil {
		entry.CopyRows = rows
	}
	return err
}

func isBinaryFormat(option *pg.Node) bool {
	return option.GetDefElem().Defname == "format" && option.GetDefElem().Arg.GetString_().GetSval() == "binary"
}
