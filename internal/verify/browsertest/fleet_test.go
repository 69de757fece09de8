package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/httpapi"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	token           = "sésame, ouvre-toi"
	emitToken       = "only to emit"
	fleetNodes      = 400
	verdictsASecond = 5000
	longHistory     = 10_000
)

// fleet is a Backend that acts as a large, busy cluster with one node down.
type fleet struct {
	httpapi.Backend // the page makes no other calls
	standing        httpapi.Standing
	start           time.Time
}

func newFleet(t *testing.T) *fleet {
	text := kestrel.Rules + "  - {name: mistyped, when: relaesed, require: paid}\n"
	set, err := rules.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	view := &cluster.View{Rules: []string{text}}
	for id := cluster.NodeID(1); id <= fleetNodes; id++ {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id), Holds: true})
		view.Shards = append(view.Shards, cluster.Shard{})
		for seat := range cluster.NodeID(3) {
			shard := &view.Shards[id-1]
			shard.Members = append(shard.Members, cluster.Member{Node: (id+seat)%fleetNodes + 1, Wants: cluster.States, Has: cluster.States})
		}
	}
	view.Nodes[76].State = cluster.Down
	return &fleet{standing: httpapi.Standing{Self: 1, Leader: 2, Ready: true, View: view, Rules: set}, start: time.Now()}
}

func serveFleet(t *testing.T) *httptest.Server {
	tokens := access.NewTokens(token)
	tokens.Set(access.Emit, []string{emitToken})
	handler := httpapi.New(newFleet(t), httpapi.Options{Tokens: tokens})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Cleanup(handler.Close)
	return server
}

func (f *fleet) Standing() *httpapi.Standing { return &f.standing }

func (f *fleet) Seen(context.Context, uint64) (request.Seen, error) { return request.Seen{}, nil }

func (f *fleet) Handle(string, func(context.Context, []byte) ([]byte, error)) {}

// counted is a counter that has grown at a rate since the start.
func (f *fleet) counted(rate int) uint64 {
	return uint64(time.Since(f.start).Seconds() * float64(rate))
}

// Ask answers with a node's counters, or for a key with the part of a long history that the node has.
func (f *fleet) Ask(_ context.Context, node cluster.NodeID, _ string, key []byte) ([]byte, error) {
	if key != nil {
		var trace schema.Trace
		for i := int(node) - 1; node <= 4 && i < longHistory; i += 4 {
			e := historyEvent(i)
			trace.Events = append(trace.Events, schema.Arrival{At: f.start.Add(time.Duration(i)), Event: event.AppendJSON(nil, &e)})
		}
		return json.Marshal(trace)
	}
	stats := schema.Stats{
		EventsAcked: f.counted(20 + int(node)*37%130), Hops: f.counted(fleetNodes), HopsFrom: map[string]uint64{},
		VerdictsPublished: 1000 + f.counted(12),
	}
	for i, peer := range f.standing.View.Nodes {
		if stats.HopsFrom[peer.Name] = 1; peer.Working() {
			stats.HopsFrom[peer.Name] += f.counted((i*31+int(node)*i*i)%997) / 500
		}
	}
	return json.Marshal(stats)
}

// historyEvent is a chain over 1,000 sources, with a release in the middle that is paid for at the end.
func historyEvent(i int) event.Event {
	id := func(i int) event.ID { return event.ID{Source: fmt.Sprint("depot-", i/10), Seq: uint64(i%10 + 1)} }
	e := event.Event{Entity: "parcel", Key: "long", Type: "scanned", ID: id(i)}
	if name, ok := map[int]string{0: "cleared", longHistory / 2: "released", longHistory - 1: "paid"}[i]; ok {
		e.Type, e.Attrs = name, []byte(`{"route":"home"}`)
	}
	if i > 0 && e.Seq == 1 {
		e.After = []event.ID{id(i - 1)}
	}
	return e
}

func (f *fleet) Monitor(context.Context, string, string) (request.Monitor, error) {
	return request.Monitor{Status: request.Live, Host: 4, Events: longHistory, RulesVersion: 1, Edition: 1, Verdicts: []verdict.Verdict{{
		Instance: verdict.Instance{Rule: kestrel.ReleaseOrder, Trigger: historyEvent(longHistory / 2).ID},
		Outcome:  verdict.Violated, Reason: verdict.NoMatch, Message: "no paid in its past",
	}}}, nil
}

// newest is the number of the latest in a flood of verdicts, which have their numbers in their keys.
func (f *fleet) newest() uint64 { return f.counted(verdictsASecond) + 1_000_000 }

var flooded = request.RuleOutcome{Entity: "parcel", Rule: kestrel.ReleaseOrder, Outcome: verdict.Violated}

func (f *fleet) Survey(context.Context, request.Filter, int) (request.Survey, error) {
	return request.Survey{Counts: map[request.RuleOutcome]uint64{flooded: f.newest()}}, nil
}

func (f *fleet) Summary(_ context.Context, _ request.Filter, by request.Grouping, _ int) (s request.Summary, _ error) {
	s.Add(string(new(by.Narrow(&request.Facets{RuleOutcome: flooded})).Append(nil)), request.Bucket{N: f.newest()})
	return s, nil
}

// Search gives each verdict of a page the number of the flood's latest in its message.
func (f *fleet) Search(_ context.Context, filter request.Filter, _ request.Rank, limit int) (page request.Found, _ error) {
	end := f.newest()
	for n := end; n > 0 && len(page.Verdicts) < limit; n-- {
		v := verdict.Verdict{Entity: "parcel", Key: fmt.Sprint("P", n), Outcome: verdict.Outcome(n % 3), Message: fmt.Sprint(end)}
		v.Rule, v.UnixMilli = kestrel.RuleNames[n%4], f.start.UnixMilli()
		if filter.Matches(&v) {
			page.Verdicts = append(page.Verdicts, v)
		}
	}
	return page, nil
}
