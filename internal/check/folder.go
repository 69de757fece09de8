package check

import (
	"fmt"
	"strings"
	"time"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/rules"
	"rove.example/rove/internal/verdict"
)

const (
	// A file has no clock: every event arrives at one instant, and no timeout runs out before the end.
	now            = time.Second
	pendingTimeout = time.Second

	// A key whose state passes bigState bytes keeps a monitor of its own, since
	// decoding the state for each event would make its cost quadratic.
	bigState = 1024
	// lingering is how many ended keys wait in memory for stragglers.
	lingering = 512
)

// folder holds the monitors of some of the keys.
type folder struct {
	keys    map[name]*slot
	scratch *monitor.Monitor // serves every key that has no monitor of its own
	ended   [lingering]*slot // a ring, whose oldest slot is at next
	next    int
	archive archive
	// timeouts holds the verdicts that expire gave.
	timeouts []verdict.Verdict
}

type name struct {
	rules *rules.Entity
	key   string
}

// slot is one key. Its state is in own if that is set.
type slot struct {
	name
	state   []byte
	own     *monitor.Monitor
	waits   bool // a timeout could still give a verdict
	queued  bool // it is in the ring of ended keys
	revived bool // it came back from the archive
}

func newFolder() *folder { return &folder{keys: map[name]*slot{}, scratch: new(monitor.Monitor)} }

func (f *folder) close() { f.archive.close() }

// fold gives an event to its monitor. The verdicts are valid until the next call.
func (f *folder) fold(entity *rules.Entity, e *event.Event) ([]verdict.Verdict, error) {
	s, err := f.find(name{entity, e.Key})
	if err != nil {
		return nil, err
	}
	m, err := f.monitorOf(s)
	if err != nil {
		return nil, err
	}
	m.Fold(e, now, pendingTimeout)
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
	if s := f.keys[n]; s != nil {
		return s, nil
	}
	state, err := f.archive.get(n.rules.Name, n.key)
	if err != nil {
		return nil, err
	}
	s := &slot{name: name{n.rules, strings.Clone(n.key)}, state: state, revived: state != nil}
	f.keys[s.name] = s
	return s, nil
}

func (f *folder) monitorOf(s *slot) (*monitor.Monitor, error) {
	if s.own != nil {
		return s.own, nil
	}
	if err := f.scratch.Load(s.rules, s.key, s.state); err != nil {
		return nil, fmt.Errorf("loading the monitor of %s %q: %w", s.rules.Name, s.key, err)
	}
	return f.scratch, nil
}

// save stores the scratch monitor's state in s, or gives it to s for good.
func (f *folder) save(s *slot) {
	state, keep := f.scratch.State()
	if len(state) > bigState {
		s.state, s.own, f.scratch = nil, f.scratch, new(monitor.Monitor)
		return
	}
	if keep < len(s.state) {
		s.state, keep = nil, 0 // the monitor's verdicts may alias the old bytes
	}
	if s.state == nil {
		s.state = make([]byte, 0, max(2*len(state), 128))
	}
	s.state = append(s.state[:keep], state[keep:]...)
}

// linger queues an ended key, and moves the one that has waited longest to the archive.
func (f *folder) linger(s *slot) error {
	oldest := f.ended[f.next]
	s.queued, f.ended[f.next], f.next = true, s, (f.next+1)%lingering
	// A big key that has come back once stays for good: it is live in all but name.
	if oldest == nil || oldest.revived && oldest.own != nil {
		return nil
	}
	if oldest.queued = false; oldest.waits {
		return nil
	}
	if oldest.own != nil {
		oldest.state, _ = oldest.own.State()
	}
	delete(f.keys, oldest.name)
	return f.archive.put(oldest.rules.Name, oldest.key, oldest.state)
}

// expire lets every timeout run out.
func (f *folder) expire() error {
	for _, s := range f.keys {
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
