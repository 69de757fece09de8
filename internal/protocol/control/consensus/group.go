// Package consensus runs one voter of a Raft group, without timers, snapshots
// or I/O. Its owner decides when to campaign, and brings a voter that has fallen
// behind up to date by starting it again from a newer state.
package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/base/codec"
)

const (
	keptEntries   = 16 // applied entries that are kept for slow voters
	transferBeats = 4  // heartbeats after which a transfer of leadership is given up
)

// Host is what a voter acts on. Its methods must not call the Group.
type Host interface {
	// SendRaft sends a message to another voter.
	SendRaft(to uint64, msg []byte)
	// Persist returns the number of a save that will hold the Log as it is
	// now. If the log has not changed, that may be an earlier save.
	Persist(changed bool) uint64
	// Commit takes a committed payload. An error ends the voter.
	Commit(payload []byte) error
}

// held is messages that may leave only once a save is synced.
type held struct {
	save     uint64
	messages []*pb.Message
}

// Group is one voter.
type Group struct {
	id      uint64
	host    Host
	node    *raft.RawNode
	storage *storage
	err     error
	held    []held
	synced  uint64
	base    Mark // the last applied entry with a payload
	applied uint64
	// readRound is the last round of Read that a majority confirmed, at readIndex.
	readRound, readIndex uint64
}

// storage offers an empty snapshot at the log's start: states travel outside Raft.
type storage struct{ *raft.MemoryStorage }

func (s *storage) Snapshot() (*pb.Snapshot, error) {
	first, _ := s.FirstIndex()
	term, err := s.Term(first - 1)
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(first - 1), Term: &term}}, err
}

// Voters has the Raft ids of a group. During a joint change, Before has those from before, and a majority of each is needed.
type Voters struct{ IDs, Before []uint64 }

