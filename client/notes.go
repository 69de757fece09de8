package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// storeEvery is how often the notes of ended calls go to the cluster, where they outlive the process.
	storeEvery = time.Second
	// maxNoteMemory bounds the notes that are kept to answer from. One that goes before it is stored makes its readers unsure.
	maxNoteMemory = 8 << 20
	noteOverhead  = 128
	// One frame looks at so many new calls, and takes so many notes and bytes.
	frameCalls, frameNotes, frameBytes = 1 << 16, 900, 1 << 20
)

// noteTable numbers a client's calls, answers questions about them, and chooses the notes to store.
// Most notes are empty, and take no room: a call that is neither open nor kept has one, unless it is before forgotten.
type noteTable struct {
	wake func() // the sender

	mu        sync.Mutex
	next      uint64
	calls     map[uint64]*call // those that are open
	kept      map[uint64][]clientproto.Part
	keptOrder []uint64
	keptBytes int
	forgotten uint64

	unseen   uint64   // the first call that no frame has looked at
	overdue  []uint64 // earlier calls that have ended since
	ended    uint64   // counts the calls that have
	taken    uint64   // of those, how many the frames so far cover
	sending  bool     // a frame is on its way
	due      bool     // the next one need not wait
	timer    *time.Timer
	timerSet bool
}

// open gives a call its number.
func (t *noteTable) open(k *call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.calls == nil {
		t.calls, t.kept = map[uint64]*call{}, map[uint64][]clientproto.Part{}
		t.timer = stoppedTimer(t.makeDue)
		t.wake() // to tell a node that this process answers for its name
	}
	k.number, t.calls[t.next] = t.next, k
	t.next++
	t.setTimer()
}

// inUse reports whether nodes may have questions.
func (t *noteTable) inUse() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.next > 0
}

func (t *noteTable) end(number uint64, parts []clientproto.Part) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.calls, number)
	if len(parts) > 0 || number < t.unseen { // a long call's empty note is kept too, or it could pass for forgotten
		t.kept[number], t.keptOrder, t.keptBytes = parts, append(t.keptOrder, number), t.keptBytes+sizeOf(parts)
		t.forget()
	}
	if number < t.unseen && len(t.overdue) < frameCalls {
		t.overdue = append(t.overdue, number)
	}
	t.ended++
	t.setTimer()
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

// setTimer has a frame sent within storeEvery. The caller holds mu.
func (t *noteTable) setTimer() {
	if !t.timerSet {
		t.timerSet = true
		t.timer.Reset(storeEvery)
	}
}

func (t *noteTable) makeDue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timerSet, t.due = false, true
	t.wake()
}

// hurry has the notes so far sent with the next batch, and returns how many calls have ended.
func (t *noteTable) hurry() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = t.due || t.taken < t.ended
	return t.ended
}

// take returns the next frame if one is due, as an item whose order is the count of ended calls that are then stored.
// While a call is open it returns even an empty frame, whose answer shows that the node which passes questions on is alive and not cut off.
func (t *noteTable) take(writer string) *item {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.due || t.sending {
		return nil
	}
	var notes []clientproto.Note
	for bytes, last := 0, min(t.next, t.unseen+frameCalls); len(notes) < frameNotes && bytes < frameBytes; {
		number, overdue := t.unseen, len(t.overdue) > 0
		if !overdue && number == last {
			break
		}
		if overdue {
			number, t.overdue = t.overdue[0], t.overdue[1:]
		} else {
			t.unseen++
		}
		parts, known := t.final(number)
		if n := len(notes) - 1; known && !overdue && parts == nil && n >= 0 && notes[n].Parts == nil && notes[n].First+notes[n].Count == number {
			notes[n].Count++
		} else if known {
			notes, bytes = append(notes, clientproto.Note{First: number, Count: 1, Parts: parts}), bytes+sizeOf(parts)
		}
	}
	if t.due = t.unseen < t.next || len(t.overdue) > 0; !t.due {
		t.taken = t.ended
	}
	if len(t.calls) > 0 {
		t.setTimer()
	}
	t.sending = true
	it := &item{kind: itemNotes, order: t.taken, data: clientproto.AppendNotes(nil, writer, notes)}
	if notes == nil {
		it.kind = itemProbe
	}
	return it
}

// stored follows the acknowledgement of a frame.
func (t *noteTable) stored() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sending = false; t.due {
		t.wake()
	}
}

// openCalls lists the calls that have not ended.
func (t *noteTable) openCalls() []*call {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.calls))
}
