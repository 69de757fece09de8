package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/short"
)

// busyPair is a large cluster in which one host decides 8,000 new keys a second, and another node follows their verdicts.
// Neither holds shards.
type busyPair struct {
	*stage
	host, follower *Node
	reader         *Reader
	keys           int
	sentAt         map[string]time.Duration
	seen           map[instance]bool
	worst          time.Duration // from an event to its verdict, unless its shard has a seat on a sick node
	sick           []cluster.NodeID
	before         *cluster.View     // any was sick
	gateways       map[*Node][]*Node // that the two have sent bundles to
}

func newBusyPair(t *testing.T, seed uint64, holders int) *busyPair {
	t.Helper()
	w := New(Options{Seed: seed, Nodes: holders, Shards: 128, Timeouts: Timeouts})
	p := &busyPair{stage: stageOn(t, w), sentAt: map[string]time.Duration{}, seen: map[instance]bool{}, gateways: map[*Node][]*Node{}}
	for range 32 {
		w.AddNode(false)
	}
	for index := uint64(0); index != w.View().Index; w.Run(3 * time.Second) {
		index = w.View().Index
	}
	p.host, p.follower = w.Node(w.View().Nodes[holders+7].ID), w.Node(w.View().Nodes[holders+23].ID)
	p.reader = p.NewReader(verdict.AllOutcomes, true)
	p.reader.OnVerdict = func(v verdict.Verdict) {
		if p.seen[instanceOf(v)] {
			p.Failf("given twice: %+v", v)
		}
		p.seen[instanceOf(v)] = true
		shard := &p.before.Shards[p.before.ShardOf(string(cluster.AppendKey(nil, Entity, v.Key)))]
		if !slices.ContainsFunc(p.sick, func(id cluster.NodeID) bool { return shard.Member(id) != nil }) {
			p.worst = max(p.worst, p.Now-p.sentAt[v.Key])
		}
	}
	p.before = w.View()
	p.Net.Blocked = func(from, to *Node, frame []byte) bool {
		if frame[0] == peerproto.Routed && !from.holds && !slices.Contains(p.gateways[from], to) {
			p.gateways[from] = append(p.gateways[from], to)
		}
		return false
	}
	p.reader.Connect(p.follower)
	p.load(500 * ms)
	if len(p.gateways[p.host]) != 2 || len(p.gateways[p.follower]) != 2 {
		t.Fatalf("the host has %d gateways, and the follower %d", len(p.gateways[p.host]), len(p.gateways[p.follower]))
	}
	p.worst = 0
	return p
}

func (p *busyPair) load(span time.Duration) {
	for end := p.Now + span; p.Now < end && p.Err() == nil; p.keys++ {
		key := fmt.Sprint("parcel-", p.keys)
		p.sentAt[key] = p.Now
		p.Send(p.host, ev(key, "c", "s", 1), func(request.Result) {})
		p.Run(time.Second / 8000)
	}
}

func (p *busyPair) sicken(n *Node, fault func(*Node)) {
	p.sick = append(p.sick, n.Core.Control().Self())
	fault(n)
}

// gatewayOf returns one of the host's, or of the follower's.
func (p *busyPair) gatewayOf(host bool) *Node {
	if host {
		return pick(p.Rand, p.gateways[p.host]...)
	}
	return pick(p.Rand, p.gateways[p.follower]...)
}

func (p *busyPair) awaitAll() {
	p.t.Helper()
	p.await(time.Minute, "the follower has both verdicts of every key", func() bool { return len(p.seen) == 2*p.keys })
}

func (p *busyPair) takeovers() (sum uint64) {
	for _, n := range p.Nodes {
		if n.Core != nil {
			sum += n.Core.Stats().Takeovers
		}
	}
	return sum
}

func TestBusyNodesFramesDoNotGrowWithTheirPeers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, holders := range []int{16, 64} {
		p := newBusyPair(t, 1, holders)
		appeals, takeovers := p.host.Core.Stats().Appeals, p.takeovers()
		p.measure(func() { p.load(500 * ms) })
		for n, direct := range map[*Node]uint64{p.host: 8000, p.follower: 4000} {
			if frames := n.Frames + n.FramesIn; frames > direct*6/10 {
				t.Errorf("with %d homes, %s has %d frames in place of %d", holders, n.Name, frames, direct)
			}
		}
		if p.worst > 15*ms || p.host.Core.Stats().Appeals != appeals || p.takeovers() != takeovers {
			t.Errorf("a verdict took %v, and there were %d appeals", p.worst, p.host.Core.Stats().Appeals-appeals)
		}
		for _, n := range p.Nodes {
			if busy := n == p.host || n == p.follower; busy != (n.Core.Stats().Dense > 0) {
				t.Errorf("%s is dense: %v", n.Name, !busy)
			}
		}
		p.awaitAll()

		p.Run(2 * time.Second)
		clear(p.gateways)
		p.load(5 * ms)
		if p.awaitAll(); len(p.gateways) > 0 {
			t.Error("nodes that have gone quiet still use gateways")
		}
	}
}

