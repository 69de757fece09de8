package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// Mix says what kinds of key a workload has. Shares are of keys.
type Mix struct {
	Keys      int
	MaxEvents int     // of an ordinary key
	Padding   int     // lengthens every key's name, so that a shard takes several stretches to copy
	Hot       float64 // have many events and a large state
	Gaps      float64 // lose an event on the way; half of them send a drop notice instead
	Conflicts float64 // use one identity for two events
}

// Workload sends random histories, and keeps the record that Check holds against the promises.
type Workload struct {
	world     *World
	keys      []*key
	byName    map[string]*key
	open      int  // events and requests that have no answer yet
	lostLogs  bool // committed entries were lost, so cursors may be refused
	amends    bool // see amendments.go
	amended   []returnedPut
	followers []*Reader
	rules     uint64                       // the newest version whose PUT has returned
	final     map[instance]verdict.Verdict // every verdict that a check has read

	recoveredAt time.Duration // when the last recovery ended. No later pass may be taken back
}

// fate is what the faults so far allow to become of a key.
type fate uint8

const (
	intact    fate = iota
	mayLose        // both holders failed: its state may be lost, and it is then marked
	mayExpire      // its retention may have run out
	forsaken       // most members failed: verdicts may be lost too, and the key with them
)

type key struct {
	// sheds says that it may have had a cut, and its verdicts may be past their own retention.
	sheds bool
	// wasMarked says that the latest check found its "*", which it may have shed since.
	wasMarked bool

	name           string
	events         []event.Event               // those that are sent, with notices and both sides of a conflict
	results        map[int]request.Result      // by index in events
	acked          map[event.ID]bool           // without notices
	causes         map[verdict.Reason]struct{} // for a "*" verdict
	first          time.Duration               // when an event was first sent
	sent, answered map[event.ID]time.Duration  // the first time of each
	lastHost       uint32
	minRules       uint64 // the newest rules when its first event was sent
	fate           fate
	// undecidedFrom is set if two of its members are lost with the voters, and so may have gone on alone. The others may not know its later passes to be decided.
	undecidedFrom time.Duration
	status        request.Status // at the last check
}

const never = time.Duration(1<<63 - 1)

// NewWorkload starts two followers, which change nodes now and then.
func NewWorkload(w *World) *Workload {
	w.WatchDisks()
	l := &Workload{world: w, byName: map[string]*key{}, final: map[instance]verdict.Verdict{}}
	for _, outcomes := range []verdict.Outcomes{verdict.AllOutcomes, 1 << verdict.Violated} {
		r := w.NewReader(outcomes, true)
		r.Refusing = float64(w.Rand.IntN(2)) * 0.1
		l.followers = append(l.followers, r)
		var move func()
		move = func() {
			switch {
			case r.Ended == nil, errors.Is(r.Ended, request.ErrUnavailable):
			case errors.Is(r.Ended, request.ErrGone) && l.lostLogs:
				_ = r.AcceptLoss() // if the read ended midway, the next one is refused
			default:
				w.Failf("a follower's read ended: %v", r.Ended)
			}
			if n := w.AnyReady(); n != nil && (!r.Connected() || w.clients.chance(0.1)) {
				r.Connect(n)
			}
			w.After(w.clients.between(0, time.Second), move)
		}
		move()
	}
	return l
}

// Add sends the histories of some new keys over a span of time, and reads the verdicts now and then.
func (l *Workload) Add(mix Mix, over time.Duration) {
	w := l.world
	for range mix.Keys {
		k := l.newKey(mix)
		// Some keys take the whole span, and others get all their events nearly at once.
		span := []time.Duration{over, over / 10, 5 * time.Millisecond}[w.Rand.IntN(3)]
		begin, step := w.Between(0, over-span), span/time.Duration(len(k.events)+2)
		for i := range k.events {
			for again := true; again; again = w.chance(0.1) {
				l.open++
				w.After(begin+step*time.Duration(i)+w.Between(0, 3*step), func() { l.send(k, i) })
			}
		}
	}
	for range 8 {
		w.After(w.Between(0, over), l.readOnce)
	}
}

