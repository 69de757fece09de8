package scenario

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
	"rove.example/rove/internal/verify/audit/fault"
)

// patience is how long anything may take that must happen in the end.
const patience = time.Minute

// What scenarios check beside the audit's own promises.
const (
	comesBack audit.Promise = "The cluster comes back to full health"
	noCrash   audit.Promise = "No node crashes"
)

// stage is a scenario's cluster, its audit and its means of harm. After a step
// has failed, ctx has ended, so the rest of the script falls through.
type stage struct {
	Options
	*audit.Audit
	ctx        context.Context
	abandon    context.CancelFunc
	random     *rand.Rand
	background sync.WaitGroup
	figures    []audit.Figure
	keys       int // made by newKeys

	// Settings, which a scenario's prepare may change.
	cluster                    local.Options
	config                     audit.Config
	wantsNetwork, wantsVolumes bool
	wantsThrottle              bool
	parcels                    int64 // ended ones, which the cluster holds before the audit starts
	// makesDo means that the scenario goes on without a network or volumes if it can't have them.
	makesDo bool
	opened  func() // if set, is called before the load starts

	running *local.Cluster
	members local.Roster
	network *fault.Network
	volumes map[string]*fault.Volume
	// endStutter ends the latest stutter.
	endStutter func() error
}

func newStage(ctx context.Context, o Options) *stage {
	s := &stage{Options: o, random: rand.New(rand.NewPCG(o.Seed, 0)), volumes: map[string]*fault.Volume{}}
	s.endStutter = func() error { return nil }
	if s.Say == nil {
		s.Say = func(string, ...any) {}
	}
	s.ctx, s.abandon = context.WithCancel(ctx)
	s.cluster = local.Options{Binary: o.Binary, Dir: o.Dir, Nodes: cmp.Or(o.Nodes, 5), Prepare: s.equip}
	rate := cmp.Or(o.Rate, pick(s, 600.0, 10_000.0))
	s.config = audit.Config{
		Seed: o.Seed, Rate: rate, Live: max(1, int(rate/pick(s, 6.0, 2.0))), LibraryShare: 0.5,
		PendingTimeout: 30 * time.Second, Patience: patience,
	}
	return s
}

// pick chooses between the short and the full form.
func pick[T any](s *stage, short, full T) T {
	if s.Short {
		return short
	}
	return full
}

func withNetwork(s *stage) { s.wantsNetwork = true }
func withVolumes(s *stage) { s.wantsVolumes = true }

func (s *stage) open(ctx context.Context) (err error) {
	if s.wantsNetwork {
		if s.network, err = fault.NewNetwork(s.members.PIDs); err != nil && !s.makesDo {
			return err
		}
	}
	s.cluster.Args = append(s.cluster.Args, "--pending-timeout", s.config.PendingTimeout.String())
	s.Say("Starting %d nodes.", s.cluster.Nodes)
	if s.running, err = local.Start(ctx, s.cluster); err != nil {
		return err
	}
	if err := s.checkMeans(); err != nil {
		return err
	}
	if err := s.age(ctx); err != nil {
		return err
	}
	s.config.Cluster.URLs = s.running.URLs()
	s.Audit, err = audit.Start(ctx, s.config)
	return err
}

// checkMeans finds out before the script starts whether its fault is possible.
func (s *stage) checkMeans() error {
	if s.wantsThrottle {
		first := s.running.Nodes[0]
		return s.volumes[first.Name].Throttle(first.PID(), 0)
	}
	return nil
}

// equip gives a new node its proxy and its volume.
func (s *stage) equip(n *local.Node) (err error) {
	s.members.Add(n)
	if s.network != nil {
		if n.Advertise, err = s.network.Front(n.Name, n.PeerAddr); err != nil {
			return err
		}
	}
	if !s.wantsVolumes {
		return nil
	}
	volume, err := fault.NewVolume(n.Dir)
	if err == nil {
		s.volumes[n.Name], n.Dir = volume, filepath.Join(n.Dir, "data")
	} else if s.makesDo && len(s.volumes) == 0 {
		s.Say("Leaving out disk faults: %v.", err)
		s.wantsVolumes, err = false, nil
	}
	return err
}

// equipped lists all nodes, running or not.
func (s *stage) equipped() []*local.Node { return s.members.All() }

func (s *stage) close() {
	s.abandon()
	s.background.Wait()
	if s.Audit != nil {
		s.Close()
	}
	var err error
	for _, volume := range s.volumes {
		err = errors.Join(err, volume.Thaw())
	}
	if s.running != nil {
		err = errors.Join(err, s.running.Close())
	}
	if s.network != nil {
		s.network.Close()
	}
	for _, volume := range s.volumes {
		err = errors.Join(err, volume.Close())
	}
	if err != nil {
		s.Say("Cleaning up: %v", err)
	}
}