// Start runs voter id from a log. The voters are those in force at the log's base.
func Start(id uint64, voters Voters, l Log, host Host) *Group {
	g := &Group{id: id, host: host, storage: &storage{raft.NewMemoryStorage()}, base: l.Base, applied: l.Base.Index}
	g.run(func() {
		start := &pb.SnapshotMetadata{Index: &l.Base.Index, Term: &l.Base.Term, ConfState: &pb.ConfState{Voters: voters.IDs, VotersOutgoing: voters.Before}}
		must(g.storage.ApplySnapshot(&pb.Snapshot{Metadata: start}))
		must(g.storage.Append(l.Entries))
		must(g.storage.SetHardState(&pb.HardState{Term: &l.Term, Vote: &l.Vote, Commit: new(max(l.Commit, l.Base.Index))}))
		var err error
		g.node, err = raft.NewRawNode(&raft.Config{
			ID: id, Storage: g.storage, Applied: l.Base.Index,
			ElectionTick: transferBeats, HeartbeatTick: 1, PreVote: true,
			AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
			MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 16,
			Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		must(err)
		host.Persist(true)
	})
	return g
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// run calls f and then does Raft's duties. The library panics when its log
// contradicts a peer's, which disks that went back in time can cause. That ends this voter, not the process.
func (g *Group) run(f func()) {
	if g.err != nil {
		return
	}
	defer func() {
		if cause := recover(); cause != nil {
			g.err = fmt.Errorf("raft: %v", cause)
		}
	}()
	f()
	for g.release(); g.node.HasReady(); g.release() {
		ready := g.node.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.store(m)
			case raft.LocalApplyThread:
				g.apply(m)
			default:
				g.deliver(m)
			}
		}
		for _, read := range ready.ReadStates {
			g.readRound, g.readIndex = binary.LittleEndian.Uint64(read.RequestCtx), read.Index
		}
	}
}

func (g *Group) store(m *pb.Message) {
	changed := len(m.Entries) > 0
	must(g.storage.Append(m.Entries))
	if m.GetTerm() != 0 {
		was, _, _ := g.storage.InitialState()
		changed = changed || was.GetTerm() != m.GetTerm() || was.GetVote() != m.GetVote()
		must(g.storage.SetHardState(&pb.HardState{Term: new(m.GetTerm()), Vote: new(m.GetVote()), Commit: new(m.GetCommit())}))
	}
	if save := g.host.Persist(changed); len(m.Responses) > 0 {
		g.held = append(g.held, held{save, m.Responses})
	}
}

func (g *Group) release() {
	for len(g.held) > 0 && g.held[0].save <= g.synced {
		g.deliver(g.held[0].messages...)
		g.held = g.held[1:]
	}
}

func (g *Group) apply(m *pb.Message) {
	for _, e := range m.Entries {
		payload, change := open(e)
		if change != nil {
			g.node.ApplyConfChange(change)
		}
		if len(payload) > 0 {
			must(g.host.Commit(payload))
			g.base = markOf(e)
		}
		g.applied = e.GetIndex()
	}
	g.deliver(m.Responses...)
	if first, _ := g.storage.FirstIndex(); g.base.Index > first+2*keptEntries {
		must(g.storage.Compact(g.base.Index - keptEntries))
	}
}

func (g *Group) deliver(messages ...*pb.Message) {
	for _, m := range messages {
		switch {
		case m.GetTo() == g.id:
			_ = g.node.Step(m) // Raft refuses only what has become stale
		case m.GetType() == pb.MsgSnap:
			g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		default:
			msg, err := proto.Marshal(m)
			must(err)
			g.host.SendRaft(m.GetTo(), msg)
		}
	}
}

// Heard describes a message that Step took.
type Heard struct {
	From uint64 // 0 if the message was ignored
	// InTerm means that it belongs to the voter's term. A campaign's first messages do not.
	InTerm, FromLeader bool
}

// Step takes a peer's message. A loyal voter, one that hears a leader, helps no other to be elected.
func (g *Group) Step(msg []byte, loyal bool) (Heard, error) {
	m := &pb.Message{}
	if err := proto.Unmarshal(msg, m); err != nil {
		return Heard{}, errors.Join(codec.ErrMalformed, err)
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
	case pb.MsgPreVote:
		if loyal {
			return Heard{}, nil
		}
	case pb.MsgAppResp:
		if m.GetIndex() > g.last() && m.GetTerm() <= g.Term() {
			return Heard{}, nil
		}
	default:
		return Heard{}, codec.ErrMalformed
	}
	if m.GetTo() != g.id || m.GetFrom() == g.id || m.GetTerm() == 0 {
		return Heard{}, nil
	}
	g.run(func() { g.deliver(m) })
	if m.GetTerm() != g.Term() {
		return Heard{From: m.GetFrom()}, nil
	}
	return Heard{From: m.GetFrom(), InTerm: true, FromLeader: m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat}, nil
}

// Synced says that every save up to this number is on disk.
func (g *Group) Synced(save uint64) { g.run(func() { g.synced = save }) }

// Campaign tries to become the leader.
func (g *Group) Campaign() { g.run(func() { _ = g.node.Campaign() }) }

// Heartbeat makes a leader contact its followers. No other voter is ever
// ticked, so the library's unseeded election timer never runs.
func (g *Group) Heartbeat() {
	if g.Leads() {
		g.run(g.node.Tick)
	}
}

// Transfer hands leadership to another voter.
func (g *Group) Transfer(to uint64) { g.run(func() { g.node.TransferLeader(to) }) }

// Next returns the mark that a proposal would get. A leader has one proposal
// under way at a time, and ok is false until it has applied its whole log.
func (g *Group) Next() (next Mark, ok bool) {
	ok = g.Leads() && g.applied == g.last() && g.node.BasicStatus().LeadTransferee == raft.None
	return Mark{Term: g.Term(), Index: g.applied + 1}, ok
}

// Change is one of the voters. Several at once begin a joint consensus, and the next change must end that.
type Change struct {
	Add, Remove []uint64
	Ends        bool
}

// Propose appends a payload, and any change that goes with it.
func (g *Group) Propose(payload []byte, c Change) {
	var changes []*pb.ConfChangeSingle
	for _, id := range c.Add {
		changes = append(changes, &pb.ConfChangeSingle{Type: pb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
	for _, id := range c.Remove {
		changes = append(changes, &pb.ConfChangeSingle{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	}
	g.run(func() {
		switch {
		case c.Ends:
			must(g.node.ProposeConfChange(&pb.ConfChangeV2{Context: payload}))
		case len(changes) > 1:
			must(g.node.ProposeConfChange(&pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes, Context: payload}))
		case len(changes) == 1:
			must(g.node.ProposeConfChange(&pb.ConfChange{Type: changes[0].Type, NodeId: changes[0].NodeId, Context: payload}))
		default:
			must(g.node.Propose(payload))
		}
	})
}

// Read asks a majority to confirm this leader. Rounds must grow.
func (g *Group) Read(round uint64) {
	g.run(func() { g.node.ReadIndex(codec.Fixed64(nil, round)) })
}

// HasRead reports whether everything that was committed before that round began has been applied.
func (g *Group) HasRead(round uint64) bool { return g.readRound >= round && g.applied >= g.readIndex }

// HasSynced reports whether a voter has told this leader that its disk has the log through an index.
func (g *Group) HasSynced(voter, index uint64) (has bool) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		has = has || id == voter && p.Match >= index
	})
	return has
}

// Log returns the voter's log from its last applied payload on.
func (g *Group) Log() Log {
	hard, _, _ := g.storage.InitialState()
	l := Log{Term: hard.GetTerm(), Vote: hard.GetVote(), Commit: min(hard.GetCommit(), g.last()), Base: g.base}
	if g.last() > g.base.Index {
		l.Entries, _ = g.storage.Entries(g.base.Index+1, g.last()+1, math.MaxUint64)
	}
	return l
}

func (g *Group) last() uint64 {
	last, _ := g.storage.LastIndex()
	return last
}

// ID is the voter's Raft id.
func (g *Group) ID() uint64 { return g.id }

// Base is the last payload that the voter applied.
func (g *Group) Base() Mark { return g.base }

// Term is the voter's current term.
func (g *Group) Term() uint64 {
	hard, _, _ := g.storage.InitialState()
	return hard.GetTerm()
}

// Leads reports whether the voter believes that it is the leader.
func (g *Group) Leads() bool {
	return g.err == nil && g.node.BasicStatus().RaftState == raft.StateLeader
}

// Err is why the voter has ended, or nil.
func (g *Group) Err() error { return g.err }
