package notes

import (
	"slices"
	"strings"
)

// Repeats to a writer that is gone would take all of a node's time. So while many questions are open, each writer has a queue,
// which moves slowly until replies show that it is worth more. Each question still has its first repeat, and a last one.

const (
	// crowdedAt is how many open questions are many.
	crowdedAt = 4096
	// A writer's queue moves by rationInTick, and by rationPerReply for each note that a question from it has brought.
	rationInTick, rationPerReply = 4, 4
)

// ration is one writer's questions that are due for a repeat, and some that no longer wait.
type ration struct {
	name    string
	queue   []*question
	earned  int
	pruneAt int // a length of the queue
}

type rations struct {
	byName map[string]*ration
	all    []*ration
}

func (r *rations) add(x *question) {
	name := routingName(x.Writer)
	w := r.byName[name]
	if w == nil {
		if r.byName == nil {
			r.byName = map[string]*ration{}
		}
		w = &ration{name: strings.Clone(name)}
		r.byName[w.name], r.all = w, append(r.all, w)
	}
	if len(w.queue) >= w.pruneAt {
		w.queue = slices.DeleteFunc(w.queue, func(y *question) bool { return !y.waitsForRation() })
		w.pruneAt = 2 * len(w.queue)
	}
	x.rationed, x.wasRationed, w.queue = true, true, append(w.queue, x)
}

func (x *question) waitsForRation() bool { return x.rationed && x.inquiry != nil }

// reward is due when a question has brought its note.
func (r *rations) reward(x *question) {
	if !x.wasRationed {
		return
	}
	if w := r.byName[routingName(x.Writer)]; w != nil {
		w.earned += rationPerReply
	}
}

// release appends the questions whose turn has come in this tick.
func (r *rations) release(ready []*question, all bool) []*question {
	r.all = slices.DeleteFunc(r.all, func(w *ration) bool {
		for left := rationInTick + w.earned; len(w.queue) > 0 && (left > 0 || all); w.queue[0], w.queue = nil, w.queue[1:] {
			if x := w.queue[0]; x.waitsForRation() {
				x.rationed, ready, left = false, append(ready, x), left-1
			}
		}
		if w.earned = 0; len(w.queue) == 0 {
			delete(r.byName, w.name)
		}
		return len(w.queue) == 0
	})
	return ready
}
