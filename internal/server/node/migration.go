package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/migrate"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/server/httpapi"
	"rove.example/rove/internal/server/transport"
)

const (
	probeEvery = 200 * time.Millisecond
	// greetingLasts is how long a peer counts as running after a handshake.
	greetingLasts = 2 * time.Second
	// maxProbed bounds the known addresses that are probed, and then the callers. The seeds come first.
	maxProbed = 32
)

var (
	errRestartAsked = errors.New("it was told to restart")
	// No earlier release finds the new store's files until a start has moved them.
	errMigrated = errors.New("its migrated store has yet to be moved into place")
)

// introduction is what a node says of itself in a handshake, once it has read its disk.
type introduction struct {
	Name    uint64 `proto:"1"` // a hash of it
	Cluster uint64 `proto:"2"`
	// Migrated means that its disk has left the formats that this release does not work in.
	Migrated bool `proto:"3"`
}

// migration is a node's wait for the moment at which its disk may leave a format that this release does not work in.
type migration struct {
	disk *migrate.Migration
	// words takes an operator's word to go on without the missing machines, as a channel for the answer.
	words chan chan<- error
	over  chan struct{}
	// forced says that such a word has ended the wait. Its recovery must find this process, and leaves no way back.
	forced bool

	mu   sync.Mutex
	self introduction
	met  map[string]meeting // by address, until the wait is over
}

type meeting struct {
	introduction
	at time.Time
}

func newMigration() *migration {
	return &migration{words: make(chan chan<- error), over: make(chan struct{}), met: map[string]meeting{}}
}

func (n *node) introduce() []byte {
	m := n.migration
	m.mu.Lock()
	defer m.mu.Unlock()
	if view := n.standing.Load().View; view != nil {
		m.self.Cluster = view.Cluster
	}
	return protostruct.Append(nil, m.self)
}

func (m *migration) greeted(g transport.Greeting) {
	m.mu.Lock()
	defer m.mu.Unlock()
	peer, _ := protostruct.Read[introduction](g.About) // a malformed one says nothing
	if !m.self.Migrated {
		m.met[g.Addr] = meeting{peer, time.Now()}
	}
}

func (m *migration) setSelf(self introduction) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self = self
}

// running returns the peers that have lately been met, with their addresses.
func (m *migration) running() (peers []introduction, addrs []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for addr, peer := range m.met {
		if time.Since(peer.at) < greetingLasts {
			peers, addrs = append(peers, peer.introduction), append(addrs, addr)
		}
	}
	return peers, addrs
}

// force ends the wait, unless the missing machines are known to be running.
func (m *migration) force(ctx context.Context) error {
	answer := make(chan error, 1)
	select {
	case m.words <- answer:
		return <-answer
	case <-m.over:
		return nil
	case <-ctx.Done():
		return request.ErrUnavailable
	}
}

// awaitMigration holds a node back whose disk is of an earlier format, until its cluster can start or runs with this release.
// Until then the disk's own release can have it back.
func (n *node) awaitMigration(ctx context.Context) error {
	self := introduction{Name: xxhash.Sum64String(n.cfg.Name), Cluster: n.core.Peek().Control().Cluster()}
	if n.migration.setSelf(self); !n.migration.disk.Pending() {
		return nil
	}
	return n.awaitCluster(ctx, self)
}

// end gives the old store up, if there is one.
func (m *migration) end() error {
	if err := m.disk.Commit(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.self.Migrated = true
	close(m.over)
	return nil
}

func (n *node) awaitCluster(ctx context.Context, self introduction) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	control, probed := n.core.Peek().Control(), map[string]bool{}
	n.probe(ctx, probed, slices.Concat(n.cfg.Seeds, control.KnownAddrs()), maxProbed)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-n.cfg.Restart:
			return errRestartAsked
		case answer := <-n.migration.words:
			err := control.CheckMissing()
			if answer <- err; err == nil {
				n.migration.forced = true
				return nil
			}
		case <-time.After(pollEvery):
		}
		peers, addrs := n.migration.running()
		n.probe(ctx, probed, addrs, 2*maxProbed)
		awaited := control.AwaitedVoters(func(name string) bool {
			return slices.ContainsFunc(append(peers, self), func(p introduction) bool {
				return p.Name == xxhash.Sum64String(name) && (p.Cluster == self.Cluster || p.Cluster == 0)
			})
		})
		if len(awaited) == 0 || slices.ContainsFunc(peers, func(p introduction) bool { return p.Migrated && p.Cluster == self.Cluster }) {
			return nil
		}
		n.sayWhyItWaits(awaited)
	}
}

// probe keeps shaking hands with more addresses, up to so many in all.
func (n *node) probe(ctx context.Context, probed map[string]bool, addrs []string, most int) {
	for _, addr := range addrs {
		if probed[addr] || len(probed) >= most || addr == n.cfg.Advertise {
			continue
		}
		probed[addr] = true
		go func() {
			for ; ctx.Err() == nil; time.Sleep(probeEvery) {
				n.peers.Probe(ctx, addr)
			}
		}()
	}
}

func (n *node) sayWhyItWaits(awaited []string) {
	why := n.peers.Mismatch()
	if why == "" {
		why = fmt.Sprintf("the upgrade waits for %s to start with this release. If those machines are lost for good, run `rove recover`", strings.Join(awaited, ", "))
	}
	if time.Since(n.began) > greetingLasts {
		n.complain.Do(func() { n.cfg.Log.Warn("the disk stays as its own release can read it", "cause", why) })
	}
	n.standing.Store(&httpapi.Standing{Why: why})
}
