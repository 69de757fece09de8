package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

const (
	// A file has no clock but its own: every event arrives at one instant and counts as replayed, and no timeout runs out before the end.
	now            = time.Second
	pendingTimeout = time.Second

	// A key whose state passes bigState bytes keeps a monitor of its own, since
	// decoding the state for each event would make its cost quadratic.
	bigState = 1024
	// firstRoom is the bytes that a new key gets for its name and state.
	firstRoom = 128
	// spareRoom is the most that it inherits from an stored key.
	spareRoom = 512
	// lingering is how many ended keys wait in memory for stragglers.
	lingering = 512
)

// folder holds the monitors of some of the keys.
type folder struct {
	keys    table
	scratch *monitor.Monitor // serves every key that has no monitor of its own
	ended   [lingering]*slot // a ring, whose oldest slot is at next
	next    int
	attic   attic
	spare   []*slot // of stored keys, for new ones
	// held has the events that wait for the end of the input, as appendEvent packs them.
	held map[name]*[]byte
	// timeouts holds the verdicts that release and expire gave.
	timeouts []verdict.Verdict
	// A long fold asks goOn, which says no once cancelled gives an error.
	goOn      func() bool
	cancelled func() error
	// A long key's monitor calls consult for the rows of inHand. failure says why that has failed.
	consult func(monitor.RowKey) ([]byte, bool)
	inHand  *slot
	failure error
}

func newFolder(ctx context.Context) *folder {
	f := &folder{keys: newTable(), held: map[name]*[]byte{}, scratch: new(monitor.Monitor), goOn: func() bool { return ctx.Err() == nil }, cancelled: ctx.Err}
	f.consult = f.readRow
	return f
}

func (f *folder) close() { f.attic.close() }

// prefetchBatch is how many keys' memory is fetched at once.
const prefetchBatch = 32

// prefetch brings what finding up to prefetchBatch keys will read into the processor's cache.
// Each loop asks for what the next one reads, so the waits overlap.
func (f *folder) prefetch(names []name) {
	for _, n := range names {
		prefetch.Value(f.keys.bucket(n.hash))
	}
	for _, n := range names {
		if s := *f.keys.bucket(n.hash); s != nil {
			prefetch.Value(s)
		} else {
			f.attic.index.prefetch(uint32(n.hash))
		}
	}
	for _, n := range names {
		if s := *f.keys.bucket(n.hash); s != nil && s.hash == n.hash {
			prefetch.Slice(s.data)
		} else if s != nil {
			prefetch.Value(s.next)
			f.attic.index.prefetch(uint32(n.hash))
		}
	}
}

// prefetchEnded does the same for the next ended keys to leave.
func (f *folder) prefetchEnded() {
	if s := f.ended[f.next]; s != nil {
		prefetch.Slice(s.data)
		prefetch.Value(f.keys.bucket(s.hash))
		f.attic.index.prefetch(uint32(s.hash))
		prefetch.Value(f.ended[(f.next+1)%lingering])
	}
}

// fold gives an event to its monitor. The verdicts are valid until the next call.
func (f *folder) fold(n name, e *event.Event) ([]verdict.Verdict, error) {
	s, err := f.find(n)
	if err != nil {
		return nil, err
	}
	m, err := f.monitorOf(s)
	if err != nil {
		return nil, err
	}
	e.Replayed = true
	f.inHand = s
	m.Supervise(f.goOn)
	m.Consult(f.consult)
	if m.Fold(e, now, pendingTimeout) == monitor.Abandoned {
		return nil, cmp.Or(f.cancelled(), f.failure, errors.New("a monitor lacks a part of its state"))
	}
	if m.HasCut() {
		if err := f.saveRows(s, m); err != nil {
			return nil, err
		}
	}
	summary := m.Summary()
	s.waits = summary.Deadline != 0
	if s.own == nil {
		f.save(s)
	}
	if summary.Ended && !s.waits && !s.queued {
		err = f.linger(s)
	}
	return m.Verdicts(), err
}

func (f *folder) find(n name) (*slot, error) {
	if s := f.keys.get(n); s != nil {
		return s, nil
	}
	state, err := f.attic.get(n)
	if err != nil {
		return nil, err
	}
	var s *slot
	if last := len(f.spare) - 1; last >= 0 {
		s, f.spare = f.spare[last], f.spare[:last]
	} else {
		s = &slot{data: make([]byte, 0, firstRoom)}
	}
	*s = slot{
		hash: n.hash, rules: n.rules, revived: state != nil,
		data: append(s.data[:0], n.key...), keySize: int32(len(n.key)),
	}
	f.keys.add(s)
	return s, s.unpack(state)
}

func (f *folder) monitorOf(s *slot) (*monitor.Monitor, error) {
	if s.own != nil {
		return s.own, nil
	}
	if err := f.scratch.Load(s.rules, s.key(), s.state()); err != nil {
		return nil, fmt.Errorf("loading the monitor of %s %q: %w", s.rules.Name, s.key(), err)
	}
	return f.scratch, nil
}

// save stores the scratch monitor's state in s, or gives it to s for good.
func (f *folder) save(s *slot) {
	state, keep := f.scratch.State()
	if len(state) > bigState {
		s.data, s.own, f.scratch = s.data[:s.keySize], f.scratch, new(monitor.Monitor)
		return
	}
	s.data = append(s.data[:int(s.keySize)+keep], state[keep:]...)
}

// linger queues an ended key, and moves the one that has waited longest to the attic.
func (f *folder) linger(s *slot) error {
	oldest := f.ended[f.next]
	s.queued, f.ended[f.next], f.next = true, s, (f.next+1)%lingering
	f.prefetchEnded()
	// A big key that has come back once stays for good: it is live in all but name.
	if oldest == nil || oldest.revived && oldest.own != nil {
		return nil
	}
	oldest.queued = false
	if oldest.waits {
		return nil
	}
	state := oldest.state()
	if oldest.own != nil {
		state = pack(oldest.own)
	}
	f.keys.remove(oldest)
	if oldest.own == nil && cap(oldest.data) <= spareRoom && len(f.spare) < lingering {
		f.spare = append(f.spare, oldest)
	}
	return f.attic.put(name{oldest.rules, oldest.key(), oldest.hash}, state)
}

// expire lets every timeout run out.
func (f *folder) expire() error {
	for s := range f.keys.all() {
		if !s.waits {
			continue
		}
		m, err := f.monitorOf(s)
		if err != nil {
			return err
		}
		m.Expire(monitor.Forever)
		f.timeouts = appendCopies(f.timeouts, m.Verdicts())
	}
	return nil
}
