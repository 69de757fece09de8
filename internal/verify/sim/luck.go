package sim

import (
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
)

// luck is one random generator. The scenario, the clients, and each link, disk and machine have their own,
// so that one more frame or sync redraws no fault, and no delay on another link.
type luck struct{ *rand.Rand }

// luckOf returns the generator that the world's seed gives to the named part.
func (w *World) luckOf(part string) luck {
	seed := xxhash.Sum64(append(codec.Fixed64(nil, w.Seed), part...))
	return luck{rand.New(rand.NewPCG(seed, stream))}
}

// between returns a time in [lo, hi).
func (l luck) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(l.Int64N(int64(max(1, hi-lo))))
}

func (l luck) chance(p float64) bool { return p > 0 && l.Float64() < p }

// fork returns a generator for the product's own draws.
func (l luck) fork() *rand.Rand { return rand.New(rand.NewPCG(l.Uint64(), 0)) }

// Between returns a time in [lo, hi) from the scenario's generator.
func (w *World) Between(lo, hi time.Duration) time.Duration { return luck{w.Rand}.between(lo, hi) }

func (w *World) chance(p float64) bool { return luck{w.Rand}.chance(p) }

func (w *World) newRand() *rand.Rand { return luck{w.Rand}.fork() }

// machineLuck has a machine's generators.
type machineLuck struct {
	starts luck // what each process begins with
	turns  luck // how long its work takes
	disk   luck
}

// wire is the way from one machine to another.
type wire struct {
	luck
	lastArrival time.Duration
}

func (n *Node) linkTo(to *Node) *wire {
	l := n.links[to]
	if l == nil {
		l = &wire{luck: n.world.luckOf(n.addr + ">" + to.addr)}
		n.links[to] = l
	}
	return l
}

// equip gives a new machine its generators.
func (n *Node) equip() *Node {
	w := n.world
	n.luck = machineLuck{w.luckOf(n.addr + " starts"), w.luckOf(n.addr + " turns"), w.luckOf(n.addr + " disk")}
	n.links = map[*Node]*wire{}
	return n
}
