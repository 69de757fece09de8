package logmodel

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
	"rove.example/rove/internal/verify/search"
)

// What is checked.
const (
	agreementInvariant    = "agreement"
	durabilityInvariant   = "durability"
	oneLeaderInvariant    = "one leader for a ballot"
	completenessInvariant = "leader completeness"
	retentionInvariant    = "retention"
	copiesInvariant       = "old copies"
	tablesInvariant       = "whole tables"
	replayInvariant       = "replay"
	watermarkInvariant    = "watermark"
	progressInvariant     = "progress"
)

var check = search.Check

// history is what only an observer of all machines knows.
type history struct {
	commits    []commit
	elections  []election
	watermarks map[string]uint64 // of each entry's leader, when it proposed that
	proposals  map[slot]string   // a leader's first entry has no name
	late       []lateCommit      // committed by answers to a former leader, and perhaps applied by nobody yet
}

// slot is an index in one ballot's log.
type slot struct {
	ballot replication.Ballot
	index  int
}

// lateCommit is what a node has found committed in a ballot that it no longer leads in.
type lateCommit struct {
	slot
	node cluster.NodeID
}

type commit struct {
	name   string
	ballot replication.Ballot // that committed it
}

// election is what the winner of a ballot had.
type election struct {
	node      cluster.NodeID
	ballot    replication.Ballot
	applied   int
	unapplied []string
	watermark uint64
}

func (w *shard) checkApplied(p *seat, index uint64, name string) {
	if w.lossy {
		return
	}
	check(p.level == cluster.Nothing || len(p.entries) == int(index)-1, tablesInvariant,
		"node %d applies entry %d to tables that have %d", p.id, index, len(p.entries))
	if int(index) <= len(w.commits) {
		check(w.commits[index-1].name == name, agreementInvariant, "node %d applies %q at %d, where %q was committed", p.id, name, index, w.commits[index-1].name)
		return
	}
	ballot, inherited := w.committer(p, index, name)
	w.commits = append(w.commits, commit{name, ballot})
	if name != "" {
		w.tracef("%d commits %s at %d", p.id, name, index)
		w.checkDurable(p.placement(), name, inherited)
	}
	for i := range w.elections {
		w.checkInherited(&w.elections[i], int(index), w.commits[index-1])
	}
	w.checkLateCommits()
}

// committer returns the ballot that has committed an entry which a process is the first to apply, and whether an earlier one proposed it.
// Unless the process leads, it must itself have committed that very entry late.
func (w *shard) committer(p *seat, index uint64, name string) (_ replication.Ballot, inherited bool) {
	for _, s := range w.late {
		if s.node == p.id && s.index >= int(index) && s.ballot.Epoch == p.placement().Epoch {
			proposed, own := w.proposals[slot{s.ballot, int(index)}]
			check(!own || proposed == name, agreementInvariant, "node %d applies %q at %d, where %v has committed %q late", p.id, name, index, s.ballot, proposed)
			return s.ballot, !own
		}
	}
	check(p.is(replication.Leading), agreementInvariant, "node %d applies entry %d, which no leader has committed", p.id, index)
	return p.group.Ballot(), index < p.group.First()
}

func (w *shard) checkCommittedLate(s lateCommit) {
	if !w.lossy {
		w.late = append(w.late, s)
		w.checkLateCommits()
	}
}

// checkLateCommits holds what former leaders took for committed against all that has been applied, and against every election.
func (w *shard) checkLateCommits() {
	for _, s := range w.late {
		name := w.proposals[s.slot]
		check(s.index > len(w.commits) || w.commits[s.index-1].name == name, agreementInvariant, "%v has committed %q late, and another entry is applied at %d", s.ballot, name, s.index)
		for i := range w.elections {
			w.checkInherited(&w.elections[i], s.index, commit{name, s.ballot})
		}
	}
}

