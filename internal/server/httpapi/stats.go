package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

const (
	statsTopic   = "stats/1"
	statsMaxAge  = time.Second
	statsTimeout = 2 * time.Second
	// sampledHosts bounds the nodes whose hops a node lists, or a reading would grow with the square of the cluster.
	sampledHosts = 32
)

// reply is one node's answer, which is nil if it gave none.
type reply[T any] struct {
	node   *cluster.Node
	answer *T
}

// askAll puts a question to every working node at once, and lists the other nodes as silent.
func askAll[T any](ctx context.Context, s *Server, topic string, question []byte) ([]reply[T], error) {
	standing := s.backend.Standing()
	if standing.View == nil {
		return nil, notReady(standing)
	}
	replies := make([]reply[T], len(standing.View.Nodes))
	var wg sync.WaitGroup
	for i := range replies {
		node := &standing.View.Nodes[i]
		replies[i].node = node
		if !node.Working() && node.ID != standing.Self {
			continue
		}
		wg.Go(func() {
			raw, err := s.backend.Ask(ctx, node.ID, topic, question)
			if answer := new(T); err == nil && json.Unmarshal(raw, answer) == nil {
				replies[i].answer = answer
			}
		})
	}
	wg.Wait()
	return replies, nil
}

// statsCache lets any number of pages and commands cost the cluster one round of questions a second.
type statsCache struct {
	mu    sync.Mutex
	at    time.Time
	stats schema.ClusterStats
}

func (s *Server) getClusterStats(*http.Request) (any, error) { return s.clusterStats() }

func (s *Server) clusterStats() (schema.ClusterStats, error) {
	s.stats.mu.Lock()
	defer s.stats.mu.Unlock()
	if time.Since(s.stats.at) < statsMaxAge {
		return s.stats.stats, nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, statsTimeout)
	defer cancel()
	began := time.Now()
	replies, err := askAll[schema.Stats](ctx, s, statsTopic, nil)
	if err != nil {
		return schema.ClusterStats{}, err
	}
	nodes := make([]schema.NodeStats, len(replies))
	for i, r := range replies {
		nodes[i] = schema.NodeStats{ID: r.node.Name, State: stateNames[r.node.State], Reachable: r.answer != nil, Stats: r.answer}
	}
	s.stats.stats, s.stats.at = schema.ClusterStats{Nodes: nodes, ReadAtMs: began.UnixMilli()}, time.Now()
	return s.stats.stats, nil
}

func (s *Server) answerStats(ctx context.Context, _ []byte) ([]byte, error) {
	stats, err := s.ownStats(ctx)
	if err != nil {
		return nil, err
	}
	return marshal(stats)
}

func (s *Server) ownStats(ctx context.Context) (*schema.Stats, error) {
	in, err := s.backend.Stats(ctx)
	if err != nil {
		return nil, err
	}
	stats := s.describeStats(&in)
	if s.options.Disk != nil {
		stats.Disk = s.options.Disk()
	}
	return stats, nil
}

// sampleHops names the hops from the nodes that follow this one by id, so that the sample stays the same between readings.
func sampleHops(standing *Standing, from map[cluster.NodeID]uint64) map[string]uint64 {
	ids := slices.SortedFunc(maps.Keys(from), func(a, b cluster.NodeID) int { return cmp.Compare(a-standing.Self, b-standing.Self) })
	sample := map[string]uint64{}
	for _, id := range ids[:min(len(ids), sampledHosts)] {
		sample[nodeName(standing.View, id)] += from[id]
	}
	return sample
}

func (s *Server) describeStats(in *request.Stats) *schema.Stats {
	hopsFrom := sampleHops(s.backend.Standing(), in.HopsFrom)
	var published uint64
	for _, n := range in.Verdicts {
		published += n
	}
	return &schema.Stats{
		EventsAcked: in.EventsAcked, EventsRetried: in.EventsRetried, EventsDropped: s.drops.total.Load(), BrokenOff: s.ingest.BrokenOff(),
		Conflicts: in.Conflicts, EventsWaiting: in.EventsWaiting, KeysInFlight: in.KeysInFlight, Resident: in.Resident,
		Births: in.Births, Hops: in.Hops, HopsFrom: hopsFrom, Refolds: in.Refolds,
		Commits: in.Commits, Homes: in.Homes, Seats: in.Seats, Subscribers: in.Subscribers, VerdictsPublished: published,
		BadMessages: in.BadMessages, PeerSentBytes: in.PeerSentBytes, Peers: in.Peers, Syncs: in.Syncs, SyncSeconds: in.SyncSeconds,
	}
}

// ruleName sets the verdicts that a rule gave on trial apart from its others.
type ruleName struct {
	entity, rule string
	shadow       bool
}

func countsByRule(verdicts map[request.RuleOutcome]uint64) []schema.RuleCounts {
	list := []schema.RuleCounts{}
	listed := map[ruleName]bool{}
	for key := range verdicts {
		if name := (ruleName{key.Entity, key.Rule, key.Shadow}); !listed[name] {
			listed[name] = true
			count := func(o verdict.Outcome) uint64 {
				return verdicts[request.RuleOutcome{Entity: key.Entity, Rule: key.Rule, Outcome: o, Shadow: key.Shadow}]
			}
			list = append(list, schema.RuleCounts{Entity: key.Entity, Rule: key.Rule, Shadow: key.Shadow, Counts: schema.Counts{
				Satisfied: count(verdict.Satisfied), Violated: count(verdict.Violated), Inconclusive: count(verdict.Inconclusive),
			}})
		}
	}
	slices.SortFunc(list, func(a, b schema.RuleCounts) int {
		return cmp.Or(cmp.Compare(a.Entity, b.Entity), cmp.Compare(a.Rule, b.Rule), cmp.Compare(strconv.FormatBool(a.Shadow), strconv.FormatBool(b.Shadow)))
	})
	return list
}
