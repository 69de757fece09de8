package host

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// An event with references is folded once their notes are known. If that takes long, it is stored without them, and
// waits in its monitor for an answer, which takes a commit of its own. So nothing here affects a verdict, only its cost.

// maxAsking is how many operations may wait for notes before the queue does too, unless the limit on operations is higher.
const maxAsking = 1024

// UseNotes gives the host the function that asks for an event's notes: see notes.Notes.Ask.
func (h *Host) UseNotes(ask func(*event.Event) *event.Told) { h.askNotes = ask }

// askAbout is due as an event leaves the queue.
func (h *Host) askAbout(w *waiting) {
	if e := w.event(); e.HasReferences() {
		if e.Told = h.askNotes(e); e.Told.Pending {
			w.asksUntil = h.env.Now + limits.AskBeforeCommit
		}
	}
}

// ripe returns the events that are to be folded next: the first, and those up to the next that still waits for notes.
func (h *Host) ripe(s *resident) []waiting {
	onlyAnswers := h.stalls.of(s.shard).shut && s.events[0].event().IsAnswer()
	for i := range s.events {
		if i > 0 && (s.events[i].asksUntil > h.env.Now || onlyAnswers && !s.events[i].event().IsAnswer()) {
			return checkedFirst(s.events[:i])
		}
		s.events[i].asksUntil = 0
	}
	return checkedFirst(s.events)
}

// beginAsking reports whether an operation that is about to start waits for notes first.
func (h *Host) beginAsking(s *resident) bool {
	if s.events[0].asksUntil <= h.env.Now {
		return false
	}
	s.phase = asking
	h.asking++
	return true
}

// endAsking starts an operation again, if its first event no longer waits.
func (h *Host) endAsking(s *resident) {
	if s.phase == asking && s.events[0].asksUntil <= h.env.Now {
		h.asking--
		h.makeReady(s)
	}
}

// Told implements notes.Host.
func (h *Host) Told(about event.Subject, told *event.Told) {
	var room [128]byte
	n := name{key: codec.View(cluster.AppendKey(room[:0], about.Entity, about.Key))}
	n.hash = hashKey(n.key)
	if s := h.residents.findNamed(n); s != nil && s.operation != nil {
		if i := slices.IndexFunc(s.events, func(w waiting) bool { return w.asksUntil != 0 && w.event().Subject() == about }); i >= 0 {
			s.events[i].event().Told, s.events[i].asksUntil = told, 0
			h.endAsking(s)
			return
		}
	}
	h.env.Stats.LateAnswers++
	answer := event.Event{
		Entity: about.Entity, Key: about.Key, ID: about.ID, Digest: about.Digest, Type: event.AnswerType, Emitted: h.env.Now,
		Told: &event.Told{After: told.After, Unsure: told.Unsure, Answer: true},
	}
	h.enqueue(n, &batch{Batch: request.Batch{Events: []event.Event{answer}}, since: h.env.Now, arrived: h.env.Now}, 0)
	if s := h.residents.findNamed(n); s.phase == parked && h.stalls.of(s.shard).shut { // the events before it wait for room
		last := len(s.events) - 1
		s.events = slices.Insert(s.events[:last], 0, s.events[last])
	}
}

// dropAnswers is due when a key turns out to have no monitor. An answer is no event, so it begins none: if its event is stored later, the home asks.
// It reports whether that has ended the operation.
func (h *Host) dropAnswers(s *resident) (ended bool) {
	n := 0
	for ; n < len(s.events) && s.events[n].event().IsAnswer(); n++ {
		h.answer(&s.events[n], request.Acked)
	}
	if s.events = slices.Delete(s.events, 0, n); len(s.events) > 0 {
		return false
	}
	h.endOperation(s, false)
	return true
}
