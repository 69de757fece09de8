package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

const ms = time.Millisecond

// stage is a founded cluster for a script, with the first roles in shard 0.
type stage struct {
	recovered *cluster.View // after the last recoverAt
	*World
	fills                 int // calls of fillDisks, of which only the latest is in force
	t                     *testing.T
	home, backup, witness *Node
	others                []*Node // the spares too
	spares                []*Node
}

func newStage(t *testing.T, nodes, shards int) *stage {
	t.Helper()
	return drawnStage(t, 0, nodes, shards)
}

// drawnStage is newStage for a script that is run with several draws.
func drawnStage(t *testing.T, draw uint64, nodes, shards int) *stage {
	t.Helper()
	return stageOn(t, New(Options{Seed: 1 + draw, Nodes: nodes, Shards: shards, Timeouts: Timeouts}))
}

// threeStoringOfFive has no spares, and a control group that outlives two machines.
func threeStoringOfFive(t *testing.T) *stage {
	t.Helper()
	w := New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: Timeouts})
	w.AddVoter()
	w.AddVoter()
	return stageOn(t, w)
}

func stageOn(t *testing.T, w *World) *stage {
	t.Helper()
	s := &stage{World: w, t: t}
	*w.OpenExpires = true // scripts use violations to see what has expired
	t.Cleanup(func() {
		if err := w.Err(); err != nil {
			t.Error(err)
		}
		w = nil // or a finished test would keep its world until all have ended
	})
	if err := w.Found(Rules); err != nil {
		t.Fatal(err)
	}
	w.Run(3 * time.Second) // the voters are appointed and the shards spread
	s.cast()
	return s
}

// cast gives the roles to those that have them in shard 0 now.
func (s *stage) cast() {
	w := s.World
	members := w.View().Shards[0].Members
	s.spares = nil
	s.home, s.backup, s.witness = w.Node(members[0].Node), w.Node(members[1].Node), w.Node(members[2].Node)
	s.others = slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return n == s.home || n == s.backup || n == s.witness })
	for _, id := range w.View().Shards[0].WithRole(cluster.Nothing) {
		s.spares = append(s.spares, w.Node(id))
	}
}

// members lists the first home, backup, witness and spares.
func (s *stage) members() []*Node { return append([]*Node{s.home, s.backup, s.witness}, s.spares...) }

// outsider returns a node that had no seat at first.
func (s *stage) outsider() *Node {
	return s.others[slices.IndexFunc(s.others, func(n *Node) bool { return !slices.Contains(s.spares, n) })]
}

// awaitReplacement waits until a node that is down has lost its seats.
func (s *stage) awaitReplacement(n *Node) {
	s.t.Helper()
	s.await(time.Minute, n.Name+" is replaced", func() bool { return !s.keeps(n) })
}

// keeps reports whether the node is a holder or witness of any shard.
func (s *stage) keeps(n *Node) bool {
	return slices.ContainsFunc(s.View().Shards, func(shard cluster.Shard) bool { return s.keepsShard(n, &shard) })
}

func (s *stage) keepsShard(n *Node, shard *cluster.Shard) bool {
	return slices.ContainsFunc(shard.Members, func(m cluster.Member) bool { return m.Wants != cluster.Nothing && s.Node(m.Node) == n })
}

func ev(key, typ, source string, seq uint64, after ...event.ID) event.Event {
	return event.Event{Entity: Entity, Key: key, Type: typ, ID: event.ID{Source: source, Seq: seq}, After: after, Attrs: []byte(`{"n":1}`)}
}

// answer is what became of a submitted event.
type answer struct {
	given  bool
	result request.Result
}

func (s *stage) submit(n *Node, e event.Event) *answer {
	a := &answer{}
	n.Submit(e, func(r request.Result) { a.given, a.result = true, r })
	return a
}

func (s *stage) await(limit time.Duration, what string, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(limit, done) {
		s.t.Fatalf("at %v: waited %v in vain until %s%s", s.Now, limit, what, s.describe())
	}
}

func (s *stage) expect(a *answer, want request.Result) {
	s.t.Helper()
	if s.await(2*clientTimeout, "an event is answered", func() bool { return a.given }); a.result != want {
		s.t.Fatalf("at %v: an event got result %d, not %d", s.Now, a.result, want)
	}
}

// ack has the events acknowledged one after the other, at the first try.
func (s *stage) ack(n *Node, events ...event.Event) {
	s.t.Helper()
	for _, e := range events {
		s.expect(s.submit(n, e), request.Acked)
	}
}

func (s *stage) lookup(n *Node, key string) (m request.Monitor, err error) {
	s.t.Helper()
	answered := false
	n.Lookup(Entity, key, func(got request.Monitor, e error) { m, err, answered = got, e, true })
	s.await(clientTimeout, "a lookup is answered", func() bool { return answered })
	return m, err
}

func (s *stage) wantMonitor(n *Node, key string, status request.Status, events uint64) {
	s.t.Helper()
	if m, err := s.lookup(n, key); err != nil || m.Status != status || m.Events != events {
		s.t.Fatalf("at %v: %s is %+v (%v), not %s with %d events", s.Now, key, m, err, status, events)
	}
}

