package ingest

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"
)

func TestRefusedBodyKeepsItsPlaceInLine(t *testing.T) {
	s := New(t.Context(), nil, nil, slog.Default())
	place := s.Recognize(s.NewBody(), []byte("refused"))
	place.since = place.since.Add(-time.Second)
	s.Keep(place)

	line := &budget{limit: 1}
	var holder share
	line.ask(claim{share: &holder, amount: 1})
	var order []string
	bodies := map[string]*Body{}
	for _, text := range []string{"first", "second", "refused"} {
		bodies[text] = s.NewBody()
		s.Recognize(bodies[text], []byte(text))
		line.ask(claim{share: &bodies[text].queued, amount: 1, granted: func() { order = append(order, text) }})
	}
	line.release(&holder)
	for i := range len(bodies) {
		line.release(&bodies[order[i]].queued)
	}
	if want := []string{"refused", "first", "second"}; !slices.Equal(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}

func TestMemoryOfRefusedBodiesIsBounded(t *testing.T) {
	s := New(t.Context(), nil, nil, slog.Default())
	for i := range 5 * maxRemembered {
		s.Keep(s.Recognize(&Body{}, fmt.Append(nil, i)))
	}
	if n := len(s.seniority.recent) + len(s.seniority.older); n > 2*maxRemembered {
		t.Errorf("it remembers %d", n)
	}
}
