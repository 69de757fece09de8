package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// maxOpen is how many different questions of one shard a node may owe an answer to.
const maxOpen = 16

// donor is a node that may have a repair's missing states. It is asked for them in passes.
type donor struct {
	repair      *repair
	node        cluster.NodeID
	incarnation uint64
	pass
	askAt     time.Duration
	busy      bool // it has not answered the question that was sent last
	waiting   bool // for its turn in the node's fetchQueue
	again     bool // states came during this pass, so the next may find that none is missing
	spent     bool // its process has sent all that it has
	fruitless bool // no state came, from anybody, during its last pass
	away      bool // its node is not working
}

// pass goes once through the missing states.
type pass struct {
	open   []peerproto.States // the unanswered questions, in the order in which they were last sent
	cursor string
	steps  int // how many questions have moved the cursor
	// A narrowed pass has one question left, about the few keys of which the donor may have a state.
	narrowed bool
	few      []peerproto.State
	listed   bool // every question has been sent
	idle     bool // the one question is empty, and only shows whether this node is heard
	lacked   bool // an answer has lacked a state
	partial  bool // an answer was cut short, or came from an earlier process
}

func (p *pass) midway() bool { return !p.idle && (p.cursor != "" || p.listed) }

// hopeful reports whether the donor may yet bring states.
func (d *donor) hopeful() bool {
	now, q := d.repair.set.env.Now, d.repair.set.fetchQueue(d.node)
	within := func(at, length time.Duration) bool { return at != 0 && now < at+length }
	switch {
	case d.fruitless, d.spent:
		return false
	case within(q.answeredAt, answerTimeout), now < q.awaitedUntil:
		return true
	}
	return within(q.workingAt, fetchGrace) && now < d.repair.giveUp+answerTimeout
}

// ask sends one question. A new one goes before a repeat, so a slow donor's pass does not take a round
// trip for each. An unanswered question is repeated as it was, so that a late answer counts.
func (d *donor) ask() {
	env, st := d.repair.set.env, d.repair.seat
	var question peerproto.States
	switch {
	case d.listed || len(d.open) == maxOpen:
		question, d.open = d.open[0], d.open[1:]
	case d.fruitless:
		question.Serial, d.idle, d.listed = env.NewVersion(), true, true
	case d.narrowed:
		question.Serial, question.Items, d.listed = env.NewVersion(), d.few, true
	default:
		question.Serial, d.steps = env.NewVersion(), d.steps+1
		if d.steps == 1 {
			question.Items, d.cursor = d.repair.first.read(&st.replica)
		} else {
			question.Items, d.cursor = st.replica.Missing(d.cursor, fetchKeys)
		}
		if d.listed = d.cursor == ""; d.listed {
			question.Items = append(question.Items, st.replica.MissingInTail()...)
		}
	}
	d.open, d.busy, d.askAt = append(d.open, question), true, env.Now+fetchResend
	env.Out.Send(d.node, question.Append(nil, st.Route, peerproto.KindFetch))
}

// firstStretch is the first question of every pass. It is short, since most donors have next to nothing, and is read once for all of them.
type firstStretch struct {
	known   bool
	applied uint64
	missing []peerproto.State
	next    string
}

func (f *firstStretch) read(r *replica.Replica) (missing []peerproto.State, next string) {
	if !f.known || f.applied != r.Applied() {
		f.known, f.applied = true, r.Applied()
		f.missing, f.next = r.Missing("", firstFetchKeys)
	}
	return slices.Clip(f.missing), f.next
}

// cost is that of the last question of a busy donor.
func (d *donor) cost() int {
	if !d.listed && d.steps > 1 {
		return fetchKeys
	}
	return askOverhead + len(d.open[len(d.open)-1].Items)
}

// heard goes on with the pass after an answer, whose states have been taken.
func (d *donor) heard(m *peerproto.States, inventory []string, hasInventory bool) {
	p := d.repair
	i := slices.IndexFunc(d.open, func(question peerproto.States) bool { return question.Serial == m.Serial })
	if i < 0 {
		return
	}
	asked := d.open[i].Items
	d.busy = d.busy && i < len(d.open)-1
	d.open = slices.Delete(d.open, i, i+1)
	lacks := p.stillNeeds(asked, m.Items)
	d.lacked, d.partial = d.lacked || lacks, d.partial || m.Bytes() > maxFetchBytes
	if lacks && !d.listed && !d.narrowed && d.node == p.set.env.Self() {
		inventory, hasInventory = p.seat.replica.LoggedKeys()
	}
	switch {
	case !lacks || !hasInventory:
	case len(inventory) == 0: // the rest of the pass would bring nothing either
		d.open, d.listed, d.busy = nil, true, false
	case !d.listed && !d.narrowed:
		r := &p.seat.replica
		d.open, d.busy, d.narrowed, d.few = nil, false, true, append(r.MissingAmong(inventory), r.MissingInTail()...)
	}
	switch {
	case d.idle:
		d.pass = pass{}
	case !d.listed, len(d.open) > 0 && !d.busy:
		p.set.fetchQueue(d.node).join(d)
	case len(d.open) > 0:
	case d.lacked:
		// This node's own pass is quick, so it is awaited to see whether the others have left anything missing.
		d.spent, d.fruitless = !d.partial && d.node != p.set.env.Self(), !d.partial && !d.again
		d.pass, d.again, d.askAt = pass{}, false, p.set.env.Now+fetchResend
	default:
		p.finish()
	}
}
