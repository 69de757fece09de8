package host

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// maxSlowFolds bounds the memory of the folds in the background.
	maxSlowFolds = 8
	// A slow fold takes no further event after this many pauses, about a second's
	// work, so that what it has done is committed and other hosts get a lease.
	slowPauses = 4096
	// No fold is stopped for another before it has had this many.
	trialPauses = 512
	// A fold leaves the node's loop after this many, however quickly they came. A step that can't be stopped takes its pauses first.
	loopPauses = 128
	// The deadlines that a fold sets count from its end if it has taken this long. That costs sending the whole state.
	postponeAfter = 200 * time.Millisecond
)

// Background runs the folds that would hold the node up. Without one, every fold runs in place.
type Background interface {
	// Late reports whether the present iteration has gone on for too long.
	Late() bool
	// Run calls work on another goroutine, and then done in a later iteration.
	// work calls goOn often, and gives up if that returns false.
	Run(work func(goOn func() bool), done func())
}

// slowFolds is the host's use of its Background.
type slowFolds struct {
	background Background
	inTime     func() bool
	pauses     int // of the fold on the node's loop
	running    []*slowFold
	room       *piece.Room // which those share
}

// UseBackground makes the host move folds to b once they make an iteration late.
func (h *Host) UseBackground(b Background) {
	h.slow = slowFolds{
		background: b, room: piece.NewRoom(searchMemory),
		inTime: func() bool { h.slow.pauses++; return h.slow.pauses < loopPauses && !b.Late() },
	}
}

// ShareSearchRoom has the slow folds of this host keep their pieces within the same bound as another's. It follows UseBackground.
func (h *Host) ShareSearchRoom(other *Host) { h.slow.room = other.slow.room }

// slowFold is a fold in the background. Its work shares only its room, pauses, clock and stopped with the host.
type slowFold struct {
	folding
	rules      *rules.Entity
	key        string
	state      []byte
	pieceCache *piece.Cache // nil if the key has none here
	room       *piece.Room
	copies     []event.Event // of the resident's first events

	monitor *monitor.Monitor // if it is there from the start, it has the state
	failed  bool

	resident *resident
	pauses   atomic.Int64
	clock    atomic.Int64 // cluster time, as of the last tick
	stopped  atomic.Bool  // the resident no longer waits for it
}

func (f *slowFold) work(goOn func() bool) {
	if f.monitor == nil {
		f.monitor = new(monitor.Monitor)
		if f.failed = f.monitor.Load(f.rules, f.key, f.state) != nil; f.failed {
			return
		}
	}
	m := f.monitor
	if f.pieceCache != nil {
		m.Use(f.pieceCache)
		defer f.pieceCache.Enter(f.room)()
	}
	m.Supervise(func() bool { f.pauses.Add(1); return goOn() && !f.stopped.Load() })
	f.failed = !f.run(m, func() bool { return f.pauses.Load() < slowPauses })
	if now := time.Duration(f.clock.Load()); !f.failed && now-f.now >= postponeAfter {
		m.Postpone(f.now, now, f.pending)
	}
}

// lasts reports whether the fold has run for long enough to ask if it is still of use.
func (f *slowFold) lasts(now time.Duration) bool { return now-f.now >= resendAfter }

// need is how many pauses the fold is taken to need.
func (f *slowFold) need() int64 { return max(f.pauses.Load(), 1<<f.resident.cost) }

// putAside has a fold done in the background.
func (h *Host) putAside(s *resident) {
	s.freePlace()
	s.folded, s.phase = 0, queued
	h.sendHome(s)
	if len(h.slow.running) < maxSlowFolds {
		h.startSlowFold(s)
	}
}

// longFold is how many events of a key with a cut take too long for the node's loop.
const longFold = 64

// goesAsideAtOnce moves a fold to the background that would be abandoned on the loop, and reports whether it has.
// That spares the monitor, which is dear to load and index again.
func (h *Host) goesAsideAtOnce(s *resident, m *monitor.Monitor, f *folding) bool {
	if m != s.loaded || !m.HasCut() || len(f.events) < longFold && !m.CutsWithin(len(f.events)) || h.slow.background == nil || len(h.slow.running) >= maxSlowFolds {
		return false
	}
	h.putAside(s)
	return true
}

