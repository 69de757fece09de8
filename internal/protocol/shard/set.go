// Package shard is a node's part in storing monitors: home, backup or witness
// of each shard in which the view gives it a seat.
//
// A home orders commits in a log, and a commit counts once every member of the
// epoch has synced it. Members refuse other epochs, so any member that moves on
// fences the old home. See docs/internals/architecture.md.
package shard

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// maxParked bounds the bytes of messages that wait for a newer view.
const maxParked = 8 << 20

// Set is all the shards of one node. It is a state machine without I/O.
type Set struct {
	env    *env.Env
	disk   *replica.Disk
	report func(cluster.Report)

	seats    []*seat // by shard; nil where this node has neither a seat nor data
	homes    []*home
	unsynced []unsyncedAck
	agreed   []*home // have entries that all members have synced, and that wait for CommitAgreed
	parked   []parkedMessage
	parkedN  int
	cold     coldMessages
	dropsID  uint64
	fetches  map[cluster.NodeID]*fetchQueue
	ticks    int
	contacts map[cluster.NodeID]*contact // each is shared by a node's members
	copying  map[cluster.NodeID]copyPlaces

	budgets

	bundles   bundles
	gathering gathering
	warming   warming

	monitor monitor.Monitor // for the home's own look at a state

	// proposal holds an entry's message while other messages are built in the outbox's scratch.
	proposal [2048]byte
	stamped  [512]byte // holds its verdicts
}

// seat is this node's place in one shard, for one epoch.
type seat struct {
	peerproto.Route
	// At most one of these is set, on the shard's first member.
	home    *home
	repair  *repair
	compare *comparison

	replica replica.Replica
}

type parkedMessage struct {
	from    cluster.NodeID
	message []byte
}

// NewSet loads the shards as of the disk's last checkpoint. The journal follows through Replay.
func NewSet(env *env.Env, d disk.Disk, report func(cluster.Report)) (*Set, error) {
	s := &Set{
		env: env, disk: &replica.Disk{Disk: d}, report: report,
		contacts: map[cluster.NodeID]*contact{}, copying: map[cluster.NodeID]copyPlaces{},
	}
	replicas, err := replica.Load(s.disk)
	for shard, r := range replicas {
		s.seat(shard).replica = *r
	}
	return s, err
}

func (s *Set) seat(shard int) *seat {
	if shard >= len(s.seats) {
		s.seats = append(s.seats, make([]*seat, shard+1-len(s.seats))...)
	}
	if s.seats[shard] == nil {
		s.seats[shard] = &seat{Route: peerproto.Route{Shard: shard}, replica: *replica.New(s.disk, shard)}
		if s.env.View != nil {
			s.seats[shard].Epoch = s.env.View.Shards[shard].Epoch
		}
	}
	return s.seats[shard]
}

func (s *Set) contactWith(node cluster.NodeID) *contact {
	if s.contacts[node] == nil {
		s.contacts[node] = &contact{peer: node}
	}
	return s.contacts[node]
}

// Replay repeats one journal record.
func (s *Set) Replay(record []byte) error {
	r := codec.NewReader(record)
	kind, route := r.Byte(), peerproto.ReadRoute(&r)
	return s.seat(route.Shard).replica.Redo(kind, route.Epoch, &r)
}

// Save brings the tables up to date, ahead of a checkpoint.
func (s *Set) Save() {
	for _, st := range s.seats {
		if st != nil {
			st.replica.Save()
		}
	}
}

// ViewChanged takes up the seats and roles of a new view.
func (s *Set) ViewChanged() {
	view, self := s.env.View, s.env.Self()
	s.homes, s.env.Stats.Seats = s.homes[:0], 0
	for i := range view.Shards {
		placement := &view.Shards[i]
		seated := placement.Member(self) != nil
		if !seated && (i >= len(s.seats) || s.seats[i] == nil) {
			continue
		}
		created := i >= len(s.seats) || s.seats[i] == nil
		st := s.seat(i)
		if created || st.Epoch != placement.Epoch {
			s.beginEpoch(st, placement)
		} else if st.home != nil {
			s.homes = append(s.homes, st.home)
		}
		if seated {
			s.env.Stats.Seats++
		} else if canSpare(placement, self) {
			s.drop(st)
		}
	}
	s.noticeDrops()

	parked := s.parked
	s.parked, s.parkedN = nil, 0
	for _, p := range parked {
		_ = s.Receive(p.from, p.message) // a malformed one changes nothing
	}
	s.CommitAgreed()
}

func (s *Set) beginEpoch(st *seat, placement *cluster.Shard) {
	lastHome, lastRepair := st.home, st.repair
	if lastHome != nil {
		// A home commits without a record. What follows must find the same index committed in a replay.
		s.disk.Journal(s.commitRecord(st))
	}
	st.Epoch, st.home, st.repair, st.compare = placement.Epoch, nil, nil, nil
	switch {
	case placement.Home() != s.env.Self():
	case placement.Mode == cluster.Compare || placement.Mode == cluster.Force:
		st.compare = newComparison(s, st)
	case st.replica.Has == cluster.Keys:
		st.repair = newRepair(s, st, lastRepair)
	default:
		s.becomeHome(st, lastHome)
	}
}

