package kestrel

import (
	"math"
	"math/rand/v2"
	"strconv"
	"time"
)

type role int

const (
	depot role = iota
	customs
	payments
	shop
	security
	roleCount = 5
)

var roleNames = [roleCount]string{"depot", "customs", "pay", "shop", "security"}

const (
	remotes      = 2 // one customs office and one payment gateway sit behind slow links
	hubProcesses = 8
	pickSlots    = 1 << 14
)

// Process is a place in the fleet. One running process fills it at a time: see Incarnation.
type Process struct {
	Name    string
	Machine int
	Lag     time.Duration // from its emitting an event to that event being due at its machine's node
	Share   float64       // about what share of parcels it handles
	phase   time.Duration
	first   string // the source name of incarnation 0
}

type fleet struct {
	// Fleet lists the processes: Config.Processes of them, then the hub's and the shared key's writers.
	Fleet []Process
	// picks holds, for each role, its processes in proportion to how busy they are.
	picks                    [roleCount][]uint16
	remoteCustoms, remotePay uint16
	firstHub, firstWriter    uint16
}

func newFleet(c Config) *fleet {
	f, random := &fleet{}, rand.New(rand.NewPCG(c.Seed, 0))
	add := func(name string, machine int, lag time.Duration) uint16 {
		phase := time.Duration(random.Float64() * float64(c.Lifetime))
		f.Fleet = append(f.Fleet, Process{Name: name, Machine: machine % c.Machines, Lag: lag, phase: phase, first: name + ".0"})
		return uint16(len(f.Fleet) - 1)
	}

	// Of every ten services, six are depots and each other role has one.
	ordinary := c.Processes - remotes
	services := make([][]uint16, min(c.Services, ordinary))
	roleOf := func(service int) role { return role(service % 10 * btoi(service%10 < roleCount)) }
	for i, machine := range random.Perm(ordinary) {
		s := i % len(services)
		name := roleNames[roleOf(s)] + "-" + strconv.Itoa(s) + "-" + strconv.Itoa(len(services[s]))
		services[s] = append(services[s], add(name, machine, 0))
	}
	var byRole [roleCount][][]uint16
	for s, processes := range services {
		byRole[roleOf(s)] = append(byRole[roleOf(s)], processes)
	}
	for r, group := range byRole {
		f.picks[r] = weighted(group, c.Skew*float64(btoi(role(r) == depot)))
		visits := 1 + btoi(role(r) == depot)
		for _, p := range f.picks[r] {
			f.Fleet[p].Share += float64(visits) / float64(len(f.picks[r]))
		}
	}

	f.remoteCustoms = add("customs-remote", ordinary, c.Lag)
	f.remotePay = add("pay-remote", ordinary+1, c.Lag)
	f.firstHub = uint16(len(f.Fleet))
	for i := range hubProcesses * btoi(c.Burst.For > 0) {
		add("hub-"+strconv.Itoa(i), 0, 0)
	}
	f.firstWriter = uint16(len(f.Fleet))
	for i := range c.Shared.Writers {
		add("dock-"+strconv.Itoa(i), i, 0)
	}
	return f
}

// weighted repeats each service's processes in proportion to 1/rank^exponent, and each at least once.
func weighted(services [][]uint16, exponent float64) []uint16 {
	weight := func(rank int) float64 { return math.Pow(float64(rank+1), -exponent) }
	total := 0.0
	for rank := range services {
		total += weight(rank)
	}
	var picks []uint16
	for rank, processes := range services {
		for range int(math.Ceil(pickSlots * weight(rank) / total / float64(len(processes)))) {
			picks = append(picks, processes...)
		}
	}
	return picks
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Incarnation counts how often a process has been replaced by time t.
func (w *Workload) Incarnation(process int, t time.Duration) int {
	if w.Lifetime == 0 {
		return 0
	}
	return int((max(t, 0) + w.Fleet[process].phase) / w.Lifetime)
}

// Source returns the source name of one incarnation of a process.
func (w *Workload) Source(process, incarnation int) string {
	if incarnation == 0 {
		return w.Fleet[process].first
	}
	return w.Fleet[process].Name + "." + strconv.Itoa(incarnation)
}
