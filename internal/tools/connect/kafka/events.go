package kafka

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/connect/mapping"
)

// translator makes the events of records. An event's identity and digest follow from its record alone,
// so whoever reads the record again sends a repeat. Doubt depends on the reader, and is in neither.
type translator struct {
	*Source
	sealer *causal.Sealer

	mapper  mapping.Mapper
	inputs  inputs
	event   event.Event
	started keySet
	source  []byte
	keys    []uint64 // of the record's events so far
}

// translate gives a record's events to add. With an error, it says whether some key may lack an event without a drop notice.
func (t *translator) translate(r *kgo.Record, p *partition, add func(*event.Event)) (unmarked bool, failure error) {
	t.inputs.reset(r)
	t.source, t.keys = strconv.AppendInt(append(t.source[:0], p.process...), r.Offset, 10), t.keys[:0]
	text, hasToken := tokensOf(r)
	token, _ := t.sealer.Parse(text) // a damaged one is lossy, which makes its events unsure
	for _, entry := range t.entries {
		e := &t.event
		found, err := t.mapper.Apply(entry, t.inputs.get, e)
		if found {
			key := delivery.HashKey(e)
			e.ID = t.nextID(key)
			if !e.Dropped {
				clock := token.Clock(e.Entity, e.Key)
				e.After, e.Hint, e.Unsure = clock.Latest, clock.Hint, !hasToken
			}
			if !e.Dropped && t.byLog {
				scattered := len(r.Key) == 0 && p.Partitions > 1
				e.Resumes, e.Unsure = e.Seq == 1, scattered || t.mayLackPast(r, p, key, e)
			}
			var invalid error
			found, invalid = mapping.Seal(e)
			err = cmp.Or(err, invalid)
		}
		if found {
			add(e)
		}
		if err != nil {
			unmarked, failure = unmarked || !found, cmp.Or(failure, t.inputs.explain(err))
		}
	}
	return unmarked, failure
}

// nextID numbers the events that one record gives one key.
func (t *translator) nextID(key uint64) event.ID {
	id := event.ID{Source: codec.View(t.source)}
	t.keys = append(t.keys, key)
	for _, earlier := range t.keys {
		if earlier == key {
			id.Seq++
		}
	}
	return id
}

// mayLackPast reports whether a record's event may fail to follow an earlier one of its key, or follow two that are not in order.
func (t *translator) mayLackPast(r *kgo.Record, p *partition, key uint64, e *event.Event) bool {
	return r.Offset < p.Rewritten || p.inDoubt(r, t.doubtFor) && !t.seenWhole(key^p.era, e, p.isSettled(r) && r.Offset >= p.Patchy)
}

// seenWhole reports whether a key has been read without a break from its start on.
func (t *translator) seenWhole(key uint64, e *event.Event, settled bool) bool {
	whole := slices.Contains(t.starts[e.Entity], e.Type) || t.started.has(key)
	if whole && settled {
		t.started.add(key)
	}
	return whole
}

// keySet remembers at least the latest so many keys.
type keySet struct{ newer, older map[uint64]struct{} }

const rememberedKeys = 1 << 20

func (s *keySet) has(key uint64) bool {
	if _, ok := s.newer[key]; ok {
		return true
	}
	_, ok := s.older[key]
	return ok
}

func (s *keySet) add(key uint64) {
	if s.newer == nil || len(s.newer) >= rememberedKeys {
		s.newer, s.older = map[uint64]struct{}{}, s.newer
	}
	s.newer[key] = struct{}{}
}
