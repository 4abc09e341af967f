package shadow

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/model"
)

const maxSampleEffects = 5

// batchResult is what staging some keys of one source produced.
type batchResult struct {
	source *unit
	// keys and hashes list the keys of a repair. They are empty for a range.
	keys   []string
	hashes []int64
	// writes has the hash of the source's key once for each row write.
	writes map[counterName][]int64
	// effects and rows are by the source's key.
	effects map[string][]model.Effect
	rows    map[string][]rowlog.Write
}

func newBatchResult(source *unit) *batchResult {
	return &batchResult{source: source, writes: map[counterName][]int64{}, effects: map[string][]model.Effect{}, rows: map[string][]rowlog.Write{}}
}

// readWrites takes the result of script.listWrites.
func (r *batchResult) readWrites(rows pgx.Rows) error {
	name := counterName{source: r.source}
	var hashes []int64
	_, err := pgx.ForEachRow(rows, []any{&name.tableOID, &name.operation, &hashes}, func() error {
		r.writes[name] = hashes
		hashes = nil
		return nil
	})
	return err
}

type counterName struct {
	source    *unit
	tableOID  uint32
	operation int
}

// keyCounter is a multiset of key hashes, at 8 bytes an element.
type keyCounter struct {
	// staged has the hashes from the ranges, in shards that are sorted on use. sortedCounts has the length of each sorted prefix.
	staged       [256][]int64
	sortedCounts [256]int
	// repaired overrides the count in staged.
	repaired map[int64]int64
	total    int64
}

func (c *keyCounter) add(hashes []int64) {
	for _, hash := range hashes {
		c.staged[hash&0xff] = append(c.staged[hash&0xff], hash)
	}
	c.total += int64(len(hashes))
}

// sortShard merges the added hashes into the sorted prefix, because a long copy adds some before each round.
func (c *keyCounter) sortShard(index int) {
	shard := c.staged[index]
	sortedCount := c.sortedCounts[index]
	c.sortedCounts[index] = len(shard)
	slices.Sort(shard[sortedCount:])
	if sortedCount == 0 {
		return
	}
	added := slices.Clone(shard[sortedCount:])
	for addedCount := len(added); addedCount > 0; addedCount-- {
		position, _ := slices.BinarySearch(shard[:sortedCount], added[addedCount-1])
		copy(shard[position+addedCount:], shard[position:sortedCount])
		shard[position+addedCount-1] = added[addedCount-1]
		sortedCount = position
	}
}

// getCounts returns the count of one hash, and its count in c.staged.
func (c *keyCounter) getCounts(hash int64) (count, stagedCount int64) {
	c.sortShard(int(hash & 0xff))
	shard := c.staged[hash&0xff]
	for index, _ := slices.BinarySearch(shard, hash); index < len(shard) && shard[index] == hash; index++ {
		stagedCount++
	}
	count, isRepaired := c.repaired[hash]
	if !isRepaired {
		count = stagedCount
	}
	return count, stagedCount
}

// set replaces the count of one hash.
func (c *keyCounter) set(hash, count int64) {
	previous, stagedCount := c.getCounts(hash)
	if c.total += count - previous; count == stagedCount {
		delete(c.repaired, hash)
	} else {
		c.repaired[hash] = count
	}
}

type (
	sourceKey struct {
		source *unit
		key    string
	}
	effectKey struct{ destination, idempotencyKey string }
)

// payloadUse counts the rows that produce one payload for an effect's key.
type payloadUse struct {
	payload  string
	rowCount int
}

// tally holds the row counts and the effects of the staged rows.
type tally struct {
	mutex    sync.Mutex
	counters map[counterName]*keyCounter
	// rows is nil unless the landing stores them.
	rows *rowLog

	effectsBySource map[sourceKey][]model.Effect
	payloads        map[effectKey][]payloadUse
	effectCounts    map[string]int64
	effectByteCount int
	// conflicts has the keys with several payloads.
	conflicts map[effectKey]bool
	// changed has the keys whose payloads were touched since takeEffects, if it was called.
	changed map[effectKey]bool
	samples map[string][]model.Effect
	// beforeFence has what recordFence has replaced.
	beforeFence []*batchResult
}

