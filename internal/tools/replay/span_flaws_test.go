package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

// otlpOf is one resource with spans that otlpSpanOf wrote. Its attributes are pairs of a name and a text.
func otlpOf(attrs []string, spans ...string) string {
	var list []string
	for pair := range slices.Chunk(attrs, 2) {
		list = append(list, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, pair[0], pair[1]))
	}
	return fmt.Sprintf(`{"resourceSpans":[{"resource":{"attributes":[%s]},"scopeSpans":[{"spans":[%s]}]}]}`+"\n", strings.Join(list, ","), strings.Join(spans, ","))
}

var shop = []string{"service.name", "shop"}

// otlpSpanOf is an internal span that is named by its id. Its times are in microseconds.
func otlpSpanOf(trace, id, parent string, start, end int, more ...string) string {
	return fmt.Sprintf(`{"traceId":%q,"spanId":%q,"name":%[2]q,"parentSpanId":%q,"kind":1,"startTimeUnixNano":%d000,"endTimeUnixNano":%d000%s}`,
		trace, id, parent, start, end, strings.Join(append([]string{""}, more...), ","))
}

func linkTo(trace, id string) string {
	return fmt.Sprintf(`"links":[{"traceId":%q,"spanId":%q}]`, trace, id)
}

// judged returns the events of a key that can become ready, and whether the key is marked.
func judged(events []event.Event, key string) (ready []event.Event, marked bool) {
	known := map[event.ID]bool{}
	for _, e := range events {
		if e.Key != key {
			continue
		}
		marked = marked || e.Dropped
		lacks := func(id event.ID) bool { return id.Seq > 0 && !known[id] }
		if !e.Dropped && !lacks(event.ID{Source: e.Source, Seq: e.Seq - 1}) && !slices.ContainsFunc(e.After, lacks) {
			known[e.ID], ready = true, append(ready, e)
		}
	}
	return ready, marked
}

func hasType(events []event.Event, name string) bool {
	return slices.ContainsFunc(events, func(e event.Event) bool { return e.Type == name })
}

// Some SDKs cut a span's start to the millisecond, and add its exact duration. Some tables cut both times.
func TestCutTimesClaimNoOrderThatTheyCannotShow(t *testing.T) {
	judgedPairs := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		var truth []testSpan
		spans := []string{otlpSpanOf("T", "root", "", 1000, 99_000)}
		for i := range 3 {
			start := 2000 + random.IntN(9000)
			s := testSpan{id: fmt.Sprint("s", i), start: start, end: start + 1 + random.IntN(3000)}
			cut, end := s.start%1000, s.end/1000*1000
			if seed%2 == 0 {
				end = s.end - cut
			}
			truth, spans = append(truth, s), append(spans, otlpSpanOf("T", s.id, "root", s.start-cut, end))
		}
		events, _, err := readEvents(Traces{}, otlpOf(shop, spans...), "")
		if err != nil {
			t.Fatal(err)
		}
		ready, marked := judged(events, "T")
		if marked == (len(ready) == 8) {
			t.Fatalf("seed %d: %d of 8 events are judged, and the key is marked: %v", seed, len(ready), marked)
		}
		for _, a := range truth {
			for _, b := range truth {
				if a.id == b.id || !hasType(ready, b.id) {
					continue
				}
				judgedPairs++
				if got := precedes(events, a.id+".end", b.id); got != (a.end <= b.start) {
					t.Fatalf("seed %d: %+v is before %+v: %v", seed, a, b, got)
				}
			}
		}
	}
	if judgedPairs < 1200 {
		t.Errorf("only %d of 2,400 pairs were judged", judgedPairs)
	}
}

func TestCloseSpansAreOrderedOnceTheyAreSaidToBeAwaited(t *testing.T) {
	revoked := `"events":[{"name":"revoked","timeUnixNano":20300000}]`
	log := otlpOf(shop, otlpSpanOf("T", "root", "", 1000, 30_100, revoked), otlpSpanOf("T", "charge", "root", 2000, 7600),
		otlpSpanOf("T", "ship", "root", 7000, 9500), otlpSpanOf("T", "read", "root", 20_000, 30_400))
	events, notes, _ := readEvents(Traces{}, log, "")
	if ready, marked := judged(events, "T"); !marked || !hasType(ready, "charge.end") || hasType(ready, "ship") || !strings.Contains(fmt.Sprint(notes), "--awaited") {
		t.Errorf("got %v with the notes %q", events, notes)
	}
	events, _, _ = readEvents(Traces{Spans: Spans{Awaited: true}}, log, "")
	if _, marked := judged(events, "T"); marked {
		t.Error("the key is marked")
	}
	checkOrder(t, events, "charge.end < ship", "ship.end < revoked", "revoked < read", "read.end < root.end")

	log = otlpOf(shop, otlpSpanOf("T", "root", "", 1000, 9000), otlpSpanOf("T", "x", "root", 2000, 2100), otlpSpanOf("T", "y", "root", 2000, 2200))
	events, _, _ = readEvents(Traces{Spans: Spans{Awaited: true}}, log, "")
	if ready, marked := judged(events, "T"); !marked || hasType(ready, "x") || hasType(ready, "y") {
		t.Errorf("either of two spans may have come first, but got %v", events)
	}
}

