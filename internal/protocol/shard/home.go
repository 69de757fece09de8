package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

const (
	// stalledAfter is how long entries may wait for a commit before background work stops adding to them.
	stalledAfter = 200 * time.Millisecond

	// A home with a tail this long takes no commits.
	maxTailEntries = 4096
	maxTailBytes   = limits.TailBytes
	// One or two large states may pass that.
	maxShortTailBytes = limits.ShortTailBytes
)

// home serves one shard, for as long as this node leads it in one ballot.
type home struct {
	// What every commit needs comes first, to share cache lines.
	*seat
	env          *env.Env
	waiters      []waiter
	large        []largeHop
	pieceCheck   *pieceCheck // from a state recovery until it has ended
	serviceProbe serviceProbe
	ballot       replication.Ballot
	waitQueues   waitQueues
	relogged     map[string]relogged
	relogEnd     uint64         // the last index among those
	inherited    replica.Writes // nil until inherits needs it

	applied    uint64        // at the last tick
	progressAt time.Duration // when the log was last seen to be committed further, or wholly
	usualTook  time.Duration // how long the last host took to answer the grant of a lease
	watchers   []watcher
	receivers  []*receiver
	offered    offered
	catalog    catalog.Catalog
	finders    []*finder
	branches   []branch
	leader     leader
	fired      fired
	sheddings  []shedding
	shortening shortening
	stranded   map[string]uint64 // the edition that each of some monitors can't take

	offersEndAt time.Duration // see awaitsOffers
	suspicion   suspicion
	markPlaces  markPlaces
}

func (st *seat) openHome() {
	invariant.Check(st.replica.Has == cluster.States, "a home has whole tables")
	s := st.set
	h := &home{seat: st, env: s.env, ballot: st.log.Ballot(), progressAt: s.env.Now}
	st.home, s.homes = h, append(s.homes, h)
	h.leader = leader{&st.replica, h}
	h.resumeTimers()
	h.timers.losses.owed, st.owed = st.owed, replica.Headers{}
	h.enterHistory()
	h.catalog = catalog.New(&h.leader, h.env, h.Shard, s.budget(&s.findBudget))
	h.replica.Filters() // or a walk would have them read in the middle of its own scan
	h.doubtWalks()
	h.openPieceCheck()
}

// resign ends the home. Those who wait for it are told to ask again, once it is known whom.
func (h *home) resign() {
	h.home, h.set.homes = nil, slices.DeleteFunc(h.set.homes, func(other *home) bool { return other == h })
	h.set.awakeHomes = slices.DeleteFunc(h.set.awakeHomes, func(other *home) bool { return other == h })
	h.timers.pause()
	h.replica.CloseFront()
	h.leaveOrphans()
	appeal := h.Append(nil, peerproto.KindAppeal)
	for _, w := range h.large {
		h.waiters = append(h.waiters, w.waiter)
	}
	for _, w := range h.waiters {
		if !slices.ContainsFunc(h.parked.messages, func(p parkedMessage) bool { return p.from == w.node }) {
			h.park(w.node, appeal)
		}
	}
}

func (h *home) full() bool {
	n, bytes := h.replica.TailLen(), h.replica.TailBytes()
	return n >= maxTailEntries || n > 2 && bytes > maxTailBytes || bytes > maxShortTailBytes
}

// propose adds an entry to the log, to be sent at the end of this iteration.
func (h *home) propose(e *replica.Entry) { h.proposeOrDefer(e, false) }

func (h *home) proposeOrDefer(e *replica.Entry, deferrable bool) {
	invariant.Check(h.home == h, "a home that has resigned proposes nothing")
	h.replica.Propose(e, deferrable)
}

// keepingUp reports whether entries are being committed, so that hosts can commit too.
func (h *home) keepingUp() bool {
	return h.log.AppliedInherited() && h.env.Now-h.progressAt <= stalledAfter
}

// noteProgress is due at the start of a tick. Otherwise a node whose ticks are far apart would take all its shards for stalled.
func (h *home) noteProgress() {
	if applied := h.replica.Applied(); applied > h.applied || applied == h.replica.End() {
		h.applied, h.progressAt = applied, h.env.Now
	}
}

func (h *home) tick() {
	h.offerCopies()
	h.tickLarge()
	h.tickLeases()
	h.catalog.Tick()
	h.expiry().Tick()
	h.expiry().NoteService(h.set.served, h.keepingUp())
	h.settlePrompted()
	h.watchDeadlines()
	h.logService()
	h.tendFilters()
}
