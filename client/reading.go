package client

import (
	"slices"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// reading is a body of which a flow can still hear more. An event settles a reference for
// its key, so the flows that hold a reading add its references to each event and token anew.
type reading struct {
	unread []ID // or just Lost
	ticket bool // it stands for an open transaction

	count atomic.Uint64        // the bytes that have been read
	whole atomic.Bool          // those are all, though the reader may have yet to see the end
	final atomic.Pointer[[]ID] // the references once it has ended

	// A branch of a flow that has a stream holds one with only these. It may be handed any later message.
	stream *Stream
	known  Token // what that had brought when the branch began
}

// counted returns the references of a reader that has seen a clean end after so many bytes.
func (r *reading) counted(bytes uint64) []ID {
	return []ID{{Source: r.unread[0].Source, Seq: event.Counted(bytes)}}
}

// end does nothing the second time.
func (r *reading) end(references []ID) { r.final.CompareAndSwap(nil, &references) }

// heldReading is sure for the flow that made the call, and for any that joins that one.
// A branch that began meanwhile may or may not be the reader, since a read has no context.
type heldReading struct {
	*reading
	sure bool
}

func (h heldReading) references() []ID {
	if final := h.final.Load(); final != nil && h.sure {
		return *final
	}
	return h.unread
}

// addPast joins into ids what the reading means for a key.
func (h heldReading) addPast(ids []ID, entity, key string) []ID {
	if h.stream == nil {
		return addIDs(ids, h.references()...)
	}
	var knownRoom, heardRoom [usualIDs]ID
	known, _ := h.known.addPast(knownRoom[:0], entity, key)
	follower := h.stream.heard.Load()
	follower.mu.Lock()
	defer follower.mu.Unlock()
	heard, _ := follower.addOwn(heardRoom[:0], entity, key)
	return addDoubts(ids, known, heard)
}

// tokenOfReadings is addPast for all keys.
func tokenOfReadings(readings []heldReading) (all Token) {
	for _, h := range readings {
		switch {
		case h.stream != nil:
			all = all.Join(h.known.Doubts(h.stream.heard.Load().update(unchanged)))
		case slices.Contains(h.references(), causal.Lost):
			all = all.Join(lostToken)
		default:
			all = all.Join(refer(h.references()...))
		}
	}
	return all
}

// withReadings returns the union of two lists, and changes neither.
func withReadings(all, more []heldReading) []heldReading {
	if len(more) == 0 {
		return all
	}
	all = slices.Clone(all)
	for _, h := range more {
		if i := slices.IndexFunc(all, func(held heldReading) bool { return held.reading == h.reading }); i >= 0 {
			all[i].sure = all[i].sure || h.sure
		} else {
			all = append(all, h)
		}
	}
	return all
}

// hold adds readings to the flow and its followers.
func (f *flow) hold(readings ...heldReading) {
	if len(readings) == 0 {
		return
	}
	f.settle()
	f.mu.Lock()
	f.readings = withReadings(f.readings, readings)
	f.mu.Unlock()
	for follower := range f.eachFollower {
		follower.hold(readings...)
	}
}

// settle moves the references of the readings that have ended into the flow's token. It returns the others.
func (f *flow) settle() []heldReading {
	f.mu.Lock()
	readings := f.readings
	f.mu.Unlock()
	live := func(h heldReading) bool { return h.final.Load() == nil }
	if !slices.ContainsFunc(readings, func(h heldReading) bool { return !live(h) }) {
		return readings
	}
	ended := slices.DeleteFunc(slices.Clone(readings), live)
	f.update(func(t Token) Token { return t.Join(tokenOfReadings(ended)) })
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readings = slices.DeleteFunc(slices.Clone(f.readings), func(h heldReading) bool { return slices.Contains(ended, h) })
	return f.readings
}
