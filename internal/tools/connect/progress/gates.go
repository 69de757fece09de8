package progress

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

// Gates spares the keys that began after a break its doubt. Only a key's monitor can know that, so each key gets a gate.
type Gates struct {
	// Alone says that no monitor gets the events, and that the log is read from its start. They then need no gates.
	Alone bool
	keySet
}

// Doubt takes the event of a record at an offset that is InDoubt. It makes that unsure, or gives add the gate that goes before it.
// key is any hash of its key and its part of the log, and starts has the types with which such a key begins.
func (g *Gates) Doubt(b *Breaks, process string, offset int64, key uint64, starts []string, e *event.Event, add func(*event.Event, time.Time)) {
	g.DoubtAs(b, process, offset, key, len(starts) > 0, slices.Contains(starts, e.Type), e, add)
}

// DoubtAs is Doubt for a log that tells more than a type. hasStarts says that some events begin such a key, and isStart that this one does.
func (g *Gates) DoubtAs(b *Breaks, process string, offset int64, key uint64, hasStarts, isStart bool, e *event.Event, add func(*event.Event, time.Time)) {
	switch {
	case g.has(key ^ b.Era), isStart && !b.IsWholeFrom(offset):
	case !hasStarts, g.Alone && !isStart:
		e.Unsure = true
	default:
		g.Once(key^b.Era, func() *event.Event { return b.gate(process, e, isStart) }, add)
	}
}

// Once gives add a gate, unless it has had one with the same hash.
func (g *Gates) Once(key uint64, gate func() *event.Event, add func(*event.Event, time.Time)) {
	if g.has(key) {
		return
	}
	if e := gate(); !g.Alone && e.Seal() == nil { // otherwise its record's event is invalid too
		add(e, time.Time{})
	}
	g.add(key)
}

// keySet remembers at least the latest so many keys.
type keySet struct{ newer, older map[uint64]struct{} }

const rememberedKeys = 1 << 20

func (s *keySet) has(key uint64) bool {
	if _, ok := s.newer[key]; ok {
		return true
	}
	_, ok := s.older[key]
	return ok
}

func (s *keySet) add(key uint64) {
	if s.newer == nil || len(s.newer) >= rememberedKeys {
		s.newer, s.older = map[uint64]struct{}{}, s.newer
	}
	s.newer[key] = struct{}{}
}
