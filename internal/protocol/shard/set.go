// Package shard is a node's part in storing monitors: holder, witness or spare of each shard in which the view gives it a seat.
//
// The holder that leads a shard is its home for the time being. It checks commits, puts them in the shard's log,
// and answers once package replication has committed them. See docs/internals/architecture.md.
//
// These rules add to those of docs/internals/protocol.md:
//
//   - An inherited entry may have reached only one machine whole. So a new leader logs its state again before it answers
//     a repeat, unless two holders have it.
//   - A leader takes no snapshot until it has applied its inherited entries, since a member may hold those as changes to
//     a state that the snapshot lacks. A copy goes on through elections, and begins again if either node restarts.
//   - A member that has applied entries which a reset gave up starts over. A power cut can turn cluster time back by 2.5 s,
//     so a new leader of the control group resets no shard for that long.
//   - A member sets its monitors and verdicts aside before it gives up its tables or its log, unless three other keepers
//     have whole tables (asides.go).
//   - When a shard moves, the old keepers keep their data until the new ones are verified, and every keeper has the
//     new leader's first entry.
//
// The scripts in testdata show a home at work. A broken invariant stops the node.
package shard

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// Set is all the shards of one lane. It is a state machine without I/O.
type Set struct {
	warming warming
	env     *env.Env
	disk    *replica.Disk
	logs    *replication.Node
	report  func(cluster.Report)
	reports int

	seats     []*seat // by shard; nil where this node has neither a seat nor data
	homes     []*home
	unindexed []*seat // as of the last tick
	changed   []*seat // their groups' states have
	crowds    []dueCrowd
	early     parking // messages that wait for a newer view
	cold      coldMessages
	ticks     int
	fetches   map[cluster.NodeID]*fetchQueue
	copies    copies
	pulls     pulls
	exports   []*export
	chunk     []byte // holds one while it is encoded
	handovers []*handover
	asides    []int // the shards with tables aside that are not being handed over
	watching  watching
	surveys   surveys
	// makesSecondCopies is what noteSecondCopies has last found.
	makesSecondCopies bool
	// exportedAt is when the exports last had their turn.
	exportedAt time.Duration
	// savedAt is when the last two checkpoints began, the later first.
	savedAt [2]time.Duration
	// parkedBytes is the size of the requests that wait in all seats.
	parkedBytes int

	asideSweep    asideSweep
	strayProgress strayProgress

	budgets
	resting
	chores      chores
	firing      firing
	prefetching prefetching
	given       givenSets

	monitor monitor.Monitor              // for the home's own look at a state
	header  [replica.MaxHeaderBytes]byte // holds an entry's
	stamped [512]byte                    // holds an entry's verdicts
	whole   [wholeStateBytes]byte        // and its state
}

// NewSet loads the shards as of the disk's last checkpoint. The write-ahead log follows through Replay.
func NewSet(e *env.Env, d disk.Disk, report func(cluster.Report)) (*Set, error) {
	s := &Set{env: e, disk: &replica.Disk{Disk: d}, report: report}
	s.logs = replication.NewNode(replication.Config{
		Tag: peerproto.KindReplication, Disk: d, Saved: replica.LogSpace, Pages: replica.PageSpace, PagesOf: replica.PagesOf,
		Send: e.Out.Send, Unplaced: s.unplaced, Now: func() time.Duration { return e.Now }, Prefetch: s.prefetchEntries, Woke: s.woke,
		ReleaseAt: func(deferrable bool) time.Duration { return e.Beat.ReleaseAt(deferrable) },
		Witnessed: &e.Witnessed, Share: e.Share, HearsThird: func() bool { return e.HearsThird },
		Readable: replica.Readable, Working: func(id cluster.NodeID) bool { return e.View.Node(id).Working() },
		Queued: func(to cluster.NodeID) bool { return e.QueueTimes[to].Any > 0 },
	})
	s.listChores()
	if err := s.logs.Load(s.group); err != nil {
		return nil, err
	}
	return s, replica.Load(s.disk, func(shard int) *replica.Replica { return &s.seat(shard).replica })
}

// group returns a shard's log, unless that is another lane's.
func (s *Set) group(shard int) *replication.Group {
	if !s.env.Owns(shard) {
		return nil
	}
	return s.seat(shard).log
}

// RecordShard returns the shard whose Set replays a record, or 0 if any may. One that spans shards is for every Set.
func RecordShard(record []byte) (shard int, spans bool) {
	switch {
	case len(record) == 0:
	case record[0] == peerproto.KindReplication:
		shard, spans = replication.RecordShard(record)
	case record[0] == replica.RecordTag:
		shard, _ = replica.RecordShard(record)
	}
	return shard, spans
}

// Replay repeats one record of the write-ahead log.
func (s *Set) Replay(record []byte) error {
	switch {
	case len(record) == 0:
	case record[0] == peerproto.KindReplication:
		return s.logs.Replay(record, s.group)
	case record[0] == replica.RecordTag:
		shard, rest := replica.RecordShard(record)
		return s.seat(shard).replica.Redo(&rest)
	}
	return fmt.Errorf("a record is of unknown kind %v, so a newer program has written this disk", record[:min(1, len(record))])
}

// Save brings the tables up to date, ahead of a checkpoint.
func (s *Set) Save() {
	s.savedAt = [...]time.Duration{s.env.Now, s.savedAt[0]}
	s.logs.Save()
	for _, st := range s.seats {
		if st != nil {
			st.replica.Save()
		}
	}
}

