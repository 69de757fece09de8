package audit

import (
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// never is the time of something that has not happened. Other times count from the audit's start.
const never = time.Duration(math.MaxInt64)

// Tolerance says which losses the faults of a run can explain. The zero value allows none.
type Tolerance struct {
	// StateLost means that both holders of a monitor may have failed together.
	StateLost bool
	// DataLost means that all of a shard's machines may be gone for good, verdicts included.
	DataLost bool
	// Unlisted means that a client may have dropped more keys than it can list. No other key may be marked for that.
	Unlisted bool
	// OverMarking means that it may have dropped so many that its filter claims other keys too.
	OverMarking bool
	// Unacknowledged means that some events may never get through.
	Unacknowledged bool
}

// Record is what the audit's clients sent and got back. It is safe for concurrent use.
type Record struct {
	*findings
	rules          *ruleBook
	pendingTimeout time.Duration
	tolerance      Tolerance
	ackWaits       Waits
	timeoutWaits   Waits // past their deadlines

	mu    sync.RWMutex
	byKey map[string]*History
	all   []*History // only grows
}

func newRecord(rules *ruleBook, pendingTimeout time.Duration, tolerance Tolerance) *Record {
	return &Record{
		findings: newFindings(), rules: rules, pendingTimeout: pendingTimeout, tolerance: tolerance,
		byKey: map[string]*History{},
	}
}

// History returns a key's history, and begins it if there is none.
func (r *Record) History(key string) *History {
	if h := r.find(key); h != nil {
		return h
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.byKey[key]
	if h == nil {
		h = &History{Key: key, record: r}
		r.byKey[key], r.all = h, append(r.all, h)
	}
	return h
}

func (r *Record) find(key string) *History {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.byKey[key]
}

// Histories lists the keys so far, oldest first. The caller must not change the slice.
func (r *Record) Histories() []*History {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.all
}

// History is all that is known of one key.
type History struct {
	Key    string
	record *Record

	mu                   sync.Mutex
	sends                []send // dropped once the truth is worked out
	sent, acked, dropped int
	lastSent             time.Duration
	finished, conflicted bool
	spared               bool          // known not to have lost both holders
	mayBeLate            time.Duration // see BoundLateness
	truth                *truth
	readings             []*reading
}

// send is one event and its fate.
type send struct {
	event         event.Event
	sentAt, ackAt time.Duration
}

// reader names one of the audit's ways to read verdicts.
type reader int

const (
	// The subscribers that follow come first.
	followers         = 3
	alarms     reader = followers - 1 // the follower that asks only for what is not satisfied
	poller     reader = followers     // reads to "complete" again and again
	lastReader reader = followers + 1 // reads everything once more at the end
	readers           = followers + 2
)

// reading is one instance's verdict, and who was given it.
type reading struct {
	verdict.Instance
	outcome verdict.Outcome
	reason  verdict.Reason
	message uint64
	firstAt time.Duration
	// given counts how often each reader got it before a cursor, and response is the latest response that had it.
	given    [readers]uint8
	response [readers]uint32
	// missedAt is when the poller asked for the last complete read before the one that had it.
	missedAt time.Duration
}

// Send notes that an event is about to be sent for the first time, and returns its index.
// The event's slices must not change afterwards.
func (h *History) Send(e event.Event, at time.Duration) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.send(e, at)
}

func (h *History) send(e event.Event, at time.Duration) int {
	h.sends = append(h.sends, send{event: e, sentAt: at, ackAt: never})
	h.sent, h.lastSent = h.sent+1, at
	return h.sent - 1
}

// Ack notes that an event was acknowledged. Only the first time counts.
func (h *History) Ack(index int, at time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ack(index, at)
}

func (h *History) ack(index int, at time.Duration) {
	index -= h.sent - len(h.sends)
	if index < 0 || h.sends[index].ackAt != never {
		return
	}
	h.sends[index].ackAt = at
	h.acked++
	h.record.ackWaits.Add(at - h.sends[index].sentAt)
	if h.finished && h.acked == h.sent {
		h.settle()
	}
}

// Conflict notes that an identity was reused on purpose.
func (h *History) Conflict() { h.change(func() { h.conflicted = true }) }

// Spare notes that the key keeps a holder, so that no Tolerance for lost state applies to it.
func (h *History) Spare() { h.change(func() { h.spared = true }) }

// Finish notes that the key gets no more events that a rule reads, so that
// those so far can be forgotten once they are acknowledged.
func (h *History) Finish() {
	h.change(func() {
		h.finished = true
		if h.acked == h.sent {
			h.settle()
		}
	})
}

func (h *History) change(apply func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	apply()
}

// Progress returns how many of the key's events were sent, and how many acknowledged.
func (h *History) Progress() (sent, acked int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sent, h.acked
}

// Dropped returns how many of the key's events the client library dropped.
func (h *History) Dropped() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.dropped
}

// Mark returns the reason of the key's "*" verdict, if one was read.
func (h *History) Mark() (verdict.Reason, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if mark := h.reading(markInstance); mark != nil {
		return mark.reason, true
	}
	return 0, false
}

var markInstance = verdict.Instance{Rule: verdict.Monitor}

func (h *History) reading(instance verdict.Instance) *reading {
	for _, r := range h.readings {
		if r.Instance == instance {
			return r
		}
	}
	return nil
}

// see notes a verdict from any source. The caller holds the lock.
func (h *History) see(v *verdict.Verdict, at time.Duration) *reading {
	r, message := h.reading(v.Instance), xxhash.Sum64String(v.Message)
	switch {
	case r == nil:
		r = &reading{Instance: cloneInstance(v.Instance), outcome: v.Outcome, reason: v.Reason, message: message, firstAt: at}
		h.readings = append(h.readings, r)
	case r.outcome != v.Outcome || r.reason != v.Reason || r.message != message:
		h.record.Assert(Once, h.mayLoseData(), "%s, and later %s (%s): %s", h.describe(r), v.Outcome, v.Reason, v.Message)
	}
	return r
}

func (h *History) mayLoseData() bool { return h.record.tolerance.DataLost && !h.spared }
func (h *History) mayLoseState() bool {
	return h.record.tolerance.StateLost && !h.spared || h.mayLoseData()
}

// describe is formatted only if it is printed.
func (h *History) describe(r *reading) fmt.Stringer { return description{h.Key, r} }

type description struct {
	key string
	*reading
}

func (d description) String() string {
	return fmt.Sprintf("%s was %s (%s) at %s", instanceName(d.key, d.Instance), d.outcome, d.reason, short(d.firstAt))
}

func instanceName(key string, i verdict.Instance) string {
	if i.Trigger == (event.ID{}) {
		return key + " " + i.Rule
	}
	return fmt.Sprintf("%s %s on %s:%d", key, i.Rule, i.Trigger.Source, i.Trigger.Seq)
}
