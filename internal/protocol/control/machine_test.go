package control_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
)

// machine is an address and a disk, with the process that runs there, if any.
type machine struct {
	timeouts         cluster.Timeouts
	w                *world
	name, addr, zone string
	holds, stays     bool
	refuses          error    // why every peer refuses it
	seeds            []string // if they are not the world's
	restored         bool     // its disk is marked as a backup
	disk             []byte
	rewrite          func([]byte) []byte // changes what it sends, or drops that
	// A disk is backed up and restored by its blob, so the world knows the texts that go with each. These will go with the next.
	texts   map[string]string
	written int // bytes

	*control.Control
	started       time.Duration
	paused, stuck bool
	leaving       bool
	afterInput    func()
	sent          int
	backlog       []func() // what arrived during a pause
	unsynced      []func()
	seen          *cluster.View
	clock         time.Duration
	homes         []int
}

func (m *machine) time() time.Duration { return m.w.now - m.started }

func start(machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
}

func kill(machines ...*machine) {
	for _, m := range machines {
		m.Control, m.backlog, m.unsynced, m.paused, m.stuck = nil, nil, nil, false, false
	}
}

func (m *machine) start() {
	w := m.w
	kill(m)
	cfg := control.Config{Name: m.name, Addr: m.addr, Zone: m.zone, Seeds: w.seeds, Holds: m.holds, Stays: m.stays, Shards: w.shards, NotBefore: m.clock, Timeouts: m.timeouts,
		Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 2))}
	if m.seeds != nil {
		cfg.Seeds = m.seeds
	}
	if m.restored {
		cfg.Restored = func() { m.restored = false }
	}
	if !w.reserves {
		cfg.LeastHolders = math.MaxInt
	}
	cfg.ForgetClock = func() { m.clock = 0 }
	cfg.Refuses = func(string) error { return m.refuses }
	cfg.RefusedPeer = func() string {
		if m.refuses == nil {
			return ""
		}
		return m.refuses.Error()
	}
	if *trace {
		cfg.Log = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String(m.name, w.now.String())
			}
			return a
		}}))
	}
	m.texts = map[string]string{}
	maps.Copy(m.texts, w.textsOf[sha256.Sum256(m.disk)])
	c, err := control.New(cfg, m, m.disk, 0)
	if err != nil {
		w.t.Fatal(err)
	}
	m.Control, m.started, m.seen, m.homes, m.clock, m.leaving = c, w.now, nil, nil, 0, false
	var beat func()
	beat = func() {
		if m.Control != c {
			return
		}
		if errors.Is(c.Fatal(), control.ErrStartAgain) { // as a node does
			if !m.mayBeAhead() {
				w.t.Fatalf("at %v, %s starts again with no need: %v", w.now, m.name, c.Fatal())
			}
			m.start()
			return
		}
		if !m.paused {
			m.serveShards()
			m.do(c, func() { c.Tick(m.time()) })
			if c.Self() != 0 && c.Leader() == c.Self() {
				w.led = w.now
			} else if w.now-w.led > time.Second {
				w.unled = w.now
			}
		}
		w.after(tick, beat)
	}
	w.after(w.upTo(tick), beat)
}

// mayBeAhead reports whether the group has had no leader for a second during this process's life, and a voter has started since this process did.
// Nothing else can leave it with a time that the cluster lacks.
func (m *machine) mayBeAhead() bool {
	return m.w.unled > m.started && slices.ContainsFunc(m.seen.Nodes, func(n cluster.Node) bool { return n.Voter && m.w.byAddr[n.Addr].started > m.started })
}

// do gives an input to process c, if it still runs, and checks the outcome.
func (m *machine) do(c *control.Control, input func()) {
	switch {
	case m.Control != c || c == nil:
	case m.paused:
		m.backlog = append(m.backlog, func() { m.do(c, input) })
	default:
		input()
		m.w.observe(m)
		if m.afterInput != nil {
			m.afterInput()
		}
	}
}

func (m *machine) resume() {
	waiting := slices.Concat(m.backlog, m.unsynced)
	m.paused, m.stuck, m.backlog, m.unsynced = false, false, nil, nil
	m.SetDiskStalled(false)
	for _, run := range waiting {
		m.w.after(0, run)
	}
}

