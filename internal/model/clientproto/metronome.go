package clientproto

import (
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
)

// A frame that puts the beat later moves it by one part in driftSteps, since that frame may only have been slow.
const driftSteps = 16

// Metronome is a node's beat by a client's clock. Any goroutine may use it.
type Metronome struct{ period, at atomic.Int64 }

// Hear takes the payload of a Beat frame.
func (m *Metronome) Hear(payload []byte, now time.Duration) {
	period, wait := ReadBeat(payload)
	at := now + wait
	if period > 0 && period == m.Period() {
		if later := (at - time.Duration(m.at.Load()) + period) % period; later < period/2 {
			at -= later - later/driftSteps
		}
	}
	m.Set(period, at)
}

// Set takes the period, or 0, and the time of one beat.
func (m *Metronome) Set(period, at time.Duration) {
	m.at.Store(int64(at))
	m.period.Store(int64(period))
}

// Period is 0 if the node has no beat.
func (m *Metronome) Period() time.Duration { return time.Duration(m.period.Load()) }

// Wait returns how long it is until the client should next write, if the node has a beat.
func (m *Metronome) Wait(now time.Duration) (_ time.Duration, ok bool) {
	period := m.Period()
	if period == 0 {
		return 0, false
	}
	return period - ((now+limits.BeatLead-time.Duration(m.at.Load()))%period+period)%period, true
}
