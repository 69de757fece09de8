package monitor

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/event"
)

// The key goes on in a second partition, where the record is written again. Consumers that come and go take the first one's place among the idle sources.
func TestARecordCountsOnceThoughItsFirstPartitionIsLongPast(t *testing.T) {
	record := func(partition int, id, typ string) event.Event {
		return sealed(event.Event{Type: typ, ID: event.ID{Source: fmt.Sprintf("steps.0123abcd/%d#~%s", partition, id), Seq: 1}, Resumes: true})
	}
	for records := range 100 {
		k, last := newAgeingKey(t, CutSizes{Recent: 10, Idle: 2}, "when: t; assert: 'true'"), record(0, "twice", "t")
		k.send(last)
		for n := range records % 3 { // so that it is retired itself
			k.send(record(0, fmt.Sprint("later", n), "a"))
		}
		for n := range records {
			next := record(1, fmt.Sprint(n), "a")
			last = newEvent(fmt.Sprint("consumer", n), 1, "a", "", next.ID, last.ID)
			k.send(next, last)
		}
		k.hop()
		if k.send(record(1, "twice", "t")); len(k.given) != 1 {
			t.Fatalf("after %d others, one record has the verdicts %v", records, k.given)
		}
	}
}
