package grammartest

// This file generates cases on a few tables of their own, whose functions, triggers and
// session state matter to the result. At the rehearsal each item has its own owner, and some
// owners have none, so a wrong plan tends to pass its verification and fail only after a commit.

import (
	"fmt"
	"slices"
	"strings"
)

const (
	// invokedCodePercent is the share of such cases in a scenario that does not favor the plan "shadow".
	invokedCodePercent = 40
	initialItemCount   = 10
	ownerCount         = initialItemCount + 2
)

// invokedCodeTablesSQL takes ownerCount, initialItemCount, SerialColumn and RandomColumn.
const invokedCodeTablesSQL = `DROP TABLE IF EXISTS other.owners, other.items, other.fees, other.holds, other.observations, other.events, other.events_low CASCADE;
	CREATE TABLE other.owners (id integer PRIMARY KEY, flag integer, total integer);
	CREATE TABLE other.items (id integer PRIMARY KEY, owner_id integer, amount integer, visit_count integer DEFAULT 0);
	CREATE TABLE other.fees (owner_id integer, amount integer);
	CREATE TABLE other.holds (owner_id integer, amount integer);
	CREATE TABLE other.observations (%[3]s bigserial PRIMARY KEY, name text, value bigint, %[4]s text);
	CREATE TABLE other.events (id integer PRIMARY KEY, amount integer) PARTITION BY RANGE (id);
	CREATE TABLE other.events_low PARTITION OF other.events FOR VALUES FROM (0) TO (4) WITH (autovacuum_enabled = off);
	CREATE TABLE other.events_high PARTITION OF other.events FOR VALUES FROM (4) TO (100);
	INSERT INTO other.owners SELECT id, id %% 2, 50 FROM generate_series(1, %[1]d) id;
	INSERT INTO other.items SELECT id, id, id FROM generate_series(1, %[2]d) id;
	INSERT INTO other.events SELECT id, id FROM generate_series(1, 6) id`

var (
	volatilities   = []string{"IMMUTABLE", "STABLE", "STABLE", "VOLATILE"}
	triggerTimings = []string{"INITIALLY DEFERRED", "INITIALLY DEFERRED", "INITIALLY DEFERRED", "INITIALLY DEFERRED", "INITIALLY DEFERRED", "DEFERRABLE", "NOT DEFERRABLE"}
)

// invokedCodeGenerator holds the state of one such case.
type invokedCodeGenerator struct {
	*generator
	// focusOwnerID is the owner that most statements and transactions use.
	focusOwnerID int
	// customerWrites are those that can change the result of the statements so far.
	customerWrites []string
}

func (g *generator) generateInvokedCodeCase() Case {
	c := &invokedCodeGenerator{generator: g, focusOwnerID: pickItem(g, []int{ownerCount, ownerCount, g.drawInteger(1, ownerCount)})}
	g.current = &Case{
		Setup:      []string{fmt.Sprintf(invokedCodeTablesSQL, ownerCount, initialItemCount, SerialColumn, RandomColumn)},
		Overwrites: []ColumnName{{"other.items", "amount"}, {"other.items", "visit_count"}},
		PlanSeed:   g.random.Uint64(),
	}
	g.isRowWise = false
	g.usedTables = nil
	g.writtenTables = nil
	g.addRetry(20)
	c.addTriggers()
	for range pickItem(g, []int{1, 1, 2, 3}) {
		c.addStatement(c.generateStatement())
	}
	if g.drawPercent(15) {
		g.addStatement()
	}
	if g.drawPercent(35) {
		g.current.Checks = append(g.current.Checks, c.generateCheck())
	}
	for range g.drawInteger(1, 4) {
		transaction := g.drawEmptyTransaction()
		transaction.Statements = append(transaction.Statements, pickItem(g, slices.Concat(c.customerWrites, c.customerWrites, []string{
			fmt.Sprintf("UPDATE other.items SET visit_count = visit_count + 1 WHERE id = %d", g.drawInteger(1, initialItemCount)),
		})))
		g.current.Transactions = append(g.current.Transactions, transaction)
	}
	generated := *g.current
	g.temporaryTables = nil
	return generated
}

