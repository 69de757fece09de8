package check

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// A key's history is judged as a cluster would have: by the times at which its events arrived, with timeouts that run out in between.

// SuspectedType is that of an event which says that a client may have dropped one of the key's.
const SuspectedType = "\x00suspected"

const (
	// windowEvents of a key are held at most, so that the order of generations and the senders' short delays are known ahead.
	windowEvents = 1 << 12
	// clockSlack is how far the times of two nodes may be off.
	clockSlack = 2 * time.Second
	// timeoutLag is how long a cluster takes to fire a deadline.
	timeoutLag = schema.UsualHold
)

// epoch is time 0 of the monitors. They take it for a cluster's founding.
var epoch = time.Date(1990, 1, 1, 0, 0, 0, 0, time.UTC)

func clockOf(t time.Time) time.Duration { return max(t.Sub(epoch), 0) }

// Backtest says how histories are judged.
type Backtest struct {
	Rules *rules.Set
	// Against, if set, leaves only the verdicts that it does not give too.
	Against *rules.Set
	// InForce has the cluster's rules, or is nil.
	InForce  *rules.Set
	Timeouts cluster.Timeouts
	// Since leaves out the triggers that arrived before it.
	Since time.Time
}

// History judges one key after the other, for one goroutine.
type History struct {
	Backtest
	report func(now, was *verdict.Verdict)
	folder *folder
	judges []*judge // of Rules, and of Against
	differ differences
	// reach is the earliest time at which the key may have had an event, if it has one from Since on. Otherwise it is Forever.
	reach time.Duration

	entity, key string
	theirs      *rules.Entity // in force, or nil
	theirWaits  map[*rules.Type]time.Duration
	life        life
	exposure    exposure
	// The window's events are yet to be folded. They keep their arrivals, whatever their order.
	window           []event.Event
	arrivals         []time.Duration
	folds            []Fold
	heard            []time.Duration
	fired            []time.Duration // how far deadlines had fired at each arrival
	horizon          time.Duration   // the latest arrival that has been in the window
	begun, undecided bool
	hindsight        hindsight
	holds            holds
	gaveUp           givingUp
	// decided has the instances that the cluster has decided near the history's end.
	decided map[verdict.Instance]bool
}

// judge is one set's monitor.
type judge struct {
	slot    // whose rules are nil if the set has none for the key
	monitor monitor.Monitor
	isOld   bool
	// early has the triggers from before Since that may yet get a verdict after it.
	early map[event.ID]bool
	// earlyMark is the "*" verdict from before Since, until the key has a later event.
	earlyMark *verdict.Verdict
	// presumes says that a doubt may have settled so near the end that the cluster may still be waiting to hear everybody.
	presumes bool
	// No wait that ends before unweighed has anything more to learn from the window.
	unweighed time.Duration
}

// NewHistory returns one that reports verdicts, which are valid only during the call. Under Against, either may be nil.
func NewHistory(ctx context.Context, b Backtest, report func(now, was *verdict.Verdict)) *History {
	h := &History{Backtest: b, report: report, folder: newFolder(ctx), gaveUp: givingUp{}, judges: []*judge{{early: map[event.ID]bool{}}}}
	if h.theirWaits, h.decided = map[*rules.Type]time.Duration{}, map[verdict.Instance]bool{}; b.Against != nil {
		h.judges, h.differ = append(h.judges, &judge{isOld: true, early: map[event.ID]bool{}}), differences{byInstance: map[verdict.Instance]unmatched{}}
	}
	return h
}

// Close frees its temporary file.
func (h *History) Close() { h.folder.close() }

// Monitor is that of the last key, under Rules.
func (h *History) Monitor() *monitor.Monitor { return &h.judges[0].monitor }

// Begin starts a key.
func (h *History) Begin(entity, key string, c *Coverage) error {
	h.begun, h.undecided, h.hindsight, h.exposure = false, false, h.hindsight[:0], exposure{Coverage: c, pending: h.Timeouts.Pending}
	h.entity, h.key, h.theirs, h.reach = entity, key, h.InForce.Entity(entity), monitor.Forever
	clear(h.gaveUp)
	clear(h.decided)
	h.holds = nil
	return h.beginLife()
}

func (h *History) beginLife() error {
	h.life = life{}
	for i, j := range h.judges {
		j.rules, j.data, j.keySize = [...]*rules.Set{h.Rules, h.Against}[i].Entity(h.entity), append(j.data[:0], h.key...), int32(len(h.key))
		if j.hash = uint64(i); j.rules == nil {
			continue
		}
		clear(j.early)
		j.earlyMark, j.presumes = nil, false
		if err := j.monitor.Load(j.rules, h.key, nil); err != nil {
			return err
		}
		j.monitor.RunIn(monitor.InCluster)
		j.monitor.Supervise(h.folder.goOn)
		j.monitor.Consult(h.folder.consult)
	}
	return nil
}

