package consensus

// Era is the distance between terms that marks a possible break in history.
const Era = 1 << 10

// Disk is one voter's answer to a restarted voter.
type Disk struct {
	Log Log
	// Lineage has the incarnations that have run on the disk.
	Lineage []uint64
	// Kept means that the log was written under the voter's present id, or that the voter was appointed on this disk. An empty one has neither.
	Kept bool
	// Live means that the process is voting, so its log has not gone back in time.
	Live bool
	// Led means that it hears a leader, and Leads that it is the leader.
	Led, Leads bool
}

// Certainty says how far a comparison of disks can be relied on.
type Certainty uint8

// The certainties, each better than the one before.
const (
	// Unknown: one old or empty disk, with the silent voters, could hide a committed entry.
	Unknown Certainty = iota
	// Likely: it would take several old disks, and a silent voter might show that. Or one could hide only
	// an election by the former voters, among those that missed the commit of a change. A new era outranks that.
	Likely
	// Sure: no voter that has yet to answer can have more.
	Sure
)

// Weigh counts the voters that may have synced an entry without showing it. It takes a majority of them to hide a commit.
// The disks are those of the voters that answered.
func Weigh(voters int, disks []Disk) Certainty {
	silent, restarted, empty := voters-len(disks), 0, 0
	for _, d := range disks {
		if !d.Live {
			restarted++
		}
		if !d.Live && !d.Kept {
			empty++
		}
	}
	switch majority := voters/2 + 1; {
	case silent+max(empty, min(restarted, 1)) >= majority:
		return Unknown
	case silent > 0 && 2*(silent+restarted) >= voters: // half of an even group can be a majority of the voters before it, with the one that has gone
		return Likely
	}
	return Sure
}

// Newest picks the log that a restarted voter goes on from. base is the newest state that any of the disks follows.
func Newest(id uint64, base Mark, disks []Disk) Log {
	best := Log{}.Rebase(base)
	var term, leaderTerm uint64
	for _, d := range disks {
		l := d.Log.Rebase(base)
		if l.Last().After(best.Last()) || l.Last() == best.Last() && l.Commit > best.Commit {
			best = l
		}
		term = max(term, l.Term)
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
	return best
}

// NextEra returns the first term after a possible break in history.
func NextEra(term uint64) uint64 { return (term/Era + 1) * Era }
