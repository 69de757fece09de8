package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// ledger records which disks have held each state and each verdict durably, for checking answers. A disk that is
// lost stays in it, since an answer that counted on that disk may still be on its way. See also deletions.go.
type ledger struct {
	world    *World
	states   map[string][]*storedState // by the name of a monitor or a piece, oldest first
	verdicts map[verdict.Verdict]*storedVerdict
	readings map[reading]verdict.Verdict // see readings.go
	// pairAt is when a node last worked under a view in which at most two machines could store anything.
	// It is moved up to leaveAt, when one of three was last told to leave, if a shard's past shows that this took effect.
	pairAt, leaveAt time.Duration
	shown           *cluster.View // the last that was checked
	joins           joins
	// resetAt is, by shard, when a node last worked under a view in which it had one copy after a reset.
	resetAt map[int]time.Duration

	disks     []*shadow                // each once, also if it is lost
	latest    map[string]commit        // by the name of a monitor or a piece; it has no version once that has expired
	purged    map[int]uint64           // by shard, the index of the newest verdicts that expired
	loggedAt  map[commit]time.Duration // when verdicts first reached a disk, by place
	published map[commit]commit        // the verdicts that some disk has applied, by place
}

// storedState is one version of a monitor or a piece, and the disks that could each rebuild it alone.
type storedState struct {
	replica.Record
	disks []*shadow
}

func (s *storedState) onTwoMachines() bool {
	return slices.ContainsFunc(s.disks, func(d *shadow) bool { return d.node != s.disks[0].node })
}

type storedVerdict struct {
	since     time.Duration
	machines  []*Node
	published bool
}

// WatchDisks checks every later acknowledgement, verdict and deletion against what the disks have synced.
func (w *World) WatchDisks() {
	if w.ledger != nil {
		return
	}
	w.ledger = &ledger{
		world: w, states: map[string][]*storedState{}, verdicts: map[verdict.Verdict]*storedVerdict{}, resetAt: map[int]time.Duration{},
		readings: map[reading]verdict.Verdict{},
		latest:   map[string]commit{}, purged: map[int]uint64{}, loggedAt: map[commit]time.Duration{}, published: map[commit]commit{},
	}
	for _, n := range w.Nodes {
		if n.Core != nil {
			n.startShadow()
		}
	}
}

func with[T comparable](set []T, item T) []T {
	if slices.Contains(set, item) {
		return set
	}
	return append(set, item)
}

func (l *ledger) state(name string, version uint64) *storedState {
	for _, s := range slices.Backward(l.states[name]) {
		if s.Version == version {
			return s
		}
	}
	return nil
}

func (l *ledger) enterState(disk *shadow, name string, rec replica.Record) {
	if len(rec.State) == 0 {
		return
	}
	s := l.state(name, rec.Version)
	if s == nil {
		s, name = &storedState{Record: replica.Record{Header: rec.Header, State: bytes.Clone(rec.State)}}, strings.Clone(name)
		l.states[name] = append(l.states[name], s)
	}
	if !bytes.Equal(s.State, rec.State) {
		l.world.Failf("%s has another state for version %x of %.40q than an earlier disk had", disk.node.Name, rec.Version, name)
	}
	s.disks = with(s.disks, disk)
}

func (l *ledger) enterVerdicts(machine *Node, name string, encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	for v := range peerproto.Verdicts(strings.Clone(name), bytes.Clone(encoded)) {
		if v = v.Bare(); l.verdicts[v] == nil {
			l.verdicts[v] = &storedVerdict{since: l.world.Now}
		}
		stored := l.verdicts[v]
		stored.machines = with(stored.machines, machine)
	}
}

// enterRetraction notes that a machine has a shard's Retract entry. With that, it has what becomes of each pass that it has.
func (l *ledger) enterRetraction(machine *Node, shard int) {
	for v, stored := range maps.Clone(l.verdicts) {
		if next := replica.Retracted(v); next != v && l.world.ShardOf(v.Key) == shard && slices.Contains(stored.machines, machine) {
			if l.verdicts[next] == nil {
				l.verdicts[next] = &storedVerdict{since: stored.since}
			}
			l.verdicts[next].machines = with(l.verdicts[next].machines, machine)
		}
	}
}

