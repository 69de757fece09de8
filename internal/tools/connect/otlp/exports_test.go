package otlp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	otel "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/replay"
	"rove.example/rove/internal/verify/known"
)

// spanText is a span of one trace, with an event at its end. Its times are in microseconds.
func spanText(id, parent, kind, from, to int) string {
	return fmt.Sprintf(`{"traceId":"%032x","spanId":"%016x","parentSpanId":"%016x","kind":%d,"startTimeUnixNano":"%d001","endTimeUnixNano":"%d001",`+
		`"attributes":[{"key":"end","value":{"stringValue":"a"}}]}`, 1, id, parent, kind, from, to)
}

func exportText(service string, spans ...string) string {
	return fmt.Sprintf(`{"resourceSpans":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":%q}},`+
		`{"key":"service.instance.id","value":{"stringValue":"1"}}]},"scopeSpans":[{"spans":[%s]}]}]}`, service, strings.Join(spans, ","))
}

// mapped is what a source makes of an export.
type mapped struct {
	events    []event.Event
	skeletons []*skeleton
	rejects   int
}

func (s *Source) mapAll(t *testing.T, export string) (m mapped) {
	t.Helper()
	spans, err := replay.ReadOTLP([]byte(export), false)
	if err != nil {
		t.Errorf("%v: %.500s", err, export)
	}
	for _, span := range spans {
		if k, err := s.translate(new(mapping.Mapper), span, func(e *event.Event, _ time.Time) { m.events = append(m.events, *e) }); err == nil {
			m.skeletons = append(m.skeletons, k)
		} else if json.Valid(span.Fields()) && json.Valid(span.Attrs()) {
			m.rejects++
		}
	}
	return m
}

