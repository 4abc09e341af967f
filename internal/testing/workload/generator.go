package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/model"
)

// A proposal that is labelled valid stays valid under the load and beside any
// other generated proposal, because every kind follows these rules:
//
//  1. A predicate that selects rows to write tests only columns that nobody
//     changes, or a balance against a bound that it never comes near. Row counts
//     therefore cannot drift.
//  2. A kind that assigns a constant, or that inserts or updates depending on
//     what exists, does so on reserved accounts. These come from a cursor, which
//     reaches them again only after several hundred proposals, and customers
//     never write the columns concerned.
//  3. A kind that changes a balance writes the matching ledger entries, and none
//     writes an entry of the kinds 'fee' or 'opening'.
//  4. The conflict within a group depends only on the name of the group, not on
//     what earlier runs left behind.

// Defaults of GeneratorOptions.
const (
	DefaultMaxMediumRowCount = 5_000
	DefaultLargeRowCount     = 100_000
	defaultCreditRowCount    = 10_000
)

// GeneratorOptions configures a Generator.
type GeneratorOptions struct {
	// Seed determines every proposal.
	Seed uint64
	// RunID starts each name, and has letters, digits and hyphens only. It must
	// differ between runs on one database, because names are part of idempotency
	// keys and primary keys. The default is derived from Seed.
	RunID string
	// Kinds restricts the generator to these kinds: see SelectKinds. The default
	// is every small and medium kind that is not optional.
	Kinds []string
	// SkippedKinds are removed from Kinds.
	SkippedKinds []string
	// Markers makes each change write proposal_markers first and last.
	Markers bool
	// RecordsHotRowChanges makes a change that replaces the hot row's balance first write the difference to audit_log.
	RecordsHotRowChanges bool
	// MaxMediumRowCount limits the accounts or entries that one statement of a
	// medium proposal writes. Sizes are log-uniform from 100 to this value.
	MaxMediumRowCount int64
	// LargeRowCount is the number of rows that a large proposal writes.
	LargeRowCount int64
	// CreditRowCount is the number of accounts that live_credit writes.
	CreditRowCount int64
	// SearchCost is the number of times that long_search hashes each ledger entry.
	SearchCost int
}

// Kind describes one family of proposals.
type Kind struct {
	Name     string
	Class    Class
	Expected Expectation
	Reason   model.Reason
	// UsesHotRow is true if the proposal reads or writes the hot row by key.
	UsesHotRow bool

	// isOptional leaves the kind out unless GeneratorOptions.Kinds names it.
	isOptional bool
	// weight is the relative frequency.
	weight int
	build  func(*builder)
}

var allKinds = slices.Concat(smallKinds, hotRowKinds, bulkKinds, scaleKinds, exclusiveKinds, invalidKinds)

// SelectKinds returns the names of the kinds for which isSelected is true.
func SelectKinds(isSelected func(Kind) bool) []string {
	var names []string
	for _, kind := range allKinds {
		if isSelected(kind) {
			names = append(names, kind.Name)
		}
	}
	return names
}

// Generator produces proposals for one dataset. Their effects go to the
// destinations `webhook` and `email`. It is not safe for concurrent use, and the
// labels hold only while one generator at a time works on a database.
type Generator struct {
	layout  Layout
	options GeneratorOptions
	kinds   []Kind
	random  *rand.Rand
	zipf    *rand.Zipf

	proposalCount    int
	nextReservedRank int64
	nextColdBlock    int64
}

