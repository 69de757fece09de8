package connect_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	otel "go.opentelemetry.io/proto/otlp/trace/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
)

const benchValue = `{"id":%q,"n":%d,"customer":{"id":%d,"tier":"gold","country":"NL"},"items":[{"sku":"A-%d","count":2,"cents":1995}],"placed_at":"2026-02-02T09:00:00Z","channel":"web"}`

// BenchmarkKafka has one connector work off a backlog, and checks every verdict. Give it a count, as in -benchtime 300000x.
// Most keys have about five records, and the busiest has a share of all.
func BenchmarkKafka(b *testing.B) {
	for _, c := range []struct {
		order   string
		busiest float64
	}{{"tokens", 0.01}, {"log", 0.001}, {"log", 0.01}} {
		b.Run(fmt.Sprintf("%s/busiest=%g", c.order, c.busiest), func(b *testing.B) {
			cluster, kafka := local.StartTest(b, local.Options{Nodes: 3}), connecttest.StartKafka(b, 12)
			rules := map[string]string{"log": countingRules, "tokens": "entity: parcel\nrules: [{name: positive, when: '* as s', assert: s.n > 0}]"}
			_, err := cluster.Nodes[0].Client().PutRules(b.Context(), []byte(rules[c.order]))
			check(b, err)
			producer, random, steps := kafka.Client(), rand.New(rand.NewPCG(3, 4)), map[string]int{}
			for i := range b.N {
				key := fmt.Sprint("P", i/5+int(random.ExpFloat64()*2000))
				if random.Float64() < c.busiest {
					key = "busiest"
				}
				steps[key]++
				r := kgo.KeyStringRecord(key, fmt.Sprintf(benchValue, key, steps[key], random.Uint32(), random.IntN(1e5)))
				token := causal.Token{}.With("customer", key, event.ID{Source: "shop.0aB3xQ9z#1", Seq: 1}, 0)
				r.Headers = []kgo.RecordHeader{{Key: "Rove-Context", Value: []byte(token.String())}}
				producer.Produce(b.Context(), r, nil)
			}
			check(b, producer.Flush(b.Context()))

			connector := connecttest.Start(b, stepsOf(kafka, "order: "+c.order), cluster.URLs()...)
			b.ResetTimer()
			await(b, "all events", func() bool { return connector.Metric("events_total") >= float64(b.N) })
			b.StopTimer()
			report(b, cluster, connector, b.N)
		})
	}
}

// report checks that so many verdicts come, all satisfied.
func report(b *testing.B, cluster *local.Cluster, connector *connecttest.Connector, verdicts int) {
	for _, v := range connecttest.Verdicts(b, cluster, verdicts) {
		if v.Outcome != verdict.Satisfied {
			b.Fatalf("%+v", v)
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(b.N)/connector.Stop().Seconds(), "records/CPU-s")
}

// tracesFrom returns an export of traces that are chains of ten spans, of which the first and the last give events.
func tracesFrom(first, count int) ([]byte, error) {
	text := func(name, value string) *common.KeyValue {
		return &common.KeyValue{Key: name, Value: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: value}}}
	}
	var spans []*otel.Span
	for n := first; n < first+count; n++ {
		for i, name := range strings.Fields("paid a b c d e f g h released") {
			spans = append(spans, &otel.Span{
				TraceId: fmt.Appendf(nil, "%016d", n), SpanId: fmt.Appendf(nil, "%08d", i+1), ParentSpanId: fmt.Appendf(nil, "%08d", i), Name: name,
				StartTimeUnixNano: uint64(1e18 + 1234*i), EndTimeUnixNano: uint64(1e18 + 1e6 - 1234*i),
				Attributes: []*common.KeyValue{text("id", fmt.Sprint("P", n)), text("http.route", "/parcels/{id}"), text("http.request.method", "POST"), text("server.address", "depot")},
			})
		}
	}
	process := &resource.Resource{Attributes: []*common.KeyValue{text("service.name", "depot"), text("service.instance.id", "1"), text("host.name", "a"), text("telemetry.sdk.language", "go")}}
	return proto.Marshal(&otel.TracesData{ResourceSpans: []*otel.ResourceSpans{{Resource: process, ScopeSpans: []*otel.ScopeSpans{{Spans: spans}}}}})
}

// BenchmarkSpans has four exporters send as fast as one connector answers.
func BenchmarkSpans(b *testing.B) {
	const traces = 50 // in an export
	cluster, address := local.StartTest(b, local.Options{Nodes: 3}), connecttest.Address(b)
	_, err := cluster.Nodes[0].Client().PutRules(b.Context(), []byte("entity: parcel\nrules: [{name: paid-first, when: released, require: paid}]"))
	check(b, err)
	connector := connecttest.Start(b, fmt.Sprintf(`
- otlp: {listen: %q}
  events: [{match: span.name == "paid" || span.name == "released", entity: parcel, key: attrs.id, type: span.name, at: start}]`, address), cluster.URLs()...)
	awaitListeners(b, address)
	var exporters errgroup.Group
	exporters.SetLimit(4)
	b.ResetTimer()
	for first := 0; first < b.N/10; first += traces {
		body, err := tracesFrom(first, traces)
		check(b, err)
		exporters.Go(func() error {
			response, err := http.Post("http://"+address+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	check(b, exporters.Wait())
	b.StopTimer()
	report(b, cluster, connector, b.N/10)
}
