package consensus

// Era is the distance between terms that marks a possible break in history.
const Era = 1 << 10

// Disk is one voter's answer to a restarted voter.
type Disk struct {
	Log Log
	// Kept means that the log was written under the voter's present id. An empty disk's was not.
	Kept bool
	// Live means that the process is voting, so its log has not gone back in time.
	Live bool
	// Led means that it hears a leader, and Leads that it is the leader.
	Led, Leads bool
}

// Certainty says how far a comparison of disks can be relied on.
type Certainty uint8

// The certainties.
const (
	// Unknown: a committed entry may be on none of the disks at hand.
	Unknown Certainty = iota
	// Likely: the disks have every committed entry, unless one of them is old.
	Likely
	// Sure: they have every committed entry, even if one is old.
	Sure
)

// Compare picks the log that a restarted voter may go on from. The disks are
// those of the voters that answered, its own included, and base is the newest
// state that any of them knows.
func Compare(id uint64, voters int, base Mark, disks []Disk) (Log, Certainty) {
	best := Log{}.Rebase(base)
	var kept, live int
	var term, leaderTerm uint64
	led := false
	for _, d := range disks {
		l := d.Log.Rebase(base)
		if l.Last().After(best.Last()) || l.Last() == best.Last() && l.Commit > best.Commit {
			best = l
		}
		term, led = max(term, l.Term), led || d.Led
		if d.Kept {
			kept++
		}
		if d.Live {
			live++
		}
		if d.Leads {
			leaderTerm = max(leaderTerm, l.Term)
		}
	}
	// The earlier process may have voted in this term, so the vote is spent.
	best.Term, best.Vote = term, id
	// A leader remembers what the earlier process acknowledged. Without that
	// leader's log, a new term must make it forget.
	if leaderTerm != term {
		best.Term++
	}
	meetsEveryMajority := (voters + 1) / 2
	switch {
	case kept < meetsEveryMajority:
		return best, Unknown
	case led && leaderTerm != term && len(disks) < voters:
	case live >= meetsEveryMajority, kept > meetsEveryMajority, len(disks) == voters:
		return best, Sure
	}
	best.Term = (term/Era + 1) * Era
	return best, Likely
}
