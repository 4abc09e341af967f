package execution

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// VerifyApplicationName returns a *model.Refusal if the file has a SET application_name, which is
// ignored, and it or code that it can invoke reads that setting. objectOIDs has the relations and functions that it can use, and is nil if that is any.
func (p *Program) VerifyApplicationName(ctx context.Context, connection *pgx.Conn, objectOIDs []uint32) error {
	if p.File.ApplicationNameLine == 0 {
		return nil
	}
	codes, err := p.listInvokedCode(ctx, connection, objectOIDs, math.MaxInt)
	if err != nil {
		return fmt.Errorf("read the code that can read application_name: %w", err)
	}
	for _, code := range codes {
		if readsApplicationName(code.Text) {
			return &model.Refusal{
				Reason: model.ReasonUnsupported, Line: p.File.ApplicationNameLine,
				Message: "pgland controls application_name, and " + code.Owner + " reads it",
				Hint:    "Delete the SET to accept the name of pgland's connection, or pass the value in a custom setting.",
			}
		}
	}
	return nil
}

// readsApplicationName is false for a user's column with that name.
func readsApplicationName(code string) bool {
	code = strings.Join(strings.Fields(strings.ToLower(code)), " ")
	return strings.Contains(code, "'application_name'") || strings.Contains(code, "show application_name") ||
		strings.Contains(code, "pg_stat_") && strings.Contains(code, "application_name")
}
