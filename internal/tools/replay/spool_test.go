package replay

import (
	"errors"
	"strconv"
	"testing"

	"rove.example/rove/internal/model/event"
)

func TestOnlyALongLogIsDeliveredKeyByKey(t *testing.T) {
	const keys = 4
	for count, wantRuns := range map[int]int{keepOrderUpTo: keepOrderUpTo, keepOrderUpTo + 1: keys} {
		spool, err := NewSpool()
		if err != nil {
			t.Fatal(err)
		}
		for i := range count {
			err = errors.Join(err, spool.Add(&event.Event{Entity: "e", Key: strconv.Itoa(i % keys), Type: "a", ID: event.ID{Source: "s", Seq: uint64(i/keys + 1)}}))
		}
		seqs, last, runs, events := map[string]uint64{}, "", 0, 0
		err = errors.Join(err, spool.Deliver(func(lines []byte) error {
			for _, line := range event.Lines(lines) {
				var e event.Event
				if err := new(event.Parser).Parse(line, &e); err != nil || e.Seq != seqs[e.Key]+1 {
					t.Fatalf("%s after seq %d: %v", line, seqs[e.Key], err)
				}
				if e.Key != last {
					runs++
				}
				last = string([]byte(e.Key))
				seqs[last], events = e.Seq, events+1
			}
			return nil
		}), spool.Close())
		if err != nil || events != count || runs != wantRuns {
			t.Errorf("%d events came as %d in %d runs of one key: %v", count, events, runs, err)
		}
	}
}
