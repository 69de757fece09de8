package connect_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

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
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
			b.ReportMetric(float64(b.N)/connector.Stop().Seconds(), "records/CPU-s")
			for _, v := range connecttest.Verdicts(b, cluster, b.N) {
				if v.Outcome != verdict.Satisfied {
					b.Fatalf("%+v", v)
				}
			}
		})
	}
}
