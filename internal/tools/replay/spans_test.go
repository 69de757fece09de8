package replay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

// testSpan is named by its id. Its times are in microseconds on its service's clock.
type testSpan struct {
	id, parent, service, kind string
	start, end                int
	failed                    bool
}

// writers spell one span in each format. One that has failed has timed out.
var writers = map[string]func(testSpan) string{
	"otlp": func(s testSpan) string {
		status := `"code":0`
		if s.failed {
			status = `"code":2,"message":"timeout"`
		} else if s.kind == "CLIENT" { // only a call must show that it was answered
			status = `"code":1`
		}
		return fmt.Sprintf(`{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}}]},"scopeSpans":[{"spans":[`+
			`{"traceId":"T","spanId":%q,"name":%[2]q,"parentSpanId":%q,"kind":"SPAN_KIND_%s","startTimeUnixNano":"%d000","endTimeUnixNano":%d000,"status":{%s}}]}]}]}`,
			s.service, s.id, s.parent, s.kind, s.start, s.end, status)
	},
	"jaeger": func(s testSpan) string {
		return fmt.Sprintf(`{"data":[{"processes":{"p":{"serviceName":%q}},"spans":[{"traceID":"T","spanID":%q,"operationName":%[2]q,"processID":"p",`+
			`"references":[{"refType":"CHILD_OF","traceID":"T","spanID":%q}],"startTime":%[5]d,"duration":%d,`+
			`"tags":[{"key":"span.kind","value":%[4]q},{"key":"error","type":"bool","value":%[7]t}%[8]s]}]}],"errors":null}`,
			s.service, s.id, s.parent, strings.ToLower(s.kind), s.start, s.end-s.start, s.failed,
			map[bool]string{true: `,{"key":"otel.status_description","value":"timeout"}`}[s.failed])
	},
	"zipkin": func(s testSpan) string {
		return fmt.Sprintf(`[[{"localEndpoint":{"serviceName":%q},"traceId":"T","id":%q,"name":%[2]q,"parentId":%q,"kind":%q,"timestamp":%d,"duration":%d,"tags":{%s}}]]`,
			s.service, s.id, s.parent, s.kind, s.start, s.end-s.start, map[bool]string{true: `"error":"timeout"`}[s.failed])
	},
	"table": func(s testSpan) string {
		return fmt.Sprintf("TraceID,Service,SpanID,Name,ParentID,Kind,StartTime,EndTime,Error\nT,%s,%s,%[2]s,%s,%s,%d,%d,%s",
			s.service, s.id, s.parent, s.kind, s.start, s.end, map[bool]string{true: "timeout", false: "false"}[s.failed])
	},
}

// precedes reports whether, among one key's events, the one of type a is in the past of the one of type b.
func precedes(events []event.Event, a, b string) bool {
	byID, byType, past := map[event.ID]event.Event{}, map[string]event.ID{}, map[event.ID]bool{}
	for _, e := range events {
		byID[e.ID], byType[e.Type] = e, e.ID
	}
	addPast(byID, byType[b], past)
	return past[byType[a]]
}

// checkOrder takes claims such as "a < b" and "a || b" about the types of one key's events.
func checkOrder(t *testing.T, events []event.Event, claims ...string) {
	t.Helper()
	for _, claim := range claims {
		w := strings.Fields(claim)
		if !hasType(events, w[0]) || !hasType(events, w[2]) || precedes(events, w[0], w[2]) != (w[1] == "<") || precedes(events, w[2], w[0]) {
			t.Errorf("not so: %s", claim)
		}
	}
}