// Arrival says how the cluster dated an event. All times of a history are by a clock that leaves outages out.
type Arrival struct {
	At time.Time
	// Cut is the part of its age that did not count, and Held how far deadlines were held back, if that is known.
	Cut, Held time.Duration
	Fold
}

// Add takes the key's next arrival, and keeps what the event aliases.
func (h *History) Add(e *event.Event, a Arrival) error {
	now := clockOf(a.At)
	switch e.Type {
	case HeldType:
		h.holds.add(cluster.Span{From: max(now, 1), To: now + e.Age})
		return nil
	case DecidedType:
		instance := verdict.Instance{Rule: string(e.Attrs)}
		if len(e.After) > 0 {
			instance.Trigger = e.After[0]
		}
		h.decided[instance] = true
		return nil
	}
	h.window, h.arrivals, h.fired = append(h.window, *e), append(h.arrivals, now), append(h.fired, now-max(a.Held, timeoutLag))
	h.folds = append(h.folds, a.Fold)
	if last := len(h.window) - 1; e.Source != "" {
		h.window[last].Emitted = max(now-e.Age+a.Cut, 1)
	} else if e.Type == GaveUpType {
		h.gaveUp.add(e, now)
	}
	if len(h.window) < windowEvents {
		return nil
	}
	return h.foldFirst(windowEvents / 2)
}

// End runs the key's timeouts as far as the events are known, and reports whether some instance is still open then.
func (h *History) End() (open bool, err error) {
	if len(h.window) == 0 { // it has had only verdicts
		return false, nil
	}
	if err = h.foldFirst(len(h.window)); err != nil {
		return false, err
	}
	h.expire(h.exposure.through-timeoutLag, monitor.Forever)
	open = h.undecided || h.isOpen()
	if j := h.judges[0]; len(h.differ.byInstance) > 0 && j.rules != nil { // it may have yet to match an old verdict
		h.folder.inHand = &j.slot
		j.monitor.Expire(monitor.Forever)
		for _, v := range j.monitor.Verdicts() {
			h.differ.add(unmatched{Verdict: v, isToCome: true}, h.report)
		}
	}
	h.endLife()
	return open, h.folder.cancelled()
}

func (h *History) endLife() {
	h.differ.flush(h.report, true)
	h.folder.attic.close()
	h.folder.attic = attic{}
}

// renew takes the key for new at a time.
func (h *History) renew(now time.Duration) error {
	h.endLife()
	h.exposure = exposure{Coverage: h.exposure.Coverage, pending: h.exposure.pending, born: now, first: now, last: now, clear: now}
	h.gaveUp.forgetAll(now)
	return h.beginLife()
}

func (h *History) isOpen() bool {
	return slices.ContainsFunc(h.judges, func(j *judge) bool { return j.rules != nil && j.monitor.Summary().Open })
}

func (h *History) foldFirst(count int) error {
	h.dropUnstored()
	h.lookAhead()
	count = min(count, len(h.window))
	h.gaveUp.forget(h.arrivals[0] - h.Timeouts.Pending)
	for _, j := range h.judges {
		j.unweighed = 0
	}
	for i := range count {
		now := h.arrivals[i]
		if h.window[i].Source != "" {
			h.count(i)
		}
		h.expire(min(h.fired[i], h.exposure.through-timeoutLag), h.heard[i])
		if isHindsight(&h.window[i]) {
			h.hindsight.add(h.window[i:], h.arrivals[i:])
			continue
		}
		if h.isForgotten(i) {
			if err := h.renew(now); err != nil {
				return err
			}
			h.exposure.count(h.folds[i], now)
		}
		if err := h.take(&h.window[i], now); err != nil {
			return err
		}
		if len(h.differ.byInstance) > 0 && !h.isOpen() {
			h.differ.flush(h.report, false)
		}
	}
	h.window, h.arrivals, h.fired = slices.Delete(h.window, 0, count), slices.Delete(h.arrivals, 0, count), slices.Delete(h.fired, 0, count)
	h.folds = slices.Delete(h.folds, 0, count)
	return nil
}

