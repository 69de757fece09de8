package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/aged"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/kestrel"
)

type chooser = func(context.Context, *local.Cluster) ([]*local.Node, error)

// leader chooses the control group's leader, and follower the last node that is not.
func leader(ctx context.Context, c *local.Cluster) ([]*local.Node, error) {
	state, err := c.Nodes[0].Client().Cluster(ctx)
	if err != nil {
		return nil, err
	}
	return named(c, state.Leader)
}

func follower(ctx context.Context, c *local.Cluster) ([]*local.Node, error) {
	leads, err := leader(ctx, c)
	rest := slices.DeleteFunc(c.All(), func(n *local.Node) bool { return slices.Contains(leads, n) })
	return rest[len(rest)-1:], err
}

func lastNode(_ context.Context, c *local.Cluster) ([]*local.Node, error) {
	return c.Nodes[len(c.Nodes)-1:], nil
}

// holders chooses the backup of one aged parcel's shard, and then its home.
func holders(ctx context.Context, c *local.Cluster) ([]*local.Node, error) {
	m, err := c.Nodes[0].Client().Monitor(ctx, kestrel.Entity, aged.Key)
	if err != nil {
		return nil, err
	}
	if len(m.Holders) < 2 {
		return nil, errors.New("the aged cluster's first parcel lacks a holder")
	}
	return named(c, m.Holders[1], m.Holders[0])
}

func named(c *local.Cluster, names ...string) (nodes []*local.Node, err error) {
	for _, name := range names {
		i := slices.IndexFunc(c.Nodes, func(n *local.Node) bool { return n.Name == name })
		if i < 0 {
			return nil, errors.New("the cluster did not say which node to harm")
		}
		nodes = append(nodes, c.Nodes[i])
	}
	return nodes, nil
}

var slowDisk = &measure.Fault{Volume: true, Victims: lastNode, Strike: func(ctx context.Context, s *measure.Stage) error {
	const operations = 40
	pid := s.Victims[0].PID()
	if err := s.Volume.Throttle(pid, operations); err != nil {
		return err
	}
	<-ctx.Done()
	return s.Volume.Throttle(pid, 0)
}}

func badLink(link fault.Link) *measure.Fault {
	return &measure.Fault{Network: true, Victims: follower, Strike: func(ctx context.Context, s *measure.Stage) error {
		s.Network.Degrade(s.Victims[0].Name, link)
		<-ctx.Done()
		s.Network.Degrade(s.Victims[0].Name, fault.Link{})
		return nil
	}}
}

var stutter = &measure.Fault{Victims: follower, Strike: func(ctx context.Context, s *measure.Stage) error {
	return fault.Stutter(ctx, s.Victims[0], 50*time.Millisecond, 500*time.Millisecond)
}}

// starve stops each victim for half of its time, as a crowded host does to a virtual machine.
var starve = &measure.Fault{Victims: sixthOfTheHolders, Strike: func(ctx context.Context, s *measure.Stage) error {
	const every = 100 * time.Millisecond
	var all errgroup.Group
	for _, n := range s.Victims {
		all.Go(func() error { return fault.Stutter(ctx, n, every/2, every) })
		fault.Wait(ctx, every/time.Duration(len(s.Victims)))
	}
	return all.Wait()
}}

func sixthOfTheHolders(_ context.Context, c *local.Cluster) (chosen []*local.Node, _ error) {
	for i, n := range c.Nodes {
		if i%6 == 3+i/6%3 && !slices.Contains(n.Args, "--no-shards") {
			chosen = append(chosen, n)
		}
	}
	return chosen, nil
}

func kill(victim chooser) *measure.Fault {
	return &measure.Fault{Victims: victim, Strike: func(_ context.Context, s *measure.Stage) error {
		s.Victims[0].Kill()
		return nil
	}}
}

// freeze lasts to the window's end, so that its figures are of the failover and not of the return.
func freeze(victim chooser) *measure.Fault {
	return &measure.Fault{Victims: victim, Strike: func(ctx context.Context, s *measure.Stage) error {
		return fault.Pause(ctx, s.Victims[0], time.Hour)
	}}
}

