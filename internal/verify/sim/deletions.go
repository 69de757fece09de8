package sim

import (
	"maps"
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// The ledger checks each trim, clear and drop against what the disks hold at that moment. A disk that a fault has
// taken counts with what it held then, so only what the nodes delete of their own accord can break the check.

// commit is a version of a monitor or a piece, or a batch of verdicts, at its place in a shard's log.
type commit struct {
	shard   int
	index   uint64
	key     string
	version uint64
}

// place leaves only the shard and the index.
func (c commit) place() commit { return commit{shard: c.shard, index: c.index} }

// rebuild returns the state that a state recovery would get from this disk.
func (s *shadowShard) rebuild(key string, version uint64) []byte {
	for _, found := range s.Find([]peerproto.State{{Key: key, Version: version}}, 0) {
		return found.State
	}
	return nil
}

// noteApplied keeps each key's latest commit, and requires that applying an entry hides no state from a recovery.
func (s *shadowShard) noteApplied(index uint64, encoded []byte) {
	l, e := s.shadow.node.world.ledger, replica.Decode(encoded)
	c := commit{s.number, index, strings.Clone(e.Key), e.Version()}
	if (e.Op == replica.Write || e.Op == replica.Expire) && index > l.latest[c.key].index {
		if e.Op == replica.Expire {
			c.version = 0
			for keys, number := replica.PiecesOf(c.key), 0; number < e.Keep; number++ {
				l.latest[strings.Clone(keys.Key(number))] = c.place()
			}
		}
		l.latest[c.key] = c
	}
	if e.Op == replica.Expire || e.Op == replica.ShedBatches { // the first to apply it may keep no verdicts
		l.purged[s.number] = max(l.purged[s.number], s.Purged)
	}
	for key := range e.RowsShed() {
		if index > l.latest[key].index {
			l.latest[key] = c.place()
		}
	}
	if len(e.Verdicts) > 0 {
		l.published[c.place()] = c
	}
	if e.Op == replica.Write && e.Keep == 0 && len(e.Data) > 0 && s.Has < cluster.States && len(s.rebuild(c.key, c.version)) == 0 {
		l.world.Failf("%s has logged a whole state of %.40q, which a recovery would not find", s.shadow.node.Name, c.key)
	}
}

// checkTrimmed is due after each record.
func (s *shadowShard) checkTrimmed() {
	base := s.Log.Base()
	gone := func(list []commit) int {
		n, _ := slices.BinarySearchFunc(list, base+1, func(c commit, index uint64) int { return int(int64(c.index - index)) })
		return n
	}
	states, verdicts := gone(s.states), gone(s.verdicts)
	s.checkDeleted("trimmed", s.states[:states], s.verdicts[:verdicts])
	s.states, s.verdicts = s.states[states:], s.verdicts[verdicts:]
}

// deleting checks what a change takes from the tables.
func (s *shadowShard) deleting(change func()) {
	var states, verdicts []commit
	for name, rec := range s.Records("") {
		if len(rec.State) > 0 && rec.Version == s.shadow.node.world.ledger.latest[name].version {
			states = append(states, commit{shard: s.number, key: strings.Clone(name), version: rec.Version})
		}
	}
	for b := range s.Batches(0) {
		verdicts = append(verdicts, commit{shard: s.number, index: b.Index, key: strings.Clone(b.Key)})
	}
	change()
	s.checkDeleted("cleared", states, verdicts)
}

func (s *shadowShard) checkDeleted(how string, states, verdicts []commit) {
	w := s.shadow.node.world
	if !s.shadow.loaded || len(states)+len(verdicts) == 0 || w.ledger.acceptsLoss(s.number) {
		return
	}
	l := w.ledger
	for _, c := range states {
		if latest := l.latest[c.key]; latest.version > givenUp && !l.hasCopies(latest, cluster.States, 2) {
			w.Failf("%s has %s a state of %.40q, and under two disks have the latest", s.shadow.node.Name, how, c.key)
		}
	}
	for _, c := range verdicts {
		want := cluster.FullQuorum
		if l.pairAt >= l.loggedAt[c.place()] && s.hasVerdicts(c) { // even then, no disk may lose its own
			want = cluster.MinQuorum
		}
		published := l.published[c.place()]
		committed := published.key == c.key && (c.version == 0 || published == c)
		if committed && c.index > l.purged[s.number] && !l.hasCopies(c, cluster.Keys, want) {
			w.Failf("%s has %s a verdict of %.40q, and under %d disks have it", s.shadow.node.Name, how, c.key, want)
		}
	}
}

func (s *shadowShard) hasVerdicts(c commit) bool {
	return len(s.Batch(c.index).Verdicts) > 0 || s.Log.Base() < c.index && c.index <= s.End() ||
		slices.ContainsFunc(s.shadow.disk.Asides(s.number), func(a *replica.Aside) bool { return len(a.Batch(c.index).Verdicts) > 0 })
}

// checkAsides follows a checkpoint, which makes the deletion of tables that were aside last.
func (n *Node) checkAsides() {
	l := n.world.ledger
	if l == nil {
		return
	}
	s, live := l.disks[slices.IndexFunc(l.disks, func(s *shadow) bool { return s.of == n.disk })], replica.Disk{Disk: n.disk}
	for _, number := range slices.Sorted(maps.Keys(s.shards)) {
		for len(s.disk.Asides(number)) > len(live.Asides(number)) {
			oldest := s.disk.Aside(number)
			var verdicts []commit
			for monitors, _ := oldest.Monitors("", math.MaxInt); !monitors.Empty(); {
				key, rec := monitors.Pop()
				for index := rec.LastVerdict; index != 0; index = oldest.Batch(index).Previous {
					verdicts = append(verdicts, commit{shard: number, index: index, key: strings.Clone(key)})
				}
			}
			oldest.Delete()
			s.shards[number].checkDeleted("deleted the older copy of", nil, verdicts)
		}
	}
}

// acceptsLoss reports whether a shard has gone on from one disk, on an operator's word.
func (l *ledger) acceptsLoss(shard int) bool {
	view := l.world.View()
	return view != nil && (view.Shards[shard].Resets > 0 || view.Shards[shard].Mode == cluster.Force)
}

// hasCopies reports whether so many disks have a commit's state, or its verdicts. So has a
// whole keeper that is behind, for as long as another disk keeps the entries that it lacks.
func (l *ledger) hasCopies(c commit, level cluster.Level, want int) bool {
	for _, disk := range l.disks {
		s := disk.shards[c.shard]
		keepsRest := func(other *shadow) bool {
			o := other.shards[c.shard]
			return o != nil && !other.lost && o.Log.Base() <= s.End() && c.index <= o.End()
		}
		switch {
		case s == nil:
		case level == cluster.States && len(s.rebuild(c.key, c.version)) > 0,
			level == cluster.States && s.Has == level && s.Applied() > c.index, // a checkpoint has a later one, or it was given up
			level == cluster.Keys && s.hasVerdicts(c),
			s.Has >= level && s.Applied() < c.index && slices.ContainsFunc(l.disks, keepsRest):
			want--
		}
		if want == 0 {
			return true
		}
	}
	return false
}

// noteGivenUp follows the end of a state recovery. Nobody owes a copy of what that did not find.
func (s *shadowShard) noteGivenUp() {
	l := s.shadow.node.world.ledger
	for key, c := range l.latest {
		if c.shard == s.number && len(s.Latest(key).State) == 0 {
			c.version = givenUp
			l.latest[key] = c
		}
	}
}

// givenUp stands for the version of a state that is lost.
const givenUp = 1
