package archive

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// An event with references is held until some node's log has their answer, and an answer until its event comes.
// If none comes, the event keeps its references, which makes it unsure.

// maxHeldBytes may wait. Each commit writes them all.
const maxHeldBytes = 16 << 20

// half is an event or an answer that waits for the other.
type half struct {
	Event []byte    `json:"event"`
	Node  string    `json:"node"`
	At    time.Time `json:"at"`
}

func (h *half) arrival() *arrival {
	a := &arrival{node: h.Node, at: h.At}
	a.decode(new(codec.NewReader(h.Event)), nil)
	a.dateByFold()
	return a
}

// halves has them by the event's name.
type halves struct {
	waiting map[string]half
	bytes   int
}

func nameOf(b []byte, e *event.Event) []byte {
	return cluster.AppendKey(codec.Uint(codec.Bytes(b, e.Source), e.Seq), e.Entity, e.Key)
}

// join takes an event with references or an answer, also as it was logged, and returns an event that need not wait, or nil.
func (h *halves) join(a *arrival, encoded []byte) *arrival {
	name := nameOf(make([]byte, 0, 128), &a.Event)
	held, found := h.waiting[string(name)]
	isAnswer := a.Type == event.AnswerType
	if !found && h.bytes < maxHeldBytes {
		h.waiting[string(name)], h.bytes = half{slices.Clone(encoded), a.node, a.at.Add(millis(a.stamp.Folded))}, h.bytes+len(encoded)
		return nil
	}
	if found {
		if answer := held.arrival(); isAnswer != (answer.Type == event.AnswerType) {
			delete(h.waiting, string(name))
			if h.bytes -= len(held.Event); isAnswer {
				a, answer = answer, a
			}
			if late := a.at.Sub(answer.at); late > 0 && a.stamp.Number == 0 { // this may be a repeat, and the event had come by then
				a.backdate(answer, late)
			}
			a.Resolve(&answer.Event)
			return a
		}
	}
	if isAnswer {
		return nil
	}
	return a // there is no room, or it conflicts with the one that waits
}

// backdate has an event arrive with one that came so much sooner. It counts from no later than before.
func (a *arrival) backdate(with *arrival, by time.Duration) {
	emitted, stamped := a.emitted(), a.stamp.Now != 0 && with.stamp.Now != 0
	a.at, a.Age, a.stamp = with.at, max(a.Age-by, 0), with.stamp
	if a.stamp.Cut = 0; stamped {
		a.stamp.Cut = min(emitted, a.stamp.Now) - a.emitted()
	}
}

// release returns the events that arrived before a time, and forgets such answers.
func (h *halves) release(before time.Time) (unresolved []*arrival) {
	for name, held := range h.waiting {
		if held.At.Before(before) {
			delete(h.waiting, name)
			if h.bytes -= len(held.Event); held.arrival().Type != event.AnswerType {
				unresolved = append(unresolved, held.arrival())
			}
		}
	}
	return unresolved
}

// list returns all, and the time before which no event waits, if that is before a limit.
func (h *halves) list(limit time.Time) (all []half, through time.Time) {
	for _, held := range h.waiting {
		all = append(all, held)
		if a := held.arrival(); a.Type != event.AnswerType {
			limit = earlier(limit, a.at)
		}
	}
	return all, limit
}