// cut parts the victims from the other nodes to the window's end, and closes no connection.
func cut(victims chooser) *measure.Fault {
	return &measure.Fault{Network: true, Victims: victims, Strike: func(ctx context.Context, s *measure.Stage) error {
		var names []string
		for _, n := range s.Victims {
			names = append(names, n.Name)
		}
		s.Network.Isolate(names...)
		<-ctx.Done()
		s.Network.Isolate()
		return nil
	}}
}

// zone chooses the nodes of a zone, from z1 to z3.
func zone(name string) chooser {
	return func(_ context.Context, c *local.Cluster) ([]*local.Node, error) {
		return slices.DeleteFunc(c.All(), func(n *local.Node) bool { return n.Zone != name }), nil
	}
}

// loseRegion puts the zones far apart, and cuts one off, if it is named. It notes whether the leader was there.
func loseRegion(name string) *measure.Fault {
	const ms = time.Millisecond
	f := cut(zone(name))
	f.RoundTrips = map[[2]string]time.Duration{{"z1", "z2"}: 70 * ms, {"z2", "z3"}: 110 * ms, {"z1", "z3"}: 150 * ms}
	isolate := f.Strike
	f.Strike = func(ctx context.Context, s *measure.Stage) error {
		fault.Wait(ctx, time.Second) // calm verdicts take that long here, and must not meet the cut
		leads, err := leader(context.WithoutCancel(ctx), s.Cluster)
		if err != nil {
			return err
		}
		s.Note("leader_lost", pick(leads[0].Zone == name, 1.0, 0))
		return isolate(ctx, s)
	}
	return f
}

var pauseBriefly = &measure.Fault{Victims: follower, Strike: func(ctx context.Context, s *measure.Stage) error {
	return fault.Pause(ctx, s.Victims[0], time.Second)
}}

// pauseBothHolders leaves 10 s between the pauses, or a third of a shorter window.
var pauseBothHolders = &measure.Fault{Victims: holders, Strike: func(ctx context.Context, s *measure.Stage) error {
	err := fault.Pause(ctx, s.Victims[0], time.Second)
	fault.Wait(ctx, min(10*time.Second, s.Length/3))
	return errors.Join(err, fault.Pause(ctx, s.Victims[1], time.Second))
}}

var restart = &measure.Fault{Victims: follower, Strike: func(_ context.Context, s *measure.Stage) error {
	s.Victims[0].Kill()
	return s.Victims[0].Start()
}}

var removeNode = &measure.Fault{Victims: follower, Strike: func(ctx context.Context, s *measure.Stage) error {
	timeStop(ctx, s, s.Victims[0].Stop)
	return nil
}}

var stopAndStart = &measure.Fault{Victims: follower, Strike: func(ctx context.Context, s *measure.Stage) error {
	timeStop(ctx, s, s.Victims[0].Stop)
	return s.Victims[0].Start()
}}

var restartBySignal = &measure.Fault{Victims: follower, Strike: func(ctx context.Context, s *measure.Stage) error {
	timeStop(ctx, s, s.Victims[0].StopForRestart)
	return s.Victims[0].Start()
}}

// timeStop notes how long a node takes to stop. One that can't finish handing over is a figure, and no failure of the run.
func timeStop(ctx context.Context, s *measure.Stage, stop func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Minute)
	defer cancel()
	began := time.Now()
	if err := stop(ctx); err != nil {
		s.Note("unclean_stop", 1)
	}
	s.Note("stop_s", time.Since(began).Seconds())
}

var addNode = &measure.Fault{Strike: func(ctx context.Context, s *measure.Stage) error {
	_, err := s.Cluster.Add(context.WithoutCancel(ctx))
	return err
}}

// shortenRetention makes every aged parcel due to expire, in a cluster that has been calm. It needs rules that can set a retention.
var shortenRetention = &measure.Fault{Strike: func(ctx context.Context, s *measure.Stage) error {
	_, err := s.Well[0].Client().PutRules(ctx, []byte("retain: 12s\n"+kestrel.Rules))
	return err
}}