func (m *machine) stickDisk() {
	c := m.Control
	m.stuck = true
	m.w.after(500*ms, func() { m.do(c, func() { c.SetDiskStalled(m.stuck) }) })
}

func (m *machine) SaveText(hash, text string) {
	m.texts, m.written = maps.Clone(m.texts), m.written+len(text)
	m.texts[hash] = text
}

func (m *machine) DeleteText(hash string) {
	m.texts = maps.Clone(m.texts)
	delete(m.texts, hash)
}

func (m *machine) Texts() []string {
	return slices.Sorted(maps.Values(m.w.textsOf[sha256.Sum256(m.disk)]))
}

func (m *machine) Save(state []byte) {
	c := m.Control
	if m.written += len(state); len(m.texts) > 0 {
		m.w.textsOf[sha256.Sum256(state)] = m.texts
	}
	var sync func()
	sync = func() {
		switch {
		case m.Control != c:
		case m.stuck:
			m.unsynced = append(m.unsynced, sync)
		default:
			m.disk = state
			m.do(c, func() { c.Saved(m.time()) })
		}
	}
	m.w.after(m.w.upTo(m.w.syncTime), sync)
}

func (m *machine) SendDirect(addr string, msg []byte) { m.Send(addr, msg) }

func (m *machine) Send(addr string, msg []byte) {
	w, to, sender := m.w, m.w.byAddr[addr], m.Control
	if to == m {
		w.t.Fatalf("%s sends to itself", m.name)
	}
	if m.rewrite != nil {
		if msg = m.rewrite(msg); msg == nil {
			return
		}
	}
	w.messages, w.bytes, m.sent = w.messages+1, w.bytes+len(msg), m.sent+1
	if to == nil || w.cut[[2]*machine{m, to}] || w.rand.Float64() < w.loss {
		return
	}
	if msg = bytes.Clone(msg); w.tap != nil {
		w.tap(msg)
	}
	deliver := func() {
		if c := to.Control; c != nil {
			to.do(c, func() {
				lent := bytes.Clone(msg)
				if err := c.Receive(to.time(), lent); err != nil && !w.lenient {
					w.t.Fatalf("%s: %v", to.name, err)
				}
				clear(lent)
			})
		} else if !w.noHints {
			m.do(sender, func() { sender.Unreachable(addr) })
		}
	}
	if w.after(w.upTo(w.delay), deliver); w.rand.Float64() < w.duplicate {
		w.after(w.upTo(50*w.delay), deliver)
	}
}

// serveShards stands in for a home. It verifies the members that it can reach, and ends comparisons.
func (m *machine) serveShards() {
	w, v := m.w, m.seen
	for _, i := range m.homes {
		s := &v.Shards[i]
		report := func(kind cluster.ReportKind, id cluster.NodeID, has cluster.Level) {
			m.Report(cluster.Report{Kind: kind, Shard: i, Epoch: s.Epoch, Node: id, Has: has})
		}
		switch {
		case s.Mode == cluster.Force:
			report(cluster.Newest, m.Self(), cluster.States)
		case s.Comparing() && w.noWinner:
			report(cluster.Lost, 0, 0)
		default:
			if len(s.Past) > 0 || s.Mode == cluster.Fresh {
				report(cluster.Started, m.Self(), 0)
			}
			if s.Members[0].Has < cluster.States {
				report(cluster.Verified, m.Self(), cluster.States)
				continue
			}
			whole := len(s.Former) > 0 && v.FullyCopied(s)
			for _, seat := range s.Members {
				peer := w.process(v, seat.Node)
				inReach := peer != nil && !peer.paused && !w.cut[[2]*machine{m, peer}] && peer.seen.Shards[i].Epoch == s.Epoch
				copied := w.now >= time.Duration(i+1)*w.copyEvery
				if inReach && copied && (seat.Has != seat.Wants || seat.Stale) {
					report(cluster.Verified, seat.Node, seat.Wants)
				}
				whole = whole && (inReach || seat.Wants == cluster.Nothing)
			}
			if whole {
				report(cluster.Whole, 0, 0)
			}
		}
	}
}