// becomeHome starts an epoch on a replica that has every state which is still to be had.
func (s *Set) becomeHome(st *seat, last *home) {
	placement := s.placement(st)
	if floor := placement.Resets << resetShift; st.replica.Applied < floor {
		s.assume(st, floor)
	}
	if st.replica.Has != cluster.States && placement.Mode != cluster.Fresh {
		s.env.Log.Error("made the home of a shard that this disk does not hold", "shard", st.Shard, "epoch", st.Epoch)
		return
	}
	if st.home = newHome(s, st, last); st.home != nil {
		s.homes = append(s.homes, st.home)
	}
}

// resetShift spaces the logs of a shard that an operator has reset, so that an
// old log never matches a new one, and old cursors stay behind all new verdicts.
const resetShift = 48

func (s *Set) assume(st *seat, jumpTo uint64) {
	s.disk.Journal(codec.Uint(st.Append(s.env.Out.Scratch(), peerproto.KindAssume), jumpTo))
	st.replica.Assume(jumpTo)
}

// canSpare reports whether the shard is fully copied without a node that has no seat in it.
func canSpare(placement *cluster.Shard, node cluster.NodeID) bool {
	unsure := func(m cluster.Member) bool { return m.Restarted || m.Has < m.Wants }
	return placement.Mode == cluster.Normal && !slices.Contains(placement.Former, node) &&
		!slices.ContainsFunc(placement.Members, unsure)
}

func (s *Set) drop(st *seat) {
	if st.replica.LogEpoch != 0 {
		s.disk.Journal(st.Append(s.env.Out.Scratch(), peerproto.KindDrop))
		st.replica.Drop()
	}
	st.replica.Save()
	s.seats[st.Shard] = nil
}

func (s *Set) placement(st *seat) *cluster.Shard { return &s.env.View.Shards[st.Shard] }

// others lists the members and former members besides this node.
func (s *Set) others(st *seat) []cluster.NodeID {
	placement := s.placement(st)
	nodes := slices.Clone(placement.Former)
	for _, m := range placement.Members {
		nodes = append(nodes, m.Node)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id cluster.NodeID) bool { return id == s.env.Self() })
}

// Tick does what is due: sending again, timeouts, copying and expiry.
func (s *Set) Tick() {
	s.ticks++
	s.forgetOldBundles()
	s.renew(s.env.Now)
	s.env.Stats.Homes = uint64(len(s.homes))
	if s.markLosses() {
		s.copyBudget, s.indexBudget = 0, 0
	}
	s.review()
	for i := range s.homes { // from a moving start, so that all get a share of the budgets
		s.homes[(i+s.ticks*31)%len(s.homes)].tick()
	}
	for _, st := range s.seats {
		switch {
		case st == nil:
		case st.compare != nil:
			st.compare.tick()
		case st.repair != nil:
			st.repair.tick()
		}
	}
}

// Receive handles a routed message. It keeps one from a newer epoch until the view has caught up.
// CommitAgreed is due after a run of these.
func (s *Set) Receive(from cluster.NodeID, message []byte) error {
	r := codec.NewReader(message)
	kind, route := r.Byte(), peerproto.ReadRoute(&r)
	view := s.env.View
	switch {
	case r.Err() != nil || route.Shard >= len(view.Shards):
		return codec.ErrMalformed
	case route.Epoch > s.env.Leaders()[route.Shard].Epoch:
		if s.parkedN += len(message); s.parkedN <= maxParked {
			s.parked = append(s.parked, parkedMessage{from, bytes.Clone(message)})
		}
		return nil
	}
	leader := s.env.Leaders()[route.Shard]
	switch kind {
	case peerproto.KindSummon, peerproto.KindCommit, peerproto.KindLookup, peerproto.KindFence, peerproto.KindRead, peerproto.KindSurvey,
		peerproto.KindAskPieces:
		if leader.Home == s.env.Self() {
			if h := s.seats[route.Shard].home; h != nil && h.serving() && !s.awaitsDisk(h, from, message, r) {
				h.serve(from, kind, &r)
			}
		}
	default:
		if (kind == peerproto.KindStates || kind == peerproto.KindPosition) && leader.Home == s.env.Self() && s.seats[route.Shard].repair != nil {
			s.seats[route.Shard].repair.hear(from, kind, &r, message)
			break
		}
		if route.Epoch != leader.Epoch {
			return nil // the fence
		}
		if from == leader.Home {
			s.obey(s.seat(route.Shard), from, kind, &r, message)
		} else if leader.Home == s.env.Self() {
			s.hear(s.seats[route.Shard], from, kind, &r)
		}
	}
	return r.Err()
}

// hear handles an answer to the shard's first member.
func (s *Set) hear(st *seat, from cluster.NodeID, kind peerproto.Kind, r *codec.Reader) {
	switch {
	case (kind == peerproto.KindAck || kind == peerproto.KindCopied) && st.home != nil:
		var m peerproto.Ack
		if m.Read(r); r.Err() == nil {
			st.home.acked(from, kind, &m)
		}
	case kind == peerproto.KindPosition && st.compare != nil:
		var m peerproto.Position
		if m.Read(r); r.Err() == nil {
			st.compare.heard(from, m)
		}
	}
}