// NewGenerator returns an error if the dataset is too small for a selected kind.
func NewGenerator(layout Layout, options GeneratorOptions) (*Generator, error) {
	options.RunID = cmp.Or(options.RunID, fmt.Sprintf("seed%d", options.Seed))
	options.MaxMediumRowCount = cmp.Or(options.MaxMediumRowCount, DefaultMaxMediumRowCount)
	options.LargeRowCount = cmp.Or(options.LargeRowCount, DefaultLargeRowCount)
	options.CreditRowCount = cmp.Or(options.CreditRowCount, defaultCreditRowCount)
	options.SearchCost = max(options.SearchCost, 1)
	if len(options.Kinds) == 0 {
		options.Kinds = SelectKinds(func(kind Kind) bool {
			return !kind.isOptional && (kind.Class == ClassSmall || kind.Class == ClassMedium)
		})
	}
	switch {
	case layout.AccountCount < MinAccountCount:
		return nil, fmt.Errorf("the account count %d is below the minimum of %d", layout.AccountCount, MinAccountCount)
	case strings.Trim(strings.ToLower(options.RunID), "abcdefghijklmnopqrstuvwxyz0123456789-") != "":
		return nil, fmt.Errorf("the run ID %q may contain only letters, digits and hyphens", options.RunID)
	case options.MaxMediumRowCount < 100 || options.MaxMediumRowCount > 45_000:
		return nil, fmt.Errorf("the maximum medium row count %d must be between 100 and 45000", options.MaxMediumRowCount)
	case options.LargeRowCount < DefaultLargeRowCount:
		return nil, fmt.Errorf("the large row count %d must be at least %d", options.LargeRowCount, DefaultLargeRowCount)
	}

	random := rand.New(rand.NewPCG(options.Seed, 1))
	generator := &Generator{layout: layout, options: options, random: random, zipf: newAccountZipf(random, layout)}
	for _, name := range slices.Concat(options.Kinds, options.SkippedKinds) {
		index := slices.IndexFunc(allKinds, func(kind Kind) bool { return kind.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown proposal kind %q: the kinds are %s", name, strings.Join(SelectKinds(func(Kind) bool { return true }), ", "))
		}
		if slices.Contains(options.SkippedKinds, name) {
			continue
		}
		kind := allKinds[index]
		if kind.Class == ClassLargeLive && layout.AccountCount < options.LargeRowCount+firstLiveAccountID ||
			kind.Class == ClassLargeCold && layout.AccountCount*entriesPerAccount <= options.LargeRowCount {
			return nil, fmt.Errorf("the dataset's %d accounts are too few for the kind %s with %d rows", layout.AccountCount, name, options.LargeRowCount)
		}
		generator.kinds = append(generator.kinds, kind)
	}
	if len(generator.kinds) == 0 {
		return nil, fmt.Errorf("the skipped kinds %v leave no kind to generate", options.SkippedKinds)
	}
	return generator, nil
}

// GenerateNext returns proposals to submit at the same moment: one, or a pair
// that excludes each other.
func (g *Generator) GenerateNext() []Proposal {
	totalWeight := 0
	for _, kind := range g.kinds {
		totalWeight += kind.weight
	}
	index := 0
	for remaining := g.random.IntN(totalWeight); remaining >= g.kinds[index].weight; index++ {
		remaining -= g.kinds[index].weight
	}
	return g.buildProposals(g.kinds[index])
}

// GenerateBurst returns count proposals to submit at the same moment. Up to
// three pairs among them exclude each other. The rest are valid, and all write
// the same few busy rows in a way that depends on their order.
func (g *Generator) GenerateBurst(count int) []Proposal {
	var proposals []Proposal
	for _, kind := range exclusiveKinds[:min(count/10, 3)] {
		proposals = append(proposals, g.buildProposals(kind)...)
	}
	for len(proposals) < count {
		proposals = append(proposals, g.buildProposals(overlappingKind)...)
	}
	return proposals
}

func (g *Generator) buildProposals(kind Kind) []Proposal {
	b := &builder{Generator: g, kind: kind}
	b.startProposal()
	kind.build(b)
	for index := range b.proposals {
		proposal := &b.proposals[index]
		if kind.Expected == ExpectOneOfGroup {
			proposal.Group = b.proposals[0].Name
		}
		if g.options.Markers {
			marker := "INSERT INTO proposal_markers VALUES ('" + proposal.Name + "', '%s')"
			proposal.Statements = slices.Concat([]string{fmt.Sprintf(marker, "first")}, proposal.Statements, []string{fmt.Sprintf(marker, "last")})
		}
	}
	return b.proposals
}

// builder collects the proposals of one call of Kind.build.
type builder struct {
	*Generator
	kind      Kind
	proposals []Proposal
	// name is that of the last proposal, to which the add methods append.
	name string
}

func (b *builder) startProposal() {
	b.proposalCount++
	b.name = fmt.Sprintf("%s-%d-%s", b.options.RunID, b.proposalCount, b.kind.Name)
	b.proposals = append(b.proposals, Proposal{
		Name: b.name, Kind: b.kind.Name, Class: b.kind.Class, Expected: b.kind.Expected, Reason: b.kind.Reason,
		NeedsHotRowWrites: b.kind.UsesHotRow && b.kind.Expected == ExpectRefused,
	})
}

func (b *builder) getProposal() *Proposal { return &b.proposals[len(b.proposals)-1] }

func (b *builder) addStatementf(format string, arguments ...any) {
	b.getProposal().Statements = append(b.getProposal().Statements, fmt.Sprintf(format, arguments...))
}

func (b *builder) addDirective(directive string) {
	b.getProposal().Directives = append(b.getProposal().Directives, directive)
}

func (b *builder) addCheck(check Query) {
	b.getProposal().Checks = append(b.getProposal().Checks, check)
}

func (b *builder) addBalanceCheck() {
	b.addCheck(Query{Name: "no_negative_balance", SQL: "SELECT id FROM pgland_new.accounts WHERE balance < 0"})
}

func (b *builder) addEffectf(destination, format string, arguments ...any) {
	b.getProposal().Effects = append(b.getProposal().Effects, Query{Name: destination, SQL: fmt.Sprintf(format, arguments...)})
}

// addLedgerWebhooks adds one effect for each account with new ledger entries.
func (b *builder) addLedgerWebhooks() {
	b.addEffectf("webhook", `SELECT '%s-' || account_id AS idempotency_key,
    jsonb_build_object('account', account_id, 'amount', sum(amount)) AS payload
FROM pgland_new.ledger GROUP BY account_id`, b.name)
}

// addCredit changes the balances of accountIDs and writes their ledger entries.
func (b *builder) addCredit(accountIDs []int64, amount int64) {
	b.addStatementf("UPDATE accounts SET balance = balance + %d WHERE id IN (%s)", amount, formatIDs(accountIDs))
	b.addStatementf("INSERT INTO ledger (account_id, amount, kind, reference)\nSELECT id, %d, 'adjustment', '%s' FROM unnest(ARRAY[%s]) AS id",
		amount, b.name, formatIDs(accountIDs))
}

func (g *Generator) drawInteger(low, high int64) int64 { return low + g.random.Int64N(high-low+1) }

func (g *Generator) drawAmount() int64 { return g.drawInteger(1, 999) }

// drawLiveIDs returns 1 to maxCount distinct accounts in ascending order, with
// the same skew as the load.
func (g *Generator) drawLiveIDs(maxCount int64) []int64 {
	var ids []int64
	for range g.drawInteger(1, maxCount) {
		ids = append(ids, g.drawLiveID())
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (g *Generator) drawLiveID() int64 {
	return g.layout.GetLiveAccountID(int64(g.zipf.Uint64()))
}

func (g *Generator) drawColdID() int64 {
	return g.drawInteger(g.layout.GetFirstColdAccountID(), g.layout.AccountCount)
}

// drawRange returns the bounds of count consecutive IDs within low to high.
func (g *Generator) drawRange(low, high, count int64) (firstID, lastID int64) {
	count = min(count, high-low+1)
	firstID = g.drawInteger(low, high-count+1)
	return firstID, firstID + count - 1
}

func (g *Generator) drawLiveRange(count int64) (firstID, lastID int64) {
	return g.drawRange(firstLiveAccountID, g.layout.GetFirstColdAccountID()-1, count)
}

func (g *Generator) drawColdRange(count int64) (firstID, lastID int64) {
	return g.drawRange(g.layout.GetFirstColdAccountID(), g.layout.AccountCount, count)
}

func (g *Generator) drawMediumRowCount() int64 {
	return int64(100 * math.Pow(float64(g.options.MaxMediumRowCount)/100, g.random.Float64()))
}

// reserveLiveID returns live accounts in order of popularity, busiest first.
func (g *Generator) reserveLiveID() int64 {
	rank := g.nextReservedRank % g.layout.countLiveAccounts()
	g.nextReservedRank++
	return g.layout.GetLiveAccountID(rank)
}

// reserveColdBlock returns the first of four cold accounts. It has a card.
func (g *Generator) reserveColdBlock() int64 {
	block := g.nextColdBlock % (g.layout.countColdAccounts()/4 - 1)
	g.nextColdBlock++
	return (g.layout.GetFirstColdAccountID()+3)/4*4 + 4*block
}

func formatIDs(ids []int64) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = strconv.FormatInt(id, 10)
	}
	return strings.Join(texts, ", ")
}