// ViewChanged takes up the seats and roles of a new view.
func (s *Set) ViewChanged() {
	view, self := s.env.View, s.env.Self()
	s.logs.SetSelf(self)
	s.logs.SetFormat(view.Format)
	s.logs.SetZones(view.CommitZones())
	s.disk.SetShards(len(view.Shards))
	s.logs.RaiseWatermark(s.env.NewestRules())
	s.logs.KeepPeers(func(id cluster.NodeID) bool { return view.Node(id) != nil })
	maps.DeleteFunc(s.fetches, func(id cluster.NodeID, _ *fetchQueue) bool { return view.Node(id) == nil })
	s.env.Stats.Seats = 0
	for i := range view.Shards {
		if !s.env.Owns(i) {
			continue
		}
		placement := &view.Shards[i]
		involved := placement.Involves(self)
		if !involved {
			s.logs.Testify(i, placement)
		}
		if !involved && (i >= len(s.seats) || s.seats[i] == nil) {
			continue
		}
		st := s.seat(i)
		st.configure(placement)
		if m := placement.Member(self); m != nil && m.Wants != cluster.Nothing {
			s.env.Stats.Seats++
		}
		if !involved && st.canDrop() {
			if view.GaveUp(st.log.Position().Last.Epoch) { // the reset that this calls for may come too late
				st.replica.SetAside()
			}
			st.drop()
		}
	}
	s.followRetention()
	s.ResumeEarly()
}

// ResumeEarly handles the messages that waited for a view, or for rules to compile.
func (s *Set) ResumeEarly() {
	for _, p := range s.early.take() {
		_ = s.Receive(p.from, p.message) // a malformed one changes nothing
	}
	s.Settle()
}

// Tick does what is due: sending again, timeouts, copying and expiry.
func (s *Set) Tick() {
	s.warmRules()
	s.ticks, s.unindexed = s.ticks+1, nil
	s.wakeDue()
	s.logs.Tick()
	s.env.SetLateAfter(s.logs.LateAfter())
	s.Settle()
	s.renew(s.env.Now)
	s.tickSurveys()
	s.env.Stats.Homes = uint64(len(s.homes))
	s.listAwakeHomes()
	for _, h := range s.awakeHomes {
		h.noteProgress()
	}
	if s.markLosses() {
		s.copyBudget, s.indexBudget = 0, 0
	}
	s.noteSecondCopies()
	s.readGiven()
	s.chores.pending = true
	for i := range s.awakeHomes {
		s.awakeHomes[inTurn(i, s.ticks, len(s.awakeHomes))].tick()
	}
	for _, st := range s.awake {
		if s.seats[st.Shard] == st {
			st.tick()
		}
	}
	s.tickedAt = s.env.Now
	s.letRest()
	if s.env.CheckResting {
		s.checkResting()
	}
	s.watchLeaders()
	s.offerStrays()
	s.expireAsides()
	if slices.ContainsFunc(s.awakeHomes, (*home).seeksMarks) {
		s.indexBudget += s.arrears(sweepPerTick)
	}
	s.lateMarkBudget = s.arrears(marksPerTick)
}

// Synced gives the answers that waited for the write-ahead log to reach a position.
func (s *Set) Synced(through disk.Position) {
	s.logs.Synced(through)
	s.answerChunks(through)
	s.pulls.synced = through
	s.Settle()
}

// Settle applies what has been committed, and takes up the roles that have changed. It is due after a run of Receive.
func (s *Set) Settle() {
	s.logs.Apply()
	for len(s.changed) > 0 {
		st := s.changed[0]
		s.changed, st.changed = s.changed[1:], false
		if s.seats[st.Shard] == st {
			st.takeUpRole()
		}
	}
	s.logs.Post()
}

// Hurry says that the deferrable entries are awaited after all.
func (s *Set) Hurry() { s.logs.Hurry() }

// Flush logs and sends the iteration's entries, unless they may all wait for more.
func (s *Set) Flush() {
	s.serveCrowds()
	s.fireDeadlines()
	s.doChores()
	s.advanceCopies()
	s.logs.SetSlack(s.env.Beat.Slack + s.env.OwnDelay()) // entries for spares would only add to a queue of its own
	s.logs.Flush()
	s.Settle()
}

// CatchUp does a little of the followers' work. It is due once the iteration's frames have left.
func (s *Set) CatchUp() {
	s.logs.CatchUp()
	s.logs.Apply()
}

// Due is the cluster time by which Flush should be called again.
func (s *Set) Due() time.Duration { return s.copiesDue(s.choresDue(s.firingDue(s.logs.Due()))) }

// Logs is the node's part in replication, for its counts.
func (s *Set) Logs() *replication.Node { return s.logs }

// Replicas returns the node's tables by shard, for checking them.
func (s *Set) Replicas() map[int]*replica.Replica {
	replicas := map[int]*replica.Replica{}
	for shard, st := range s.seats {
		if st != nil && st.replica.Wants != cluster.Nothing {
			replicas[shard] = &st.replica
		}
	}
	return replicas
}

// Campaign makes this node try to lead a shard, if it may. That is safe at any time.
func (s *Set) Campaign(shard int) {
	if shard < len(s.seats) && s.seats[shard] != nil {
		s.seats[shard].log.Campaign()
		s.Settle()
	}
}

// birthRules is the oldest version of the rules that a monitor may be born under. An earlier leader may have had a newer view than this node.
func (s *Set) birthRules() uint64 { return s.logs.Watermark() }
