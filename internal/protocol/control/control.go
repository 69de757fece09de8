// Package control gives every node the cluster.View that a small Raft group
// agrees on. It is a state machine: one goroutine calls it, with the process's
// monotonic time, and all that it does goes through Env.
//
// Every node follows (follow.go), observes others (observer.go) and can make requests (request.go). Up to five
// also vote (vote.go, rejoin.go), and one of those leads (lead.go, detect.go, slow.go).
package control

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// Config describes one node.
type Config struct {
	Name, Addr string
	Seeds      []string // the founders' addresses
	Zone       string   // the machines that fail together with this one, or ""
	Holds      bool     // may be a member of shards
	Stays      bool     // see cluster.Node
	Shards     int      // counts only at founding; 0 means cluster.DefaultShards
	// LeastHolders is placement.Planner's.
	LeastHolders int
	// Timeouts are what this node asks for: see updateSettings.
	Timeouts cluster.Timeouts
	// NotBefore is the last cluster time that this node wrote down elsewhere. After a
	// power cut, time goes on from there, and not from the last change of the view.
	NotBefore  time.Duration
	SavedClock SavedClock
	// Restored is set if an operator has marked this disk as one from a backup. It is called once the saved state says so too.
	Restored func()
	// Parting is what Control.Parting gave the last process, if the disk is known to be as that left it, and no process has had it since.
	Parting uint64
	// Keeps means that the process has started with logs or tables of shards.
	Keeps bool
	// ForgetClock resets the time that the node has written down elsewhere, as it moves to another cluster.
	ForgetClock func()
	// RefusedPeer, if set, says why the node has lately been unable to talk to a peer that is there, or "".
	RefusedPeer func() string
	// Refuses, if set, says that of the peer at one address, or returns nil.
	Refuses func(addr string) error
	Rand    *rand.Rand
	Log     *slog.Logger
}

// Env is the network and the disk. Its methods must not call the Control.
type Env interface {
	// Send copies msg. It may lose, reorder or duplicate messages. addr is never the node's own.
	Send(addr string, msg []byte)
	// SendDirect is Send without any detour.
	SendDirect(addr string, msg []byte)
	// Save replaces the node's one blob, and may keep state. Each Save is answered by a call of Saved.
	Save(state []byte)
	// SaveText and DeleteText change what is stored beside the blob, under a hash. Such changes and Saves become durable in their order.
	SaveText(hash, text string)
	DeleteText(hash string)
	// Texts returns all that is stored so.
	Texts() []string
}

// Control is one process's part in the control group.
type Control struct {
	cfg         Config
	env         Env
	log         *slog.Logger
	incarnation uint64
	lineage     lineage
	fatal       error
	secret      string // see OfferContextSecret
	signing     string // see OfferCursorSecret

	started, now, ticked time.Duration // process time
	offset               time.Duration // cluster time minus process time
	clock                clock

	cluster uint64       // 0 until known
	state   *state.State // the newest committed state known; Index is 0 if there is none
	view    *cluster.View
	self    cluster.NodeID
	// admitted means that the state names this very process.
	admitted                         bool
	leaving, restarting, diskStalled bool
	crowded                          bool  // see SetCrowded
	otherFormat                      error // of a peer's message
	usage                            cluster.Usage
	strays                           Strays
	gauge                            cluster.Gauge
	copyTime, diskWorkedAt           time.Duration
	stopwatch                        stopwatch

	missed      missed
	missedTimer timer

	stranger, twin stranger
	forkedFrom     uint64 // the forkID of the last whole state that had forked
	fetchTimer     timer  // paces the messages to other identities and branches
	twinTimer      timer
	declaring      bool

	disk      disk
	texts     texts
	founding  founding
	pledge    pledge
	prepared  prepared // while it is marked
	follower  follower
	departure departure
	observer  observer
	strain    strain
	distances distances
	bulk      bulk
	caller    caller
	voter     voter
	leader    *leader   // nil unless this node leads
	recovery  *recovery // nil unless this node leads a founding
}