func (l *Workload) newKey(mix Mix) *key {
	w := l.world
	k := &key{
		name: fmt.Sprint("k", len(l.keys), strings.Repeat("-", mix.Padding)), first: never,
		results: map[int]request.Result{}, acked: map[event.ID]bool{}, causes: map[verdict.Reason]struct{}{},
		sent: map[event.ID]time.Duration{}, answered: map[event.ID]time.Duration{},
	}
	l.keys, l.byName[k.name] = append(l.keys, k), k
	length := 2 + w.Rand.IntN(mix.MaxEvents-1)
	if w.chance(mix.Hot) {
		length = []int{40, 40, 120}[w.Rand.IntN(3)]
	}
	k.events = history(w.Rand, k.name, length)
	i := w.Rand.IntN(length)
	switch e := k.events[i]; {
	case w.chance(mix.Conflicts):
		for e.Type == k.events[i].Type {
			e.Type = pick(w.Rand, "a", "b", "c")
		}
		k.events = slices.Insert(k.events, i, e)
		k.causes[verdict.Conflict] = struct{}{}
	case !w.chance(mix.Gaps):
	case w.chance(0.5):
		k.events[i] = event.Event{Entity: Entity, Key: k.name, ID: e.ID, Dropped: true}
		k.causes[verdict.Dropped] = struct{}{}
	default:
		k.events = slices.Delete(k.events, i, i+1)
	}
	return k
}

func (l *Workload) send(k *key, i int) {
	w, n, e := l.world, l.world.AnyReady(), k.events[i]
	if k.first == never {
		k.first, k.minRules = w.Now, l.rules
	}
	l.noteFirst(k.sent, e.ID)
	if w.clients.chance(0.7) {
		e.Hint = k.lastHost
	}
	if n != nil {
		k.lastHost = uint32(n.Core.Control().Self())
	}
	if w.clients.chance(w.Takeovers) {
		w.forceTakeover(k.name)
	}
	w.Send(n, e, func(r request.Result) {
		if before, answered := k.results[i]; answered && before != r {
			w.Failf("%s %v was both acknowledged and refused", k.name, e.ID)
		}
		l.open--
		k.results[i] = r
		l.noteFirst(k.answered, e.ID)
		if !e.Dropped {
			k.acked[e.ID] = true
		}
		if r == request.Conflict || w.clients.chance(0.1) {
			w.After(w.clients.between(0, 2*time.Second), func() { l.lookUp(k, r == request.Conflict) })
		}
	})
}

func (l *Workload) noteFirst(times map[event.ID]time.Duration, id event.ID) {
	if _, ok := times[id]; !ok {
		times[id] = l.world.Now
	}
}

// insist makes a request at any node, until one succeeds.
func (l *Workload) insist(ask func(c *core.Core, done func(error))) {
	w, succeeded := l.world, false
	l.open++
	var try func()
	try = func() {
		if succeeded {
			return
		}
		w.After(w.clients.between(time.Second, clientTimeout), try)
		if n := w.AnyReady(); n != nil {
			n.Do(func(c *core.Core) {
				ask(c, func(err error) {
					if err == nil && !succeeded {
						succeeded = true
						l.open--
					}
				})
			})
		}
	}
	try()
}

// ChangeRules stores a new edition. No key whose first event follows the answer may get an older one.
func (l *Workload) ChangeRules(n int) {
	l.insist(func(c *core.Core, done func(error)) {
		c.PutRules(edition(n), func(version uint64, err error) {
			done(err)
			if err == nil {
				l.rules = max(l.rules, version)
			}
		})
	})
}

// ReportDrops sends drop filters of both forms with a share of the keys, born or not. Each must end up marked.
// Another client reports every key of another entity, which must mark none.
func (l *Workload) ReportDrops(share float64) {
	dropped := []string{"a key that nobody uses"}
	for _, k := range l.keys {
		if l.world.chance(share) {
			dropped = append(dropped, k.name)
			k.causes[verdict.Dropped] = struct{}{}
		}
	}
	half := len(dropped) / 2
	for _, r := range []dropfilter.Report{
		dropfilter.SplitReport(Entity, dropfilter.Of(Entity, dropped[half:]...)),
		dropfilter.WholeReport(Entity, dropfilter.WholeOf(Entity, dropped[:half+1]...)),
		dropfilter.WholeReport("flooded", dropfilter.Everything),
	} {
		l.insist(func(c *core.Core, done func(error)) {
			c.Calls().ReportDrops(r, done)
		})
	}
}

// Done reports whether every event and request has been answered.
func (l *Workload) Done() bool { return l.open == 0 }
