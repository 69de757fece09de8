package measure

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/aged"
	"rove.example/rove/internal/verify/audit/fault"
)

// Fault is something that goes wrong during the measured window.
type Fault struct {
	// Network puts a proxy in front of every node's peer port. Volume gives the last node a disk of its own.
	Network, Volume bool
	// RoundTrips, with Network, are those between the zones of each pair, from the nodes' start on.
	RoundTrips map[[2]string]time.Duration
	// SendsEvents says that the fault is itself a load, so that costs are shared out over its events too.
	SendsEvents bool
	// Victims chooses the nodes to harm, if any, before the load starts. They get no events and no subscriber.
	Victims func(context.Context, *local.Cluster) ([]*local.Node, error)
	// Strike does the harm. Its context ends with the window, and then it must undo whatever stops a repair.
	Strike func(context.Context, *Stage) error
}

// Stage is a run's cluster, and the means to harm it.
type Stage struct {
	Cluster       *local.Cluster
	Victims, Well []*local.Node
	Network       *fault.Network
	Volume        *fault.Volume
	// Length is the part of the window that comes after the strike.
	Length time.Duration
	// Metrics reads the nodes' counters, summed.
	Metrics func(context.Context) map[string]float64

	dir   string
	notes map[string]float64

	members local.Roster
}

// Note adds a figure to the run's result. It is for Strike's own goroutine.
func (s *Stage) Note(name string, value float64) { s.notes[name] = ratio(value, 1) }

// WellURLs lists the nodes that events go to.
func (s *Stage) WellURLs() []string {
	var urls []string
	for _, n := range s.Well {
		urls = append(urls, n.URL)
	}
	return urls
}

func (s *Stage) open(ctx context.Context, scenario Scenario) (err error) {
	f, o := scenario.Fault, scenario.Cluster
	if f == nil {
		f = &Fault{}
	}
	s.dir, err = os.MkdirTemp("", "rove-bench-")
	if err != nil {
		return err
	}
	s.notes, o.Dir = map[string]float64{}, s.dir
	if scenario.Aged != nil {
		err = scenario.Aged.Restore(&o)
	}
	if err == nil && f.Network {
		s.Network, err = fault.NewNetwork(s.members.PIDs)
	}
	if err != nil {
		return err
	}
	o.Prepare = func(n *local.Node) error {
		for _, other := range s.nodes() {
			if trip := f.RoundTrips[[2]string{min(n.Zone, other.Zone), max(n.Zone, other.Zone)}]; trip > 0 {
				s.Network.Separate(n.Name, other.Name, trip)
			}
		}
		if err := s.equip(n, f.Volume && len(s.nodes()) == o.Nodes-1); err != nil || scenario.Cluster.Prepare == nil {
			return err
		}
		return scenario.Cluster.Prepare(n)
	}
	s.Cluster, err = local.Start(ctx, o)
	if err == nil && scenario.Aged != nil && !scenario.Unsettled {
		err = aged.Settle(ctx, s.Cluster)
	}
	if err == nil && f.Victims != nil {
		s.Victims, err = f.Victims(ctx, s.Cluster)
	}
	s.Well = slices.DeleteFunc(s.nodes(), func(n *local.Node) bool { return slices.Contains(s.Victims, n) })
	return err
}

func (s *Stage) equip(n *local.Node, withVolume bool) (err error) {
	s.members.Add(n)
	if s.Network != nil {
		n.Advertise, err = s.Network.Front(n.Name, n.PeerAddr)
	}
	if err == nil && withVolume {
		s.Volume, err = fault.NewVolume(n.Dir)
		n.Dir = filepath.Join(n.Dir, "data")
	}
	return err
}

// nodes lists all nodes, running or not.
func (s *Stage) nodes() []*local.Node { return s.members.All() }

func (s *Stage) close() {
	report := func(err error) {
		if err != nil {
			fmt.Fprintln(os.Stderr, "cleaning up:", err)
		}
	}
	if s.Cluster != nil {
		report(s.Cluster.Close())
	}
	if s.Network != nil {
		s.Network.Close()
	}
	if s.Volume != nil {
		report(s.Volume.Close())
	}
	report(os.RemoveAll(s.dir))
}
