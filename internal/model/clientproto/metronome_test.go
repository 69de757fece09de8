package clientproto

import (
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
)

func TestAMetronomeFindsTheBeatThroughSlowFrames(t *testing.T) {
	const period, ms = limits.Beat, time.Millisecond
	var m Metronome
	r, now := rand.New(rand.NewPCG(1, 1)), time.Duration(0)
	for range 20 { // the node's beat moves
		phase, late := time.Duration(r.Int64N(int64(period))), 0
		for i := range 300 {
			now += time.Duration(r.Int64N(int64(5 * period)))
			delay := time.Duration(r.ExpFloat64() * float64(ms))
			m.Hear(AppendBeat(nil, period, period-(now+period-phase)%period)[HeaderBytes:], now+delay)
			wait, ok := m.Wait(now + delay)
			if lead := period - (now+delay+wait+period-phase)%period; i >= 100 && (!ok || lead > limits.BeatLead+ms/100 || lead < ms) {
				late++
			}
		}
		if late > 0 {
			t.Fatalf("%d of 200 writes missed the lead", late)
		}
	}
	m.Hear([]byte{20, 20}, now) // as from an earlier release
	if _, ok := m.Wait(now); ok {
		t.Error("a frame without a period leaves a beat")
	}
}