func (c *invokedCodeGenerator) addStatement(sql string) {
	c.current.Statements = append(c.current.Statements, Statement{SQL: sql})
}

// addFunction creates a function whose body is the expression result, or a PL/pgSQL block, and returns its name.
func (c *invokedCodeGenerator) addFunction(parameters, volatility, result string) string {
	name := c.allocateName("other.function")
	body := "LANGUAGE plpgsql AS " + c.quoteBody(result)
	if !strings.HasPrefix(result, "BEGIN") {
		body = c.pickText("RETURN "+result, "LANGUAGE sql AS "+c.quoteBody("SELECT "+result), "LANGUAGE plpgsql AS "+c.quoteBody("BEGIN RETURN "+result+"; END"))
	}
	c.current.Setup = append(c.current.Setup, fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS integer %s %s", name, parameters, volatility, body))
	return name
}

// generateOwnerRead returns a call that reads columnName of an item's owner, or of the focus owner by a default argument.
func (c *invokedCodeGenerator) generateOwnerRead(columnName string) string {
	c.customerWrites = append(c.customerWrites,
		fmt.Sprintf("UPDATE other.owners SET %s = %[1]s + %d WHERE id = %d", columnName, pickItem(c.generator, []int{1, -45}), pickItem(c.generator, []int{c.focusOwnerID, c.drawInteger(1, ownerCount)})))
	name := c.addFunction("owner_key integer", pickItem(c.generator, volatilities), "(SELECT "+columnName+" FROM other.owners WHERE id = owner_key)")
	switch {
	case c.drawPercent(25):
		name = c.addFunction(fmt.Sprintf("owner_key integer, extra integer DEFAULT %s(%d)", name, c.focusOwnerID), pickItem(c.generator, volatilities), "owner_key + extra")
	case c.drawPercent(15):
		name = c.addFunction("owner_key integer", pickItem(c.generator, volatilities), name+"(owner_key)")
	}
	return name + "(owner_id)"
}

// generateAssertion returns a call that raises an error if amount is negative, and otherwise returns it.
func (c *invokedCodeGenerator) generateAssertion(volatility string) string {
	c.customerWrites = append(c.customerWrites, fmt.Sprintf("UPDATE other.items SET amount = -500 WHERE id = %d", c.drawInteger(1, initialItemCount)))
	return c.addFunction("amount integer", volatility, "BEGIN IF amount < 0 THEN RAISE 'amount is negative'; END IF; RETURN amount; END") + "(amount)"
}

func (c *invokedCodeGenerator) addTrigger(event, body string) {
	name := c.allocateName("trigger")
	c.current.Setup = append(c.current.Setup, fmt.Sprintf(
		"CREATE FUNCTION other.%[1]s() RETURNS trigger LANGUAGE plpgsql AS %[2]s; CREATE CONSTRAINT TRIGGER %[1]s AFTER %[3]s %[4]s FOR EACH ROW EXECUTE FUNCTION other.%[1]s()",
		name, c.quoteBody("BEGIN "+body+"; RETURN NULL; END"), event, pickItem(c.generator, triggerTimings)))
}

// addTriggers creates triggers whose results depend on the order of the rounds, but not on that of a statement's rows.
func (c *invokedCodeGenerator) addTriggers() {
	if c.drawPercent(40) {
		c.addTrigger("UPDATE OF amount ON other.items", "UPDATE other.owners SET total = total + NEW.amount + (-OLD.amount) WHERE id = NEW.owner_id")
		if c.drawPercent(60) {
			last := &c.current.Setup[len(c.current.Setup)-1]
			*last = strings.ReplaceAll(*last, "INITIALLY DEFERRED", "NOT DEFERRABLE")
		}
	}
	actions := []string{"UPDATE other.owners SET total = total + (-NEW.amount) WHERE id = NEW.owner_id"}
	if c.drawPercent(70) {
		actions = slices.Insert(actions, pickItem(c.generator, []int{0, 0, 0, 1}), "INSERT INTO other.holds VALUES (NEW.owner_id, 1)")
	}
	c.addTrigger("INSERT ON other.fees", strings.Join(actions, "; "))
	const total = "(SELECT total FROM other.owners WHERE id = NEW.owner_id)"
	c.addTrigger("INSERT ON other.holds", c.pickText(
		"IF "+total+" < NEW.amount THEN RAISE 'the hold exceeds the total'; END IF", "INSERT INTO other.observations (name, value) VALUES ('hold', "+total+")"))
}

// generateStatement may first add the statements that prepare its result.
func (c *invokedCodeGenerator) generateStatement() string {
	itemInsert := fmt.Sprintf("INSERT INTO other.items VALUES (%d, %d, 3)", initialItemCount+c.allocateNumber(), c.focusOwnerID)
	return c.expandRule([]production{
		{"", 4, true, func() string {
			c.customerWrites = append(c.customerWrites, itemInsert, itemInsert)
			if c.drawPercent(60) {
				c.addStatement(fmt.Sprintf("UPDATE other.owners SET flag = flag + 1 WHERE id = %d", c.focusOwnerID))
			}
			return "UPDATE other.items SET amount = amount + 1 WHERE " + c.generateOwnerRead("flag") + " % 2 = 1"
		}},
		{"", 3, true, func() string {
			sharedOwnerID := c.drawInteger(1, initialItemCount)
			c.customerWrites = append(c.customerWrites, fmt.Sprintf("UPDATE other.items SET owner_id = %d WHERE id > %d", sharedOwnerID, initialItemCount/2))
			return "UPDATE other.items SET amount = amount + " + c.generateOwnerRead("total") + " % 7" + c.drawText(50, " WHERE amount > 0")
		}},
		{"", 2, true, func() string {
			c.addStatement("UPDATE other.owners SET flag = flag + 2 WHERE id = 1")
			// PostgreSQL evaluates an unused output only if it is VOLATILE.
			return c.pickText("SELECT count(*)", "INSERT INTO other.observations (name, value) SELECT 'count', count(*)") +
				" FROM (SELECT " + c.generateAssertion("VOLATILE") + " FROM other.items) assertions"
		}},
		{"", 1, true, func() string {
			return "UPDATE other.items SET amount = " + c.generateAssertion(pickItem(c.generator, volatilities)) + " + 1"
		}},
		{"", 2, true, func() string {
			return fmt.Sprintf(`WITH visited AS (UPDATE other.items SET visit_count = visit_count + 1 RETURNING id) INSERT INTO other.observations (name, value, %s) `+
				"SELECT 'batch', id, batch_id::text FROM visited, %s batch_id", RandomColumn, c.pickText("gen_random_uuid()", "random()"))
		}},
		{"", 4, true, c.generateSessionStateUse},
		{"", 4, true, c.generateDeferredWrites},
		{"", 4, true, c.generateAggregateBesideDDL},
	})
}

// generateSessionStateUse reads state that ROLLBACK TO SAVEPOINT does not restore.
func (c *invokedCodeGenerator) generateSessionStateUse() string {
	c.addRetry(90)
	if c.drawPercent(50) {
		cursor := c.allocateName("item_cursor")
		c.addStatement("DECLARE " + cursor + c.pickText("", " NO SCROLL", " SCROLL") + " CURSOR FOR SELECT id FROM other.items ORDER BY id")
		return "DO " + c.quoteBody(fmt.Sprintf(`DECLARE item_ids refcursor := '%s'; item_id integer; BEGIN FOR loop_index IN 1..%d LOOP FETCH item_ids INTO item_id; `+
			"UPDATE other.items SET amount = amount + 5 WHERE id = item_id; END LOOP; END", cursor, c.drawInteger(2, initialItemCount)))
	}
	// The values of the sequence differ from the reference's, so the statement stores the row that one denotes.
	formatUse := func() string {
		c.addStatement(fmt.Sprintf("INSERT INTO other.observations (name, value) VALUES ('batch', %d)", c.allocateNumber()))
		return fmt.Sprintf("UPDATE other.items SET visit_count = visit_count + coalesce((SELECT value FROM other.observations WHERE %s = %s), -1) WHERE id %% 2 = %d",
			SerialColumn, c.pickText("currval('other.observations_"+SerialColumn+"_seq')", "lastval()"), c.drawInteger(0, 1))
	}
	c.addStatement(formatUse())
	return formatUse()
}

func (c *invokedCodeGenerator) generateDeferredWrites() string {
	c.customerWrites = append(c.customerWrites, fmt.Sprintf("UPDATE other.owners SET total = total + (-%d) WHERE id = %d", pickItem(c.generator, []int{15, 45}), c.focusOwnerID),
		fmt.Sprintf("INSERT INTO other.fees VALUES (%d, 15)", c.focusOwnerID))
	if c.drawPercent(15) {
		c.addStatement("SET CONSTRAINTS ALL DEFERRED")
	}
	for range c.drawInteger(1, 3) {
		c.addStatement(fmt.Sprintf("INSERT INTO other.%s VALUES (%d, 20)", c.pickText("fees", "fees", "holds"), c.focusOwnerID))
	}
	return fmt.Sprintf("UPDATE other.items SET visit_count = visit_count + 1 WHERE id <= %d", c.drawInteger(1, 4))
}

// generateAggregateBesideDDL reads a table on which a command with several commits is interrupted after its first.
func (c *invokedCodeGenerator) generateAggregateBesideDDL() string {
	interrupted := Transaction{
		Phase: pickItem(c.generator, []Phase{PhaseBeforeLanding, PhaseBeforeFence}), PointIndex: c.drawInteger(0, 1), IsSuperuser: true, IsMaintenance: true,
	}
	var command string
	if c.drawPercent(50) {
		interrupted.HeldTable = "other.events"
		command = "ALTER TABLE other.events DETACH PARTITION other.events_low CONCURRENTLY"
		c.customerWrites = append(c.customerWrites, fmt.Sprintf("UPDATE other.events SET amount = amount + 1 WHERE id = %d", c.drawInteger(1, 6)))
	} else {
		// Without a valid replica identity, the change feed cannot report the table's updates.
		index := c.allocateName("owner_identity")
		c.current.Setup = append(c.current.Setup, fmt.Sprintf("CREATE UNIQUE INDEX %s ON other.owners (id); ALTER TABLE other.owners REPLICA IDENTITY USING INDEX %[1]s", index))
		interrupted.HeldTable = "other.owners"
		command = "DROP INDEX CONCURRENTLY other." + index
		c.customerWrites = append(c.customerWrites, "UPDATE other.owners SET total = total + 1 WHERE id = 2")
		interrupted.Phase = pickItem(c.generator, []Phase{PhaseBeforeLanding, interrupted.Phase})
	}
	interrupted.Statements = []string{"SELECT " + QuoteLiteral(command)}
	c.current.Transactions = append(c.current.Transactions, interrupted)
	measure := map[string]string{"other.events": "amount", "other.owners": "total"}[interrupted.HeldTable]
	return fmt.Sprintf("INSERT INTO other.observations (name, value) SELECT 'sum', sum(%s) FROM %s", measure, interrupted.HeldTable)
}

func (c *invokedCodeGenerator) generateCheck() Check {
	measure := "id"
	rest := " FROM other.owners o WHERE NOT EXISTS (SELECT FROM other.items WHERE owner_id = o.id AND " + c.generateOwnerRead("flag") + " % 2 = 1) AND "
	if c.drawPercent(50) {
		measure = "sum(" + c.generateOwnerRead(c.pickText("flag", "total")) + ")"
		rest = " FROM other.items HAVING "
	}
	return c.buildCheck(measure, rest)
}
