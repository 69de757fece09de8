package streamtest

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// noteWait is how long a writer has to answer or store a note.
const noteWait = 10 * time.Second

// notes is what a node knows of references. It asks for every event anew, and caches nothing.
type notes struct {
	writers   map[string][]*clientproto.Conn         // in the order of their claims
	stored    map[event.Reference][]clientproto.Part // with no mark
	replies   map[uint64]chan clientproto.Reply
	questions uint64
	farewells int
	resolved  map[eventName]func() []event.ID // waits for an event's predecessors
}

type eventName struct {
	key string
	event.ID
}

func newNotes() notes {
	return notes{
		writers: map[string][]*clientproto.Conn{}, stored: map[event.Reference][]clientproto.Part{},
		replies: map[uint64]chan clientproto.Reply{}, resolved: map[eventName]func() []event.ID{},
	}
}

// takeNotes takes the frames from Writer on. The caller holds mu.
func (n *Node) takeNotes(conn *clientproto.Conn, kind clientproto.Kind, payload []byte, answer func(clientproto.Result, string)) error {
	switch kind {
	case clientproto.Writer:
		n.writers[string(payload)] = append(n.writers[string(payload)], conn)
	case clientproto.Farewell:
		n.farewells++
	case clientproto.Replies:
		replies, err := clientproto.ReadReplies(nil, payload)
		for _, r := range replies {
			if waiting := n.replies[r.ID]; waiting != nil {
				waiting <- r
				delete(n.replies, r.ID)
			}
		}
		return err
	default:
		writer, notes, err := clientproto.ReadNotes(payload)
		for _, note := range notes {
			for call := note.First; call < note.First+note.Count && call != clientproto.EndCall; call++ {
				n.stored[event.Reference{Writer: writer, Call: call}] = note.Parts
			}
		}
		answer(clientproto.Acked, "")
		return err
	}
	return nil
}

// noteOf asks the writer first, and the store second.
func (n *Node) noteOf(ref event.Reference, e *event.Event) []clientproto.Part {
	for deadline := time.Now().Add(noteWait); time.Now().Before(deadline); {
		replied := make(chan clientproto.Reply, 1)
		n.mu.Lock()
		n.questions++
		n.replies[n.questions] = replied
		for _, conn := range slices.Backward(n.writers[ref.Writer]) { // as a node does, it asks the last that has not ended
			question := clientproto.AppendQuestion(nil, &clientproto.Question{ID: n.questions, Reference: ref, Entity: e.Entity, Key: e.Key})
			if _, err := conn.Write(clientproto.AppendFrame(nil, clientproto.Questions, question)); err == nil {
				break
			}
		}
		n.mu.Unlock()
		select {
		case r := <-replied:
			if r.State != clientproto.Unknown {
				return r.Parts
			}
		case <-time.After(50 * time.Millisecond):
		}
		n.mu.Lock()
		parts, stored := n.stored[event.Reference{Writer: ref.Writer, Call: ref.Call}]
		n.mu.Unlock()
		if stored {
			return parts
		}
	}
	return []clientproto.Part{{Token: causal.Token{Lossy: true}.String()}}
}

// resolve returns an event's predecessors, with the sure news of its references in their place, and Lost if there is other news.
func (n *Node) resolve(e *event.Event) []event.ID {
	type entry struct {
		event.ID
		sure bool
	}
	var todo []entry
	for _, id := range e.After {
		todo = append(todo, entry{id, true})
	}
	var after, maybe []event.ID
	for seen := map[entry]bool{}; len(todo) > 0; todo = todo[1:] {
		next := todo[0]
		ref, isReference := event.ReferenceOf(next.ID)
		switch {
		case seen[next]:
		case isReference:
			for _, part := range n.noteOf(ref, e) {
				token, _ := causal.Parse(part.Token) // with an error it is lossy
				for _, id := range token.Clock(e.Entity, e.Key).Latest {
					todo = append(todo, entry{id, next.sure && part.Mark == ref.Mark})
				}
			}
		case next.sure:
			after = event.JoinIDs(after, []event.ID{next.ID})
		default:
			maybe = append(maybe, next.ID)
		}
		seen[next] = true
	}
	if slices.ContainsFunc(maybe, func(id event.ID) bool { return !event.Covers(after, id) && (id.Source != e.Source || id.Seq > e.Seq) }) {
		after = event.JoinIDs(after, []event.ID{event.Lost})
	}
	return after
}

// startResolving follows the arrival of an event. The caller holds mu.
func (n *Node) startResolving(e event.Event) {
	if !slices.ContainsFunc(e.After, func(id event.ID) bool { return event.IsReference(id.Source) }) {
		return
	}
	var after []event.ID
	done := make(chan struct{})
	n.resolved[eventName{e.Key, e.ID}] = func() []event.ID { <-done; return after }
	go func() {
		defer close(done)
		after = n.resolve(&e)
	}()
}

// predecessors waits for the notes that an event refers to.
func (n *Node) predecessors(e *event.Event) []event.ID {
	n.mu.Lock()
	wait := n.resolved[eventName{e.Key, e.ID}]
	n.mu.Unlock()
	if wait == nil {
		return slices.Clone(e.After)
	}
	return slices.Clone(wait())
}

// Questions counts those that the node has had for writers.
func (n *Node) Questions() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.questions
}

// Stored counts the calls whose notes are stored.
func (n *Node) Stored() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.stored)
}

// Farewells counts the streams that have ended with one.
func (n *Node) Farewells() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.farewells
}