func TestSpansGiveOnlyTheOrderThatTheyRecord(t *testing.T) {
	spans := []testSpan{
		{"root", "", "shop", "SERVER", 1000, 2000, false},
		{"callPay", "root", "shop", "CLIENT", 1100, 1200, false},
		{"pay", "callPay", "bank", "SERVER", 9000, 9050, false}, // the bank's clock is ahead
		{"callShip", "root", "shop", "CLIENT", 1200, 1400, false},
		{"ship", "callShip", "depot", "SERVER", 10, 500, false}, // the depot's is behind, and it goes on after its answer
		{"beside", "root", "shop", "INTERNAL", 1300, 1350, false},
		{"callLost", "root", "shop", "CLIENT", 1500, 1600, true},
		{"lost", "callLost", "bank", "SERVER", 9500, 9510, false},
		{"send", "root", "shop", "PRODUCER", 1700, 2100, false},
		{"first", "send", "mail", "CONSUMER", 100, 110, false},
		{"second", "send", "mail", "CONSUMER", 200, 210, false},
	}
	for name, write := range writers {
		t.Run(name, func(t *testing.T) {
			var format Format = Traces{}
			if name == "table" {
				format = CSV{Times: Times{Format: "unix-us"}}
			}
			var lines []string
			for _, s := range append(spans, spans[2]) { // exporters send some spans twice
				lines = append(lines, write(s))
			}
			events, notes, err := readEvents(format, strings.Join(lines, "\n"), "")
			if err != nil || len(events) != 2*len(spans) || len(notes) > 0 {
				t.Fatalf("%d events, %q, %v", len(events), notes, err)
			}
			checkOrder(t, events, "root < pay", "pay.end < callShip", "pay.end < ship", "ship < root.end", "ship.end || root.end",
				"callPay.end < beside", "beside || callShip.end", "beside.end < lost", "lost || callLost.end", "lost || send",
				"send.end || root.end", "send < first", "first || send.end", "first.end || second")

			want, _ := read(format, strings.Join(lines, "\n"), "")
			slices.Reverse(lines)
			if got, _ := read(format, strings.Join(lines, "\n"), ""); got != want {
				t.Errorf("the order of the file changed the events:\n%s\n%s", got, want)
			}
		})
	}
}

func TestSiblingsAreOrderedExactlyWhereOneEndedBeforeTheOtherBegan(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var spans []testSpan
		log := writers["otlp"](testSpan{id: "root", start: 1, end: 99})
		for i := range 20 {
			start := 1 + random.IntN(30)
			spans = append(spans, testSpan{id: fmt.Sprint("s", i), parent: "root", start: start, end: start + random.IntN(6)})
			log += writers["otlp"](spans[i])
		}
		var claims []string
		for _, a := range spans {
			for _, b := range spans {
				if a.end <= b.start && a.start < b.start {
					claims = append(claims, a.id+".end < "+b.id)
				} else if a.id != b.id && a.start <= b.start {
					claims = append(claims, a.id+" || "+b.id)
				}
			}
		}
		events, _, err := readEvents(Traces{}, log, "")
		if err != nil {
			t.Fatal(err)
		}
		checkOrder(t, events, claims...)
	}
}

func TestZipkinCallAndAnswerMayShareAnID(t *testing.T) {
	const log = `[{"traceId":"1","id":"c","parentId":"b","name":"query","timestamp":12,"localEndpoint":{"serviceName":"y"}},
{"traceId":"1","id":"b","name":"answer","kind":"SERVER","shared":true,"timestamp":10,"duration":9,"localEndpoint":{"serviceName":"y"},
 "annotations":[{"timestamp":15,"value":"paid"},{"timestamp":15,"value":"told"}]},
{"traceId":"1","id":"b","name":"call","kind":"CLIENT","timestamp":50,"duration":20,"localEndpoint":{"serviceName":"x"}},
{"traceId":"1","id":"c","timestamp":12,"duration":2,"localEndpoint":{"serviceName":"y"}}]`
	events, _, err := readEvents(Traces{}, log, "")
	if err != nil {
		t.Fatal(err)
	}
	checkOrder(t, events, "call < answer", "answer < query", "query.end < paid", "paid < told", "told < call.end")
}

func TestLinksOrderAKeyAcrossTraces(t *testing.T) {
	const order = `"attributes":[{"key":"order","value":{"intValue":"7"}}]`
	const log = `{"resourceSpans":[{"scopeSpans":[{"spans":[
{"traceId":"2","spanId":"C","parentSpanId":"b","name":"shipped",` + order + `},
{"traceId":"2","spanId":"b","name":"poll","links":[{"traceId":"1","spanId":"A"},{"traceId":"2","spanId":"c"}]},
{"traceId":"3","spanId":"d","name":"apart",` + order + `},
{"traceId":"1","spanId":"a","name":"paid",` + order + `}]}]}]}`
	events, _, err := readEvents(Traces{Case: "order"}, log, "")
	if err != nil || len(events) != 3 || events[0].Key != "7" || !strings.Contains(string(events[0].Attrs), `"order":7,`) {
		t.Fatalf("got %+v, %v", events, err)
	}
	checkOrder(t, events, "paid < shipped", "apart || shipped")
}

