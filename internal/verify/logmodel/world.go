package logmodel

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/replication"
	"rove.example/rove/internal/verify/search"
)

const tickEvery, maxSteps = 20 * time.Millisecond, search.MaxSteps

type (
	// Command is one line of a script.
	Command = search.Command
	// Counterexample is a run that breaks an invariant.
	Counterexample = search.Counterexample
	nodeSet        = search.Set
)

// World is the machines, the network and the control group.
type World struct {
	// Trace, if set, is told all that happens. Describe then puts a message into words.
	Trace    func(line string)
	Describe func(message []byte) string

	now       time.Duration
	processes []*process // node n is at n-1
	network   []message  // in the order of sending
	view      *cluster.View
	planner   placement.Planner
	shards    []*shard
	chosen    int // has a bit for each shard that commands are about

	lossy              bool // more disks have been bad than the protocol bears
	writes             int
	origins, watermark uint64
}

// shard is one shard's part of the world.
type shard struct {
	*World
	number int
	history
}

func (w *shard) newest() *cluster.Shard { return &w.view.Shards[w.number] }

func (w *shard) seat(id cluster.NodeID) *seat { return w.process(id).seats[w.number] }

func (w *shard) seats() (seats []*seat) {
	for _, p := range w.processes {
		seats = append(seats, p.seats[w.number])
	}
	return seats
}

func (w *shard) tracef(format string, args ...any) {
	if w.number > 0 {
		format += " in shard " + strconv.Itoa(w.number)
	}
	w.World.tracef(format, args...)
}

type message struct {
	from, to cluster.NodeID
	body     []byte
}

func (w *World) everyone() nodeSet { return search.All(len(w.processes)) }

func (w *World) process(id cluster.NodeID) *process { return w.processes[id-1] }

// each lets some processes act, in one iteration each.
func (w *World) each(nodes nodeSet, act func(*process)) {
	for _, p := range w.processes {
		if nodes.Has(p.id) {
			act(p)
			p.iterate()
		}
	}
}

func (w *World) tracef(format string, args ...any) {
	if w.Trace != nil {
		w.Trace(fmt.Sprintf(format, args...))
	}
}

// found makes nodes 1 and 2 the holders of each shard, 3 the witness, and 4 and 5 the spares, as far as there are so many. Node 1 commits one entry in each.
func (w *World) found(nodes, shards int) {
	w.now, w.view, w.chosen = time.Second, &cluster.View{Index: 1}, 1<<shards-1
	var members []cluster.Member
	for i, role := range []cluster.Level{cluster.States, cluster.States, cluster.Keys, cluster.Nothing, cluster.Nothing}[:min(nodes, 5)] {
		members = append(members, cluster.Member{Node: cluster.NodeID(i + 1), Wants: role, Has: role})
	}
	for number := range shards {
		w.view.Shards = append(w.view.Shards, cluster.Shard{Epoch: 1, Members: slices.Clone(members)})
		w.shards = append(w.shards, &shard{w, number, history{watermarks: map[string]uint64{}, proposals: map[slot]string{}}})
	}
	for i := range nodes {
		m := &machine{id: cluster.NodeID(i + 1), pasts: make([]past, shards)}
		w.view.Nodes, w.processes = append(w.view.Nodes, cluster.Node{ID: m.id, Holds: true}), append(w.processes, w.start(m, image{}))
	}
	trace := w.Trace
	w.Trace = nil
	w.run(w.everyone(), maxSteps, true)
	onWrite(false)(w, Command{}, w.everyone())
	w.run(w.everyone(), maxSteps, true)
	w.each(w.everyone(), backUp)
	w.Trace = trace
	w.tracef("view: %s", w.showPlacements())
}

// leader returns the process that leads in the latest ballot, or nil.
func (w *shard) leader() (leader *seat) {
	for _, p := range w.seats() {
		if p.is(replication.Leading) && (leader == nil || p.group.Ballot().After(leader.group.Ballot())) {
			leader = p
		}
	}
	return leader
}

func (p *seat) write(padding int, deferrable bool) {
	w := p.world
	if !p.is(replication.Leading) {
		return
	}
	w.writes++
	name := "w" + strconv.Itoa(w.writes)
	w.watermarks[name] = p.node.Watermark()
	p.hold(name, true)
	p.group.Propose(append([]byte(name), bytes.Repeat([]byte{'.'}, padding)...), deferrable)
	w.proposals[slot{p.group.Ballot(), int(p.group.End())}] = name
	p.deferred = p.deferred || deferrable
}

func (w *World) deliver(m message) {
	p, parts := w.process(m.to), replication.Split(m.body)
	if w.Trace != nil {
		w.tracef("%d>%d %s", m.from, m.to, w.Describe(m.body))
	}
	for parts.Next() {
		if p.view == nil || parts.Ballot.Epoch > p.view.Shards[parts.Shard].Epoch {
			p.learn()
		}
	}
	if err := p.node.Receive(m.from, m.body); err != nil {
		panic(fmt.Sprintf("node %d cannot read a message from %d: %v", m.to, m.from, err))
	}
	p.iterate()
}