func TestNoGatewayHoldsUpAVerdict(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Node){
		"frozen":     func(n *Node) { n.Pause(true) },
		"dead":       (*Node).PowerOff,
		"mute":       func(n *Node) { n.Cut(true, false) },
		"deaf":       func(n *Node) { n.Cut(false, true) },
		"stuttering": func(n *Node) { n.Stutter(50*ms, 100*ms) },
		"late link":  func(n *Node) { n.Sick.Delay = 40 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range 4 {
				p := newBusyPair(t, *firstSeed, 16)
				gateway := slices.Concat(p.gateways[p.host], p.gateways[p.follower])[i]
				homes, _ := p.heldBy(gateway.Core.Control().Self())
				takeovers := p.takeovers()
				p.sicken(gateway, fault)
				p.load(300 * ms)
				t.Log("the slowest verdict took", p.worst)
				if p.awaitAll(); p.worst > 22*ms || p.takeovers() > takeovers+uint64(homes) {
					t.Errorf("a verdict took %v, and there were %d takeovers", p.worst, p.takeovers()-takeovers)
				}
			}
		})
	}
}

// It would otherwise be swamped just when it is short of time.
func TestADenseNodeStaysSoWhenItIsLateItself(t *testing.T) {
	t.Parallel()
	p := newBusyPair(t, 1, 16)
	p.follower.Pause(true)
	p.load(300 * ms)
	p.follower.Pause(false)
	p.load(100 * ms)
	p.Net.Blocked = func(_, to *Node, frame []byte) bool {
		if to == p.follower && frame[0] == peerproto.Data {
			p.Failf("a home sends to it directly")
		}
		return false
	}
	p.load(500 * ms)
	if stats := p.follower.Core.Stats(); stats.Dense == 0 || stats.Bypasses > 0 {
		t.Errorf("it is dense: %v, and has bypassed its gateways %d times", stats.Dense > 0, stats.Bypasses)
	}
	p.awaitAll()
}

func TestHomeGoesPastAGatewayThatItCannotReach(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, ofHost := range []bool{true, false} {
		p := newBusyPair(t, 1, 16)
		gateway := p.gatewayOf(ofHost)
		var home *Node
		p.Net.Blocked = func(from, to *Node, frame []byte) bool {
			if home == nil && from.holds && to == gateway && frame[0] == peerproto.Routed {
				home = from
			}
			return from == home && to == gateway && frame[0] != peerproto.Control
		}
		p.load(time.Second)
		first := p.worst
		p.worst = 0
		p.load(time.Second)
		if p.awaitAll(); home == nil || first > 800*ms || p.worst > 15*ms {
			t.Errorf("a verdict took %v, and a later one %v", first, p.worst)
		}
	}
}

func TestADenseReadersFeedIsWholeOnABadNetwork(t *testing.T) {
	t.Parallel()
	p := newBusyPair(t, *firstSeed, 16)
	p.Net.Loss, p.Net.Repeat, p.Net.Late, p.Net.LateBy, p.reader.Refusing = 0.005, 0.02, 0.02, 50*ms, 0.01
	p.load(300 * ms)
	p.gatewayOf(false).PowerOff()
	p.load(300 * ms)
	p.Net.Loss = 0
	p.awaitAll()
}

func TestDenseNodesGoDirectWhenNoGatewayWorks(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	p := newBusyPair(t, *firstSeed, 16)
	p.Net.Blocked = func(from, to *Node, frame []byte) bool {
		return frame[0] == peerproto.Routed && slices.Contains(p.gateways[to], from)
	}
	p.load(2 * time.Second)
	if p.awaitAll(); p.worst > 100*ms {
		t.Errorf("a verdict took %v", p.worst)
	}
}

func TestDamagedBundlesCrashNothing(t *testing.T) {
	t.Parallel()
	p := newBusyPair(t, *firstSeed, 16)
	p.Net.Blocked = func(_, to *Node, frame []byte) bool {
		if frame[0] == peerproto.Routed && p.chance(0.3) {
			damaged := slices.Clone(frame)
			const headers = 15 // of the bundle and its record. Damage to a message would be a lie
			damaged[1+p.Rand.IntN(min(len(frame), headers)-1)] = byte(p.Rand.Uint32())
			p.After(0, func() { to.Do(func(c *core.Core) { _ = c.Receive(damaged) }) })
		}
		return false
	}
	p.load(100 * ms)
	p.Run(300 * ms)
	p.Net.Blocked = nil
	if p.awaitAll(); p.host.Core.Stats().BadMessages == 0 {
		t.Error("none was refused")
	}
}
