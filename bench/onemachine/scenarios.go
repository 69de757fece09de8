package main

import (
	"time"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/load"
)

// scenario is one named run. Its zero fields mean the client library, five new nodes and no fault.
type scenario struct {
	name      string
	via       load.Via
	rate      float64 // at full speed, it only sets the workload's own timetable
	fullSpeed bool
	costed    bool // events per CPU-second is one of its figures
	aged      bool
	zoned     bool          // the nodes are dealt out to three zones
	flooded   bool          // a second load offers three times the cluster's capacity
	length    time.Duration // of the window, or of its part after a fault's start
	fault     *measure.Fault
	adjust    func(*measure.Scenario)
}

const (
	distant = 3000
	light   = 10_000
	peak    = 33_000
)

// group is a name for several scenarios.
type group struct {
	name      string
	scenarios []scenario
}

var groups = []group{
	{"calm", []scenario{
		{name: "client-10k", rate: light},
		{name: "client-33k", rate: peak, costed: true},
		{name: "client-100k", rate: 100_000},
		{name: "client-full", rate: peak, fullSpeed: true, costed: true},
		{name: "http-10k", via: load.HTTP, rate: light},
		{name: "http-33k", via: load.HTTP, rate: peak, costed: true},
		{name: "http-100k", via: load.HTTP, rate: 100_000},
		{name: "http-full", via: load.HTTP, rate: peak, fullSpeed: true, costed: true},
	}},
	{"sick", []scenario{
		{name: "slow-disk", rate: light, fault: slowDisk},
		{name: "late", rate: light, fault: badLink(fault.Link{Delay: 40 * time.Millisecond})},
		{name: "lossy", rate: light, fault: badLink(fault.Link{Loss: 0.05})},
		{name: "stutter", rate: light, fault: stutter},
		{name: "starved", rate: light, fault: starve},
	}},
	{"failover", []scenario{
		{name: "kill", rate: peak, fault: kill(follower)},
		{name: "kill-leader", rate: peak, fault: kill(leader)},
		{name: "pause", rate: peak, fault: freeze(follower)},
		{name: "pause-leader", rate: peak, fault: freeze(leader)},
		{name: "cut", rate: peak, fault: cut(follower)},
		{name: "cut-leader", rate: peak, fault: cut(leader)},
		{name: "zone", rate: light, zoned: true, length: 50 * time.Second, fault: cut(zone("z3"))},
	}},
	{"regions", []scenario{
		{name: "regions-calm", rate: distant, zoned: true, fault: loseRegion(""), adjust: afar},
		{name: "region-1", rate: distant, zoned: true, fault: loseRegion("z1"), adjust: afar},
		{name: "region-2", rate: distant, zoned: true, fault: loseRegion("z2"), adjust: afar},
		{name: "region-3", rate: distant, zoned: true, fault: loseRegion("z3"), adjust: afar},
	}},
	{"aged", []scenario{
		{name: "aged-calm", rate: light, aged: true},
		{name: "aged-pause", rate: light, aged: true, length: 30 * time.Second, fault: pauseBriefly},
		{name: "aged-restart", rate: light, aged: true, length: 30 * time.Second, fault: restart},
		{name: "aged-signal", rate: light, aged: true, length: 30 * time.Second, fault: restartBySignal},
		{name: "aged-term", rate: light, aged: true, length: 40 * time.Second, fault: stopAndStart},
		{name: "aged-holders", rate: light, aged: true, length: 40 * time.Second, fault: pauseBothHolders},
		{name: "aged-add", rate: light, aged: true, length: 30 * time.Second, fault: addNode},
		{name: "aged-remove", rate: light, aged: true, length: 30 * time.Second, fault: removeNode},
		{name: "aged-expiry", rate: light, aged: true, length: 30 * time.Second, adjust: expireAll},
		{name: "aged-retain", rate: light, aged: true, length: 30 * time.Second, fault: shortenRetention, adjust: skipRepair},
	}},
	{"pressure", []scenario{
		{name: "burst", rate: peak, length: 22 * time.Second, adjust: burst},
		{name: "flood", rate: bystanderRate, flooded: true, length: 4 * time.Minute, adjust: bystander},
		{name: "http-flood", via: load.HTTP, rate: bystanderRate, flooded: true, length: 4 * time.Minute, adjust: bystander},
		{name: "shared-key", rate: peak, adjust: sharedKey},
		{name: "overload", rate: peak, fullSpeed: true, adjust: overload},
		{name: "http-overload", via: load.HTTP, rate: peak, fullSpeed: true, adjust: overload},
	}},
	{"stream", []scenario{
		{name: "stream-33k", via: load.Stream, rate: peak, costed: true},
		{name: "stream-full", via: load.Stream, rate: peak, fullSpeed: true, costed: true},
	}},
}

// find returns the scenario or the group with a name, or nothing.
func find(name string) []scenario {
	for _, g := range groups {
		if g.name == name {
			return g.scenarios
		}
		for _, s := range g.scenarios {
			if s.name == name {
				return []scenario{s}
			}
		}
	}
	return nil
}

// catalog lists the names, with a line for each group.
func catalog() (text string) {
	for _, g := range groups {
		text += "\n  " + g.name + ":"
		for _, s := range g.scenarios {
			text += " " + s.name
		}
	}
	return text
}

// burst lasts from second 6 to second 16 of a window of 22, and in proportion in another.
func burst(s *measure.Scenario) {
	second := s.Load.Duration / 22
	s.Load.Workload.Burst = kestrel.Burst{At: 6 * second, For: 10 * second, Factor: 10, Parcels: 20000}
}

func sharedKey(s *measure.Scenario) { s.Load.Workload.Shared = kestrel.Shared{Writers: 50, Rate: 1000} }

// overload keeps far more events unanswered than the nodes have room for, however fast the machine is.
func overload(s *measure.Scenario) { s.Load.Window = 500_000 }

func bystander(s *measure.Scenario) {
	w := &s.Load.Workload
	w.Live, w.Processes, w.BusyKeys, s.Load.Settle = bystanderLive, bystanderProcesses, 0, 40*time.Second
}

// expireAll starts the nodes with a retention that every aged parcel is past. Few live ones let the window open soon.
func expireAll(s *measure.Scenario) {
	s.Cluster.Args, s.Unsettled = append(s.Cluster.Args, "--retain=60s"), true
	s.Load.Workload.Live, s.Load.Workload.BusyKeys, s.Load.Warmup = 2000, 0, time.Second/2
}

// afar gives a parcel 6 s, so that its events are further apart than the regions.
func afar(s *measure.Scenario) {
	w := &s.Load.Workload
	w.Live, w.BusyKeys, w.Skew, s.Repair = int(w.Rate/2), 0, 0, 0
}

// skipRepair ends the run with its window, for a fault after which the cluster does not rest for minutes.
func skipRepair(s *measure.Scenario) { s.Repair = 0 }
