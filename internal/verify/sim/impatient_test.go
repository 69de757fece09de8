package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/short"
)

// oneCore is about what the work costs on a slow virtual machine with a tunnelled network.
var oneCore = Costs{Frame: 300 * time.Microsecond, Iteration: 40 * time.Microsecond, Sync: 200 * time.Microsecond, Event: 50 * time.Microsecond}

// impatient is a client that leaves a node which is silent for a while or tells it to try again, and hears no more from it.
type impatient struct {
	world   *World
	nodes   []*Node
	waiting map[event.ID]event.Event
	order   []event.ID
	link    int
	heardAt time.Duration
	refused bool
}

func (c *impatient) send(e event.Event) {
	if len(c.waiting) == 0 {
		c.heardAt = c.world.Now
	}
	c.waiting[e.ID], c.order = e, append(c.order, e.ID)
	c.submit(e)
}

func (c *impatient) submit(e event.Event) {
	link, n := c.link, c.nodes[c.link%len(c.nodes)]
	n.chargeEvent()
	n.submit(e, func(r request.Result) {
		switch {
		case link != c.link:
		case r == request.Retry:
			c.refused = true
		default:
			delete(c.waiting, e.ID)
			c.heardAt = c.world.Now
		}
	}, func() {
		if link == c.link && c.world.Now > c.heardAt {
			n.charge(c.world.Costs.Frame)
			c.heardAt = c.world.Now
		}
	})
}

func (c *impatient) watch() {
	c.world.After(250*ms, c.watch)
	if len(c.waiting) == 0 || !c.refused && c.world.Now-c.heardAt < limits.ClientSilence {
		return
	}
	c.link, c.heardAt, c.refused = c.link+1, c.world.Now, false
	for _, id := range c.order {
		if e, ok := c.waiting[id]; ok {
			c.submit(e)
		}
	}
}

// newImpatient returns a client of five neighbouring nodes.
func (c *crowd) newImpatient() *impatient {
	client, first := &impatient{world: c.World, waiting: map[event.ID]event.Event{}}, c.Rand.IntN(len(c.writers))
	for i := range 5 {
		client.nodes = append(client.nodes, c.writers[(first+i)%len(c.writers)].node)
	}
	c.After(c.Between(0, 250*ms), client.watch)
	return client
}

// A short stall leaves hundreds of hosts waiting for one shard. What they send meanwhile must not keep it stalled.
func TestWaitingHostsLetAShardRecover(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		hosts, clients, keys int
		stall, limit         time.Duration
		seeds                uint64
	}{
		{300, 100, 1, time.Second, 3 * time.Second, short.Or[uint64](1, 6)},
		{300, 100, 100, time.Second, 3 * time.Second, 1},
		{400, 200, 1, 2 * time.Second, 8 * time.Second, short.Or[uint64](0, 1)},
	} {
		for seed := range tc.seeds {
			t.Run(fmt.Sprint(tc.clients, " clients of ", tc.keys, " keys, ", seed), func(t *testing.T) {
				t.Parallel()
				c, recovered := stallUnderCrowd(t, *firstSeed+seed, tc.hosts, tc.clients, tc.keys, tc.stall)
				began := c.Now
				c.await(tc.limit, "every event is acknowledged", recovered)
				t.Logf("it took %v", c.Now-began)
			})
		}
	}
}

func TestHundredsOfSlowNodesKeepANewControlLeader(t *testing.T) {
	t.Parallel()
	c := newCrowdOn(t, 400, 20, 1)
	c.Net.Delay, c.Net.Jitter, c.Costs, c.SyncTime = 2*ms, 4*ms, oneCore, 2*ms
	c.Run(time.Second)
	leader := c.writers[0].node.Core.Control().Leader()
	c.Node(leader).PowerOff()
	c.await(1500*ms, "the leader is declared down", func() bool { return !c.View().Node(leader).Working() })
}

// Both holders vote, and one leads the control group, so its successor must last for the shard to fail over.
func TestHundredsOfClientsLetAShardRecover(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c, recovered := stallUnderCrowd(t, *firstSeed, 400, 400, 400, 4*time.Second)
	c.await(5*time.Second, "every event is acknowledged", recovered)
}

// The failover is still under way when the holders return.
func TestHundredsOfClientsLetAShardRecoverFromAShortStall(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	c, recovered := stallUnderCrowd(t, *firstSeed, 400, 400, 400, time.Second)
	c.await(5*time.Second, "every event is acknowledged", recovered)
}

// The node has learnt of the failover, but can't tell when it ends.
func TestANodeThatIsCutOffLetsItsClientsGo(t *testing.T) {
	t.Parallel()
	c := newCrowdOn(t, 40, 5, 1)
	host := c.writers[0].node
	c.home.Pause(true)
	c.backup.Pause(true)
	var heardAt time.Duration
	host.submit(ev("key", "e", "scanner", 1), func(request.Result) {}, func() { heardAt = c.Now })
	c.await(2*time.Second, "the client is told to stay", func() bool { return heardAt != 0 })
	cutAt := c.Now
	c.Net.Blocked = func(from, to *Node, _ []byte) bool { return from == host || to == host }
	c.Run(2 * time.Second)
	if heardAt-cutAt > limits.ClientSilence/2 {
		t.Errorf("the client was told to stay %v after the cut", heardAt-cutAt)
	}
}

// stallUnderCrowd pauses both holders of the only shard while clients begin to send. recovered reports whether all is acknowledged.
func stallUnderCrowd(t *testing.T, seed uint64, hosts, clients, keys int, stall time.Duration) (_ *crowd, recovered func() bool) {
	const run = 50
	c := newSeededCrowd(t, seed, hosts, 20, 1)
	c.Net.Delay, c.Net.Jitter, c.Costs, c.SyncTime = 2*ms, 4*ms, oneCore, 2*ms
	var all []*impatient
	for i := range clients {
		client := c.newImpatient()
		all = append(all, client)
		c.After(c.Between(0, stall), func() {
			for seq := range uint64(run) {
				e := ev(fmt.Sprint("key", i%keys), "e", fmt.Sprint("scanner", i), seq+1)
				if seq == 0 && i > 0 && keys == 1 {
					e.After = []event.ID{{Source: fmt.Sprint("scanner", i-1), Seq: run}}
				}
				client.send(e)
			}
		})
	}
	c.home.Pause(true)
	c.backup.Pause(true)
	c.Run(stall)
	c.home.Pause(false)
	c.backup.Pause(false)
	return c, func() bool {
		return !slices.ContainsFunc(all, func(client *impatient) bool { return len(client.waiting) > 0 })
	}
}