func (h *Host) startSlowFold(s *resident) {
	entity, key := h.rulesOf(s)
	if entity == nil { // they were out of use, and are being compiled again
		s.phase, s.sentAt = lackingRules, h.env.Now
		return
	}
	f := &slowFold{resident: s, rules: entity, key: strings.Clone(key), copies: copyEvents(h.ripe(s))}
	if f.monitor, s.loaded = s.loaded, nil; f.monitor == nil || f.monitor.Rules() != entity {
		f.monitor, f.state = nil, slices.Clone(s.state())
	}
	s.phase, s.slow, f.pieceCache, f.room = searching, f, h.pieceCaches.lend(s.key()), h.slow.room
	f.begin(h, s, appendAll(nil, &batch{Batch: request.Batch{Events: f.copies}}))
	for i := range f.events {
		f.events[i].faulty = s.events[i].faulty
	}
	h.slow.running = append(h.slow.running, f)
	h.slow.background.Run(f.work, func() { h.endSlowFold(f) })
}

// copyEvents returns copies of as many of the first events as one fold takes.
func copyEvents(events []waiting) (copies []event.Event) {
	for i := range events[:min(len(events), maxFold)] {
		copies = append(copies, events[i].event().Clone())
	}
	return copies
}

// cheapestQueued returns the queued fold that is taken to need least, and of those the oldest. It may be nil.
func (h *Host) cheapestQueued() (best *resident) {
	for _, s := range h.residents.busy {
		if s.phase == queued && (best == nil || cmp.Or(cmp.Compare(s.cost, best.cost), cmp.Compare(s.startedAt, best.startedAt)) < 0) {
			best = s.resident
		}
	}
	return best
}

// shareBackground stops the dearest fold if a much cheaper one is queued. The stopped fold starts afresh
// later, and is then taken to need several times what it has had. So long folds lose a bounded share of their work.
func (h *Host) shareBackground() {
	h.stopWithdrawn()
	running := h.slow.running
	for _, f := range running {
		f.clock.Store(int64(h.env.Now))
	}
	if len(running) < maxSlowFolds || slices.ContainsFunc(running, func(f *slowFold) bool { return f.stopped.Load() }) {
		return
	}
	dearest := slices.MaxFunc(running, func(a, b *slowFold) int { return cmp.Compare(a.need(), b.need()) })
	if next := h.cheapestQueued(); next != nil && dearest.need() >= trialPauses+2<<next.cost {
		s := dearest.resident
		s.cost = max(s.cost, uint8(bits.Len64(uint64(2*dearest.pauses.Load()))))
		s.stopSearch()
	}
}

// stopWithdrawn starts afresh each fold that may be at work on a rule that has been withdrawn since it began.
func (h *Host) stopWithdrawn() {
	for _, f := range h.slow.running {
		if f.stopped.Load() {
			continue
		}
		entity, _ := h.rulesOf(f.resident)
		if entity != nil && entity != f.rules && !slices.Equal(entity.WithdrawnRules(), f.rules.WithdrawnRules()) {
			f.resident.cost = 0
			f.resident.stopSearch()
		}
	}
}

// stopSearch leaves the operation's slow fold to end unheard.
func (v *operation) stopSearch() {
	v.slow.stopped.Store(true)
	v.phase, v.slow = queued, nil
}

// endSlowFold commits the fold, and starts one that is queued.
func (h *Host) endSlowFold(f *slowFold) {
	h.slow.running = slices.DeleteFunc(h.slow.running, func(other *slowFold) bool { return other == f })
	if !f.stopped.Load() {
		h.commitSlowFold(f.resident, f)
	}
	for next := h.cheapestQueued(); next != nil && len(h.slow.running) < maxSlowFolds; next = h.cheapestQueued() {
		h.startSlowFold(next)
	}
}

func (h *Host) commitSlowFold(s *resident, f *slowFold) {
	s.phase, s.slow, s.cost = starting, nil, 0
	if f.fault != nil {
		h.survive(s, &f.folding)
		return
	}
	if f.monitor.Lacks() {
		h.fetch(s, f.monitor)
		return
	}
	if f.failed {
		h.fail(s)
		return
	}
	for i, w := range f.events[:f.folded] {
		invariant.Check(s.events[i].event().ID == w.event().ID, "a search's events keep their order")
		s.events[i].result, s.events[i].moreWaiting, s.events[i].number = w.result, w.moreWaiting, w.number
	}
	h.commit(s, f.monitor, &f.folding)
	if s.large() {
		s.loaded = f.monitor
	}
}

// appendAll appends the events of a batch.
func appendAll(events []waiting, b *batch) []waiting {
	for i := range b.Events {
		events = append(events, waiting{batch: b, index: i})
	}
	return events
}
