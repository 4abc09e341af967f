package seal

import (
	"math/bits"
	"slices"
)

const (
	slotCount = 64
	// liveBucketBits gives the live router 16 MiB of buckets, once it has a baseline.
	liveBucketBits = 21
)

// recordedKeys finds, with one cache miss, the reads whose baselines may have a
// key. Each read has one of 64 slots. A bucket has a bit for each slot that has a
// key in it. Buckets are in the baselines' own order, so a read fills them in one pass.
type recordedKeys struct {
	bucketBits int
	buckets    []uint64
	slots      [slotCount][]*watchedRead
}

func (k *recordedKeys) getBucket(keyHash uint64) *uint64 {
	return &k.buckets[keyHash>>(64-k.bucketBits)]
}

func (k *recordedKeys) addRead(read *watchedRead) {
	if k.buckets == nil {
		k.buckets = make([]uint64, 1<<k.bucketBits)
	}
	read.slot = 0
	for slot := range k.slots {
		if len(k.slots[slot]) < len(k.slots[read.slot]) {
			read.slot = slot
		}
	}
	k.slots[read.slot] = append(k.slots[read.slot], read)
	k.setBits(read)
}

func (k *recordedKeys) setBits(read *watchedRead) {
	for index := range read.Baseline.CountRows() {
		*k.getBucket(read.Baseline.GetKeyHash(index)) |= 1 << read.slot
	}
}

// removeRead does nothing if read was not added.
func (k *recordedKeys) removeRead(read *watchedRead) {
	position := slices.Index(k.slots[read.slot], read)
	if position < 0 {
		return
	}
	k.slots[read.slot] = slices.Delete(k.slots[read.slot], position, position+1)
	for index := range read.Baseline.CountRows() {
		*k.getBucket(read.Baseline.GetKeyHash(index)) &^= 1 << read.slot
	}
	for _, other := range k.slots[read.slot] {
		k.setBits(other)
	}
}

// visitReads calls visit for each read whose baseline has the key.
func (k *recordedKeys) visitReads(keyHash uint64, visit func(*watchedRead)) {
	if k.buckets == nil {
		return
	}
	for slots := *k.getBucket(keyHash); slots != 0; slots &= slots - 1 {
		for _, read := range k.slots[bits.TrailingZeros64(slots)] {
			if read.findRecordedRow(keyHash) != nil {
				visit(read)
			}
		}
	}
}
