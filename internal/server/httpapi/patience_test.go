package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/server/ingest"
)

// Its room is granted in growing parts, each just before a wait of its own would have run out.
func TestABodyOfNoStatedLengthWaitsForRoomOnlyOnce(t *testing.T) {
	s := &Server{ingest: ingest.New(t.Context(), nil, nil, nil)}
	var others []*ingest.Body
	for {
		other := s.ingest.NewBody()
		if _, ok := other.Grow(t.Context(), 256<<10, 0); !ok {
			break
		}
		others = append(others, other)
	}
	go func() {
		for _, freed := range [][]*ingest.Body{others[:2], others[2:6], others[6:]} {
			for s.ingest.Load().ForRoom == 0 && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(postTimeout * 3 / 4)
			for _, other := range freed {
				other.Recycle()
			}
		}
	}()
	r, began := httptest.NewRequestWithContext(t.Context(), http.MethodPost, eventsPath, io.MultiReader(strings.NewReader(strings.Repeat("\n", 3<<20)))), time.Now()
	err := s.readBody(httptest.NewRecorder(), r, s.ingest.NewBody(), new(ingest.Place))
	if waited := time.Since(began); err == nil {
		t.Errorf("it got its room after waiting %v", waited)
	}
}

func TestConflictsThatNobodyReadsGiveTheirRoomBack(t *testing.T) {
	t.Parallel()
	c := startExpress(t, listens["plain"], time.Minute)
	// The answer names every key, and escapes make it larger than the sockets hold.
	c.write(rawPost(strings.Repeat(strings.Replace(line("K", "conflict"), "K", strings.Repeat("\u2028", 20_000), 1), 60)))
	c.eventually("the body is answered", func() bool { return len(c.taken()) == 60 })
	c.eventually("its room is given back", func() bool { return c.server.ingest.Load().Bytes == 0 })
}