// lookAhead works out all that depends on the later events in the window.
func (h *History) lookAhead() {
	h.horizon = h.arrivals[len(h.arrivals)-1]
	from, resumes := 0, false
	for i := range h.window {
		// A generation is sent once the earlier ones are stored, so only the nodes' clocks can have put it before them.
		if resumes = resumes || h.window[i].Resumes; i+1 == len(h.window) || h.arrivals[i+1]-h.arrivals[i] > clockSlack {
			if resumes {
				sortGenerations(h.window[from : i+1])
			}
			from, resumes = i+1, false
		}
	}
	// A sender is not heard while it still holds an event.
	h.heard = slices.Grow(h.heard[:0], len(h.window))[:len(h.window)]
	heard := h.holds.heardAt(h.horizon + 1)
	for i := range slices.Backward(h.window) {
		heard = min(heard, cmp.Or(h.window[i].Emitted, monitor.Forever))
		// What had not fired by a later arrival had not by this one, unless a verdict shows that.
		if h.heard[i] = heard; i+1 < len(h.window) && h.window[i].Type != GaveUpType {
			h.fired[i] = min(h.fired[i], h.fired[i+1])
		}
	}
	if entity := cmp.Or(h.judges[0].rules, h.judges[len(h.judges)-1].rules); !h.begun {
		h.begun = true
		first := max(slices.IndexFunc(h.window, func(e event.Event) bool { return !isHindsight(&e) }), 0)
		h.exposure.begin(entity, h.window, h.arrivals[first], max(entity.RetainIdle, h.Timeouts.RetainIdle))
	}
}

func (h *History) take(e *event.Event, now time.Duration) error {
	h.live(e, now)
	crossed := h.exposure.admit(e, now)
	e.Emitted = min(e.Emitted, now)
	isRecent := e.Source != "" && now >= clockOf(h.Since)
	if isRecent {
		h.reach = min(h.reach, h.exposure.first-h.Timeouts.Pending)
	}
	for _, j := range h.judges {
		if j.rules == nil {
			continue
		}
		if h.noteEarly(j, e, now); isRecent && j.earlyMark != nil {
			h.pass(j, j.earlyMark, false)
			j.earlyMark = nil
		}
		j.unweighed = min(j.unweighed, now+h.Timeouts.Pending)
		m := &j.monitor
		if m.SetTime(now); crossed {
			m.Mark(verdict.Dropped, "the archive has a gap among the key's events, and may have missed some")
			h.give(j, now)
		}
		if h.folder.inHand = &j.slot; e.Type == SuspectedType {
			m.Mark(verdict.Dropped, monitor.SuspectedMessage)
		} else if m.Fold(e, now, h.Timeouts.Pending) == monitor.Abandoned {
			return cmp.Or(h.folder.cancelled(), h.folder.failure, errors.New("a monitor lacks a part of its state"))
		}
		if m.HasCut() {
			if err := h.folder.saveRows(&j.slot, m); err != nil {
				return err
			}
		}
		h.give(j, now)
	}
	return nil
}

// expire fires each deadline up to a time. All that was emitted before heard has arrived.
func (h *History) expire(until, heard time.Duration) {
	for _, j := range h.judges {
		for last := time.Duration(0); j.rules != nil; {
			m := &j.monitor
			m.TakeLate()
			h.folder.inHand = &j.slot
			due := m.Summary().Deadline
			if due != 0 && j.unweighed <= due && due <= until {
				h.waitAsCluster(j)
				due = m.Summary().Deadline
			}
			if due == 0 || due > until || due == last {
				break
			}
			hearing := cluster.Heard{Through: heard - 1, Proofs: h.exposure.proofsAt(j.rules.Name, due)}
			hindrance, settled := h.hindsight.hindrance(due)
			if !settled { // after a loss, the cluster would have settled nothing more on the key
				hearing.Lost = h.exposure.lossesAt(due)
				j.presumes = j.presumes || m.DoubtedAt() != 0 && due+h.Timeouts.Pending > h.exposure.through
			}
			switch {
			case h.exposure.hasGap(h.exposure.born, due), hindrance == UnsettledType && h.settlesAsCluster(j.rules):
				hearing.Lost = []cluster.Span{{To: monitor.Forever}}
			case hindrance == UnheardType && h.settlesAsCluster(j.rules):
				hearing.Through = 0
			}
			last = due
			m.Hear(hearing)
			m.Expire(due)
			h.give(j, max(due, h.exposure.last))
		}
	}
}

// settlesAsCluster is false if the rules try out another "settle".
func (h *History) settlesAsCluster(entity *rules.Entity) bool {
	return h.theirs == nil || h.theirs.Settle == entity.Settle
}
