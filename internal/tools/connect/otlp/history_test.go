package otlp

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	otel "go.opentelemetry.io/proto/otlp/trace/v1"

	"rove.example/rove/internal/model/event"
)

// process is one of a random history's. Only the service "prompt" always ends its work before it answers.
type process struct {
	service, instance string
	skew              time.Duration
	// cutsStarts is as JavaScript's SDK, and a coarse clock cuts ends too.
	cutsStarts, coarse bool
}

// step is something that really happened: after its process's earlier steps, and after the sending of a message that it got.
type step struct {
	at      time.Duration
	process int
	got     *step
	// name is the source that a connector gives its event.
	name, typ string
	id        event.ID
}

// history is a random run of a fleet, with the truth and the spans that tell of it.
type history struct {
	*rand.Rand
	processes []process
	steps     []*step
	spans     []*otel.ResourceSpans
}

type running struct {
	*otel.Span
	start *step
}

func newHistory(seed uint64) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range 6 {
		p := process{service: [...]string{"prompt", "sloppy"}[i%2], skew: time.Duration(h.IntN(5e6)), cutsStarts: h.IntN(4) == 0, coarse: h.IntN(6) == 0}
		if h.IntN(4) > 0 {
			p.instance = fmt.Sprint(i)
		}
		h.processes = append(h.processes, p)
	}
	for range 1 + h.IntN(2) {
		h.run(h.begin(nil, otel.Span_SPAN_KIND_SERVER, h.IntN(6), h.pause(), nil), 3)
	}
	return h
}

func (h *history) pause() time.Duration { return time.Duration(1 + h.IntN(1e3)*h.IntN(2e3)) }

func (h *history) id() []byte { return binary.BigEndian.AppendUint64(nil, h.Uint64()) }

func (h *history) happen(process int, at time.Duration, got *step) *step {
	h.steps = append(h.steps, &step{at: at, process: process, got: got, typ: "other"})
	return h.steps[len(h.steps)-1]
}

func attribute(name, value string) *common.KeyValue {
	return &common.KeyValue{Key: name, Value: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: value}}}
}

// label makes some of a span's starts and ends into events.
func (h *history) label(s *otel.Span, at *step, moment, suffix string) {
	if at.name = fmt.Sprintf("%s/%x/%x%s", h.processes[at.process].service, s.TraceId, s.SpanId, suffix); h.IntN(2) == 0 {
		at.typ = [...]string{"a", "b", "c"}[h.IntN(3)]
		s.Attributes = append(s.Attributes, attribute(moment, at.typ))
	}
}

func (h *history) begin(parent *running, kind otel.Span_SpanKind, process int, at time.Duration, got *step) *running {
	s := &otel.Span{TraceId: append(h.id(), h.id()...), SpanId: h.id(), Kind: kind, Attributes: []*common.KeyValue{attribute("card", "4111-secret")}}
	if parent != nil {
		s.TraceId, s.ParentSpanId, got = parent.TraceId, parent.SpanId, parent.start
	}
	r := &running{s, h.happen(process, at, got)}
	h.label(s, r.start, "start", "")
	return r
}

func (h *history) end(r *running, at time.Duration, got *step) *step {
	end, p := h.happen(r.start.process, at, got), h.processes[r.start.process]
	h.label(r.Span, end, "end", ".end")
	from, to := time.Hour+p.skew+r.start.at, time.Hour+p.skew+at
	if cut := from.Truncate(time.Millisecond); p.coarse {
		from, to = cut, to.Truncate(time.Millisecond)
	} else if p.cutsStarts {
		from, to = cut, cut+to-from
	}
	r.StartTimeUnixNano, r.EndTimeUnixNano = uint64(from), uint64(to)
	h.spans = append(h.spans, &otel.ResourceSpans{
		Resource:   &resource.Resource{Attributes: []*common.KeyValue{attribute("service.name", p.service), attribute("service.instance.id", p.instance), attribute("owner", "secret")}},
		ScopeSpans: []*otel.ScopeSpans{{Spans: []*otel.Span{r.Span}}},
	})
	return end
}

