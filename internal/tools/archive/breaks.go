package archive

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

// logBreak is a time in which doubt towards a connector may settle only on the keys that have one of some sources. See cluster.View.Proofs.
type logBreak struct {
	Connector string    `json:"connector"`
	From      time.Time `json:"from,omitzero"`
	To        time.Time `json:"to"`
	Proofs    []string  `json:"proofs"`
}

// watchedLog is what the rosters have shown of a connector.
type watchedLog struct {
	schema.RosterLog
	// Its cursors moved at Sound, which lies over the pending timeout back, and again at Moved, if that is set.
	// A connector that returns finds its break within that timeout, so what it lost is no older than Sound.
	Sound time.Time `json:"sound,omitzero"`
	Moved time.Time `json:"moved,omitzero"`
}

// takeLogs notes the breaks since the last roster. A cluster waits for a connector that is down, and a backtest can't, so a new one reaches back.
func (a *archiver) takeLogs(r *schema.Roster, at time.Time) {
	s := &a.Resume
	if s.Logs == nil {
		s.Logs = map[string]watchedLog{}
	}
	for name, now := range r.Logs {
		log := s.Logs[name]
		if log.Broken {
			a.Breaks = withBreak(a.Breaks, logBreak{name, s.RosterAt, at, log.Proofs})
		}
		if !log.Moved.IsZero() && s.RosterAt.Sub(log.Moved) > r.Timeouts.Pending {
			log.Sound, log.Moved = log.Moved, time.Time{}
		}
		if now.Broken && (!log.Broken || !slices.Equal(now.Proofs, log.Proofs)) {
			a.Breaks = withBreak(a.Breaks, logBreak{name, log.Sound, at, now.Proofs})
		}
		if now.Version != log.Version && log.Moved.IsZero() {
			log.Moved = s.RosterAt
		}
		log.RosterLog = now
		s.Logs[name] = log
	}
}

// withBreak prolongs a break that the list has already.
func withBreak(all []logBreak, b logBreak) []logBreak {
	for i := range all {
		if old := &all[i]; old.Connector == b.Connector && slices.Equal(old.Proofs, b.Proofs) && !b.From.After(old.To) {
			old.From, old.To = earlier(old.From, b.From), later(old.To, b.To)
			return all
		}
	}
	return append(all, b)
}

// addBreaks gives a coverage those of a part.
func (a *Archive) addBreaks(p *part, coverage *check.Coverage) {
	var all []logBreak
	for _, h := range p.hours {
		for _, b := range h.Breaks {
			all = withBreak(all, b)
		}
	}
	for _, b := range all {
		if i := slices.IndexFunc(a.Connectors, func(c rulebook.Connector) bool { return c.Name == b.Connector }); i >= 0 {
			coverage.AddBreak(a.Connectors[i], p.earliest(b.From), p.latest(b.To), b.Proofs)
		}
	}
}
