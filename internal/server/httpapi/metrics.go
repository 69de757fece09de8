package httpapi

import (
	"context"
	"maps"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// metrics holds the few counters that the interface keeps itself. The rest is read at each scrape.
type metrics struct {
	registry *prometheus.Registry
	refusals *prometheus.CounterVec
	streams  prometheus.Gauge
	brief    prometheus.Counter
}

func newMetrics() *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "rove_http_refusals_total", Help: "Calls answered with an error."}, []string{"code"}),
		streams:  prometheus.NewGauge(prometheus.GaugeOpts{Name: "rove_client_streams", Help: "Open streams from client libraries."}),
		brief:    prometheus.NewCounter(prometheus.CounterOpts{Name: "rove_http_crowded_total", Help: "Connections that could not stay open, for want of descriptors."}),
	}
	for code := range statusOf {
		m.refusals.WithLabelValues(string(code))
	}
	m.registry.MustRegister(m.refusals, m.streams, m.brief, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

func (s *Server) getMetrics(w http.ResponseWriter, _ *http.Request) {
	p := page{}
	s.scrape(p)
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	families, _ := s.metrics.registry.Gather() // it returns all that it could read
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(w, family) // the caller has gone
	}
	p.writeTo(w)
}

func (s *Server) scrape(page page) {
	standing := s.backend.Standing()
	page.gauge("rove_build_info", "The node's version.", 1, "version", s.options.Version)
	page.gauge("rove_ready", "1 if this node can get events acknowledged, as in /readyz.", oneIf(standing.unfit() == ""))
	page.gauge("rove_has_leader", "1 if this node hears from the control group's leader.", oneIf(standing.Leader != 0))
	page.gauge("rove_troubled", "1 if this node works but reports a fault, such as a second cluster with its seeds.", oneIf(standing.troubled()))
	page.gauge("rove_ingest_bytes", "Memory held by events that are not yet answered.", float64(s.ingest.Load().Bytes))
	page.counter("rove_events_dropped_total", "Events that this node's senders say they dropped.", s.drops.total.Load())
	page.counter("rove_client_streams_broken_off_total", "Streams from client libraries that ended with no farewell, perhaps with events unsent.", s.ingest.BrokenOff())
	if s.options.Store != nil {
		page.gauge("rove_store_bytes", "Size of the store's files, as of its last checkpoint.", float64(s.options.Store.Stats().DiskBytes))
	}
	var usage cluster.Usage
	if s.options.Usage != nil {
		usage = s.options.Usage()
	}
	page.gauge("rove_store_fill_ratio", "How much of what this node's disk can hold its tables take. Room is low from 0.65, and full from 0.9.", float64(usage.Used)/float64(max(usage.Capacity, 1)))
	if s.options.Trace != nil {
		trace := s.options.Trace.Stats()
		page.gauge("rove_trace_bytes", "Size of the trace log.", float64(trace.Bytes))
		page.counter("rove_trace_skipped_total", "Events that were checked, but left out of the trace log.", trace.Dropped)
	}
	if secrets := s.options.Secrets; secrets != nil {
		page.gauge("rove_secrets_refused", "Secrets whose files are no good, so that older values are still in use.", float64(secrets.Refused()))
		page.gauge("rove_certificate_end_timestamp_seconds", "When the HTTPS certificate expires, or 0 without one.", float64(max(secrets.CertificateEnd().Unix(), 0)))
	}
	if standing.View != nil {
		page.cluster(standing)
	}
	if listsRules(standing) {
		page.triggers(s.seen.refresh(s.ctx, s.backend), s.seen, standing.Rules)
	}
	ctx, cancel := context.WithTimeout(s.ctx, statsTimeout)
	defer cancel()
	counts, err := s.backend.Stats(ctx)
	page.gauge("rove_core_responding", "1 if the node's core gave its counters for this scrape.", oneIf(err == nil))
	if err == nil {
		stats := s.describeStats(&counts)
		page.stats(stats)
		page.internals(standing.View, &counts.Internals)
		page.verdicts(standing, counts.Verdicts)
	}
}

