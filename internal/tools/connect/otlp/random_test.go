package otlp

import (
	"encoding/json"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	otel "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/replay"
	"rove.example/rove/internal/verify/oracle"
)

var histories = flag.Uint64("histories", 1000, "how many random histories to try")

const everyKind = `
entity: e
rules:
  - {name: require, when: c, require: a -> b}
  - {name: require-not, when: c, require: a -> not b}
  - {name: require-between, when: c, require: a -> not c -> b}
  - {name: unlinked, when: b, require: a, unlinked: {wait: 1s}}
  - {name: forbid, when: c, forbid: a}
  - {name: forbid-not, when: c, forbid: a -> not b}
  - {name: given, when: c, given: a, require: b}
  - {name: expect, when: a, expect: b, within: 1m}
  - {name: until, when: a, until: count("b") >= 2, within: 1m}
  - {name: at-most, when: a, assert: count("a") <= 2}
  - {name: exactly, when: a, assert: count("b") == 1}
  - {name: since, when: a, require: b, since: c}
  - {name: never, never: c -> b -> a}
  - {name: never-race, never: a || b}
  - {name: never-thrice, never: "c, c, c"}
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// sourceWith returns a source that answers at once.
func sourceWith(sync string, more ...string) (s *Source) {
	text := `
otlp: {listen: '127.0.0.1:1', sync: [` + sync + `]}
events:
  - {entity: e, key: '"K"', match: has(attrs.start), type: attrs.start, at: start}
  - {entity: e, key: '"K"', match: has(attrs.end), type: attrs.end}
` + strings.Join(more, "\n")
	must(0, rules.ReadFile([]byte(text), "", func(file rules.Field) {
		f := file.Mapping("", []string{"otlp", "events"})
		s = Read(f["otlp"], f["events"])
	}))
	s.wait = 0
	return s
}

// resolve replaces references with the events that they stand for, as a node does.
func resolve(s *Source, ids []event.ID) (events []event.ID) {
	for _, id := range ids {
		ref, isReference := event.ReferenceOf(id)
		if !isReference {
			events = append(events, id)
			continue
		}
		reply, _ := s.Reply(&clientproto.Question{Reference: ref, Entity: "e", Key: "K"})
		for _, part := range reply.Parts {
			events = append(events, resolve(s, must(causal.Parse(part.Token)).Clock("e", "K").Latest)...)
		}
	}
	return event.JoinIDs(nil, events)
}

// export gives the events of a history's spans, which are sampled, lost, repeated and late at random.
func (h *history) export(t *testing.T, s *Source) (events []event.Event) {
	spans := slices.Concat(h.spans, h.spans[:h.IntN(len(h.spans))])
	h.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	loss, haste, unsampled, answered := h.IntN(3)*h.IntN(20), h.IntN(2)*h.IntN(30), byte(h.IntN(2)*80), 0
	answer := func() {
		for ; answered < len(events); answered++ {
			events[answered].After = resolve(s, events[answered].After)
		}
	}
	for _, exported := range spans {
		if h.IntN(100) < loss || exported.ScopeSpans[0].Spans[0].TraceId[0] < unsampled {
			continue
		}
		body := must(proto.Marshal(&otel.TracesData{ResourceSpans: []*otel.ResourceSpans{exported}}))
		k := must(s.translate(new(mapping.Mapper), must(replay.ReadOTLP(body, true))[0], func(e *event.Event, _ time.Time) { events = append(events, *e) }))
		shared := must(json.Marshal([]*skeleton{k}))
		var got []*skeleton
		rest := strings.Replace(string(shared), `"service":"sloppy"`, "", min(1, len(k.Events))) // that is part of its events' sources
		if err := json.Unmarshal(shared, &got); err != nil || strings.Contains(rest, "secret") || strings.Contains(rest, "sloppy") {
			t.Fatalf("a skeleton has attributes, or can't be read: %s: %v", shared, err)
		}
		if s.add("peer", got); h.IntN(100) < haste {
			answer()
		}
	}
	answer()
	return events
}

type tally struct {
	edges, falseEdges, verdicts, wrong int
	decided                            map[string]int
}

// compare checks what a connector makes of random histories against their true order, and the oracle's verdicts on that.
func compare(t *testing.T, sync string) tally {
	sum := tally{decided: map[string]int{}}
	set, judge, s := must(rules.Parse([]byte(everyKind))), must(oracle.Compile([]byte(everyKind))), sourceWith(sync)
	s.limit = 40 * spanBytes
	for seed := range *histories {
		h := newHistory(seed)
		trueEvents, named := h.truth()
		pasts, want := pastsOf(trueEvents), map[verdict.Instance]verdict.Outcome{}
		for _, v := range must(judge.Evaluate(trueEvents)) {
			want[v.Instance] = v.Outcome
		}
		events := h.export(t, s)
		for _, e := range events {
			if service := verdict.ServiceOf(e.Source); service != "prompt" && service != "sloppy" {
				t.Fatalf("the service of %s is %s", e.Source, service)
			}
			for _, id := range e.After {
				if sum.edges++; !pasts[named[e.Source]][named[id.Source]] {
					sum.falseEdges++
				}
			}
		}
		for _, v := range must(check.Events(set, events)) {
			if sum.verdicts++; v.Reason == verdict.Conflict {
				t.Fatalf("seed %d: a repeated span gave a conflict", seed)
			} else if v.Outcome == verdict.Inconclusive {
				continue
			}
			sum.decided[v.Rule+" "+v.Outcome.String()]++
			if outcome, ok := want[verdict.Instance{Rule: v.Rule, Trigger: named[v.Trigger.Source]}]; !ok || outcome != v.Outcome {
				sum.wrong++
			}
		}
		if s.bytes > 2*s.limit {
			t.Fatalf("seed %d: the traces take %d bytes", seed, s.bytes)
		}
	}
	t.Logf("%+v", sum)
	return sum
}

// pastsOf needs each event to come after its past.
func pastsOf(events []event.Event) map[event.ID]map[event.ID]bool {
	pasts := map[event.ID]map[event.ID]bool{}
	for _, e := range events {
		past := map[event.ID]bool{}
		for _, id := range append([]event.ID{{Source: e.Source, Seq: e.Seq - 1}}, e.After...) {
			past[id] = true
			maps.Copy(past, pasts[id])
		}
		pasts[e.ID] = past
	}
	return pasts
}

func TestSampledLateAndLostSpansGiveNoWrongVerdict(t *testing.T) {
	t.Parallel()
	got := compare(t, "prompt")
	if got.falseEdges+got.wrong > 0 {
		t.Errorf("%d edges are false, and %d verdicts wrong", got.falseEdges, got.wrong)
	}
	// These are what the manual says that spans can decide.
	want := []string{
		"at-most violated", "expect satisfied", "forbid violated", "given satisfied", "never violated",
		"never-thrice violated", "require satisfied", "unlinked satisfied", "until satisfied",
	}
	if decided := slices.Sorted(maps.Keys(got.decided)); !slices.Equal(decided, want) {
		t.Errorf("spans decided %q", decided)
	}
}

func TestTheCheckFindsAServiceThatIsWronglyCalledSync(t *testing.T) {
	t.Parallel()
	if got := compare(t, "prompt, sloppy"); got.falseEdges == 0 || got.wrong == 0 {
		t.Errorf("it found %d false edges and %d wrong verdicts", got.falseEdges, got.wrong)
	}
}