func TestEverySpellingOfAnExportGivesTheSameAttributes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		h := newHistory(seed)
		data, odd := &otel.TracesData{ResourceSpans: h.spans}, []byte("secret")
		for range h.IntN(4) {
			odd[h.IntN(len(odd))] = byte(0x80 + h.IntN(0x80))
		}
		h.spans[0].Resource.Attributes = append(h.spans[0].Resource.Attributes, attribute("a_secret", `"b_c":\`), &common.KeyValue{Key: "none"})
		read := func(body []byte, isProto bool) (all []string) {
			spans, err := replay.ReadOTLP(bytes.ReplaceAll(body, []byte("secret"), odd), isProto)
			if err != nil || len(spans) != len(h.spans) {
				t.Fatalf("seed %d: %d of %d spans were read: %v", seed, len(spans), len(h.spans), err)
			}
			for _, s := range spans {
				if event.CheckJSON(s.Attrs()) == nil {
					t.Fatalf("seed %d: no mapping can read %q", seed, s.Attrs())
				}
				k := s.Skeleton()
				all = append(all, fmt.Sprint(string(s.Attrs()), k.Kind, k.Failed, k.From, k.To, k.Parent == ""))
			}
			return all
		}
		text := must(protojson.MarshalOptions{UseProtoNames: h.IntN(2) == 0, UseEnumNumbers: h.IntN(2) == 0, EmitUnpopulated: h.IntN(2) == 0, Multiline: h.IntN(2) == 0}.Marshal(data))
		text = bytes.Replace(text, []byte(`"string`), []byte(`"intValue":null,"doubleValue":null,"arrayValue":null,"string`), h.IntN(5))
		if got, want := read(text, false), read(must(proto.Marshal(data)), true); !slices.Equal(got, want) {
			t.Fatalf("seed %d: JSON gives %q, and protobuf %q", seed, got, want)
		}
	}
}

func TestEachSpanIsMappedOrRejectedAndCostsNoOther(t *testing.T) {
	for _, c := range []struct {
		old, written string
		rejects      int
	}{
		{`"3001"`, `1.7e18`, 0}, {`[{"key"`, `[{"key":"a","value":{"stringValue":"\udcfc"}},{"key"`, 0},
		{`[{"key"`, `[{"key":"a","value":{"doubleValue":1e999}},{"key"`, 0},
		{`"3001"`, `"noon"`, 1}, {`"kind"`, `"name":5,"kind"`, 1}, {`"stringValue":"a"`, `"intValue":"1","doubleValue":1.5`, 1},
	} {
		m := sourceWith("none").mapAll(t, exportText("shop", strings.Replace(spanText(1, 0, 1, 3, 4), c.old, c.written, 1), spanText(2, 0, 1, 3, 4)))
		if m.rejects != c.rejects || len(m.events) != 2-c.rejects {
			t.Errorf("%s gives %d events and %d rejects", c.written, len(m.events), m.rejects)
		}
	}
	for body, empty := range map[string]bool{
		`{}`: true, `{"resourceSpans":[{"scopeSpans":[]}]}`: true, `{"resourceLogs":[{}]}`: false,
		strings.Replace(exportText("shop", spanText(1, 0, 1, 3, 4)), "scopeSpans", "scopes", 1): false,
	} {
		if _, err := replay.ReadOTLP([]byte(body), false); (err == nil) != empty {
			t.Errorf("%s: %v", body, err)
		}
	}
}

// The client gave up before its server's child ended. A node may ask before the client's skeleton has come.
func TestSpansThatShareAnIDGiveNoEdge(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		s := sourceWith("none")
		s.add("peer", s.mapAll(t, exportText("bank", spanText(2, 1, 2, 15, 400), spanText(4, 2, 1, 300, 350))).skeletons)
		client := s.mapAll(t, exportText("shop", spanText(2, 1, 3, 10, 100)))
		if arrives {
			s.add("peer", client.skeletons)
		}
		if after := resolve(s, client.events[0].After); len(after) > 0 {
			t.Errorf("the client follows %v", after)
		}
	}
}

func TestAQuestionDoesNotWalkItsTrace(t *testing.T) {
	s, spans := sourceWith("none"), []string{spanText(1, 0, 1, 1, 9000), spanText(2, 1, 1, 2, 3)}
	for i := range 1800 {
		spans = append(spans, strings.Replace(spanText(10+i, 1, 1, 10+4*i, 12+4*i), `"end"`, `"other"`, 1))
	}
	m := s.mapAll(t, exportText("job", spans...))
	rand.Shuffle(len(m.skeletons), func(i, j int) { m.skeletons[i], m.skeletons[j] = m.skeletons[j], m.skeletons[i] })
	s.add("peer", m.skeletons)
	var after []event.ID
	if n := testing.AllocsPerRun(10, func() { after = resolve(s, m.events[0].After) }); n > 100 || !slices.Equal(after, []event.ID{m.events[1].ID}) {
		t.Errorf("the answer is %v, and took %v allocations", after, n)
	}
}

// An event's references are part of its digest. The name is spelled out, so that it can't depend on the machine.
func TestALoneConnectorsNameFollowsFromItsFile(t *testing.T) {
	if name := sourceWith("none").peers[0].name; name != "spans.3w0bkcotragra" {
		t.Errorf("it is %s", name)
	}
}

func TestAnotherItemChangesNoEventOfALoneConnector(t *testing.T) {
	withTypes := func(count int) event.ID {
		var items []string
		for i := range count {
			items = append(items, fmt.Sprintf(`  - {entity: e, key: '"K"', match: has(attrs.refund), type: '"t%d"'}`, i))
		}
		s := sourceWith("none", items...)
		id := s.mapAll(t, exportText("shop", spanText(1, 0, 1, 3, 4))).events[0].After[0]
		ref, _ := event.ReferenceOf(id)
		if name, _, _ := strings.Cut(ref.Writer, "/"); !slices.Contains(s.Names(), name) {
			t.Errorf("an event names %s, and its connector claims %v", name, s.Names())
		}
		return id
	}
	for _, count := range []int{0, 5, clientproto.MaxWriters - 1, 30} {
		if before, after := withTypes(count), withTypes(count+1); before != after {
			t.Errorf("beside %d types, one more makes %v of %v", count, after, before)
		}
	}
}

func TestAnExportMayBeRepeatedAcrossAnUpgrade(t *testing.T) {
	m := sourceWith("none").mapAll(t, exportText("shop", spanText(1, 0, 1, 3, 4)))
	released := writerOf(must(os.Hostname())+" 127.0.0.1:1") + "/" + m.skeletons[0].Trace // as in release 4e200e32
	var broken error
	if ref, _ := event.ReferenceOf(m.events[0].After[0]); ref.Writer != released {
		broken = fmt.Errorf("it is a conflict, since it names %s and not %s", ref.Writer, released)
	}
	known.Bug(t, broken, "it is a conflict")
}

// Two spans of one process had the id 2. The one that is lost had the child, and the other never waited for that.
func TestASpanGetsTheChildOfALostOneWithItsID(t *testing.T) {
	s := sourceWith("none")
	m := s.mapAll(t, exportText("shop", spanText(2, 1, 1, 10, 400), spanText(4, 2, 1, 300, 350)))
	s.add("peer", m.skeletons)
	if after := resolve(s, m.events[0].After); len(after) != 1 || after[0] != m.events[1].ID {
		t.Errorf("the span follows %v, and the child is %v", after, m.events[1].ID)
	}
}

func TestASkeletonNamesNoService(t *testing.T) {
	var broken error
	if k := sourceWith("none").mapAll(t, exportText("shop", spanText(1, 0, 1, 3, 4))).skeletons[0]; k.Service != "" {
		broken = fmt.Errorf("a peer would learn of %s", k.Service)
	}
	known.Bug(t, broken, "would learn of shop")
}
