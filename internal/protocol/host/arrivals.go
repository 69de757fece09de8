package host

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/watermark"
)

const (
	// rememberAfter is how long an event waits here before the other nodes are told of it, since its sender may then try one of them.
	rememberAfter = time.Second
	// crowdedAfter is how long events wait for a place at a node that is overloaded, and not just busy.
	crowdedAfter = 250 * time.Millisecond
	// senderPatience is how much of a try's wait here adds to its lease. Both together keep a timeout under 10 s late.
	senderPatience = 3 * time.Second
	// letterPatience is how long after its last try a stranded copy holds its key, if no letter gets through.
	letterPatience = 25 * time.Second
)

func (h *Host) stamp(r request.Batch) {
	for i := range r.Events {
		r.Events[i].Arrived = max(h.env.Now-r.Age, 1)
	}
}

// NoteWaiting says that events reached this node so long ago, and will be submitted to some node within limits.RefusedLease.
// Their keys' deadlines wait for that, and they count from their first arrival. To wait for longer, call it again.
func (h *Host) NoteWaiting(events []event.Event, age time.Duration) {
	h.stamp(request.Batch{Events: events, Age: age})
	for i := range events {
		h.remember(h.keyOf(&events[i]), &events[i], h.leaseFrom(h.env.Now-age, h.env.Now), true)
	}
}

// leaseFrom returns when the wait for a sender's next try begins, if its last one is answered at a time. The sender of a try
// that has lain in a paused node has probably gone elsewhere, so it gets only limits.DeadlineGrace from now on.
func (h *Host) leaseFrom(tried, answered time.Duration) time.Duration {
	return max(min(answered, tried+senderPatience), h.env.Now-limits.RefusedLease+limits.DeadlineGrace)
}

// remember notes an event whose sender has an answer by a time, and may then try another node.
func (h *Host) remember(key string, e *event.Event, answered time.Duration, refused bool) {
	h.env.Watermarks.Waits(key, e, h.env.Now, answered, h.isWorthTelling(e) || refused && h.mayAnswer(e))
}

// isWorthTelling reports whether other nodes should hear of an event, unless it is a refused answer, of which they always do.
// An overload can afford that only for possible answers, and only while the links are not what is overloaded.
func (h *Host) isWorthTelling(e *event.Event) bool {
	return !h.env.Watermarks.Crowded(h.env.Now) && !h.overloaded() || h.commitTime() < longTarget && h.mayAnswer(e)
}

// keyOf returns the name of an event's monitor, valid until the next call.
func (h *Host) keyOf(e *event.Event) string {
	h.key = cluster.AppendKey(h.key[:0], e.Entity, e.Key)
	return codec.View(h.key)
}

// recallArrivals is due before events are judged.
func (h *Host) recallArrivals(s *resident, events []waiting) {
	for i := 0; i < len(events) && h.env.Watermarks.Remembers(); i++ {
		e := events[i].event()
		e.Arrived -= events[i].lag
		h.env.Watermarks.Recall(s.key(), e)
		e.Arrived += events[i].lag
	}
}

// lateArrivals returns those of a commit's events that their home may know to have come in time.
func (h *Host) lateArrivals(s *resident, m *monitor.Monitor, folded []waiting) (late []peerproto.Arrival) {
	for i := range folded {
		w, e := &s.events[i], folded[i].event()
		if w.late = m.IsLateAnswer(e) && (w.lag == 0 || !h.isHome(s)); w.late { // a home would correct its own lag without end
			late = h.env.Watermarks.Late(late, s.key(), e)
			at := watermark.Moment{Now: h.env.Now, View: h.env.View, Self: h.env.Self()}
			h.env.Watermarks.ShareLate(at, s.key(), &watermark.LateAnswer{Event: *e, TriedAt: w.batch.since}, h.env.Out.Send)
		}
	}
	return late
}

func (h *Host) noteCommitted(s *resident) {
	marks := h.env.Watermarks
	for i := range s.events[:s.folded] {
		switch w := &s.events[i]; {
		case w.late:
			marks.CommittedLate(s.key(), w.event(), w.batch.since, h.env.Now)
		case !s.crowded || marks.Remembers():
			marks.Committed(s.key(), w.event(), h.env.Now, h.isWorthTelling)
		}
	}
}

// FoldAgain keeps an answer that was committed as late, and has turned out to have come earlier. As a repeat, it counts from then.
func (h *Host) FoldAgain(a *watermark.LateAnswer) {
	if h.env.Now-a.TriedAt < h.repeatsFor(&a.Event) && h.kept.bytes < 2*h.keptRoom() {
		h.queue.addKept(h.keep(a.Event, a.TriedAt))
	}
}

// isStranded reports whether a copy's lease has run out, while a shard that should have served it all that time has answered this host nothing.
// It waits longer if no letter gets through, since another try may then have been judged without the copy's earlier arrival.
func (h *Host) isStranded(key string, b *batch) bool {
	now, shard := h.env.Now, h.env.View.ShardOf(key)
	stall := h.stalls.of(shard)
	return now-b.since > senderPatience+limits.RefusedLease && (h.env.Watermarks.DeliveredSince(b.since) || now-b.since > letterPatience) &&
		h.serving(shard) && stall.stalled && now-max(stall.since, stall.unsettledUntil) > limits.RefusedLease
}

// Speak adds to this node's watermark all events that are here and not committed.
func (h *Host) Speak(w *watermark.Word) {
	now := h.env.Now
	if b := h.queue.oldest(now); b != nil {
		w.Hold(b.since - b.Age)
		if now-b.since >= crowdedAfter {
			w.Crowded()
		}
	}
	w.Backlog(h.queue.backlog(now), h.queue.hasBystanders(now))
	deaf := !h.env.Watermarks.Hears(now) // it can commit nothing, and what it keeps must not hold deadlines back for as long
	arrival := func(key string, b *batch, e *event.Event, crowded bool) time.Duration {
		switch {
		case b.keptAs != 0 && (deaf || h.isStranded(key, b)):
			return now
		case crowded && !h.mayAnswer(e): // letters from all its writers would slow the key further
		case b.keptAs == 0 && now-e.Arrived >= rememberAfter: // this node may die before it can say that it has answered
			h.remember(key, e, h.leaseFrom(b.since-b.Age, b.since+answerAfter), false)
		}
		return e.Arrived
	}
	for _, b := range h.queue.kept.all() {
		key := h.keyOf(&b.Events[0])
		w.HoldKey(key, arrival(key, b, &b.Events[0], false))
	}
	for _, s := range h.residents.busy {
		since := now
		for i := range s.events {
			since = min(since, arrival(s.key(), s.events[i].batch, s.events[i].event(), s.crowded))
		}
		w.HoldKey(s.key(), since)
	}
}
