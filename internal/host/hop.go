package host

import (
	"slices"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/machine"
	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/verdict"
	"rove.example/rove/internal/wire"
)

const (
	// largeState is the size from which a monitor is kept loaded, and only the new part of its state travels.
	largeState = 1 << 10
	// A commit takes no more events past these sizes, so that one key cannot hold up the node.
	maxFold         = 512
	maxVerdictBytes = 1 << 20
)

// phase is where a visit stands.
type phase uint8

const (
	starting     phase = iota // nothing is in flight
	parked                    // nor will be, while its shard is silent or not serving
	calling                   // the last host was asked for the monitor
	summoning                 // the home was asked
	lackingRules              // the monitor's rules have not reached this node
	queued                    // the fold is slow, and waits for the background
	searching                 // the fold runs in the background
	committing
)

// visit is the work on one monitor that has events waiting here.
type visit struct {
	phase  phase
	place  int // among the busy stays
	shard  int
	epoch  uint64 // in which the last message was sent
	sentAt time.Duration
	events []waiting
	folded int          // this many of them are in the commit
	commit wire.Commit  // its Data is part of the stay's state
	direct bool         // the monitor came straight from its last host
	errand *wire.Errand // the first events, while they are left at the home

	countedIn              *int // the window's count that includes it, or nil
	startedAt, committedAt time.Duration

	slow *slowFold // while the phase is searching
}

func (h *Host) beginVisit(s *stay) {
	var v *visit
	if n := len(h.spare); n > 0 {
		v, h.spare = h.spare[n-1], h.spare[:n-1]
	} else {
		v = &visit{}
	}
	v.shard = h.env.View.ShardOf(s.key())
	h.stays.makeBusy(s, v, h.env.Now)
	h.line.add(place{stay: s})
}

// endVisit lets the monitor stay, or forgets it.
func (h *Host) endVisit(s *stay, keep bool) {
	const maxSpare = 2048
	v := s.visit
	v.leaveWindow()
	if h.stays.makeIdle(s, h.env.Now); keep {
		h.stays.makeRoom(s)
	} else {
		h.stays.forget(s)
	}
	if len(h.spare) < maxSpare && cap(v.events) <= 16 && cap(v.commit.Verdicts) <= largeState {
		clear(v.events)
		*v = visit{events: v.events[:0], commit: wire.Commit{Verdicts: v.commit.Verdicts[:0]}}
		h.spare = append(h.spare, v)
	}
}

// start folds at once where the monitor is here or is new, and otherwise sends for it.
// Both guesses may be wrong: the home then refuses the commit and sends the real state.
func (h *Host) start(s *stay) {
	newest := s.events[len(s.events)-1].event()
	lastHost := cluster.NodeID(newest.Hint)
	switch first := s.events[0].event(); {
	case s.crowded: // it would be invited anyway
		s.errand = h.packErrand(s)
		h.sendHome(s)
	case s.version != 0 && !s.shared:
		h.fold(s)
	case s.version == 0 && lastHost == 0 && first.Seq == 1 && len(first.After) == 0:
		s.rules = h.env.NewestRules()
		h.fold(s)
	case lastHost != h.env.Self() && h.env.View.Node(lastHost).Working():
		s.phase, s.sentAt = calling, h.env.Now
		summon := h.summons(s)
		h.env.Out.Send(lastHost, summon.AppendCall(h.env.Out.Scratch()))
	default:
		h.sendHome(s)
	}
}

func (h *Host) summons(s *stay) wire.Summon {
	m := wire.Summon{Key: s.key(), Host: h.env.Self(), Turn: s.phase == searching, Errand: s.errand}
	if len(s.state()) >= largeState {
		m.Have = wire.PrefixOf(s.state())
	}
	return m
}

// sendHome sends the commit in flight, word that one is on its way, or else a summons.
// A long search also asks for a turn, whose grant shows whether its state is still the latest.
func (h *Host) sendHome(s *stay) {
	out := &h.env.Out
	home, route := h.env.Route(s.shard)
	s.sentAt, s.epoch = h.env.Now, route.Epoch
	send := func(m wire.Summon) { out.Send(home, m.Append(out.Scratch(), route)) }
	switch s.phase {
	case committing:
		out.Send(home, s.commit.Append(out.Scratch(), route))
	case queued, searching:
		if s.phase == searching && s.slow.lasts(h.env.Now) {
			send(h.summons(s))
		}
		send(wire.Summon{Key: s.key(), Host: h.env.Self(), Hold: true})
	default:
		s.phase = summoning
		send(h.summons(s))
	}
}

