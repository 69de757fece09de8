package kafka

import (
	"context"
	"errors"
	"maps"
	"slices"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
)

// Store implements delivery.Writer. The topic has the events, so all of a group's connectors are one store, and none finishes it.
func (s *Source) Store() (name string, endsWithProcess bool) {
	return rulebook.KafkaStore(s.Name()), false
}

// Drain implements delivery.Writer. It goes by the cluster's cursors, so it holds whoever reads each partition, also across a rebalance.
// It waits for the entities that have rules now, whatever their readers last found.
func (s *Source) Drain(ctx context.Context) error {
	m := s.running.Load()
	if m == nil {
		return errors.New("the source is not reading")
	}
	ends, err := fetchOffsets(ctx, m.lookups, s.topic, latest, m.shape.numbers()...)
	for err == nil {
		var known schema.Cursors
		known, err = m.out.Cursors(ctx, schema.CursorsCall{Topic: s.topic, Local: true})
		own, _ := parseCursors(known.Cursors, m.announced.Name)
		judged := slices.DeleteFunc(s.mapping.Entities(), func(entity string) bool { return !slices.Contains(known.Entities, entity) })
		maps.DeleteFunc(ends, func(number int32, end int64) bool {
			c := own[number]
			return end == 0 || c != nil && c.Topic == m.shape.Topic && c.Passed(end, judged)
		})
		if len(ends) == 0 {
			return nil
		}
		if m.hurry(ends, judged); !delivery.Rest(ctx, checkInterval*2) {
			return ctx.Err()
		}
	}
	return err
}

// hurry has the cursors stored at once if that takes one to its partition's end. The group's other members get the same roll call.
func (m *membership) hurry(ends map[int32]int64, entities []string) {
	for number, p := range m.partitions() {
		if end, awaited := ends[number]; awaited && p.progress().Passed(end, entities) {
			select {
			case m.hurried <- struct{}{}:
			default:
			}
		}
	}
}
