package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/model/verdict"
)

func satisfiedOfFiveRules() (verdicts [5]verdict.Verdict) {
	for i := range verdicts {
		verdicts[i].Entity, verdicts[i].Rule = "parcel", fmt.Sprint("release-order-", i)
	}
	return verdicts
}

// The verdicts are those of one shard in 1,024.
func TestTheTimelineTakesLittleForASatisfiedVerdict(t *testing.T) {
	for millionsADay, most := range map[int]float64{1: 12, 10: 7, 100: 1, 1000: 0.2} {
		var line timeline
		random, verdicts, batches := rand.New(rand.NewPCG(1, 1)), satisfiedOfFiveRules(), millionsADay*1_000_000/5/1024
		bytes, at := 0, int64(1.8e12)
		for i := range batches {
			at += random.Int64N(2 * 24 * hour / int64(batches))
			for _, v := range verdicts {
				v.UnixMilli = at
				line.open.add(uint64(4*i+1), &v, true)
			}
			if line.batches++; line.isFull() || i == batches-1 {
				for _, l := range line.open.leaves(uint64(i)) {
					bytes += len(l.key) + len(l.value)
				}
				line = timeline{}
			}
		}
		each := float64(bytes) / float64(5*batches)
		if t.Logf("%d million a day: %.2f bytes each", millionsADay, each); each > most {
			t.Errorf("that is over %v", most)
		}
	}
}

func BenchmarkAddingToTheSheetsOfManyShards(b *testing.B) {
	sheets, verdicts := make([]sheet, 256), satisfiedOfFiveRules()
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		sheets[i%len(sheets)].add(uint64(i/len(sheets)), &verdicts[i%len(verdicts)], true)
	}
}
