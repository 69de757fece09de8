package compat

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// The files of a fixture.
const (
	dataName     = "data.zip"
	contentsName = "contents.json"
)

// clusterOptions put off every timeout for a century, as the trace log ages by the wall clock.
func clusterOptions() local.Options {
	const century = "876000h"
	return local.Options{
		Nodes: 3, ClusterKey: "the fixtures' cluster key",
		Args: []string{"--shards", "4", "--pending-timeout", century, "--retain", century, "--retain-idle", century},
	}
}

// contents is what a fixture's cluster answered just before it was killed.
type contents struct {
	// Format is that of the stores, or 0 for format 1.
	Format   int                `json:"format"`
	Zones    int                `json:"zones"`
	Peers    []string           `json:"peers"`
	Rules    string             `json:"rules"`
	Monitors map[string]monitor `json:"monitors"`
	// Cursor was taken before the verdicts of AfterCursor, and after all others.
	Cursor      string   `json:"cursor"`
	AfterCursor []string `json:"after_cursor"`
	// LastCursor was taken after all verdicts of Monitors.
	LastCursor string `json:"last_cursor"`
	// Tokens follow all events of the parcel that names them.
	Tokens map[string]string `json:"tokens"`
	// Abridged is a key whose state has abridged labels, and whose rules are packed.
	Abridged string `json:"abridged"`
	// Pieced is a key whose waiting events keep their long source names in pieces.
	Pieced string `json:"pieced"`
}

// monitor is the part of a monitor that a restart must not change.
type monitor struct {
	Status       request.Status    `json:"status"`
	Events       uint64            `json:"events"`
	Hops         uint64            `json:"hops"`
	RulesVersion uint64            `json:"rules_version"`
	WaitingFor   []event.ID        `json:"waiting_for"`
	Verdicts     []verdict.Verdict `json:"verdicts"`
	Traced       int               `json:"traced"` // arrivals in the trace logs
}

// The keys in the fixture's drop filter. One had a monitor then, and nothing has asked for the other.
const filteredLive, filteredUnborn = "filtered-live", "filtered-unborn"

// inFlight is the keys that were cleared and paid, and whose release was sent but not acknowledged.
func inFlight() (keys []string) {
	for i := range 24 {
		keys = append(keys, fmt.Sprint("in-flight-", i))
	}
	return keys
}

// fleet is a running cluster.
type fleet struct {
	*testing.T
	*local.Cluster
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f fleet) api() *apiclient.Client { return f.Nodes[0].Client() }

// line is a parcel's event. after and attrs are the members of JSON objects.
func line(key, eventType, source string, seq int, after, attrs string) string {
	return fmt.Sprintf(`{"entity":"parcel","key":%q,"type":%q,"source":%q,"seq":%d,"after":{%s},"attrs":{%s}}`+"\n",
		key, eventType, source, seq, after, attrs)
}

func cleared(key string) string { return line(key, "cleared", "customs", 1, ``, `"duty":10`) }

func paid(key string, amount int) string {
	return line(key, "paid", "bank", 1, `"customs":1`, fmt.Sprintf(`"amount":%d`, amount))
}

func released(key string) string { return line(key, "released", "depot", 1, `"bank":1`, ``) }

// labels is how many make a state so large that it abridges the last ones.
const labels = 24

// label is the attributes of a parcel's nth label.
func label(n int) string {
	return fmt.Sprintf(`"form":{"n":%d,"copies":[1,2.5,null],"by":"%s"},"text":"%s%[1]d"`, n, strings.Repeat("y", 99), strings.Repeat("x", 50_000))
}

// longBanks is how many long names make a state so large that the last ones become pieces.
const longBanks = 12

func longBank(n int) string { return fmt.Sprint(strings.Repeat("b", 30_000), n) }

func (f fleet) send(node int, lines ...string) schema.Acked {
	f.Helper()
	acked, err := f.Nodes[node].Client().Send(f.Context(), []byte(strings.Join(lines, "")))
	must(f.T, err)
	return acked
}

// emit runs a process that uses the client library, until its events are acknowledged.
func (f fleet) emit(node int, process func(*client.Client)) {
	f.Helper()
	c, err := client.New(client.Options{Name: "service", Secret: "the fixtures' context secret", Nodes: []string{f.Nodes[node].URL}})
	must(f.T, err)
	process(c)
	must(f.T, c.Close(f.Context()))
}

func (f fleet) monitor(key string) monitor {
	f.Helper()
	m, err := apiclient.Retry(f.Context(), func() (schema.Monitor, error) { return f.api().Monitor(f.Context(), "parcel", key) })
	must(f.T, err)
	trace, err := f.api().Trace(f.Context(), "parcel", key)
	must(f.T, err)
	slices.SortFunc(m.Verdicts, func(a, b verdict.Verdict) int { return cmp.Compare(a.ID(), b.ID()) })
	return monitor{m.Status, m.Events, m.Hops, m.RulesVersion, m.WaitingFor, m.Verdicts, len(trace.Events)}
}

// verdictsAfter returns the sorted ids of the verdicts after a cursor, and the cursor after them.
func (f fleet) verdictsAfter(cursor string) (ids []string, next string) {
	f.Helper()
	next, err := f.api().EachVerdict(f.Context(), apiclient.Query{After: cursor}, func(v *verdict.Verdict) { ids = append(ids, v.ID()) })
	must(f.T, err)
	slices.Sort(ids)
	return ids, next
}
