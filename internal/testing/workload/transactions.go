package workload

import (
	"math/rand/v2"
	"time"
)

// Customers take row locks in different table orders, and still cannot deadlock
// with each other:
//
//  1. Exclusive locks follow one total order: customers with an even ID, accounts
//     by ID, customers with an odd ID, daily totals, reserves by number.
//  2. A transaction that writes the ledger before the account holds FOR KEY SHARE
//     on that account. Only FOR UPDATE waits for that lock, and its transaction
//     holds no other lock by then.

const (
	beginSQL               = "BEGIN"
	commitSQL              = "COMMIT"
	selectTransactionIDSQL = "SELECT pg_current_xact_id()"
	addToBalanceSQL        = "UPDATE accounts SET balance = balance + $2 WHERE id = $1"
	setBalanceSQL          = "UPDATE accounts SET balance = $2 WHERE id = $1"
	insertPaymentSQL       = "INSERT INTO ledger (account_id, amount, tag, kind) VALUES ($1, $2, $3, 'payment')"
	countOrderSQL          = "UPDATE customers SET order_count = order_count + 1 WHERE id = $1"
	addToReserveSQL        = "UPDATE reserves SET amount = amount + $2 WHERE name = 'reserve-' || $1::int"

	slowTransactionDuration = time.Second
)

type transactionKind struct {
	name string
	// weight is the share of the stream's transactions, in percent.
	weight        int
	rowWriteCount int
	run           func(*session) error
}

var (
	ordinaryKinds = []transactionKind{
		{"transfer", 55, 4, runTransfer},
		{"payment", 22, 4, runPayment},
		{"order", 12, 3, runOrder},
		{"for_update", 6, 2, runLockedWithdrawal},
		{"repeatable_read", 4, 2, runRepeatableReadDeposit},
		{"settlement", 1, 4, runSettlement},
	}
	slowKind = transactionKind{"slow", 100, 2, runSlowPayment}
)

func chooseKind(random *rand.Rand, kinds []transactionKind) *transactionKind {
	index := 0
	for remaining := random.IntN(100); remaining >= kinds[index].weight; index++ {
		remaining -= kinds[index].weight
	}
	return &kinds[index]
}

func getMeanRowWriteCount(kinds []transactionKind) float64 {
	total := 0
	for _, kind := range kinds {
		total += kind.weight * kind.rowWriteCount
	}
	return float64(total) / 100
}

func (s *session) drawAccountID() int64 {
	return s.load.layout.GetLiveAccountID(int64(s.zipf.Uint64()))
}

// drawAmount is symmetric around zero, so balances stay near their opening value.
func (s *session) drawAmount() int64 { return (1 + s.random.Int64N(1000)) * (2*s.random.Int64N(2) - 1) }

func (s *session) queuePayment(accountID, amount int64) {
	s.queueStatement(addToBalanceSQL, accountID, amount)
	s.queueStatement(insertPaymentSQL, accountID, amount, s.transaction.Tag)
}

func runTransfer(s *session) error {
	firstID, secondID, amount := s.drawAccountID(), s.drawAccountID(), s.drawAmount()
	firstID, secondID = min(firstID, secondID), max(firstID, secondID)
	s.queueStatement(beginSQL)
	s.queueStatement(addToBalanceSQL, firstID, -amount)
	s.queueStatement(addToBalanceSQL, secondID, amount)
	s.queueStatement("INSERT INTO ledger (account_id, amount, tag, kind) VALUES ($1, -$3::bigint, $4, 'transfer'), ($2, $3, $4, 'transfer')",
		firstID, secondID, amount, s.transaction.Tag)
	return s.commit()
}

// runPayment writes the ledger before the account.
func runPayment(s *session) error {
	accountID, amount := s.drawAccountID(), s.drawAmount()
	s.queueStatement(beginSQL)
	s.queueStatement("INSERT INTO events (account_id, kind) VALUES ($1, 'payment')", accountID)
	s.queueStatement(insertPaymentSQL, accountID, amount, s.transaction.Tag)
	s.queueStatement(addToBalanceSQL, accountID, amount)
	s.queueStatement(`INSERT INTO daily_totals AS t VALUES ($1, '2026-01-01', $2)
		ON CONFLICT (account_id, day) DO UPDATE SET amount = t.amount + excluded.amount`, accountID, amount)
	return s.commit()
}

// runOrder locks the customer and the account, in either order.
func runOrder(s *session) error {
	accountID := s.drawAccountID()
	customerID := getCustomerID(accountID)
	s.queueStatement(beginSQL)
	if customerID%2 == 0 {
		s.queueStatement(countOrderSQL, customerID)
	}
	s.queuePayment(accountID, s.drawAmount())
	if customerID%2 == 1 {
		s.queueStatement(countOrderSQL, customerID)
	}
	return s.commit()
}

func runLockedWithdrawal(s *session) error {
	return runReadModifyWrite(s, beginSQL, "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE")
}

func runRepeatableReadDeposit(s *session) error {
	return runReadModifyWrite(s, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT balance FROM accounts WHERE id = $1")
}

// runReadModifyWrite computes the new balance in the client, so a lost update
// breaks the invariant balances_equal_ledger.
func runReadModifyWrite(s *session, begin, selectBalance string) error {
	accountID, amount := s.drawAccountID(), s.drawAmount()
	s.queueStatement(begin)
	s.queueStatement(selectBalance, accountID)
	balance, err := s.sendQueue()
	if err != nil {
		return err
	}
	s.queueStatement(setBalanceSQL, accountID, balance+amount)
	s.queueStatement(insertPaymentSQL, accountID, amount, s.transaction.Tag)
	return s.commit()
}

func runSettlement(s *session) error {
	first, second, amount := s.random.Int64N(reserveCount), s.random.Int64N(reserveCount), s.drawAmount()
	s.queueStatement(beginSQL)
	s.queuePayment(s.drawAccountID(), amount)
	s.queueStatement(addToReserveSQL, min(first, second), amount)
	s.queueStatement(addToReserveSQL, max(first, second), -amount)
	return s.commit()
}

func runSlowPayment(s *session) error {
	s.queueStatement(beginSQL)
	s.queuePayment(firstSlowAccountID+s.random.Int64N(firstLiveAccountID-firstSlowAccountID), s.drawAmount())
	if _, err := s.sendQueue(); err != nil {
		return err
	}
	time.Sleep(slowTransactionDuration)
	if err := s.conn.Conn().SetDeadline(time.Now().Add(s.load.options.Timeout)); err != nil {
		return err
	}
	return s.commit()
}
