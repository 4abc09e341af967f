package workload

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

const (
	// HotAccountID is the row that takes 5,000 writes/s in the reference load.
	// Its balance has no ledger entries behind it.
	HotAccountID = 1

	// MinAccountCount is the size of the smallest dataset.
	MinAccountCount = 2_000

	// BytesPerAccount is the measured size of a new dataset, with indexes,
	// divided by its account count.
	BytesPerAccount = 1_250

	// Accounts 2 to 9 are written only by the one-second transactions, which
	// would otherwise stall the other customers.
	firstSlowAccountID = 2
	firstLiveAccountID = 10

	reserveCount      = 32
	entriesPerAccount = 8
)

// ErrNoDataset means that the database does not hold a complete dataset.
var ErrNoDataset = errors.New("the database has no complete dataset: run `pgland-bench dataset`")

// Layout describes a dataset. Accounts have the IDs 1 to AccountCount. The load
// writes the lower half (live accounts) and never the upper half (cold
// accounts). Customer N owns the accounts 2N-1 and 2N. Every fourth account has
// one card.
type Layout struct {
	AccountCount int64 `json:"account_count"`
	Seed         int64 `json:"seed"`
}

// GetFirstColdAccountID returns the lowest ID that the load never writes.
func (l Layout) GetFirstColdAccountID() int64 { return l.AccountCount/2 + 1 }

func (l Layout) countLiveAccounts() int64 { return l.GetFirstColdAccountID() - firstLiveAccountID }

func (l Layout) countColdAccounts() int64 { return l.AccountCount - l.AccountCount/2 }

// GetLiveAccountID returns the live account with the given popularity rank,
// where 0 is the busiest. The multiplier is a prime larger than any account
// count, so the mapping is a permutation that spreads busy rows over pages.
func (l Layout) GetLiveAccountID(rank int64) int64 {
	return firstLiveAccountID + rank*2_654_435_761%l.countLiveAccounts()
}

func getCustomerID(accountID int64) int64 { return (accountID + 1) / 2 }

// ReadLayout returns the layout of the dataset at databaseURL, or ErrNoDataset.
func ReadLayout(ctx context.Context, databaseURL string) (Layout, error) {
	conn, err := Connect(ctx, databaseURL)
	if err != nil {
		return Layout{}, err
	}
	defer conn.Close(ctx)

	var layout Layout
	err = conn.QueryRow(ctx, "SELECT account_count, seed FROM dataset_info").Scan(&layout.AccountCount, &layout.Seed)
	if errors.Is(err, pgx.ErrNoRows) || sqlstate.GetCode(err) == pgerrcode.UndefinedTable {
		return Layout{}, ErrNoDataset
	}
	return layout, err
}

// Connect opens a session on whichever host of databaseURL is the primary.
func Connect(ctx context.Context, databaseURL string) (*pgx.Conn, error) {
	config, err := parsePrimaryConfig(databaseURL)
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config)
}

func parsePrimaryConfig(databaseURL string) (*pgx.ConnConfig, error) {
	if databaseURL == "" {
		return nil, errors.New("the database URL is empty: set DATABASE_URL or --database-url")
	}
	config, err := pgx.ParseConfig(databaseURL)
	if err != nil {
		return nil, fmt.Errorf("parse the database URL: %w", err)
	}
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	return config, nil
}
