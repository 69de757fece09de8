package routing

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

func randomView(random *rand.Rand) *cluster.View {
	view := &cluster.View{}
	view.Format = forwardsFrom
	nodes, zones := 32+random.IntN(60), 1+random.IntN(4)
	holders := fewestGateways + 1 + random.IntN(nodes-fewestGateways)
	for i := range nodes {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Addr: strconv.Itoa(i), Holds: i < holders, Zone: fmt.Sprint(random.IntN(zones))})
	}
	return view
}

func TestGatewaysAreFewHoldersNearTheirNodes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		view, dealt := randomView(rand.New(rand.NewPCG(seed, 1))), map[cluster.NodeID]gateways{}
		o := dealGateways(view.Nodes, planes, func(id cluster.NodeID, ways gateways) { dealt[id] = ways })
		planeOf, local, clients := map[cluster.NodeID]int{}, map[string]int{}, map[cluster.NodeID]int{}
		for id, ways := range dealt {
			if slices.Contains(ways[:], id) {
				local[view.Node(id).Zone]++
				clients[id] = 0
			}
		}
		for id, ways := range dealt {
			for plane, gateway := range ways {
				if gateway == id {
					continue
				}
				zone := view.Node(id).Zone
				if was, known := planeOf[gateway]; known && was != plane || !view.Node(gateway).Holds || local[zone] >= planes && view.Node(gateway).Zone != zone {
					t.Fatalf("seed %d: node %d has the gateways %v", seed, id, ways)
				}
				planeOf[gateway] = plane
				if clients[gateway]++; clients[gateway]+len(clients)/planes > o.degree {
					t.Fatalf("seed %d: gateway %d has over %d neighbours", seed, gateway, o.degree)
				}
			}
		}
		if len(dealt) != len(view.Nodes) || float64(len(clients)) > 2*math.Sqrt(float64(len(dealt)))+float64(planes*len(local)) {
			t.Fatalf("seed %d: %d of %d nodes have some of %d gateways", seed, len(dealt), len(view.Nodes), len(clients))
		}
	}
}

// mesh is bare routers, whose frames arrive in the next step.
type mesh struct {
	routers  []*Router
	now      time.Duration
	inFlight []hop
	frames   map[[2]int]int // by link
	broken   func(from, to int) bool
}

type hop struct {
	to    int
	frame []byte
}

const meshStep = 500 * time.Microsecond

func (m *mesh) add(view *cluster.View, random *rand.Rand, deliver func(messages []byte)) {
	self := len(m.routers)
	e := &env.Env{View: view, Rand: random, Log: slog.New(slog.DiscardHandler), Now: m.now}
	e.Out.Self = view.Nodes[self].ID
	r := New(e, Node{
		Transmit: func(addr string, frame []byte) {
			to, _ := strconv.Atoi(addr)
			if m.frames[[2]int{self, to}]++; !m.broken(self, to) {
				m.inFlight = append(m.inFlight, hop{to, slices.Clone(frame)})
			}
		},
		Deliver: func(_ cluster.NodeID, messages []byte) error {
			deliver(messages)
			return nil
		},
	})
	r.Tick(0, 2*meshStep)
	r.density.began, r.density.until = time.Hour, time.Hour // so it is dense, and has no cause to ping its gateways
	r.density.since = time.Hour
	m.routers = append(m.routers, r)
}

func (m *mesh) step(t *testing.T, send func()) {
	t.Helper()
	m.now += meshStep
	for _, r := range m.routers {
		r.env.Now = m.now
	}
	arrived := m.inFlight
	m.inFlight = nil
	for _, h := range arrived {
		in := codec.NewReader(h.frame[1:])
		if from := peerproto.ReadHeader(&in).From; m.routers[h.to].Receive(h.frame[0], from, in.Rest()) != nil {
			t.Fatalf("node %d refuses a frame of node %d", h.to+1, from)
		}
	}
	send()
	for _, r := range m.routers {
		r.Flush()
	}
}