// take removes the messages that match from the network.
func (w *World) take(match func(message) bool) (taken []message) {
	w.network = slices.DeleteFunc(w.network, func(m message) bool {
		if match(m) {
			taken = append(taken, m)
			return true
		}
		return false
	})
	return taken
}

// run takes steps among some nodes, until there is nothing to do. What they send to others stays in the network.
func (w *World) run(among nodeSet, steps int, withControl bool) {
	for steps > 0 && w.step(among, withControl) {
		steps--
	}
}

// step does the first of these that is possible: deliver every message between the nodes, let the time pass until
// one finds an answer late, give them the newest view, and have them copy tables and report.
func (w *World) step(among nodeSet, withControl bool) bool {
	wave := w.take(func(m message) bool { return among.Has(m.from) && among.Has(m.to) })
	for _, m := range wave {
		w.deliver(m)
	}
	return len(wave) > 0 || w.awaitDue(among, replication.Never) || withControl && (w.spreadView(among) || w.report(among))
}

// awaitDue moves the clock to the first time before a limit at which one of some nodes has something to do.
func (w *World) awaitDue(among nodeSet, limit time.Duration) bool {
	due := limit
	for _, p := range w.processes {
		if among.Has(p.id) {
			due = min(due, p.node.Due())
		}
	}
	if due == limit {
		return false
	}
	w.now = max(w.now+time.Microsecond, due)
	w.each(among, func(*process) {})
	return true
}

// wait lets time pass. Only some nodes run meanwhile, and no message arrives.
func (w *World) wait(among nodeSet, milliseconds int) {
	for end := w.now + time.Duration(milliseconds)*time.Millisecond; w.now < end; {
		next := min(end, w.now+tickEvery)
		if !w.awaitDue(among, next) {
			w.now = next
			w.each(among, func(p *process) { p.node.Tick() })
		}
	}
}

func (w *World) spreadView(among nodeSet) (news bool) {
	for _, p := range w.processes {
		if among.Has(p.id) && p.view != w.view {
			p.learn()
			news = true
		}
	}
	return news
}

func (w *World) report(among nodeSet) (news bool) {
	var reports []cluster.Report
	for _, p := range w.processes {
		for _, s := range p.seats {
			if among.Has(p.id) {
				news = s.copyTables(among) || news
				reports = slices.Concat(reports, s.reports(), s.lossReports(among))
			}
		}
	}
	if len(reports) == 0 {
		return news
	}
	return w.plan(false, func(v *cluster.View) {
		for _, r := range reports {
			placement.Apply(v, r, w.now)
		}
	}) || news
}

// plan has the control group agree on the next view, and reports whether a shard's placement has changed.
func (w *World) plan(rebalance bool, edit func(*cluster.View)) bool {
	was := w.showPlacements()
	next := *w.view
	next.Index, next.Nodes, next.Shards = next.Index+1, slices.Clone(next.Nodes), slices.Clone(next.Shards)
	edit(&next)
	w.planner.Plan(&next, w.now, rebalance)
	w.view = &next
	is := w.showPlacements()
	if is != was {
		w.tracef("view: %s", is)
	}
	return is != was
}

func (w *World) changeView(nodes nodeSet, state cluster.NodeState) {
	w.plan(false, func(v *cluster.View) { setState(v, nodes, state) })
}

func setState(v *cluster.View, nodes nodeSet, state cluster.NodeState) {
	for i := range v.Nodes {
		if nodes.Has(v.Nodes[i].ID) {
			v.Nodes[i].State = state
		}
	}
}

// restart cuts the power of some machines, and starts a process on each. Messages to and from the old ones may still arrive.
// The control group can tell that the disks of those in replaced are not the ones that they had.
func (w *World) restart(nodes, replaced nodeSet, from func(*process) image) {
	w.plan(false, func(v *cluster.View) {
		setState(v, nodes, cluster.Up)
		placement.Restarted(v, nodes.Has)
		for _, n := range v.Nodes {
			if replaced.Has(n.ID) {
				placement.Replaced(v, n.ID, false)
			}
		}
	})
	for i, old := range w.processes {
		if !nodes.Has(old.id) {
			continue
		}
		if from != nil {
			old.damaged = true
			w.processes[i] = w.start(old.machine, from(old))
		} else {
			w.processes[i] = w.start(old.machine, old.disk.durable)
			for shard, s := range old.seats {
				was, is := s.syncedAt, w.processes[i].seats[shard].position()
				check(is.Compare(was) == 0 || s.deferred, replayInvariant, "node %d had synced %d@%v, and restarts with %d@%v", old.id, was.End, was.Last, is.End, is.Last)
			}
		}
		w.processes[i].learn()
	}
}

// releaseAt keeps deferrable entries back for a while.
func (w *World) releaseAt(deferrable bool) time.Duration {
	if deferrable {
		return w.now + 30*time.Millisecond
	}
	return 0
}
