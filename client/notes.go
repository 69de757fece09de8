package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// probeEvery is how often a client with open calls makes sure that the node which passes questions on is alive, and not cut off.
	probeEvery = time.Second
	// maxNoteMemory bounds the notes that are kept to answer from. The nodes have the others, unless the ring was full.
	maxNoteMemory = 8 << 20
	noteOverhead  = 128
)

// noteTable numbers a client's calls, answers questions about them, and puts their final notes in the ring.
// Most notes are empty, and take no room: a call that is neither open nor kept has one, unless it is before forgotten.
type noteTable struct {
	client *Client

	mu        sync.Mutex
	next      uint64
	calls     map[uint64]*call // those that are open
	kept      map[uint64][]clientproto.Part
	keptOrder []uint64
	keptBytes int
	forgotten uint64

	timer    *time.Timer
	timerSet bool
}

// open gives a call its number.
func (t *noteTable) open(k *call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.calls == nil {
		t.calls, t.kept = map[uint64]*call{}, map[uint64][]clientproto.Part{}
		t.timer = stoppedTimer(t.probe)
		t.client.drainer.Claim([]string{t.client.process})
	}
	k.number, t.calls[t.next] = t.next, k
	t.next++
	t.setTimer()
}

func (t *noteTable) end(number uint64, parts []clientproto.Part) {
	t.store(clientproto.Note{First: number, Count: 1, Parts: parts})
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.calls, number)
	if len(parts) > 0 || number < t.forgotten { // a long call's empty note is kept too, or it could pass for forgotten
		t.kept[number], t.keptOrder, t.keptBytes = parts, append(t.keptOrder, number), t.keptBytes+sizeOf(parts)
		t.forget()
	}
}

func sizeOf(parts []clientproto.Part) int {
	size := noteOverhead
	for _, p := range parts {
		size += len(p.Token)
	}
	return size
}

// forget drops the oldest notes until the rest fit. The caller holds mu.
func (t *noteTable) forget() {
	for ; t.keptBytes > maxNoteMemory; t.keptOrder = t.keptOrder[1:] {
		oldest := t.keptOrder[0]
		t.keptBytes, t.forgotten = t.keptBytes-sizeOf(t.kept[oldest]), max(t.forgotten, oldest+1)
		delete(t.kept, oldest)
	}
}

// final returns the note of a call that has ended, if that is known. The caller holds mu.
func (t *noteTable) final(number uint64) (parts []clientproto.Part, known bool) {
	if parts, known = t.kept[number]; known {
		return parts, true
	}
	return nil, number >= t.forgotten && number < t.next && t.calls[number] == nil
}

// answer replies to a question about one of the table's calls.
func (t *noteTable) answer(q *clientproto.Question) clientproto.Reply {
	t.mu.Lock()
	k := t.calls[q.Call]
	parts, known := t.final(q.Call)
	t.mu.Unlock()
	switch {
	case k != nil:
		return k.answer(q)
	case known:
		return clientproto.Reply{ID: q.ID, State: clientproto.Final, Parts: parts}
	}
	return clientproto.Reply{ID: q.ID}
}

// setTimer has a probe sent within probeEvery. The caller holds mu.
func (t *noteTable) setTimer() {
	if !t.timerSet {
		t.timerSet = true
		t.timer.Reset(probeEvery)
	}
}

func (t *noteTable) probe() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timerSet = false; len(t.calls) > 0 && !t.client.closed.Load() {
		if t.setTimer(); t.client.ring.Used() == 0 { // anything else that is on its way serves too
			t.store()
		}
	}
}

func (t *noteTable) store(notes ...clientproto.Note) {
	var room [usualHeadBytes]byte
	t.client.appendNotes(clientproto.AppendNotes(room[:0], t.client.process, notes))
}

// openCalls lists the calls that have not ended.
func (t *noteTable) openCalls() []*call {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.calls))
}
