package postgres

import (
	"sort"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
)

// growth has how far the log was written at some times of the last minutes, oldest first. It dates the commits whose own time can't be trusted.
type growth []extent

// extent is one length of the log, with the first and the last time at which it had that.
type extent struct {
	first, last time.Time
	inserted    int64
}

func (g *growth) note(s *sighting) {
	const spacing, kept = lookInterval / 4, 1 << 13
	switch n := len(*g); {
	case n > 0 && (*g)[n-1].inserted == s.inserted:
		(*g)[n-1].last = s.at
	case n == 0 || s.at.Sub((*g)[n-1].last) >= spacing:
		*g = append((*g)[max(0, n+1-kept):], extent{s.at.Add(s.took), s.at, s.inserted})
	}
}

// before returns a time just before a position was written, or event.UnknownTime if nobody was looking then.
func (g *growth) before(position int64) time.Time {
	all := *g
	i := sort.Search(len(all), func(i int) bool { return all[i].inserted > position })
	if i == 0 || i < len(all) && all[i].first.Sub(all[i-1].last) > limits.LiveWithin {
		return event.UnknownTime
	}
	return all[i-1].last
}
