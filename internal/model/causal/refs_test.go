package causal_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

var someKeys = []string{"a", "b", "c", "unlisted"}

// grow takes a flow through a few random events and references.
func grow(r *rand.Rand, t causal.Token, seq *uint64) causal.Token {
	for range r.IntN(4) {
		*seq++
		if r.IntN(2) == 0 {
			t = t.With("e", someKeys[r.IntN(3)], event.ID{Source: string(rune('p' + r.IntN(2))), Seq: *seq}, 0)
		} else {
			t = causal.Join(t, causal.Refer(event.Reference{Writer: "w", Call: r.Uint64N(3), Mark: 1 + r.Uint64N(3)}.ID()))
		}
	}
	return t
}

func covers(ids, others []event.ID) bool {
	return !slices.ContainsFunc(others, func(id event.ID) bool { return !event.Covers(ids, id) })
}

func TestNoOperationLosesAReferenceUnmarked(t *testing.T) {
	r, seq := rand.New(rand.NewPCG(1, 2)), uint64(0)
	for range 5000 {
		header, other := grow(r, causal.Token{}, &seq), grow(r, causal.Token{}, &seq)
		later := causal.Join(grow(r, header, &seq), other)
		text, _ := later.Fit(10 + r.IntN(100))
		fitted, err := causal.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		for _, key := range someKeys {
			want := later.Clock("e", key).Latest
			if !covers(want, other.Clock("e", key).Latest) {
				t.Fatalf("%s: the join %v lacks some of %v", key, later, other)
			}
			if got := fitted.Clock("e", key).Latest; !slices.Equal(got, want) && !slices.Contains(got, event.Lost) {
				t.Fatalf("%s: %v was fitted as %v", key, later, fitted)
			}
			news := later.Since(header).Clock("e", key).Latest
			if !covers(event.JoinIDs(header.Clock("e", key).Latest, news), want) {
				t.Fatalf("%s: %v since %v is only %v", key, later, header, news)
			}
			for _, id := range want {
				if event.IsReference(id.Source) && id.Seq == event.Unread && !event.Covers(news, id) {
					t.Fatalf("%s: the unread %v is left out of %v", key, id, news)
				}
			}
			if got := causal.Join(later.WithoutRefs(), causal.Refer(later.Refs...)).Clock("e", key).Latest; !covers(got, want) {
				t.Fatalf("%s: %v without its references and with them again is %v", key, later, got)
			}
		}
	}
}

func TestAnEventSettlesAReferenceOnlyForItsKeyAndItsFlow(t *testing.T) {
	ref, sold := event.Reference{Writer: "w", Call: 1, Mark: event.Unread}.ID(), event.ID{Source: "p", Seq: 1}
	holder := causal.Refer(ref)
	settled := holder.With("e", "a", sold, 0)
	for _, c := range []struct{ got, want []event.ID }{
		{settled.Clock("e", "a").Latest, []event.ID{sold}},
		{settled.Clock("e", "b").Latest, []event.ID{ref}},
		{causal.Join(settled, holder).Clock("e", "a").Latest, []event.ID{ref, sold}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("got %v, want %v", c.got, c.want)
		}
	}
}