// New starts a process from the blob that was last saved, or from none.
func New(cfg Config, env Env, saved []byte, now time.Duration) (*Control, error) {
	cfg.Shards = cmp.Or(cfg.Shards, cluster.DefaultShards)
	cfg.Seeds = slices.Compact(slices.Sorted(slices.Values(cfg.Seeds)))
	switch {
	case cfg.Name == "" || cfg.Addr == "" || cfg.Rand == nil:
		return nil, errors.New("a node needs a name, an address and a source of randomness")
	case len(cfg.Seeds) == 0:
		return nil, errors.New("a node needs the addresses of the seeds")
	case cfg.Shards < 1 || cfg.Shards > cluster.MaxShards:
		return nil, fmt.Errorf("the number of shards must be from 1 to %d, not %d", cluster.MaxShards, cfg.Shards)
	}
	c := &Control{
		cfg: cfg, env: env, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		incarnation: (cfg.Rand.Uint64() ^ xxhash.Sum64(saved) ^ uint64(now)<<1) | 1,
		started:     now, now: now, ticked: now, state: &state.State{},
	}
	c.follower.heard, c.clock.read = now, now
	for _, text := range env.Texts() {
		c.texts.saved = append(c.texts.saved, c.texts.Add(text))
	}
	if len(saved) > 0 {
		if err := c.load(saved); err != nil {
			return nil, fmt.Errorf("read the saved control state: %w", err)
		}
	}
	if cfg.Restored != nil {
		c.cluster, c.pledge = markedAs(c.cluster), pledge{}
	}
	if cfg.Restored != nil || len(c.lineage) == 0 || c.lineage[len(c.lineage)-1] != cfg.Parting {
		c.cfg.Parting = 0
	}
	c.lineage = c.lineage.extend(c.incarnation, c.state.Named(cfg.Name))
	return c, nil
}

// Tick runs the timers. Call it every 20 ms.
func (c *Control) Tick(now time.Duration) {
	c.advance(now)
	c.stopwatch.tick(now)
	c.strain.tick(now)
	c.clock.check.tick(now)
	if c.fatal == nil {
		c.tickRestart()
		c.tickFounding()
		c.tickObserver()
		c.tickFollower()
		c.tickVoter()
		c.tickRecovery()
	}
	c.tickCaller()
	if c.leader != nil {
		c.leader.tick()
	}
	c.settle()
	c.ticked = now
}

// advance sets the time. Silence during a stall of this process says nothing about others, so it does not count.
func (c *Control) advance(now time.Duration) {
	c.now = now
	c.ReadClock(now)
	if gap := now - c.ticked; gap > ownStall {
		c.ticked = now
		c.follower.heard = min(now, c.follower.heard+gap)
		c.observer.excuse(gap, now)
		c.follower.doubted = 0
		if c.leader != nil {
			c.leader.excuse(gap)
		}
	}
}

// settle does what follows from the last input.
func (c *Control) settle() {
	if c.fatal == nil {
		if c.view == nil && c.admitted {
			c.showView()
		}
		c.settleVoter()
		c.flushDisk()
	}
	c.finishCalls()
}

// Receive takes a peer's message, and keeps nothing that aliases it.
func (c *Control) Receive(now time.Duration, msg []byte) error {
	m, err := openMessage(msg)
	if _, newer := errors.AsType[newerFormatError](err); newer || errors.Is(err, errOlderFormat) {
		c.otherFormat = err
	}
	if err != nil || c.fatal != nil {
		return err
	}
	c.advance(now)
	c.findCluster(&m)
	handle := handlers[m.Kind]
	switch known := m.Cluster != 0 && c.cluster != 0; {
	case known && !c.isOwn(&m):
		defer c.settle()
		return c.screen(&m)
	case m.Cluster != c.cluster && m.Kind != kindStatus:
		return nil
	case c.state.Index > 0 && m.Index > 0 && !c.sharesHistory(&m):
		handle = (*Control).screenBranch
	case known:
		c.hearTime(&m)
		c.noteIndex(m.From, m.Index)
		c.noteCompany(&m)
	}
	if err := handle(c, &m); err != nil {
		return fmt.Errorf("control message of kind %d from %q: %w", m.Kind, m.From, err)
	}
	c.settle()
	return nil
}

