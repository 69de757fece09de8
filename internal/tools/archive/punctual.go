package archive

import (
	"slices"
	"sort"
	"time"

	"rove.example/rove/internal/model/schema"
)

// A node that has had no news logs that deadlines are held back. They were not, if another node knew them to be punctual then.

// maxSpans bounds an hour's list. Without a span, a backtest goes by the word of the event's own node.
const maxSpans = 256

type wallSpan struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// withSpan adds one to a list that is in order and apart.
func withSpan(all []wallSpan, s wallSpan) []wallSpan {
	first := sort.Search(len(all), func(i int) bool { return !all[i].To.Before(s.From) })
	end := first
	for ; end < len(all) && !all[end].From.After(s.To); end++ {
		s = wallSpan{earlier(s.From, all[end].From), later(s.To, all[end].To)}
	}
	return slices.Replace(all, first, end, s)
}

func (h *hour) notePunctual(s wallSpan) {
	h.Punctual = withSpan(h.Punctual, s)
	h.Punctual = h.Punctual[max(len(h.Punctual)-maxSpans, 0):]
}

func punctualIn(hours []*hour) (all []wallSpan) {
	for _, h := range hours {
		for _, s := range h.Punctual {
			all = withSpan(all, s)
		}
	}
	return all
}

// heldAt returns for how many milliseconds the cluster's deadlines were held back as an event was folded.
func heldAt(punctual []wallSpan, a *arrival) int64 {
	s := &a.stamp
	if s.Unheard == 0 {
		return s.Held
	}
	i := sort.Search(len(punctual), func(i int) bool { return punctual[i].From.After(a.at) })
	if i == 0 {
		return s.Held
	}
	longest := max(a.at.Sub(punctual[i-1].To), 0) + schema.UsualHold
	return max(s.Held-s.Unheard, min(s.Held, longest.Milliseconds()))
}
