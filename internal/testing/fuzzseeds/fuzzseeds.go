// Package fuzzseeds gives a fuzz target a repeatable corpus, which `go test` runs without -fuzz.
package fuzzseeds

import (
	"math/rand/v2"
	"testing"
)

const (
	mutantCount   = 100
	maxEditCount  = 3
	maxSpliceSize = 12
)

// Add adds each of examples to f, and mutantCount edits of it that splice in parts of the others.
func Add(f *testing.F, examples ...string) {
	f.Helper()
	random := rand.New(rand.NewPCG(1, 1))
	selectRange := func(text string) (start, end int) {
		start = random.IntN(len(text) + 1)
		return start, min(start+random.IntN(maxSpliceSize), len(text))
	}
	for _, example := range examples {
		f.Add(example)
		for range mutantCount {
			mutant := example
			for range 1 + random.IntN(maxEditCount) {
				donor := examples[random.IntN(len(examples))]
				start, end := selectRange(mutant)
				donorStart, donorEnd := selectRange(donor)
				mutant = mutant[:start] + donor[donorStart:donorEnd] + mutant[end:]
			}
			f.Add(mutant)
		}
	}
}