// KnownAddrs lists the peer addresses of the nodes that were working when this one last heard.
func (c *Control) KnownAddrs() (addrs []string) {
	for i := range c.state.Nodes {
		if n := &c.state.Nodes[i]; n.Working() {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// Cluster is the id of this node's cluster, or 0 until that is known.
func (c *Control) Cluster() uint64 { return cmp.Or(c.state.Cluster, c.cluster) }

// AwaitedVoters names those without which the control group can't start, if only some nodes do.
func (c *Control) AwaitedVoters(starts func(name string) bool) []string {
	_, awaited := roster.Weigh(roster.StatesAlong(c.state, c.ownLog()), func(name string) (consensus.Disk, uint64, bool) {
		return consensus.Disk{Kept: true}, 0, starts(name)
	})
	return awaited
}

// SetDiskStalled says whether this node's syncs hang. While they do, it gives up its seats and its leadership.
func (c *Control) SetDiskStalled(stalled bool) {
	if !stalled {
		c.diskWorkedAt = c.now
	}
	stalled = stalled && (c.diskStalled || c.now-c.diskWorkedAt >= c.strain.patience()) // a sync waits for a processor too
	if c.diskStalled != stalled {
		c.diskStalled, c.follower.news = stalled, true
	}
}

// SetStored says how many bytes this node's shards take on its disk.
func (c *Control) SetStored(bytes uint64) { c.copyTime = placement.CopyTime(bytes) }

// SetUsage says how full this node's disk is.
func (c *Control) SetUsage(u cluster.Usage) { c.usage = c.gauge.Read(u) }

// View returns the newest view, or nil until this process is admitted. From
// then on, each of its seats is in an epoch that began after its start was known.
// The pointer changes exactly when the view does.
func (c *Control) View() *cluster.View { return c.view }

// Self is this node's id, or 0 until it is admitted.
func (c *Control) Self() cluster.NodeID { return c.self }

// Leader is the control group's leader, or 0 if none is heard.
func (c *Control) Leader() cluster.NodeID {
	if !c.led() {
		return 0
	}
	return c.follower.leader
}

// Fatal returns why this process must stop, or nil.
func (c *Control) Fatal() error { return c.fatal }

func (c *Control) fail(err error) {
	c.log.Error("this process cannot be part of the cluster", "cause", err)
	c.fatal, c.leader, c.voter.group = err, nil, nil
}

// Why says in plain words what this node waits for or is troubled by, or "" if all is well.
func (c *Control) Why() string {
	switch {
	case c.fatal != nil:
		return c.fatal.Error()
	case c.otherFormat != nil && !c.led():
		return c.otherFormat.Error()
	case c.state.Index == 0:
		return c.whyNoCluster()
	case c.diskStalled:
		return "this node's disk is not finishing its writes"
	case c.twin.isFresh(c.now):
		return c.twin.why
	case c.stranger.isFresh(c.now) && !c.led():
		return c.stranger.why
	case c.marked():
		return c.whyMarked()
	case !c.led():
		return c.whyNoLeader()
	case !c.admitted:
		return "waiting to be admitted to the cluster"
	case c.view == nil:
		return "waiting for two nodes that may hold shards"
	case c.state.Node(c.self).State == cluster.Down:
		return "the cluster took this node for dead, and has not yet taken it back"
	}
	return ""
}

// SetCrowded says whether events queue at any node.
func (c *Control) SetCrowded(crowded bool) {
	if crowded && !c.crowded && c.leader != nil {
		c.leader.changed = true
	}
	c.crowded = crowded
}