// called hands a monitor to the next host, even while its last commit is in
// flight. If the monitor is not here, or is still needed, the home is asked.
func (h *Host) called(m *wire.Summon) {
	out, s := &h.env.Out, h.stays.find(m.Key)
	free := s != nil && s.version != 0 && !s.away &&
		(s.visit == nil || s.phase == committing && s.folded == len(s.events))
	if !free {
		home, route := h.env.Route(h.env.View.ShardOf(m.Key))
		out.Send(home, m.Append(out.Scratch(), route))
		return
	}
	g := wire.Grant{Key: s.key(), Version: s.version, Rules: s.rules, Direct: true}
	g.SetState(s.state(), m.Have)
	out.Send(m.Host, g.Append(out.Scratch()))
	h.letGo(s)
}

// moved hears from the home that another node has committed to a monitor.
func (h *Host) moved(m *wire.Moved) {
	switch s := h.stays.find(m.Key); {
	case s == nil:
	case m.Invites != 0:
		h.invited(s, m)
	case s.version == m.Version:
		h.letGo(s)
	}
}

// letGo forgets a copy that is out of date. A large one stays, so that only the rest need travel.
func (h *Host) letGo(s *stay) {
	s.away, s.shared = true, true
	if s.visit == nil && len(s.state()) < largeState {
		h.stays.forget(s)
	}
}

// granted takes in a monitor that has arrived, and folds what waits for it.
func (h *Host) granted(g *wire.Grant) {
	s := h.stays.find(g.Key)
	switch {
	case s == nil || s.visit == nil || s.phase <= parked || s.phase == queued:
		return
	case s.phase == searching && (g.Direct || g.Version == s.version):
		return // the search is still of use
	case s.phase == committing && g.Refused != s.commit.Version:
		return // it answers an earlier question
	case g.Keep.Length > 0 && g.Keep != wire.PrefixOf(s.state()):
		return // it builds on a state that is no longer here
	}
	if s.phase == searching {
		s.stopSearch()
		s.cost = 0
	}
	if s.loaded != nil && (g.Keep.Length == 0 || g.Rules != s.rules || s.loaded.Extend(slices.Clone(g.Data)) != nil) {
		s.loaded = nil
	}
	// Sending for a large state first costs less than having a fold refused.
	s.shared = g.Version != s.version && g.Keep.Length+len(g.Data) >= largeState
	s.version, s.rules, s.direct, s.away = g.Version, g.Rules, g.Direct, false
	if s.phase == committing {
		h.env.Stats.Refolds++
	}
	s.setState(g.Keep.Length, g.Data)
	if g.Version == 0 {
		s.rules = max(g.Rules, h.env.NewestRules())
	}
	s.errand, s.crowded = nil, len(g.Errands) > 0
	s.dropErrands()
	h.takeErrands(s, g.Errands)
	h.fold(s)
}

// fold runs the monitor over its waiting events, and commits the result.
func (h *Host) fold(s *stay) {
	m := h.load(s)
	if m == nil {
		return
	}
	m.Supervise(h.slow.inTime)
	f := h.folding(s, s.events)
	if f.verdicts = s.commit.Verdicts[:0]; !f.run(m, func() bool { return true }) {
		h.putAside(s)
		return
	}
	h.commit(s, m, &f)
}

// folding is one run of a monitor over events that wait for it.
type folding struct {
	events       []waiting // each that is folded gets its result
	now, pending time.Duration
	forgotten    bool
	encoding     monitor.Encoding

	folded   int
	verdicts []byte
}

// encodings has the newest that each release reads.
var encodings = [...]monitor.Encoding{
	cluster.FirstRelease: monitor.WholeValues, cluster.SecondRelease: monitor.AbridgedValues, cluster.ThirdRelease: monitor.CondensedValues,
}

func (h *Host) folding(s *stay, events []waiting) folding {
	return folding{
		events: events[:min(len(events), maxFold)], now: h.env.Now, pending: h.env.Pending, forgotten: h.mayHaveForgotten(s),
		encoding: encodings[h.env.OldestRelease()],
	}
}