func newTally(p *plan) *tally {
	t := &tally{
		counters: map[counterName]*keyCounter{}, effectsBySource: map[sourceKey][]model.Effect{},
		payloads: map[effectKey][]payloadUse{}, effectCounts: map[string]int64{}, conflicts: map[effectKey]bool{},
	}
	for _, current := range p.units {
		for _, name := range current.listCounters() {
			t.counters[name] = &keyCounter{repaired: map[int64]int64{}}
		}
		for _, step := range current.steps {
			if step.kind == kindEffect {
				t.effectCounts[p.program.File.Effects[step.Index].Destination] = 0
			}
		}
	}
	return t
}

// listCounters returns the counts to which the keys of u contribute.
func (u *unit) listCounters() (names []counterName) {
	if u.isMirrored() {
		names = []counterName{{u, u.table.OID, operationUpdate}, {u, u.table.OID, operationDelete}}
	}
	for _, added := range u.fragments {
		if !added.table.isLocal {
			names = append(names, counterName{u, added.table.OID, operationInsert})
		}
	}
	return names
}

// record replaces whatever was recorded for the keys of results.
func (t *tally) record(results []*batchResult) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.revertFence()
	t.applyResults(results)
	return execution.CheckEffectLimits(len(t.payloads), t.effectByteCount)
}

// recordFence is record for the repair inside the landing's fence, which has yet to commit. Any later repair or
// landing transaction shows that it was rolled back, and first reverts results.
func (t *tally) recordFence(results []*batchResult) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.revertFence()
	for _, result := range results {
		t.beforeFence = append(t.beforeFence, t.getRecordedResult(result))
	}
	t.applyResults(results)
	return execution.CheckEffectLimits(len(t.payloads), t.effectByteCount)
}

func (t *tally) revertFence() {
	t.applyResults(t.beforeFence)
	t.beforeFence = nil
}

// getRecordedResult returns what t has for the keys of repair.
func (t *tally) getRecordedResult(repair *batchResult) *batchResult {
	recorded := newBatchResult(repair.source)
	recorded.keys, recorded.hashes = repair.keys, repair.hashes
	for _, name := range repair.source.listCounters() {
		for _, hash := range slices.Compact(slices.Sorted(slices.Values(repair.hashes))) {
			count, _ := t.counters[name].getCounts(hash)
			recorded.writes[name] = append(recorded.writes[name], slices.Repeat([]int64{hash}, int(count))...)
		}
	}
	for _, key := range repair.keys {
		recorded.effects[key] = t.effectsBySource[sourceKey{repair.source, key}]
		if t.rows != nil {
			recorded.rows[key] = t.rows.writes[sourceKey{repair.source, key}]
		}
	}
	return recorded
}

// applyResults requires t.mutex.
func (t *tally) applyResults(results []*batchResult) {
	for _, result := range results {
		for _, name := range result.source.listCounters() {
			if result.hashes == nil {
				t.counters[name].add(result.writes[name])
				continue
			}
			counts := make(map[int64]int64, len(result.hashes))
			for _, hash := range result.writes[name] {
				counts[hash]++
			}
			for _, hash := range result.hashes {
				t.counters[name].set(hash, counts[hash])
			}
		}
		t.recordRows(result)
		for _, key := range result.keys {
			t.setEffects(sourceKey{result.source, key}, result.effects[key])
		}
		if result.keys == nil {
			for key, effects := range result.effects {
				t.setEffects(sourceKey{result.source, key}, effects)
			}
		}
	}
}

// sortCounters does now what the first repair would do with the mutex held.
func (t *tally) sortCounters() {
	var group panics.WaitGroup
	for _, counter := range t.counters {
		for index := range counter.staged {
			group.Go(func() { counter.sortShard(index) })
		}
	}
	group.Wait()
}

func (t *tally) setEffects(source sourceKey, effects []model.Effect) {
	for _, effect := range t.effectsBySource[source] {
		t.countPayload(effect, -1)
	}
	for _, effect := range effects {
		t.countPayload(effect, 1)
	}
	if len(effects) == 0 {
		delete(t.effectsBySource, source)
	} else {
		t.effectsBySource[source] = effects
	}
}