// listsRules reports whether a node has series for every rule. Only one with shards can publish verdicts, and the others are far more.
func listsRules(standing *Standing) bool {
	if standing.View == nil {
		return false
	}
	self := standing.View.Node(standing.Self)
	return self != nil && self.Stores()
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// triggers calls none unseen unless the node has read the cluster's types.
func (p page) triggers(read bool, seen *seenTypes, set *rules.Set) {
	for _, entity := range set.Entities() {
		for _, rule := range entity.Rules {
			triggers, _ := typesOf(rule)
			if came := seen.triggerSeen(entity.Name, triggers); !rule.Shadow && (read || came) {
				p.gauge("rove_rule_trigger_seen", "1 if any node has had an event of a type that triggers the rule.", oneIf(came), "entity", entity.Name, "rule", rule.Name)
			}
		}
	}
}

func (p page) cluster(standing *Standing) {
	state := describeCluster(standing)
	nodes, missed := map[string]float64{}, 0.0
	for i, n := range state.Nodes {
		if nodes[n.State]++; n.State == stateNames[cluster.Down] && isCountedOn(&standing.View.Nodes[i]) {
			missed++
		}
		if n.ID == state.Self {
			for cause := cluster.SlowDisk; cause <= cluster.SlowLink; cause++ {
				p.gauge("rove_node_slow", "1 if the cluster works around this node, because it is far slower than the others.",
					oneIf(n.Slow == cause.String()), "cause", cause.String(), "node", n.ID)
			}
		}
	}
	for _, name := range stateNames {
		p.gauge("rove_cluster_nodes", "The cluster's nodes.", nodes[name], "state", name)
	}
	p.gauge("rove_cluster_nodes_missed", "The nodes that are down, without the short-lived ones.", missed)
	p.gauge("rove_shards_under_replicated", "The cluster's shards that are not fully copied.", float64(state.ShardsBehind()))
	p.gauge("rove_voters_behind", "The control group's voters that are down, catching up or in the wrong zone.", float64(state.VotersBehind))
	p.gauge("rove_shards_unavailable", "The cluster's shards that are not serving.", float64(state.Unavailable))
	p.gauge("rove_shards_full", "The cluster's shards that take no events, since a disk is full.", float64(state.Full))
	p.gauge("rove_shards_lost", "The cluster's shards that wait for a missing machine or for rove recover.", float64(state.Lost))
	p.gauge("rove_shards_marking", "The cluster's shards that mark new keys after a loss, until an operator ends that.", float64(state.Marking))
	p.gauge("rove_rules_unconfirmed", "The rule sets that must be confirmed after a loss, before events are taken.", float64(len(state.Unconfirmed)))
	p.gauge("rove_rules_version", "The newest version of the rules that this node has.", float64(state.RulesVersion))
}

func (p page) stats(s *schema.Stats) {
	p.counter("rove_events_acked_total", "Events acknowledged by this node.", s.EventsAcked)
	p.counter("rove_events_retried_total", "Events that their senders were told to send again.", s.EventsRetried)
	p.counter("rove_conflicts_total", "Events refused for reusing an identity.", s.Conflicts)
	p.counter("rove_births_total", "Monitors that began at this node.", s.Births)
	p.counter("rove_hops_total", "Monitors that moved to this node.", s.Hops)
	p.counter("rove_refolds_total", "Commits that lost the version check, and were folded again.", s.Refolds)
	p.counter("rove_commits_total", "Commits accepted as a home.", s.Commits)
	p.counter("rove_bad_messages_total", "Peer messages refused as malformed or foreign.", s.BadMessages)
	p.counter("rove_peer_sent_bytes_total", "Bytes sent to other nodes.", s.PeerSentBytes)
	p.counter("rove_syncs_total", "Syncs of the write-ahead log.", s.Syncs)
	p.family("rove_sync_seconds_total", "counter", "Time spent in those syncs.").add("", s.SyncSeconds)
	p.gauge("rove_events_waiting", "Events taken in and not yet answered.", float64(s.EventsWaiting))
	p.gauge("rove_monitors_in_flight", "Monitors being fetched or committed.", float64(s.KeysInFlight))
	p.gauge("rove_monitors_resident", "Monitors staying at this node.", float64(s.Resident))
	p.gauge("rove_shard_homes", "Shards of which this node is the home.", float64(s.Homes))
	p.gauge("rove_shard_seats", "Shards of which this node is a holder or a witness.", float64(s.Seats))
	p.gauge("rove_subscribers", "Verdict streams that this node feeds.", float64(s.Subscribers))
	p.gauge("rove_peers", "Open connections to other nodes.", float64(s.Peers))
}

// verdicts gives every rule its zeros, or Prometheus would miss the increase to its first violation.
func (p page) verdicts(standing *Standing, published map[request.RuleReason]uint64) {
	unlisted := maps.Clone(published)
	list := func(key request.RuleReason) {
		const name, help = "rove_verdicts_total", "Verdicts that this node published as a home."
		if delete(unlisted, key); key.Outcome == verdict.Inconclusive {
			p.counter(name, help, published[key], "entity", key.Entity, "outcome", key.Outcome.String(), "reason", key.Reason.String(), "rule", key.Rule)
		} else {
			p.counter(name, help, published[key], "entity", key.Entity, "outcome", key.Outcome.String(), "rule", key.Rule)
		}
	}
	zeros := func(entity, rule string) {
		for _, outcome := range []verdict.Outcome{verdict.Satisfied, verdict.Violated} {
			list(request.RuleReason{RuleOutcome: request.RuleOutcome{Entity: entity, Rule: rule, Outcome: outcome}})
		}
		for _, reason := range []verdict.Reason{verdict.MissingEvent, verdict.Overdue, verdict.Unsure} { // the others are too rare to be worth a series each
			list(request.RuleReason{RuleOutcome: request.RuleOutcome{Entity: entity, Rule: rule, Outcome: verdict.Inconclusive}, Reason: reason})
		}
	}
	if listsRules(standing) {
		for _, entity := range standing.Rules.Entities() {
			zeros(entity.Name, verdict.Monitor)
			for _, rule := range entity.Rules {
				if !rule.Shadow {
					zeros(entity.Name, rule.Name)
				}
			}
		}
	}
	for key := range unlisted {
		if !key.Shadow { // no alert may follow from it
			list(key)
		}
	}
}