// run does a span's work, and returns its end.
func (h *history) run(r *running, depth int) *step {
	now, here := r.start.at, r.start.process
	for range h.IntN(depth + 1) {
		switch now += h.pause(); h.IntN(7) {
		case 0:
			now = h.run(h.begin(r, otel.Span_SPAN_KIND_INTERNAL, here, now, nil), depth-1).at
		case 1: // a task that nothing waits for
			h.run(h.begin(r, otel.Span_SPAN_KIND_INTERNAL, here, now, nil), depth-1)
		case 2: // the same on any worker
			h.run(h.begin(r, otel.Span_SPAN_KIND_INTERNAL, h.IntN(6), now, nil), depth-1)
		case 3:
			now = h.publish(h.begin(r, otel.Span_SPAN_KIND_PRODUCER, here, now, nil), depth-1).at
		default:
			now = h.call(h.begin(r, otel.Span_SPAN_KIND_CLIENT, here, now, nil), depth-1).at
		}
	}
	return h.end(r, now+h.pause(), nil)
}

func (h *history) call(client *running, depth int) *step {
	there := h.IntN(6)
	serve := func() (start, end *step) {
		server := h.begin(client, otel.Span_SPAN_KIND_SERVER, there, client.start.at+3*h.pause(), nil)
		return server.start, h.run(server, depth)
	}
	start, answer := serve()
	switch sloppy := h.processes[there].service == "sloppy"; {
	case h.IntN(6) == 0: // a timeout
		client.Status = &otel.Status{Code: otel.Status_STATUS_CODE_ERROR}
		return h.end(client, client.start.at+3*h.pause(), nil)
	case h.IntN(5) == 0: // a cancellation, which leaves no status
		return h.end(client, client.start.at+3*h.pause(), nil)
	case sloppy && h.IntN(2) == 0: // a proxy tries twice
		_, answer = serve()
	case sloppy: // the server answers at once
		answer = h.happen(there, start.at+1, nil)
	}
	if h.IntN(2) == 0 {
		client.Status = &otel.Status{Code: otel.Status_STATUS_CODE_OK}
	} else {
		client.Attributes = append(client.Attributes, attribute("http.response.status_code", "200"))
	}
	return h.end(client, answer.at+h.pause(), answer)
}

func (h *history) publish(producer *running, depth int) *step {
	sent, link := producer.start, []*otel.Span_Link{{TraceId: producer.TraceId, SpanId: producer.SpanId}}
	if h.IntN(2) == 0 {
		consumer := h.begin(nil, otel.Span_SPAN_KIND_CONSUMER, h.IntN(6), sent.at+h.pause(), sent)
		consumer.Links, consumer.Attributes = link, append(consumer.Attributes, attribute("messaging.operation.type", "process"))
		h.run(consumer, depth)
	} else { // a poll that began before the message was sent
		poll := h.begin(nil, otel.Span_SPAN_KIND_CONSUMER, h.IntN(6), sent.at-h.pause(), nil)
		poll.Links = link
		h.end(poll, sent.at+h.pause(), sent)
	}
	return h.end(producer, sent.at+h.pause(), nil)
}

// truth returns the events as client libraries in all processes would have recorded them, and those that have names.
func (h *history) truth() (events []event.Event, named map[string]event.ID) {
	slices.SortStableFunc(h.steps, func(a, b *step) int { return cmp.Compare(a.at, b.at) })
	named, counts := map[string]event.ID{}, map[int]uint64{}
	for _, s := range h.steps {
		counts[s.process]++
		s.id = event.ID{Source: fmt.Sprint("p", s.process), Seq: counts[s.process]}
		e := event.Event{Entity: "e", Key: "K", Type: s.typ, ID: s.id}
		if s.got != nil {
			e.After = []event.ID{s.got.id}
		}
		if events = append(events, e); s.name != "" {
			named[s.name] = s.id
		}
	}
	return events, named
}
