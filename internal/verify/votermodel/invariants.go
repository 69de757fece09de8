package votermodel

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
	"rove.example/rove/internal/verify/search"
)

// What is checked.
const (
	agreementInvariant = "agreement"
	oneLeaderInvariant = "one leader for a term"
	overlapInvariant   = "overlap"
	guestsInvariant    = "guests"
	progressInvariant  = "progress"
)

// history is what only an observer of all machines knows.
type history struct {
	newest  *state.State
	steps   map[uint64]consensus.Mark // the entry that follows each committed index
	leaders map[uint64]uint64         // by term
	wanted  uint64                    // the last write that was asked for
}

func lastWrite(s *state.State) uint64 {
	if len(s.Puts) == 0 {
		return 0
	}
	return s.Puts[0].Request
}

func (w *World) checkCommit(old, next *state.State) {
	if mark, known := w.steps[old.Index]; known {
		search.Check(mark == next.Mark, agreementInvariant, "%v and %v are both committed after state %d", mark, next.Mark, old.Index)
		return
	}
	w.steps[old.Index], w.newest = next.Mark, next
	added := slices.DeleteFunc(slices.Clone(next.Voters), func(v state.Voter) bool { return old.VoterOf(v.Node).ID == v.ID })
	removed, disjoint := len(old.Voters)+len(added)-len(next.Voters), false
	for side := range w.everyone() {
		disjoint = disjoint || old.IsQuorum(func(v state.Voter) bool { return side.Has(v.Node) }) && next.IsQuorum(func(v state.Voter) bool { return !side.Has(v.Node) })
	}
	search.Check(len(added)+removed <= 1 && !disjoint, overlapInvariant, "the voters change from %v to %v", old.VoterIDs(), next.VoterIDs())
	search.Check(restartsAlone(next) || !restartsAlone(old), guestsInvariant, "of the voters %v, those that last can't restart alone", next.Voters)
}

// restartsAlone reports whether the voters that last can go on after a power cut, although one disk may be old.
func restartsAlone(s *state.State) bool {
	return !slices.ContainsFunc(s.Electorates(), func(voters []state.Voter) bool {
		var disks []consensus.Disk
		for _, v := range voters {
			if s.Node(v.Node).Lasts() {
				disks = append(disks, consensus.Disk{Kept: true})
			}
		}
		return consensus.Weigh(len(voters), disks) == consensus.Unknown
	})
}

func (w *World) checkLeader(p *process) {
	term := p.group.Term()
	first, known := w.leaders[term]
	search.Check(!known || first == p.logID, oneLeaderInvariant, "voters %d and %d lead term %d", first, p.logID, term)
	w.leaders[term] = p.logID
}

// expectProgress requires that some nodes commit a write among themselves.
func (w *World) expectProgress(among search.Set) {
	w.wanted++
	for range 8 { // a transfer of the lead is given up only after some heartbeats
		w.note(true)
		if w.run(among, 4*search.MaxSteps); lastWrite(w.newest) == w.wanted {
			return
		}
		spread(w.running(among)) // a step would wait for silence, and a voter that lacks the state may reject entries without end
	}
	search.Check(false, progressInvariant, "the nodes in %b commit nothing, and the voters are %v", among>>1, w.newest.Voters)
}

// heal brings back every node that has not left. The group must commit, and come to the right size. The holders must then restart by themselves.
func (w *World) heal() {
	var holders search.Set
	for _, p := range w.processes {
		if p.ended && !p.leaving && p.starts > 0 {
			w.start(p.machine)
		}
	}
	w.expectProgress(w.everyone())
	w.now += time.Minute
	w.expectProgress(w.everyone())
	up, guests := 0, 0
	for _, p := range w.running(w.everyone()) {
		if p.holds {
			up++
		} else {
			guests++
		}
	}
	if up == state.MaxVoters-1 && guests > 0 {
		up++
	}
	want := min(state.VotersFor(up), max(up, cluster.MinQuorum))
	search.Check(len(w.newest.Voters) == want, progressInvariant, "the voters are %v, and there should be %d", w.newest.Voters, want)
	for _, p := range w.running(w.everyone()) {
		if p.ended = true; p.holds {
			holders |= 1 << p.id
			w.start(p.machine)
		}
	}
	w.expectProgress(holders)
}
