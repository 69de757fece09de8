package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/wire"
)

const (
	fetchKeys     = 512
	maxFetchBytes = 4 << 20
	fetchResend   = 500 * time.Millisecond
	// fetchGrace puts off giving up while states are still arriving.
	fetchGrace = 2 * time.Second
)

// repair is a witness that has become the home because both holders are gone. It
// knows every monitor's version, and asks all who ever held the shard for those
// states. The shard waits until none is missing, or until the pending timeout has
// passed and no donor is hopeful; the states that are missing then are lost.
type repair struct {
	set    *Set
	seat   *seat
	giveUp time.Duration
	donors []*donor
	// heardAt is when a donor last answered.
	heardAt time.Duration

	// The wait is used to find the monitors that may be owed a verdict.
	owed         []string
	surveyCursor string
	surveyed     bool
}

// donor is one pass through the missing states, with one node that may have them.
type donor struct {
	repair       *repair
	node         cluster.NodeID
	serial       uint64
	asked        []wire.State
	cursor, next string
	askAt        time.Duration
	lacked       bool // it has lacked a state in this pass
	brought      bool // it has brought one in this pass
	waiting      bool // for its turn in the node's fetchQueue
	fruitless    bool // its last whole pass brought none, nor has it since
	away         bool // its node is not working
}

// hopeful reports whether the donor may yet bring states, however slow it is. One that
// has come back with states and gone again gets a whole pending timeout anew.
func (d *donor) hopeful() bool {
	env, q := d.repair.set.env, d.repair.set.fetchQueue(d.node)
	if d.away {
		return !d.fruitless && env.Now < q.awaitedUntil
	}
	return !d.fruitless && !q.silent(env)
}

func newRepair(s *Set, st *seat, last *repair) *repair {
	p := &repair{set: s, seat: st, giveUp: s.env.Now + s.env.Pending}
	if last != nil {
		p.giveUp = last.giveUp
	}
	for _, node := range s.others(st) {
		p.donors = append(p.donors, &donor{repair: p, node: node})
	}
	return p
}

func (p *repair) tick() {
	env := p.set.env
	for _, d := range p.donors {
		if away := !env.View.Node(d.node).Working(); away != d.away {
			d.away, d.fruitless = away, d.fruitless && away // it may come back with another disk
		}
	}
	if env.Now-p.heardAt > fetchGrace || slices.ContainsFunc(p.donors, (*donor).hopeful) {
		// A node that hears nobody could publish nothing, and whoever it hears next may have the states.
		p.giveUp = max(p.giveUp, env.Now+fetchGrace)
	}
	if env.Now >= p.giveUp {
		p.writeOff()
		return
	}
	p.survey()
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

// survey looks a little further for monitors that are unfinished.
func (p *repair) survey() {
	r, budget := &p.seat.replica, &p.set.indexBudget
	if p.surveyed || *budget <= 0 {
		return
	}
	for key, standing := range r.Standings(p.surveyCursor) {
		if *budget--; *budget < overdraft {
			p.surveyCursor = own(key)
			return
		}
		if standing != replica.Finished && !r.InTail(replica.HashKey(key)) {
			p.owed = append(p.owed, own(key))
		}
	}
	p.surveyed, *budget = true, *budget-indexOverhead
}

// ask sends the next stretch of the pass. The last one includes the tail.
// An unanswered question is repeated as it was, so that a late answer counts.
func (p *repair) ask(d *donor) {
	env, r := p.set.env, &p.seat.replica
	if d.serial == 0 {
		if d.asked, d.next = r.Missing(d.cursor, fetchKeys); d.next == "" {
			d.asked = append(d.asked, r.MissingInTail()...)
		}
		d.serial = env.NewVersion()
	}
	d.askAt = env.Now + fetchResend
	p.set.fetchQueue(d.node).noteQuestion(env)
	question := wire.States{Serial: d.serial, Items: d.asked}
	env.Out.Send(d.node, question.Append(nil, p.seat.Route, wire.KindFetch))
}

func (p *repair) heard(from cluster.NodeID, m *wire.States, message []byte) {
	i := slices.IndexFunc(p.donors, func(d *donor) bool { return d.node == from && d.serial == m.Serial })
	if i < 0 {
		return
	}
	d, env, q := p.donors[i], p.set.env, p.set.fetchQueue(from)
	p.heardAt, q.unanswered, q.askedAt = env.Now, 0, 0
	if slices.ContainsFunc(m.Items, func(s wire.State) bool { return len(s.State) > 0 }) {
		p.set.disk.Journal(message)
		p.seat.replica.Fill(m.Items)
		p.giveUp, q.awaitedUntil = max(p.giveUp, env.Now+fetchGrace), env.Now+env.Pending
		d.brought, d.fruitless = true, false
	}
	d.lacked = d.lacked || p.stillNeeds(d.asked, m.Items)
	defer q.advance()
	switch d.cursor, d.serial = d.next, 0; {
	case d.next != "":
		q.join(d)
	case d.lacked:
		d.fruitless, d.askAt = !d.brought, env.Now+fetchResend
		d.lacked, d.brought = false, false
	default:
		p.finish()
	}
}

// stillNeeds reports whether an answer left out a state that matters. It lists, in the order of the question, the states that its
// donor has or knows to be lost. A version that the tail replaces doesn't matter, and the holders may have dropped it.
func (p *repair) stillNeeds(asked, answered []wire.State) bool {
	for _, s := range asked {
		if len(answered) > 0 && answered[0].Version == s.Version {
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
	for _, s := range r.MissingInTail() {
		if rec := r.Latest(s.Key); rec.Standing() != replica.Finished {
			p.owed = append(p.owed, own(s.Key))
		}
	}
	if p.finish(); p.seat.home == nil {
		return
	}
	// A holder that returns lacks this entry, so it is copied anew, and keeps no state that its peer has not.
	p.seat.home.propose(&replica.Entry{Op: replica.Barrier})
	for _, key := range p.owed {
		p.seat.home.scheduleAt(key, env.Now)
	}
}

func (p *repair) finish() {
	p.seat.repair = nil
	p.set.assume(p.seat, 0)
	p.set.becomeHome(p.seat, nil)
}
