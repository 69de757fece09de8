package httpapi

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A post that came during a stall is never thought younger than it is, and short stalls never add up to a refusal.
func TestRandomStallsBoundAPostsWait(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		longest := []time.Duration{aftermath - shortestStall, 20 * time.Second}[seed%2]
		l := life{sign: time.Now()}
		for range 100 {
			for range random.IntN(3) * random.IntN(20) {
				l = l.at(l.sign.Add(lateSign))
			}
			length := shortestStall + 1 + upTo(longest)
			sent, woke := l.sign.Add(upTo(length)), l.sign.Add(length)
			last := sent.Add(upTo(woke.Add(aftermath).Sub(sent)))
			l = l.at(woke)
			got, waited := l.before(last), min(last.Sub(sent), woke.Sub(sent))
			if got < waited || longest < aftermath && got > maxUncertainty {
				t.Fatalf("seed %d: a post that has waited %v for stalls of up to %v may have waited %v", seed, waited, longest, got)
			}
			if got := l.before(woke.Add(aftermath + 1)); got > 0 {
				t.Fatalf("seed %d: a post that comes long after a stall may have waited %v", seed, got)
			}
		}
	}
}
