package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestSpansThatSayLessOfTheirProcessKeepTheirOrder(t *testing.T) {
	zipkin := func(endpoint string, tags ...string) (log string) {
		for i, s := range []testSpan{{id: "root", start: 1, end: 900}, {id: "x", start: 10, end: 20}, {id: "y", start: 30, end: 40}} {
			log += fmt.Sprintf(`{"traceId":"T","id":%q,"name":%[1]q,"parentId":"root","timestamp":%d,"duration":%d,"localEndpoint":{"serviceName":"shop"%s},"tags":{%s}}`,
				s.id, s.start, s.end-s.start, endpoint, tags[i])
		}
		return log
	}
	otlp := func(first, second []string) string {
		return otlpOf(append(first, shop...), otlpSpanOf("T", "x", "root", 10, 20)) +
			otlpOf(append(second, shop...), otlpSpanOf("T", "root", "", 1, 900), otlpSpanOf("T", "y", "root", 30, 40))
	}
	const host = `"host.name":"h"`
	for name, c := range map[string]struct {
		format Format
		log    string
		marked bool
	}{
		"a tag on the root":     {Traces{}, zipkin(`,"ipv4":"10.0.0.1"`, host, "", ""), false},
		"a tag and no address":  {Traces{}, zipkin("", "", host, ""), false},
		"a tag sent apart":      {Traces{}, zipkin("", "", "", "") + `{"traceId":"T","id":"x","localEndpoint":{"serviceName":"shop"},"tags":{` + host + `}}`, false},
		"siblings on two hosts": {Traces{}, zipkin("", "", host, `"host.name":"other"`), true},
		"a pod added later":     {Traces{}, otlp([]string{"host.name", "h"}, []string{"host.name", "h", "k8s.pod.name", "p"}), false},
		"no name in common":     {Traces{}, otlp(nil, []string{"k8s.pod.name", "p"}), true},
		"a blank cell": {CSV{}, "trace_id,span_id,parent_id,name,service,pod,start,end\n" +
			"T,root,,root,shop,p,1770000000,1770000009\nT,x,root,x,shop,,1770000001,1770000002\nT,y,root,y,shop,,1770000003,1770000004\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			events, _, err := readEvents(c.format, c.log, "")
			if ready, marked := judged(events, "T"); err != nil || marked != c.marked || !marked && len(ready) != 6 {
				t.Fatalf("%d events are judged, and the key is marked: %v, %v", len(ready), marked, err)
			}
			if !c.marked {
				checkOrder(t, events, "x.end < y", "y.end < root.end")
			}
		})
	}
}

// Given a span's start, JavaScript's SDK cuts its end, and never lets it come before the start.
func TestCutEndsClaimNoOrderThatTheyCannotShow(t *testing.T) {
	judgedPairs := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		var truth []testSpan
		spans := []string{otlpSpanOf("T", "root", "", 1000, 99_000)}
		for i := range 3 {
			start := 2000 + random.IntN(9000)
			s := testSpan{id: fmt.Sprint("s", i), start: start, end: start + 1 + random.IntN(3000)}
			truth, spans = append(truth, s), append(spans, otlpSpanOf("T", s.id, "root", s.start, max(s.start, s.end/1000*1000)))
		}
		events, _, err := readEvents(Traces{}, otlpOf(shop, spans...), "")
		if err != nil {
			t.Fatal(err)
		}
		ready, _ := judged(events, "T")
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
	if judgedPairs < 600 {
		t.Errorf("only %d of 1,800 pairs were judged", judgedPairs)
	}
}

func TestZipkinTimesAsJavaScriptWritesThem(t *testing.T) {
	for times, want := range map[string]string{
		`"timestamp":1770000000000865.8,"duration":5`: "x x.end",
		`"timestamp":1770000000000865,"duration":0`:   "x x.end",
		`"timestamp":1770000000000865`:                "x",
		`"timestamp":1770000000.8,"duration":5`:       "",
	} {
		events, _, err := readEvents(Traces{}, `{"traceId":"T","id":"x","name":"x",`+times+`}`, "")
		var types []string
		for _, e := range events {
			types = append(types, e.Type)
		}
		if got := strings.Join(types, " "); got != want || (err != nil) != (want == "") {
			t.Errorf("%s: got %q, %v; want %q", times, got, err, want)
		}
	}
}

func TestAStatusThatMayBeAFailureIsRefused(t *testing.T) {
	for cells, refused := range map[string]bool{
		"client,-1": true, "client,-2": true, "client,F": true, "client,false": true, "client,no": true, "client,0": true, ",0": true,
		"internal,0": false, "client,-": false, "client,": false, "client,N/A": false, "client,UNSET": false, "client,204.0": false,
	} {
		got, err := read(CSV{Times: Times{None: true}}, "trace_id,span_id,parent_id,name,kind,status\nT,a,,x,server,200\nT,b,a,y,"+cells, "")
		if strings.Contains(fmt.Sprint(err), "line 3") != refused || strings.Contains(got, `"span.error":true`) {
			t.Errorf("%s: got %s, %v", cells, got, err)
		}
	}
}

func TestALossThatOnlyALogReportsMarksTheKey(t *testing.T) {
	for _, field := range []string{"dropped_log_count", "otel.dropped_attributes_count", "otel.event.dropped_attributes_count"} {
		for count := range 2 {
			events, _, err := readEvents(Traces{}, fmt.Sprintf(`{"spans":[{"traceID":"T","spanID":"x","startTime":1,"duration":9,`+
				`"logs":[{"timestamp":5,"fields":[{"key":%q,"type":"int64","value":%d}]}]}]}`, field, count), "")
			if _, marked := judged(events, "T"); err != nil || marked != (count > 0) {
				t.Errorf("%s is %d: marked is %v, %v", field, count, marked, err)
			}
		}
	}
}

func TestAServerThatOutlastsItsCallLeavesItsEarlyWorkOpen(t *testing.T) {
	log := func(workStart int) string {
		return otlpOf(shop, otlpSpanOf("T", "root", "", 1, 900), otlpSpanOf("T", "call", "root", 10, 110, `"kind":3,"status":{"code":1}`), otlpSpanOf("T", "ship", "root", 200, 210)) +
			otlpOf([]string{"service.name", "pay"}, otlpSpanOf("T", "serve", "call", 5001, 5301, `"kind":2`),
				otlpSpanOf("T", "handle", "serve", workStart, 5290), otlpSpanOf("T", "charge", "handle", workStart+1, workStart+20))
	}
	events, _, _ := readEvents(Traces{}, log(5010), "")
	if ready, marked := judged(events, "T"); !marked || hasType(ready, "ship") || !hasType(ready, "serve.end") {
		t.Errorf("early work: got %v", events)
	}
	events, _, _ = readEvents(Traces{Spans: Spans{Awaited: true}}, log(5010), "")
	checkOrder(t, events, "charge.end < ship", "handle.end || ship")
	events, _, _ = readEvents(Traces{}, log(5150), "")
	if _, marked := judged(events, "T"); marked {
		t.Error("late work marks the key")
	}
	checkOrder(t, events, "serve < ship", "charge || ship")
}