// isPair reports whether a view has at most two machines that can store anything, besides one that is named.
func isPair(view *cluster.View, besides string) bool {
	up := 0
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Holds && n.State == cluster.Up && n.Name != besides {
			up++
		}
	}
	return up < cluster.FullQuorum
}

// noteView is due before each input of a node, and as its iteration ends.
func (l *ledger) noteView(view *cluster.View) {
	l.joins.note(view, l.world.Now)
	l.checkShowsPairs(view)
	if isPair(view, "") {
		l.pairAt = l.world.Now
	}
	for i := range view.Shards {
		for _, past := range view.Shards[i].Past {
			if len(past.Acceptors) < cluster.FullQuorum {
				l.pairAt = max(l.pairAt, l.leaveAt)
			}
		}
		if view.Shards[i].OneCopy {
			l.resetAt[i] = l.world.Now
		}
	}
}

// checkAcknowledged requires that two machines could each rebuild, from their own disk, a whole state that has the event.
func (l *ledger) checkAcknowledged(e *event.Event, view *cluster.View) {
	name := string(cluster.AppendKey(nil, e.Entity, e.Key))
	var machines []*Node
	for _, s := range slices.Backward(l.states[name]) {
		for _, disk := range l.disksWith(e, name, s, view) {
			machines = with(machines, disk.node)
		}
		if len(machines) >= 2 {
			return
		}
	}
	l.world.Failf("%.40s %.40v was acknowledged when %d machines could rebuild its state", e.Key, e.ID, len(machines))
}

// disksWith returns the disks that had a state and all its pieces, if that state has the event.
func (l *ledger) disksWith(e *event.Event, name string, s *storedState, view *cluster.View) []*shadow {
	if rulebook.Latest(s.Rules) > uint64(len(view.Rules)) { // a restore has taken them away
		return nil
	}
	var m monitor.Monitor
	text, _ := view.RulesText(s.Rules) // no text compiles to no rules
	rules, err := compileRules(text)
	if err != nil || m.Load(rules.Entity(e.Entity), e.Key, s.State) != nil {
		return nil
	}
	disks, keys := slices.Clone(s.disks), replica.PiecesOf(name)
	for wanted := m.Wanted(); len(wanted) > 0; wanted = m.Wanted() {
		for _, id := range wanted {
			piece := l.state(keys.Key(id.Number), id.Hash)
			if piece == nil {
				return nil
			}
			m.PieceCache().Put(id.Number, piece.State)
			disks = slices.DeleteFunc(disks, func(d *shadow) bool { return !slices.Contains(piece.disks, d) })
		}
	}
	// The digests of old events are no part of what a monitor needs to go on, so any two machines may have them.
	m.PieceCache().Read = func(id piece.ID) []byte {
		if piece := l.state(keys.Key(id.Number), id.Hash); piece != nil && piece.onTwoMachines() {
			return piece.State
		}
		return nil
	}
	m.Consult(func(key monitor.RowKey) (row []byte, known bool) { // as may its rows
		for _, stored := range slices.Backward(l.states[keys.RowPrefix()+string(key[:])]) {
			if stored.onTwoMachines() {
				row, _ = stored.Row()
				break
			}
		}
		return row, true
	})
	if m.Fold(e, 0, l.world.Pending) != monitor.Repeat {
		return nil
	}
	return disks
}

// checkPublished requires that three machines have synced a verdict, or two if no more have been up at some time since the first did.
func (l *ledger) checkPublished(v verdict.Verdict) {
	stored, want := l.verdicts[v], cluster.FullQuorum
	if stored == nil {
		stored = &storedVerdict{since: l.world.Now}
	}
	switch {
	case stored.since <= l.resetAt[l.world.ShardOf(v.Key)]: // after a loss that an operator has accepted, a shard goes on from all that is on its best disk
		want = cluster.MinQuorum
	case l.pairAt >= stored.since:
		want = cluster.MinQuorum
		if len(stored.machines) == want && !stored.published {
			l.checkPair(v, stored)
		}
	}
	if stored.published = true; len(stored.machines) < want {
		l.world.Failf("a verdict was published when %d machines had it: %.200v", len(stored.machines), v)
	}
}
