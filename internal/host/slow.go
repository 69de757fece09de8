package host

import (
	"slices"
	"strings"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/rules"
)

const (
	// maxSlowFolds bounds the memory of the folds in the background.
	maxSlowFolds = 8
	// A slow fold takes no further event after this many pauses, about a second's
	// work, so that what it has done is committed and other hosts get their turn.
	slowPauses = 4096
)

// Background runs the folds that would hold the node up. Without one, every fold runs in place.
type Background interface {
	// Late reports whether the present turn has gone on for too long.
	Late() bool
	// Run calls work on another goroutine, and then done in a later turn.
	// work calls goOn often, and gives up if that returns false.
	Run(work func(goOn func() bool), done func())
}

// slowFolds is the host's use of its Background.
type slowFolds struct {
	background Background
	inTime     func() bool
	running    int
}

// UseBackground makes the host move folds to b once they make a turn late.
func (h *Host) UseBackground(b Background) {
	h.slow = slowFolds{background: b, inTime: func() bool { return !b.Late() }}
}

// slowFold is a fold in the background. It shares no memory with the host.
type slowFold struct {
	folding
	rules *rules.Entity
	key   string
	state []byte

	monitor monitor.Monitor
	failed  bool
}

func (f *slowFold) work(goOn func() bool) {
	m, pauses := &f.monitor, 0
	if f.failed = m.Load(f.rules, f.key, f.state) != nil; f.failed {
		return
	}
	m.Supervise(func() bool { pauses++; return goOn() })
	f.failed = !f.run(m, func() bool { return pauses < slowPauses })
}

// putAside has a fold that was abandoned done again in the background.
func (h *Host) putAside(s *stay) {
	s.loaded, s.folded, s.phase = nil, 0, queued
	h.sendHome(s)
	if h.slow.running < maxSlowFolds {
		h.startSlowFold(s)
	}
}

func (h *Host) startSlowFold(s *stay) {
	entity, key := cluster.SplitKey(s.key())
	s.phase, s.copies = searching, nil
	for i := range s.events[:min(len(s.events), maxFold)] {
		s.copies = append(s.copies, s.events[i].event().Clone())
	}
	f := &slowFold{
		folding: h.folding(s, h.waitingCopies(s)),
		rules:   h.env.Rules(s.rules).Entity(entity), key: strings.Clone(key), state: slices.Clone(s.state()),
	}
	h.slow.running++
	h.slow.background.Run(f.work, func() { h.endSlowFold(s, f) })
}

// endSlowFold commits the fold, and starts one that is queued.
func (h *Host) endSlowFold(s *stay, f *slowFold) {
	h.slow.running--
	if s.phase, s.copies = starting, nil; f.failed {
		h.giveUp(s)
	} else {
		for i, w := range f.events[:f.folded] {
			s.events[i].result = w.result
		}
		for i := range s.events {
			if w := &s.events[i]; i < f.folded || w.batch.Sink == nil {
				w.since = h.env.Now // a refusal of the commit must not end the visit
			}
		}
		if h.commit(s, &f.monitor, &f.folding); len(s.state()) >= largeState {
			s.loaded = &f.monitor
		}
	}
	if i := slices.IndexFunc(h.stays.busy, func(b busyStay) bool { return b.phase == queued }); i >= 0 {
		h.startSlowFold(h.stays.busy[i].stay)
	}
}

// keepCopies goes on with a slow fold whose senders have been told to try again.
// Its commit will make their events repeats. To drop it would be to start afresh
// with each try, and never finish.
func (h *Host) keepCopies(s *stay) { s.events = h.waitingCopies(s) }

// waitingCopies returns the visit's copies as events that no sender waits for.
func (h *Host) waitingCopies(s *stay) []waiting {
	copies := &batch{Batch: request.Batch{Events: s.copies}}
	events := make([]waiting, len(s.copies))
	for i := range events {
		events[i] = waiting{batch: copies, index: i, since: h.env.Now}
	}
	return events
}
