package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/model/request"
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
	err := s.readBody(httptest.NewRecorder(), r, s.ingest.NewBody(), new(ingest.Place), new(overtime))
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

// moveLine fills the quota with large bodies, of which one more is let in at each step.
func moveLine(s *Server, steps int, step time.Duration) {
	text, turns := bytes.Repeat([]byte{'\n'}, request.FirstSharedQuota), make(chan *ingest.Turn, steps+1)
	for range cap(turns) {
		turn := s.ingest.NewTurn(text, nil)
		turn.Await(func() { turns <- turn })
	}
	go func() {
		for range steps {
			time.Sleep(step)
			taken := s.ingest.NewBody()
			taken.Use(<-turns)
			taken.Pass()
		}
	}()
}

// Each refusal has the node read the whole body, so at five for a body it spent a third of its time on them.
func TestALargeBodyStaysInALineThatMoves(t *testing.T) {
	const step = 150 * time.Millisecond
	text := strings.Repeat(line("A", "paid"), 4000)
	for name, c := range map[string]struct {
		steps        int
		freed, ended time.Duration // when there is room, and when the wait for that is over
	}{
		"it moves":        {30, 1500 * time.Millisecond, 1500 * time.Millisecond},
		"it stands still": {0, 1500 * time.Millisecond, postTimeout},
		"it is too long":  {30, 4 * time.Second, postTimeout + movingTimeout},
	} {
		backend := newFake()
		s := &Server{ingest: ingest.New(t.Context(), nil, nil, nil), backend: backend}
		var others []*ingest.Body // One that is made in the bubble must never be recycled, since other tests would get its channel.
		for ok := true; ok; {
			others = append(others, s.ingest.NewBody())
			_, ok = others[len(others)-1].Grow(t.Context(), 1<<20, 0)
		}
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			began := time.Now()
			for _, other := range others {
				time.AfterFunc(c.freed, other.Recycle)
			}
			moveLine(s, c.steps, step)
			var extra overtime
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, eventsPath, strings.NewReader(text))
			err := s.readBody(httptest.NewRecorder(), r, s.ingest.NewBody(), new(ingest.Place), &extra)
			if waited := time.Since(began); waited != c.ended || (err == nil) != (c.freed == c.ended) {
				t.Errorf("%s: the wait ended after %v with %v", name, waited, err)
			}
			if last, first := extra.without(time.Now()).Sub(began), extra.without(began); last != postTimeout || !first.Equal(began) {
				t.Errorf("%s: its last byte counts from %v after its first, and that from %v", name, last, first.Sub(began))
			}
			if want := int((c.ended - 1) / postTimeout); len(backend.noted) != want {
				t.Errorf("%s: deadlines were held for it %d times, and not %d", name, len(backend.noted), want)
			}
		})
	}
}

func TestALargeBodyWaitsOnForAQuotaThatMoves(t *testing.T) {
	const step = 150 * time.Millisecond
	for steps, want := range map[int]time.Duration{0: quotaTimeout, 40: movingTimeout} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			s := &Server{ingest: ingest.New(t.Context(), nil, nil, nil), backend: newFake()}
			moveLine(s, steps, step)
			time.Sleep(time.Millisecond) // so that it is the youngest
			r, began := httptest.NewRequestWithContext(t.Context(), http.MethodPost, eventsPath, strings.NewReader(strings.Repeat(line("A", "paid"), 100))), time.Now()
			p := s.ingest.NewBody()
			if err := s.readBody(httptest.NewRecorder(), r, p, new(ingest.Place), new(overtime)); err != nil {
				t.Fatal(err)
			}
			if err := s.awaitQuota(r, p, began, began.Add(answerTimeout)); !errors.Is(err, errBusy) || time.Since(began) != want {
				t.Errorf("behind %d bodies that were let in, the wait ended after %v with %v", steps, time.Since(began), err)
			}
		})
	}
}
