package shard

import (
	"cmp"
	"math"
	"slices"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// A monitor that has lost a state, or had no room to remember an event, can't know which of its instances have verdicts, so its home drops the repeats.
// The home reads the earlier verdicts once, in portions, and remembers their instances.

const (
	// givenPerTick is how much of its monitors' verdicts a node reads in a tick. A commit that needs more is left unanswered while each tick reads on.
	givenPerTick = env.PortionBytes
	// batchBytes is what reading a batch costs besides its bytes.
	batchBytes = 2 << 10
	// keptFrom is the cost of reading from which the result is remembered. So much is read at once whatever the budget.
	keptFrom = 16 * batchBytes
	// maxGivenEntries bounds what a node remembers, to about 30 MiB. An entry is a name, or up to 64 rules of one trigger.
	maxGivenEntries = 500_000
	// leastGivenEntries is what a monitor counts for beside its own.
	leastGivenEntries = 50
	trimTicks         = 50
)

// instanceSet numbers the names of rules and sources, so that a trigger's verdicts take a bit each.
type instanceSet struct {
	rules, sources map[string]int32
	words          map[instanceWord]uint64
}

type instanceWord struct {
	seq          uint64
	source, word int32
}

func numberOf(names map[string]int32, name string) int32 {
	number, ok := names[name]
	if !ok {
		number = int32(len(names))
		names[own(name)] = number
	}
	return number
}

func (s *instanceSet) place(in *verdict.Instance) (at instanceWord, bit uint64) {
	rule := numberOf(s.rules, in.Rule)
	return instanceWord{cmp.Or(in.Trigger.Seq, in.Expiry), numberOf(s.sources, in.Trigger.Source), rule / 64}, 1 << (rule % 64)
}

// given has the instances of a monitor's verdicts, from the batch at newest back to the one after unread.
// It holds for as long as its home does, since another may have another log.
type given struct {
	instanceSet
	key            string
	shard          int
	ballot         replication.Ballot
	newest, unread uint64
	gone           uint64 // the last batch that was found shed where the reading had to go on
}

func (g *given) entries() int { return len(g.rules) + len(g.sources) + len(g.words) }

func (g *given) add(b *replica.Batch) {
	for v := range peerproto.Verdicts(g.key, b.Verdicts) {
		at, bit := g.place(&v.Instance)
		g.words[at] |= bit
	}
}

// read takes in older batches, and returns their cost, which passes most only by the last one's.
func (g *given) read(r *replica.Replica, most int) (cost int) {
	if g.unread != g.newest && g.unread != g.gone && g.unread != 0 && g.unread <= r.Applied() && len(r.Batch(g.unread).Verdicts) == 0 {
		g.gone, g.unread = g.unread, g.newest // older ones may have outlasted it
	}
	for b := range r.Chain(g.unread) {
		g.add(&b)
		cost += batchBytes + len(b.Verdicts)
		if cost >= most && b.Previous < b.Index {
			g.unread = b.Previous
			return cost
		}
	}
	g.unread = 0
	return cost
}

// catchUp takes in the batch that the monitor's last commit has added. It fails if more has changed, as when the key has expired and come again.
func (g *given) catchUp(r *replica.Replica, newest uint64) bool {
	if newest != g.newest {
		for b := range r.Chain(newest) {
			if b.Previous == g.newest {
				g.add(&b)
				g.newest = newest
			}
			break
		}
	}
	return newest == g.newest
}

// givenSets is what a node remembers.
type givenSets struct {
	byKey   map[string]*given
	kept    []*given // the same, oldest first
	reading []*given // those with unread batches, and some that are forgotten
	brief   *given   // the last that was cheap to read
}

// keep remembers g in place of any other of its key.
func (s *givenSets) keep(g *given) {
	if s.byKey == nil {
		s.byKey = map[string]*given{}
	}
	s.byKey[g.key], s.kept = g, append(s.kept, g)
	if g.unread != 0 {
		s.reading = append(s.reading, g)
	}
}

// trim forgets the oldest that the others leave no room for. One that is being read stays, and so does the newest.
func (s *givenSets) trim() {
	entries := 0
	for _, g := range slices.Backward(s.kept) {
		if s.byKey[g.key] != g || g.unread != 0 {
			continue
		}
		if entries > maxGivenEntries {
			delete(s.byKey, g.key)
		}
		entries += g.entries() + leastGivenEntries
	}
	s.kept = slices.DeleteFunc(s.kept, func(g *given) bool { return s.byKey[g.key] != g })
}

// givenOf returns the instances of a monitor's verdicts. Some may be unread.
func (h *home) givenOf(key string, newest uint64) *given {
	s := &h.set.given
	for _, g := range [...]*given{s.byKey[key], s.brief} {
		if g != nil && g.key == key && g.ballot == h.ballot && g.catchUp(&h.replica, newest) {
			return g
		}
	}
	g := &given{key: own(key), shard: h.Shard, ballot: h.ballot, newest: newest, unread: newest}
	g.instanceSet = instanceSet{map[string]int32{}, map[string]int32{}, map[instanceWord]uint64{}}
	cost := g.read(&h.replica, max(keptFrom, h.set.givenBudget))
	if h.set.givenBudget -= cost; cost < keptFrom {
		s.brief = g
	} else {
		s.keep(g)
	}
	return g
}

// readGiven is due in each tick. It goes on with the monitors that have waited longest.
func (s *Set) readGiven() {
	sets := &s.given
	if s.ticks%trimTicks == 0 {
		sets.trim()
	}
	for _, h := range s.awakeHomes {
		h.seekMarks()
	}
	for len(sets.reading) > 0 && s.givenBudget > 0 {
		g := sets.reading[0]
		switch st := s.seats[g.shard]; {
		case sets.byKey[g.key] != g:
		case st == nil || st.home == nil || st.home.ballot != g.ballot:
			delete(sets.byKey, g.key)
		default:
			if s.givenBudget -= g.read(&st.replica, s.givenBudget); g.unread != 0 {
				return
			}
			sets.kept = append(slices.DeleteFunc(sets.kept, func(other *given) bool { return other == g }), g) // so it lasts until its commit comes again
		}
		sets.reading = slices.Delete(sets.reading, 0, 1)
	}
}

// mayForgetVerdicts reports whether a monitor that a reset has left its state may yet have had no room for a trigger, before that or now.
func mayForgetVerdicts(c *peerproto.Commit, old *replica.Record) bool {
	for v := range peerproto.Verdicts(c.Key, c.Verdicts) {
		if hadNoRoom(&v) {
			return true
		}
	}
	return old.Flags&(peerproto.Forgetful|peerproto.Intact) == peerproto.Forgetful
}

// mayRepeat reports whether a commit may have verdicts that were given before.
func mayRepeat(c *peerproto.Commit, old *replica.Record) bool {
	flags := flagsAfter(c, old)
	if flags&(peerproto.Expired|peerproto.Intact) != 0 || flags&(peerproto.Reborn|peerproto.Forgetful) == 0 {
		return false
	}
	for v := range peerproto.Verdicts(c.Key, c.Verdicts) {
		if v.Rule != verdict.Monitor || old.Flags&peerproto.Marked != 0 { // the header shows that a first mark is no repeat
			return true
		}
	}
	return false
}

// mayWrite reports whether the home knows enough of a monitor's earlier verdicts to write a commit.
func (h *home) mayWrite(c *peerproto.Commit, old *replica.Record) bool {
	if _, found := h.newCauseIn(c, old); found && !h.knowsMark(c.Key, old) {
		return false
	}
	return !mayRepeat(c, old) || h.givenOf(c.Key, old.LastVerdict).unread == 0
}

// withoutRepeats returns a commit's verdicts but for those whose instances have one. Unless mayWrite has agreed, it may hold the node up.
func (h *home) withoutRepeats(c *peerproto.Commit, old *replica.Record) []byte {
	if !mayRepeat(c, old) {
		return c.Verdicts
	}
	g := h.givenOf(c.Key, old.LastVerdict)
	g.read(&h.replica, math.MaxInt)
	if old.Eras > 0 {
		return h.withoutShed(c.Key, old.Flags&peerproto.Reborn != 0, g.without(c.Verdicts))
	}
	return g.without(c.Verdicts)
}

// without returns the verdicts whose instances have none, also among those before them.
func (g *given) without(verdicts []byte) (kept []byte) {
	fresh := map[instanceWord]uint64{}
	for v := range peerproto.Verdicts(g.key, verdicts) {
		if at, bit := g.place(&v.Instance); (g.words[at]|fresh[at])&bit == 0 {
			fresh[at] |= bit
			kept = verdict.AppendBinary(kept, &v)
		}
	}
	return kept
}
