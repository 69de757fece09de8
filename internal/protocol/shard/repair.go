package shard

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

const (
	firstFetchKeys, fetchKeys = 64, 512
	maxFetchBytes             = 4 << 20
	fetchResend               = 500 * time.Millisecond
	// fetchGrace puts off giving up while states are still arriving.
	fetchGrace = 2 * time.Second
	// answerTimeout is how long a working donor may be silent once the pending timeout has
	// passed. It leaves time for the marks, which are promised within 15 s.
	answerTimeout = 10 * time.Second
	// holderStays is how long an idle holder must lead to count as back.
	holderStays = time.Second
)

// repair is a witness that has become the home because both holders are gone. It
// knows every monitor's version, and asks all members, itself and former ones too, for those
// states. The shard waits until none is missing, or until the pending timeout has
// passed and no donor is hopeful; the states that are missing then are lost.
type repair struct {
	set    *Set
	seat   *seat
	ballot replication.Ballot
	end    replication.Position // of the log
	began  time.Duration
	giveUp time.Duration
	donors []*donor
	survey survey
	first  firstStretch
	late   bool // it is among the chores' surveys
}

// outage keeps a repair's deadline while a holder that has returned leads. One that fails again before
// it has done any good, as a damaged table makes it, would otherwise put the marks off each time.
type outage struct {
	giveUp   time.Duration // 0 if there is none
	ledSince time.Duration
	after    uint64 // the holder's entries follow this one
}

// suspendRepair ends the seat's repair, if it has one.
func (st *seat) suspendRepair() {
	if st.repair != nil {
		st.outage, st.repair = outage{st.repair.giveUp, st.set.env.Now, st.repair.end.End}, nil
	}
}

// reviewOutage ends it once both holders are back, or one has stayed. So does any commit of a state, or part of a copy.
func (st *seat) reviewOutage() {
	holders := 0
	for _, m := range st.placement.Members {
		if m.Has == cluster.States && m.Trusted() {
			holders++
		}
	}
	if holders >= 2 || st.set.env.Now-st.outage.ledSince >= holderStays {
		st.outage = outage{}
	}
}

// survey uses the wait to list the monitors that would be owed a verdict.
type survey struct {
	owed     replica.Headers
	cursor   unfinishedCursor
	done     bool
	startsAt time.Duration
}

// newRepair goes on with the last one's wait, and with its survey unless the log has changed since.
func newRepair(st *seat, last *repair) *repair {
	s := st.set
	p := &repair{set: s, seat: st, ballot: st.log.Ballot(), end: st.log.Position(), began: s.env.Now}
	timeout := max(0, s.env.Pending-st.log.Awaited()) // the holders were missing during that wait too
	p.giveUp, st.outage = cmp.Or(st.outage.giveUp, s.env.Now+timeout), outage{}
	switch {
	case last == nil:
	case last.ballot == p.ballot:
		return last
	case last.end.Compare(p.end) == 0:
		p.giveUp, p.survey, p.first = last.giveUp, last.survey, last.first
	default:
		p.giveUp = last.giveUp
	}
	if st.placement.LossAccepted {
		p.giveUp = min(p.giveUp, s.env.Now+fetchGrace)
	}
	for _, node := range append(st.others(), s.env.Self()) { // its own log may have been a commit's second copy
		p.donors = append(p.donors, &donor{repair: p, node: node})
	}
	return p
}

func (p *repair) tick() {
	env, heardAt := p.set.env, p.began // its election was heard
	for _, d := range p.donors {
		n := env.View.Node(d.node)
		d.away = !n.Working()
		if !d.away && n.Incarnation != d.incarnation { // it may have another disk
			d.incarnation, d.fruitless, d.spent = n.Incarnation, false, false
			d.partial = d.partial || d.midway() && env.Now < p.giveUp
		}
		q := p.set.fetchQueue(d.node)
		if d.node != env.Self() {
			heardAt = max(heardAt, q.answeredAt)
		}
		if !d.away {
			q.workingAt = env.Now
		}
	}
	if env.Now-heardAt > fetchGrace {
		// A node that hears nobody could publish nothing, and whoever it hears next may have the states.
		p.giveUp = max(p.giveUp, env.Now+fetchGrace)
	}
	if env.Now >= p.giveUp && !slices.ContainsFunc(p.donors, (*donor).hopeful) {
		p.writeOff()
		return
	}
	p.surveyFurther()
	if c := &p.set.chores; !p.survey.done && !p.late {
		c.surveys, p.late = append(c.surveys, p), true
	}
	p.set.chores.surveyBudget = p.set.arrears(sweepPerTick)
	own := p.set.fetchQueue(env.Self())
	own.ownTurnEnds = env.Wall().Add(ownTurn)
	own.advance()
	for _, d := range p.donors {
		if env.Now >= d.askAt && !d.away {
			q := p.set.fetchQueue(d.node)
			q.join(d)
			q.advance()
		}
	}
}