// Whatever the size and the rate, and beside any one broken node or link, each frame arrives once within three strides, and no link has
// over one bundle in a stride. Where some nodes have another view, a frame may be lost beside the fault, but not without one.
func TestForwardingIsBoundedAndOutlastsAnyOneFault(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 2))
		view := randomView(random)
		n, other := len(view.Nodes), *view
		other.Nodes = slices.Clone(view.Nodes)
		m := &mesh{now: time.Second, frames: map[[2]int]int{}}
		a, b, fault := random.IntN(6), random.IntN(n), seed%3
		m.broken = func(from, to int) bool {
			return fault == 0 && (from == a || to == a) || fault == 1 && (from == a && to == b || from == b && to == a)
		}
		if fault == 2 {
			other.Nodes[a%3].Restarting = true
		}
		sentAt, slowest, longest := map[string]time.Duration{}, time.Duration(0), time.Duration(0)
		for i := range n {
			m.add([]*cluster.View{view, &other}[random.IntN(2)], random, func(messages []byte) {
				at, open := sentAt[string(messages)]
				if !open {
					t.Fatalf("seed %d: a frame arrives twice", seed)
				}
				slowest = max(slowest, m.now-at)
				delete(sentAt, string(messages))
			})
			longest = max(longest, m.routers[i].overlay.stride())
		}
		const length = 60 * time.Millisecond
		rate, serial := 1+random.IntN(100), 0
		for range length / meshStep {
			m.step(t, func() {
				for range rate {
					from, to := random.IntN(n), random.IntN(n)
					if serial++; from != to && !m.broken(from, to) {
						messages := codec.Bytes(nil, codec.Uint([]byte{peerproto.KindDone}, serial))
						sentAt[string(messages)] = m.now
						header := peerproto.Header{From: view.Nodes[from].ID, To: view.Nodes[to].ID}
						m.routers[from].Send(header.To, append(header.Append(nil, peerproto.Data), messages...))
					}
				}
			})
		}
		for link, frames := range m.frames {
			if stride := m.routers[link[0]].overlay.stride(); frames > int(length/stride)+2 {
				t.Fatalf("seed %d: %d frames went from %d to %d in %d strides", seed, frames, link[0]+1, link[1]+1, length/stride)
			}
			if from, to := m.routers[link[0]], m.routers[link[1]]; fault != 2 && !slices.Contains(from.self.gateways[:], from.self.id) && !slices.Contains(from.self.gateways[:], to.self.id) {
				t.Fatalf("seed %d: node %d sends to %d, which is not its gateway", seed, from.self.id, to.self.id)
			}
		}
		bound := 3 * (longest + 2*meshStep)
		for range bound / meshStep {
			m.step(t, func() {})
		}
		if len(sentAt) > 0 || slowest > bound {
			t.Fatalf("seed %d: %d frames are missing, and one took %v where a stride is %v", seed, len(sentAt), slowest, longest)
		}
	}
}

func TestAWindowFindsCopiesAndFollowsANewProcess(t *testing.T) {
	t.Parallel()
	var w window
	for i, c := range []struct {
		serial uint32
		at     time.Duration
		isNew  bool
	}{
		{serials - 1, 0, true}, {serials - 1, 0, false}, {1, 0, true}, {0, 0, true}, {serials - 1, 0, false},
		{500, 0, true}, {1, 0, false}, {90_000, 0, true}, {7, 0, true}, {7, 0, false},
		{serials - 100, denseFor - 1, false}, {serials - 100, denseFor, true},
	} {
		if w.isNew(c.serial, c.at) != c.isNew {
			t.Errorf("case %d: %+v", i, c)
		}
	}
}

// Its frames take the gateways only because the home is dense.
func TestASparseHostGoesDirectWhenBothItsGatewaysAreLost(t *testing.T) {
	t.Parallel()
	random, view := rand.New(rand.NewPCG(1, 3)), &cluster.View{}
	view.Format = forwardsFrom
	for i := range 40 {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(i + 1), Addr: strconv.Itoa(i), Holds: i < 12})
	}
	m, arrived := &mesh{now: time.Second, frames: map[[2]int]int{}}, false
	for range view.Nodes {
		m.add(view, random, func([]byte) { arrived = true })
	}
	host, home := m.routers[39], cluster.NodeID(1)
	for slices.Contains(host.self.gateways[:], home) {
		home++
	}
	host.density.until, host.link(home).denseUntil = 0, time.Hour
	m.broken = func(_, to int) bool { return slices.Contains(host.self.gateways[:], cluster.NodeID(to+1)) }
	ask := func() {
		host.Send(home, codec.Bytes(peerproto.Header{From: host.self.id, To: home}.Append(nil, peerproto.Data), []byte{peerproto.KindLookup}))
	}
	m.step(t, ask)
	for range 100 * time.Millisecond / meshStep {
		m.step(t, func() {})
	}
	if arrived {
		t.Fatal("the first request did not take the gateways")
	}
	m.step(t, ask)
	if m.step(t, func() {}); !arrived {
		t.Error("its repeat does not go direct")
	}
}
