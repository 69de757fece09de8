package tracelog

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/model/event"
)

func picking(key string) Sieve {
	return func(_ context.Context, hashes []uint32) ([]uint32, error) {
		return slices.DeleteFunc(hashes, func(hash uint32) bool { return hash != HashKey(key) }), nil
	}
}

// flood appends 3 MB of one key's events, over a minute.
func flood(l *Log, key string) {
	for seq := range 60 {
		l.Append(stored([]event.Event{scan(key, seq, 50_000)}))
		time.Sleep(time.Second)
	}
}

func TestPickedKeysOutlastTheRestUntilTheirRetentionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, o := t.TempDir(), Options{MaxBytes: 1 << 20, Retain: time.Hour}
		l, began := open(t, dir, o), time.Now()
		go l.Sift(t.Context(), picking("bad"))
		l.Append(stored([]event.Event{scan("bad", 1, 10), scan("good", 1, 10), scan("bad", 2, 10)}))
		for seq := range 60 {
			l.Append(stored([]event.Event{scan("other", seq, 50_000)}))
			time.Sleep(time.Second)
			if got := find(t, l, "bad"); len(got) != 2 || got[0].Seq != 1 {
				t.Fatalf("after %d others, the picked key has %v", seq, got)
			}
		}
		if err := l.Close(); err != nil {
			t.Fatal(err)
		}
		l = open(t, dir, o)
		if bad, good := find(t, l, "bad"), find(t, l, "good"); len(bad) != 2 || len(good) != 0 {
			t.Fatalf("after a restart, the picked key has %d events and the other %d", len(bad), len(good))
		}
		time.Sleep(time.Until(began.Add(o.Retain + 2*time.Second)))
		if left := glob(t, dir, "kept/*"); len(left) > 0 {
			t.Errorf("past the retention, there are still %v", left)
		}
	})
}

func TestNeitherAStormNorABrokenSieveCrowdsOutNewEvents(t *testing.T) {
	broken := func(context.Context, []uint32) ([]uint32, error) { return nil, errors.New("no answer") }
	for _, sieve := range []Sieve{picking("bad"), broken} {
		synctest.Test(t, func(t *testing.T) {
			l := open(t, t.TempDir(), Options{MaxBytes: 1 << 20})
			go l.Sift(t.Context(), sieve)
			flood(l, "bad")
			flood(l, "good")
			if good, bytes := len(find(t, l, "good")), l.Stats().Bytes; good < 8 || bytes > 1<<20 {
				t.Errorf("the log has %d of the newest events, in %d bytes", good, bytes)
			}
		})
	}
}