func TestAServerThatSeemsLongerByOneTickLeavesItsCallOpen(t *testing.T) {
	const log = "trace_id,span_id,parent_id,service,kind,name,start,end\nT,a,,x,client,call,1770000005,1770000005\nT,b,a,y,server,answer,1770000007,1770000008\n"
	events, _, _ := readEvents(CSV{}, log, "")
	if ready, marked := judged(events, "T"); !marked || !hasType(ready, "answer.end") || hasType(ready, "call.end") {
		t.Errorf("got %v", events)
	}
}

func TestAFlawMarksItsTraceAndNoOther(t *testing.T) {
	root := func(more ...string) string { return otlpSpanOf("T", "a", "", 10, 90, more...) }
	zipkin := func(id, more string) string {
		return fmt.Sprintf(`{"traceId":"T","id":%q,"localEndpoint":{"serviceName":"x"},%s}`, id, more)
	}
	var wide []string
	for i := range 9000 {
		wide = append(wide, otlpSpanOf("T", fmt.Sprintf("f%030d", i), "a", 11, 80))
	}
	for name, log := range map[string]string{
		"dropped events":     otlpOf(shop, root(`"droppedEventsCount":1`)),
		"dropped links":      otlpOf(shop, root(`"droppedLinksCount":"2"`)),
		"dropped attributes": otlpOf(shop, root(`"droppedAttributesCount":1`)),
		"event's attributes": otlpOf(shop, root(`"events":[{"name":"e","timeUnixNano":20000,"droppedAttributesCount":3}]`)),
		"dropped in Zipkin":  zipkin("a", `"tags":{"otel.dropped_events_count":"4"}`),
		"dropped in Jaeger":  `{"spans":[{"traceID":"T","spanID":"a","tags":[{"key":"otel.dropped_links_count","type":"int64","value":4}]}]}`,
		"no client's half":   zipkin("a", `"kind":"SERVER"`) + zipkin("b", `"parentId":"a","kind":"SERVER","shared":true`),
		"circle of parents":  zipkin("a", `"parentId":"b"`) + zipkin("b", `"parentId":"a"`),
		"one id twice":       zipkin("a", `"name":"x"`) + zipkin("a", `"name":"y"`),
		"circle of links":    otlpOf(shop, root(linkTo("T", "b"))) + otlpOf([]string{"service.name", "bank"}, otlpSpanOf("T", "b", "", 10, 20, linkTo("T", "a"))),
		"two resources":      otlpOf(shop, root()) + otlpOf(append([]string{"via", "b"}, shop...), otlpSpanOf("T", "b", "a", 20, 30)),
		"too wide":           otlpOf(shop, append(wide, root())...),
	} {
		events, notes, err := readEvents(Traces{}, log+otlpOf(shop, otlpSpanOf("U", "a", "", 10, 90, `"droppedEventsCount":0`)), "")
		_, flawed := judged(events, "T")
		if ready, marked := judged(events, "U"); err != nil || !flawed || marked || len(ready) != 2 || !strings.Contains(fmt.Sprint(notes), "inconclusive") {
			t.Errorf("%s: marked %v and %v, with the notes %q (%v)", name, flawed, marked, notes, err)
		}
	}
}