// run folds events while more allows. It reports false if the monitor's supervisor abandoned one.
func (f *folding) run(m *monitor.Monitor, more func() bool) bool {
	m.WriteAtMost(f.encoding)
	if f.forgotten {
		m.Mark(verdict.StateLost, forgottenMessage)
	}
	for ; f.folded < len(f.events) && len(f.verdicts) < maxVerdictBytes && more(); f.folded++ {
		w := &f.events[f.folded]
		result := m.Fold(w.event(), f.now, f.pending)
		if result == monitor.Abandoned {
			return false
		}
		w.result, w.awaited, f.verdicts = resultOf(result), m.Awaited(), machine.AppendVerdicts(f.verdicts, m)
	}
	return true
}

const forgottenMessage = "an operator gave up data in this monitor's shard, which may have held its earlier events"

// mayHaveForgotten reports whether a waiting event follows earlier ones without
// naming them, in a shard where those may be gone without trace.
func (h *Host) mayHaveForgotten(s *stay) bool {
	shard := &h.env.View.Shards[s.shard]
	return shard.Resets > 0 && h.env.Now < shard.ResetAt+h.env.Retain &&
		slices.ContainsFunc(s.events, func(w waiting) bool { return w.event().Resumes })
}

func resultOf(r monitor.Result) request.Result {
	if r == monitor.Conflict {
		return request.Conflict
	}
	return request.Acked
}

// commit sends a folded monitor home.
func (h *Host) commit(s *stay, m *monitor.Monitor, f *folding) {
	c := &s.commit
	s.folded = f.folded
	*c = wire.Commit{
		Base: s.version, Version: h.env.NewVersion(), Rules: s.rules, Verdicts: f.verdicts,
		Ticket: uint32(s.id), Direct: s.direct, Receipts: receipts(s.events[:f.folded]),
	}
	machine.Describe(c, m)
	s.setState(c.Keep, c.Data)
	c.Key, c.Data = s.key(), s.state()[c.Keep:]
	s.version, s.phase, s.committedAt = c.Version, committing, h.env.Now
	h.sendHome(s)
}

// load returns the stay's monitor, or nil if it has put the visit off or ended it.
func (h *Host) load(s *stay) *monitor.Monitor {
	if s.loaded != nil {
		return s.loaded
	}
	if s.rules > h.env.NewestRules() {
		s.phase, s.sentAt = lackingRules, h.env.Now
		return nil
	}
	entity, key := cluster.SplitKey(s.key())
	rules := h.env.Rules(s.rules).Entity(entity)
	if rules == nil { // the entity has just lost its rules
		h.giveUp(s)
		return nil
	}
	m, state := &h.monitor, s.state()
	if len(state) >= largeState {
		m, state = &monitor.Monitor{}, slices.Clone(state)
		s.loaded = m
	}
	if err := m.Load(rules, key, state); err != nil {
		h.env.Log.Error("a monitor arrived unreadable", "entity", entity, "key", key, "error", err)
		h.giveUp(s)
		return nil
	}
	return m
}

// done ends a hop: the commit is on every member's disk, so its events are acknowledged.
func (h *Host) done(d *wire.Done) {
	if stayID(d.Ticket) >= h.stays.places() {
		return
	}
	s := h.stays.at(stayID(d.Ticket))
	switch {
	case s.visit == nil:
	case s.errand != nil && s.errand.ID == d.Version:
		h.errandDone(s, d.Conflicts)
	case s.phase == committing && s.commit.Version == d.Version:
		h.count(s, d.LastHost)
		s.leaveWindow()
		h.pace.answered(h.env.Now-s.committedAt, len(h.env.View.Nodes))
		h.window.answered(s.committedAt, h.env.Now, h.line.waiting())
		if d.Wanted {
			s.away, s.shared = true, true
		}
		h.acknowledge(s)
	}
}

// acknowledge answers the events that were folded, and then ends the visit or starts it again for the rest.
func (h *Host) acknowledge(s *stay) {
	h.heard(s.shard)
	for i := range s.events[:s.folded] {
		h.answer(&s.events[i], s.events[i].result)
	}
	s.events, s.folded = slices.Delete(s.events, 0, s.folded), 0
	if s.dropErrands(); len(s.events) > 0 {
		s.phase = starting
		h.line.add(place{stay: s})
		return
	}
	h.endVisit(s, s.commit.Flags&wire.Ended == 0 && (!s.away || s.crowded || len(s.state()) >= largeState))
}

func (h *Host) count(s *stay, lastHost cluster.NodeID) {
	stats := &h.env.Stats
	if s.commit.Base == 0 {
		stats.Births++
	} else if lastHost != 0 && lastHost != h.env.Self() {
		stats.Hops++
		stats.HopsFrom[lastHost]++
		if s.direct {
			stats.DirectHops++
		}
	}
	s.direct = false
}