func TestTraceThatLacksASpanWaitsForIt(t *testing.T) {
	log := writers["otlp"](testSpan{id: "a", start: 1, end: 2}) + writers["otlp"](testSpan{id: "c", parent: "b", start: 1, end: 2})
	events, _, err := readEvents(Traces{}, log, "")
	if err != nil || !events[0].Dropped || !slices.Contains(events[1].After, events[0].ID) || !slices.Contains(events[3].After, events[0].ID) {
		t.Errorf("got %+v, %v", events, err)
	}
	if got, err := read(Traces{Spans: Spans{Partial: true}}, log, ""); err != nil || strings.Contains(got, "missing") {
		t.Errorf("partial: got %s, %v", got, err)
	}
}

func TestTableOfSpansWithNoKindsNeedsToBeTold(t *testing.T) {
	const log = "trace_id,span_id,parent_id,pod,name,start,end\nT,b,a,y,answer,1770000000,1770000001\nT,a,root,x,call,1770000005,1770000009\n"
	if _, err := read(CSV{}, log, ""); err == nil || !strings.Contains(err.Error(), "--calls sync") {
		t.Errorf("got %v", err)
	}
	for calls, claim := range map[string]string{"sync": "answer.end < call.end", "async": "answer.end || call.end"} {
		events, _, _ := readEvents(CSV{Spans: Spans{Calls: calls}}, log, "")
		checkOrder(t, events, "call < answer", claim)
	}
}

func TestTracesThatLeaveTheOrderOpenNeedToBeTold(t *testing.T) {
	const nameless = `[{"traceId":"1","id":"a","name":"root","timestamp":1770000000000000,"duration":9},
		{"traceId":"1","id":"b","parentId":"a","name":"first","timestamp":1770000000000001,"duration":1},
		{"traceId":"1","id":"c","parentId":"a","name":"second","timestamp":1770000000000005,"duration":1}]`
	const kindless = `[{"traceId":"1","id":"a","name":"call","timestamp":1770000000000000,"duration":9,"localEndpoint":{"serviceName":"x"}},
		{"traceId":"1","id":"b","parentId":"a","name":"answer","timestamp":1770000000000001,"duration":1,"localEndpoint":{"serviceName":"y"}}]`
	for _, c := range []struct {
		log, flag, claim string
		told             Spans
	}{
		{nameless, "--partial", "first.end || second", Spans{Partial: true}},
		{kindless, "--calls sync", "answer.end < call.end", Spans{Calls: "sync"}},
	} {
		if _, err := read(Traces{}, c.log, ""); err == nil || !strings.Contains(err.Error(), c.flag) {
			t.Errorf("got %v, want a word of %s", err, c.flag)
		}
		events, _, err := readEvents(Traces{Spans: c.told}, c.log, "")
		if err != nil {
			t.Fatal(err)
		}
		checkOrder(t, events, c.claim)
	}
}

func TestTroubleInTracesIsNamed(t *testing.T) {
	for log, want := range map[string]string{
		"[]":                                  "no spans",
		`[{"traceId":"1","id":"a"}`:           "cut short",
		"[\n{\"traceId\":\"1\",\n\"id\":a}]":  "line 3: invalid character",
		"\n" + `{"entity":"e","key":"k"}`:     "line 2: this object is not from OTLP",
		`{"traceId":1}`:                       "can't be a JSON number",
		`{"data":null,"errors":[{"code":4}]}`: "holds an error",
		`{"binaryAnnotations":[]}`:            "first format",
	} {
		if _, err := read(Traces{}, log, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", log, err, want)
		}
	}
}

func FuzzAnyLogIsReadOrRefused(f *testing.F) {
	for _, write := range writers {
		f.Add(write(testSpan{"a", "b", "shop", "CLIENT", 1770000000, 1770000001, false}))
	}
	f.Add(xesLog)
	f.Add("case;activity;time;n\nA;a;1 Feb 26 1:05 pm +01;1.234\n")
	f.Add("(?<host>\\S*) (?<clock>{.*})\\n(?<event>.*)\n^=\na {\"a\":1}\nx\n=\n")
	f.Add("x\na {\"a\":1}\nya {\"a\":2}\nz\nb {\"b\":1}\n")
	f.Fuzz(func(t *testing.T, log string) {
		for _, format := range []Format{CSV{}, XES{}, ShiViz{}, Traces{}} {
			first, err := read(format, log, "")
			if again, _ := read(format, log, ""); err == nil && again != first {
				t.Errorf("%T read it in two ways:\n%s\n%s", format, first, again)
			}
		}
	})
}