func (s *stage) wantUnavailable(n *Node, key string) {
	s.t.Helper()
	if m, err := s.lookup(n, key); !errors.Is(err, request.ErrUnavailable) {
		s.t.Fatalf("at %v: %s answers for %s with %+v (%v)", s.Now, n.Name, key, m, err)
	}
}

func (s *stage) wantNoCompleteRead(n *Node) {
	s.t.Helper()
	r := s.NewReader(verdict.AllOutcomes, false)
	r.Connect(n)
	s.Run(clientTimeout)
	if !errors.Is(r.Ended, request.ErrUnavailable) {
		s.t.Errorf("a read at %s ended with: %v", n.Name, r.Ended)
	}
}

// wantVerdicts compares all verdicts, each as "key rule outcome" with the reason if it is inconclusive.
func (s *stage) wantVerdicts(want ...string) {
	s.t.Helper()
	all, err := s.ReadAll()
	var got []string
	for _, v := range all {
		text := v.Key + " " + v.Rule + " " + v.Outcome.String()
		if v.Outcome == verdict.Inconclusive {
			text += " " + v.Reason.String()
		}
		got = append(got, text)
	}
	slices.Sort(got)
	if slices.Sort(want); err != nil || !slices.Equal(got, want) {
		s.t.Fatalf("at %v: the verdicts are %q (%v), not %q", s.Now, got, err, want)
	}
}

// Package replication's messages get kinds of their own here.
const (
	kindAppend   = 128 + peerproto.Kind(replication.KindAppend)
	kindAck      = 128 + peerproto.Kind(replication.KindAck)
	kindPrepare  = 128 + peerproto.Kind(replication.KindPrepare)
	kindHandOver = 128 + peerproto.Kind(replication.KindHandOver)
	kindPromise  = 128 + peerproto.Kind(replication.KindPromise)
)

func kindOf(message []byte) peerproto.Kind {
	switch {
	case message[0] != peerproto.KindReplication:
		return message[0]
	case replication.KindOf(message) == replication.KindJoin:
		return kindAppend
	}
	return 128 + peerproto.Kind(replication.KindOf(message))
}

// carries reports whether a frame has a message of this kind.
func carries(frame []byte, kind peerproto.Kind) bool {
	r := codec.NewReader(frame)
	if r.Byte() != peerproto.Data {
		return false
	}
	for peerproto.ReadHeader(&r); r.Len() > 0; {
		if message := r.Bytes(); len(message) > 0 && kindOf(message) == kind {
			return true
		}
	}
	return false
}

// drop loses the messages that match from now on, and no others.
func (s *stage) drop(match func(from, to *Node, kind peerproto.Kind) bool) {
	s.Net.Dropped = func(from, to *Node, message []byte) bool { return match(from, to, kindOf(message)) }
}

// count counts the messages of a kind from now on. It takes the place of drop.
func (s *stage) count(kinds ...peerproto.Kind) *int {
	n := new(int)
	s.drop(func(_, _ *Node, sent peerproto.Kind) bool {
		if slices.Contains(kinds, sent) {
			*n++
		}
		return false
	})
	return n
}

// hold keeps back the frames that match. release ends that, and delivers them.
func (s *stage) hold(match func(from, to *Node, frame []byte) bool) (release func()) {
	var held []func()
	before, holding := s.Net.Blocked, true
	s.Net.Blocked = func(from, to *Node, frame []byte) bool {
		if !holding || !match(from, to, frame) {
			return before != nil && before(from, to, frame)
		}
		frame = bytes.Clone(frame)
		held = append(held, func() { to.Do(func(c *core.Core) { _ = c.Receive(frame) }) })
		return true
	}
	return func() {
		s.t.Helper()
		if holding = false; len(held) == 0 {
			s.t.Fatal("the script expected to hold back a frame")
		}
		for _, deliver := range held {
			deliver()
		}
	}
}

func (s *stage) holdKind(kind peerproto.Kind) (release func()) {
	return s.hold(func(_, _ *Node, frame []byte) bool { return carries(frame, kind) })
}

// holdViews keeps a node from the control group, while its other frames pass.
func (s *stage) holdViews(n *Node) (release func()) {
	return s.hold(func(from, to *Node, frame []byte) bool {
		return (from == n || to == n) && frame[0] == peerproto.Control
	})
}

func (s *stage) homeNow() *Node { return s.Node(s.View().Shards[0].Home()) }

func destroy(nodes ...*Node) {
	for _, n := range nodes {
		n.PowerOff()
		n.Disk = Image{}
	}
}

func (s *stage) votes(n *Node) bool {
	return slices.ContainsFunc(s.View().Nodes, func(member cluster.Node) bool { return member.Name == n.Name && member.Voter })
}

// takeVote stops a node until its vote has gone to another. Its seats may go too.
func (s *stage) takeVote(n *Node) {
	s.t.Helper()
	n.Kill()
	s.await(time.Minute, n.Name+" has lost its vote", func() bool { return !s.votes(n) })
	n.Start()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.Run(3 * time.Second)
	s.cast()
}