func (t *tally) countPayload(effect model.Effect, difference int) {
	key := effectKey{effect.Destination, effect.IdempotencyKey}
	uses := t.payloads[key]
	t.effectCounts[key.destination] -= int64(min(len(uses), 1))
	index := slices.IndexFunc(uses, func(use payloadUse) bool { return use.payload == string(effect.Payload) })
	if index < 0 {
		uses, index = append(uses, payloadUse{payload: string(effect.Payload)}), len(uses)
	}
	if uses[index].rowCount += difference; uses[index].rowCount == 0 {
		uses = slices.Delete(uses, index, index+1)
	}
	t.effectCounts[key.destination] += int64(min(len(uses), 1))
	t.effectByteCount += difference * (len(effect.IdempotencyKey) + len(effect.Payload))
	if t.payloads[key] = uses; len(uses) == 0 {
		delete(t.payloads, key)
	}
	if t.conflicts[key] = true; len(uses) <= 1 {
		delete(t.conflicts, key)
	}
	if t.changed != nil {
		t.changed[key] = true
	}
}

// takeEffects returns the keys that were touched since the previous call, or with
// isFirst all keys, and their current effects.
func (t *tally) takeEffects(isFirst bool) (keys []effectKey, effects []model.Effect) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if keys = slices.Collect(maps.Keys(t.changed)); isFirst {
		t.revertFence()
		keys = slices.Collect(maps.Keys(t.payloads))
	}
	t.changed = map[effectKey]bool{}
	slices.SortFunc(keys, func(a, b effectKey) int {
		return cmp.Or(cmp.Compare(a.destination, b.destination), cmp.Compare(a.idempotencyKey, b.idempotencyKey))
	})
	if isFirst {
		t.samples = map[string][]model.Effect{}
	}
	for _, key := range keys {
		if uses := t.payloads[key]; len(uses) > 0 {
			effects = append(effects, model.Effect{Destination: key.destination, IdempotencyKey: key.idempotencyKey, Payload: []byte(uses[0].payload)})
			isSampled := slices.ContainsFunc(t.samples[key.destination], func(sample model.Effect) bool { return sample.IdempotencyKey == key.idempotencyKey })
			if !isSampled && len(t.samples[key.destination]) < maxSampleEffects {
				t.samples[key.destination] = append(t.samples[key.destination], effects[len(effects)-1])
			}
		}
	}
	return keys, effects
}

// getCounts returns the numbers of the writes to target. No batch may be running.
func (t *tally) getCounts(target *table) model.TableResult {
	totals := map[int]int64{}
	for name, counter := range t.counters {
		if name.tableOID == target.OID {
			totals[name.operation] += counter.total
		}
	}
	return model.TableResult{Table: target.QualifiedName, Inserted: totals[operationInsert], Updated: totals[operationUpdate], Deleted: totals[operationDelete]}
}

// addTo adds the counts to result, or returns the refusal for a key with two payloads.
func (t *tally) addTo(result *model.Result, p *plan, reusedCounts map[string]int64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key := range t.conflicts {
		return execution.NewEffectConflict(key.destination, key.idempotencyKey)
	}
	result.HasAllRows = t.rows != nil
	for _, current := range p.tables {
		counts := t.getCounts(current)
		if counts.Inserted+counts.Updated+counts.Deleted > 0 {
			result.Tables = append(result.Tables, counts)
		}
	}
	for destination, count := range t.effectCounts {
		index := slices.IndexFunc(result.Effects, func(summary model.EffectResult) bool { return summary.Destination == destination })
		if index < 0 {
			index, result.Effects = len(result.Effects), append(result.Effects, model.EffectResult{Destination: destination})
		}
		summary := &result.Effects[index]
		summary.Count, summary.ReusedCount = summary.Count+count, reusedCounts[destination]
		for _, sample := range t.samples[destination] {
			if uses := t.payloads[effectKey{destination, sample.IdempotencyKey}]; len(uses) > 0 && len(summary.Samples) < maxSampleEffects {
				sample.Payload = []byte(uses[0].payload)
				summary.Samples = append(summary.Samples, sample)
			}
		}
	}
	slices.SortFunc(result.Tables, func(a, b model.TableResult) int { return cmp.Compare(a.Table, b.Table) })
	slices.SortFunc(result.Effects, func(a, b model.EffectResult) int { return cmp.Compare(a.Destination, b.Destination) })
	return nil
}