// over reports whether the repair has ended, or a new epoch has replaced it.
func (p *repair) over() bool { return p.seat.repair != p }

// surveyFurther reports whether it got on.
func (p *repair) surveyFurther() bool {
	r, v := &p.seat.replica, &p.survey
	if v.done || p.set.indexBudget <= 0 || p.set.env.Now < v.startsAt {
		return false
	}
	v.done = !p.set.walkUnfinished(r, &v.cursor, func(key string, rec *replica.Record) {
		if isOwed(rec) && !r.InTail(replica.HashKey(key)) {
			v.owed.Push(key, &rec.Header)
		}
	})
	return true
}

// heardStates handles a donor's answer. It may be from an earlier epoch: where nodes stall, epochs can end sooner than answers come.
func (st *seat) heardStates(from cluster.NodeID, r *codec.Reader) {
	var m peerproto.States
	m.Read(r)
	if r.Err() == nil && st.repair != nil && !st.changed && st.log.State() == replication.Elected {
		st.repair.heard(from, &m)
	}
}

// take stores the states of an answer. A version names one commit, so it does not matter which question it answers.
func (p *repair) take(from cluster.NodeID, m *peerproto.States) {
	if !p.seat.replica.Fill(m.Items) {
		return
	}
	env := p.set.env
	p.giveUp, p.set.fetchQueue(from).awaitedUntil = max(p.giveUp, env.Now+fetchGrace), env.Now+env.Pending
	p.survey, p.first = survey{startsAt: env.Now + fetchGrace}, firstStretch{}
	for _, d := range p.donors { // any of them may be the one to find that nothing is missing
		d.again, d.fruitless, d.spent = true, false, d.spent && d.node != from
	}
}

func (p *repair) heard(from cluster.NodeID, m *peerproto.States) {
	env, q := p.set.env, p.set.fetchQueue(from)
	q.answeredAt = env.Now
	inventory, hasInventory := m.TakeInventory()
	p.take(from, m)
	if i := slices.IndexFunc(p.donors, func(d *donor) bool { return d.node == from }); i >= 0 {
		p.donors[i].heard(m, inventory, hasInventory)
		if from != env.Self() || env.Wall().Before(q.ownTurnEnds) {
			q.advance()
		}
	}
}

// stillNeeds reports whether an answer left out a state that matters. It lists, in the order of the question, the states that its
// donor has or knows to be lost. A version that the tail replaces doesn't matter, and the holders may have dropped it.
func (p *repair) stillNeeds(asked, answered []peerproto.State) bool {
	for _, s := range asked {
		if len(answered) > 0 && answered[0].Version == s.Version && answered[0].Key == s.Key { // equal pieces share a version
			answered = answered[1:]
		} else if rec := p.seat.replica.Latest(s.Key); rec.Version == s.Version && len(rec.State) == 0 {
			return true
		}
	}
	return false
}

// writeOff gives the missing states up.
func (p *repair) writeOff() {
	env, r := p.set.env, &p.seat.replica
	env.Log.Error("both holders of a shard are gone: its monitors without a state become inconclusive", "shard", p.seat.Shard)
	listed := map[string]bool{} // a version that was logged again is in the tail twice
	for _, s := range r.MissingInTail() {
		if rec := r.Latest(s.Key); rec.Version == s.Version && isOwed(&rec) && !listed[s.Key] {
			listed[s.Key] = true
			p.survey.owed.Push(s.Key, &rec.Header)
		}
	}
	p.seat.owed, p.seat.owedAt = p.survey.owed, p.end
	p.seat.suspendRepair() // a holder may be back before any mark is committed
	p.finish()
}

// finish makes this member a holder, which it then reports. It leads at once if the view has it as one, and otherwise in the next epoch.
func (p *repair) finish() {
	p.seat.repair, p.seat.reportAt = nil, 0
	p.seat.markChanged()
	p.seat.replica.Assume(p.set.env.NewVersion())
}
