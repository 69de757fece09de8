package delivery

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

func TestASpoolKeepsItsOrderThoughItsDiskFails(t *testing.T) {
	random, dirs := rand.New(rand.NewPCG(1, 0)), []string{t.TempDir(), "no such folder"}
	var s spool
	defer s.close()
	var put, got []*item
	for n := uint64(1); n < 2000 || !s.empty(); n++ {
		if n < 2000 && random.IntN(100) > 0 {
			it := &item{Event: event.Event{Key: "k", After: []event.ID{{Source: "s", Seq: n}}, Attrs: make([]byte, 9000), Digest: n}, date: date{time.Unix(int64(n), 0).UTC(), n%2 == 0}, lane: n}
			put, s.dir = append(put, it), dirs[random.IntN(2)]
			s.add(it)
			_ = s.flush()
		} else if some, err := s.take(); err != nil {
			t.Fatal(err)
		} else {
			got = append(got, some...)
		}
	}
	if s.size == 0 || !reflect.DeepEqual(put, got) {
		t.Errorf("%d items went in, and %d others came out, through %d bytes", len(put), len(got), s.size)
	}
}