func TestAKeyIsMarkedForWhatItsLinksLack(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"stringValue":"o"}}]`
	shipped := otlpSpanOf("U", "shipped", "", 50, 60, order, linkTo("T", "b"))
	for log, want := range map[string]bool{
		otlpOf(shop, shipped): true,
		otlpOf(shop, shipped, otlpSpanOf("T", "b", "absent", 10, 20)): true,
		otlpOf(shop, shipped, otlpSpanOf("T", "b", "", 10, 20)):       false,
	} {
		events, _, err := readEvents(Traces{Case: "order"}, log, "")
		if _, marked := judged(events, "o"); err != nil || marked != want {
			t.Errorf("marked: %v (%v) for %s", marked, err, log)
		}
		events, _, _ = readEvents(Traces{}, log, "")
		if _, marked := judged(events, "U"); marked {
			t.Errorf("a trace is marked for another key's flaw in %s", log)
		}
	}
}

func TestALinkThatWasAddedLaterOrdersTheEnd(t *testing.T) {
	log := otlpOf(shop, otlpSpanOf("T", "create", "", 30, 90, linkTo("T", "publish")), otlpSpanOf("T", "publish", "", 50, 80, linkTo("T", "create")))
	events, _, err := readEvents(Traces{}, log, "")
	if _, marked := judged(events, "T"); err != nil || marked {
		t.Fatalf("got %v, %v", events, err)
	}
	checkOrder(t, events, "create < publish", "publish < create.end")
}

func TestAMessageMayBeReceivedTwice(t *testing.T) {
	const span = `{"traceId":"T","id":%q,"name":%q,"timestamp":%d,"duration":%d,"localEndpoint":{"serviceName":%q},%s}`
	log := fmt.Sprintf(span, "a", "send", 1, 3, "x", `"kind":"CLIENT"`) + fmt.Sprintf(span, "b", "store", 42, 2, "y", `"parentId":"a"`) +
		fmt.Sprintf(span, "a", "first", 10, 9, "y", `"kind":"SERVER","shared":true`) + fmt.Sprintf(span, "a", "second", 40, 9, "y", `"kind":"SERVER","shared":true`)
	events, _, err := readEvents(Traces{}, log, "")
	if _, marked := judged(events, "T"); err != nil || marked {
		t.Fatalf("got %v, %v", events, err)
	}
	checkOrder(t, events, "send < first", "second < store", "first || store")
}

func TestOneSpanCountsOnceHoweverItIsSpeltOrExported(t *testing.T) {
	const trace, long = "5af7183fb1d4cf5f", "00000000000000005af7183fb1d4cf5f"
	root, child := otlpSpanOf(long, "000a", "", 10, 90), otlpSpanOf(long, "b", "000a", 20, 30)
	want, _ := read(Traces{}, otlpOf(shop, root, child), "")
	inner := strings.TrimSuffix(strings.TrimPrefix(otlpOf(shop, root, child), `{"resourceSpans":[`), "]}\n")
	for name, log := range map[string]string{
		"short ids": otlpOf(shop, root, otlpSpanOf(trace, "b", "a", 20, 30)),
		"0x":        otlpOf(shop, root, otlpSpanOf("0x"+strings.ToUpper(trace), "b", "0xA", 20, 30)),
		"tempo":     `{"trace":` + otlpOf(shop, root, child) + `}`,
		"java":      inner + `{"resource":{},"scopeMetrics":[]}`,
		"collector": `{"resourceMetrics":[]}` + otlpOf(shop, root, child) + `{"resourceLogs":[{}]}`,
	} {
		if got, err := read(Traces{}, log, ""); err != nil || !strings.HasPrefix(got, want) || strings.Count(got, long) != 4 {
			t.Errorf("%s: got %v\n%s\nwant\n%s", name, err, got, want)
		}
	}
	via := func(collector string, more ...string) []string {
		return slices.Concat(shop, []string{"collector", collector}, more)
	}
	for name, log := range map[string]string{
		"exported twice": otlpOf(via("a"), root, child) + otlpOf(via("b"), root, child),
		"one instance":   otlpOf(via("a", "service.instance.id", "1"), root) + otlpOf(via("b", "service.instance.id", "1"), child),
	} {
		events, _, err := readEvents(Traces{}, log, "")
		if err != nil || len(events) != 4 {
			t.Fatalf("%s: got %v, %v", name, events, err)
		}
		checkOrder(t, events, "b.end < 000a.end")
	}
}

func TestHostsThatOnlyTagsTellApartShareNoClock(t *testing.T) {
	const span = `{"traceId":"T","id":%q,"name":%[1]q,"parentId":%q,"kind":"PRODUCER","timestamp":%d,"duration":3,"localEndpoint":{"serviceName":"x"},"tags":{"host.name":%[1]q}}`
	events, _, err := readEvents(Traces{Spans: Spans{Calls: "async"}}, fmt.Sprintf(span, "a", "", 1)+fmt.Sprintf(span, "b", "a", 5)+fmt.Sprintf(span, "c", "a", 70), "")
	if err != nil {
		t.Fatal(err)
	}
	checkOrder(t, events, "b.end || c")
	log := otlpOf(nil, otlpSpanOf("T", "a", "", 10, 90), otlpSpanOf("T", "b", "a", 20, 30), otlpSpanOf("T", "c", "a", 40, 50))
	if _, err := read(Traces{}, log, ""); err == nil || !strings.Contains(err.Error(), "name no service") {
		t.Errorf("spans with no resource: got %v", err)
	}
}

func TestEveryWayThatATableMarksAFailure(t *testing.T) {
	for cells, want := range map[string]string{
		"client,,1": "true", "client,,t": "true", "client,,card declined": "true", "client,UNSET,true": "true", "client,500,": "true",
		"client,402,": "true", "client,STATUS_CODE_ERROR,": "true", "client,2.0,": "true", "client,Failed,": "true",
		"server,404,": "false", "client,200,0": "false", "client,OK,no error": "false", "client,1,f": "false", "client,,NULL": "false",
		"client,14,": "line 2", "client,PENDING,": "line 2",
	} {
		got, err := read(CSV{Times: Times{None: true}}, "trace_id,span_id,parent_id,name,kind,status_code,error\nT,a,,x,"+cells, "")
		if !strings.Contains(got, `"span.error":`+want) && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %s, %v; want %s", cells, got, err, want)
		}
	}
	if _, err := read(CSV{Times: Times{None: true}}, "trace_id,span_id,parent_id,name\n1.23457E+15,a,,x", ""); err == nil || !strings.Contains(err.Error(), "spreadsheet") {
		t.Errorf("a rounded id: got %v", err)
	}
}
