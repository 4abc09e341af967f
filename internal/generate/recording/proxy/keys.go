package proxy

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// KeyRequest asks for Count consecutive values of a sequence, all above its position on the branch.
type KeyRequest struct {
	record.Column
	SequenceOID uint32 `json:"sequence_oid"`
	Position    int64  `json:"position"`
	Count       int    `json:"count"`
	Increment   int64  `json:"increment"`
}

// Primary is what a [Recorder] needs from the primary. Each method returns nil only
// once its result is durable.
type Primary interface {
	AppendEntries(ctx context.Context, entries []*record.Entry) error
	// ReserveKeys returns values that the primary will give to nobody else, or nil if it declines.
	ReserveKeys(ctx context.Context, request KeyRequest) (*record.KeyRange, error)
}

// reserveKeys makes an INSERT ... RETURNING draw the keys that it returns from the
// primary's sequences. The transaction is the branch's only writer.
func (s *session) reserveKeys(bound *portal) error {
	if bound.Insert == nil || bound.description == nil {
		return nil
	}
	arguments, err := json.Marshal(map[string]any{"returned": bound.listColumns(), "supplied": record.ListSuppliedColumns(bound.Insert)})
	if err != nil {
		return err
	}
	row, err := s.server.queryRow("SELECT pgland.list_returned_sequences($1)", nil, nil, [][]byte{arguments})
	var requests []KeyRequest
	if err == nil {
		err = json.Unmarshal([]byte(*row[0]), &requests)
	}
	if err != nil {
		return err
	}
	for _, request := range requests {
		request.Count = record.CountInsertedRows(bound.Insert)
		keys, err := s.recorder.reserveKeys(request)
		if err != nil {
			return s.failStatement(pgerrcode.SystemError, "cannot reserve keys on the primary: "+err.Error())
		}
		if keys == nil {
			continue
		}
		bound.reservedKeys = append(bound.reservedKeys, *keys)
		if _, err := s.server.queryRow("SELECT pgland.advance_branch_sequence($1, $2)", nil, nil,
			[][]byte{fmt.Append(nil, request.SequenceOID), fmt.Append(nil, keys.First)}); err != nil {
			return err
		}
	}
	return nil
}

// reserveKeys returns nil if the primary declines request.
func (r *Recorder) reserveKeys(request KeyRequest) (*record.KeyRange, error) {
	keys, err := r.primary.ReserveKeys(r.lifetime, request)
	if keys == nil || err != nil {
		return nil, err
	}
	r.helperMutex.Lock()
	defer r.helperMutex.Unlock()
	keys.SequenceOID = request.SequenceOID
	r.reservedPositions[request.SequenceOID] = keys.First - request.Increment
	return keys, nil
}

func (p *portal) listColumns() (columns []record.Column) {
	for _, field := range p.description.Fields {
		columns = append(columns, record.Column{TableOID: field.TableOID, Number: int(field.TableAttributeNumber)})
	}
	return columns
}
