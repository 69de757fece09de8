package audit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/tools/apiclient"
)

const (
	retryPause = 25 * time.Millisecond
	// shunFor is how long new work avoids a node that has failed a call.
	shunFor = 500 * time.Millisecond
)

// node is one address that the audit calls.
type node struct {
	url      string
	client   *apiclient.Client
	failedAt atomic.Pointer[time.Time]
}

func (n *node) fail() { n.failedAt.Store(new(time.Now())) }

func (n *node) shunned() bool {
	at := n.failedAt.Load()
	return at != nil && time.Since(*at) < shunFor
}

// nodeSet is the nodes in use. It is safe for concurrent use.
type nodeSet struct {
	config apiclient.Config
	mu     sync.Mutex
	known  []*node
	inUse  atomic.Pointer[[]*node]
}

func (s *nodeSet) use(urls []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var nodes []*node
	for _, url := range urls {
		i := slices.IndexFunc(s.known, func(n *node) bool { return n.url == url })
		if i < 0 {
			config := s.config
			config.URLs = []string{url}
			client, err := apiclient.New(config)
			if err != nil {
				return err
			}
			i, s.known = len(s.known), append(s.known, &node{url: client.URL(), client: client})
		}
		nodes = append(nodes, s.known[i])
	}
	s.inUse.Store(&nodes)
	return nil
}

// pick returns the same node for the same number, working or not.
func (s *nodeSet) pick(i int) *node {
	nodes := *s.inUse.Load()
	return nodes[i%len(nodes)]
}

// prefer is pick, unless that node has just failed and another has not.
func (s *nodeSet) prefer(i int) *node {
	n := s.pick(i)
	for tries := 0; tries < 8 && n.shunned(); tries++ {
		n = s.pick(rand.Int())
	}
	return n
}

func (s *nodeSet) any() *node { return s.prefer(rand.Int()) }

func (s *nodeSet) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.known {
		n.client.Close()
	}
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