// checkDurable asks for no whole copy of an inherited entry. No host is answered for one until package shard has seen to that.
func (w *shard) checkDurable(s *cluster.Shard, name string, inherited bool) {
	present, synced, able, copies := 0, 0, 0, 0
	for _, m := range s.Members {
		if m.Away {
			continue
		}
		p := w.seat(m.Node)
		whole := slices.Contains(p.synced, held{name, true})
		has, keepsStates := whole || slices.Contains(p.synced, held{name, false}), m.Wants != cluster.Keys
		present, synced = present+1, synced+count(has)
		able, copies = able+count(keepsStates), copies+count(whole || has && (p.level == cluster.States || inherited && keepsStates))
	}
	check(synced >= min(max(present, 2), 3), durabilityInvariant, "%s is committed on %d of %d disks", name, synced, present)
	check(copies >= 2 || able < 2, durabilityInvariant, "%s is committed with %d copies of its state", name, copies)
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (w *shard) checkElected(p *seat) {
	g := p.group
	if i := slices.IndexFunc(w.elections, func(e election) bool { return e.ballot == g.Ballot() }); i >= 0 {
		check(w.elections[i].node == p.id, oneLeaderInvariant, "nodes %d and %d have won %v", w.elections[i].node, p.id, g.Ballot())
		return
	}
	if w.lossy {
		return
	}
	e := election{node: p.id, ballot: g.Ballot(), applied: int(g.Applied()), watermark: p.node.Watermark()}
	for _, entry := range g.Entries(g.Applied(), g.End()) {
		e.unapplied = append(e.unapplied, entryName(entry))
	}
	for i, c := range w.commits {
		w.checkInherited(&e, i+1, c)
	}
	w.elections = append(w.elections, e)
	w.checkLateCommits()
}

// checkInherited holds an election against a commit, whichever came first.
func (w *shard) checkInherited(e *election, index int, c commit) {
	if !e.ballot.After(c.ballot) {
		return
	}
	if i := index - e.applied - 1; i >= 0 && (i >= len(e.unapplied) || e.unapplied[i] != c.name) {
		check(false, completenessInvariant, "node %d has won %v without entry %d, which %v committed", e.node, e.ballot, index, c.ballot)
	}
	if e.watermark < w.watermarks[c.name] {
		check(false, watermarkInvariant, "node %d has won %v with a lower one than %s was proposed under", e.node, e.ballot, c.name)
	}
}

// checkNotBehind is for a member that cannot get the entries that follow its log. Only a new keeper or a bad disk may come to that.
func (w *shard) checkNotBehind(p *seat) {
	if w.lossy || p.view == nil || p.damaged || p.level == cluster.Nothing {
		return
	}
	then, now := p.placement().Member(p.id), w.newest().Member(p.id)
	check(then == nil || now == nil || min(then.Has, now.Has) == cluster.Nothing, retentionInvariant, "the entries that keeper %d lacks are gone", p.id)
}

// checkKeepsCopy is for a member whose tables go. It must have set them aside, unless three others have had whole ones.
func (w *shard) checkKeepsCopy(p *seat) {
	isAside, others := p.isAside, 0
	blank := p.group.End() == 0 || p.syncedAt.End == 0 && len(p.unsynced) == 0 && len(p.entries) == 0 // its log may have just gone on from the leader's base
	if p.isAside = false; isAside || w.lossy || p.view == nil || p.level == cluster.Nothing || blank {
		return
	}
	for _, other := range w.seats() {
		others += count(other != p && (other.level != cluster.Nothing || other.damaged || other.hasGivenUp))
	}
	check(others >= cluster.FullQuorum, copiesInvariant, "node %d deletes its tables, and %d others have whole ones", p.id, others)
	p.hasGivenUp = true
}

// whole reports whether the view shows nothing left to repair.
func (w *shard) whole() bool {
	s := w.newest()
	return s.Mode == cluster.Normal && len(s.Past) == 0 && !slices.ContainsFunc(s.Members, incomplete) && len(s.Holders()) >= 2
}

// heal ends all faults. The shard must then commit a new entry, and be whole with that entry on every keeper.
func (w *shard) heal() {
	w.changeView(w.everyone(), cluster.Up)
	for _, p := range w.processes {
		p.stalled = false
		p.iterate()
	}
	var writer replication.Ballot
	var index uint64
	for range 120 {
		w.run(w.everyone(), maxSteps, true)
		w.wait(w.everyone(), 1) // followers apply at a tick
		leader := w.leader()
		switch {
		case leader == nil:
			w.each(w.everyone(), func(p *process) { appeal(p.seats[w.number]) })
			w.acceptLoss()
		case leader.group.Ballot() != writer:
			leader.write(0, false)
			leader.iterate()
			writer, index = leader.group.Ballot(), leader.group.End()
			continue
		case leader.group.Applied() >= index && w.whole() && w.keepersHave(leader, index):
			return
		}
		w.wait(w.everyone(), 250)
	}
	check(false, progressInvariant, "the shard is not whole 30 s after the last fault: %s", showShard(w.newest()))
}

func (w *shard) keepersHave(leader *seat, index uint64) bool {
	return !slices.ContainsFunc(w.newest().Members, func(m cluster.Member) bool {
		p := w.seat(m.Node)
		check(p.level >= m.Has, tablesInvariant, "the view trusts node %d with more than its tables have", p.id)
		if m.Wants == cluster.Nothing || p.position().End < index {
			return m.Wants != cluster.Nothing
		}
		same := len(p.entries) <= len(leader.entries) && slices.Equal(p.entries, leader.entries[:len(p.entries)])
		check(same, tablesInvariant, "node %d has %q, and its leader %q", p.id, p.entries, leader.entries)
		return false
	})
}
