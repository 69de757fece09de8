package monitor

import (
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// SetReset says when the key's shard was last reset, for the folds that follow. Without it, no start counts as later.
func (m *Monitor) SetReset(at time.Duration) { m.resetAt = at }

// knowsLog reports whether the current event, which resumes, is a connector's record with no lost one before it in its log.
// A start that was written after the reset is such a record. Each later one waits for those before it, so it is ready only if they are.
// An earlier start may be a repeat from a connector that was frozen while another read on. See journal/bugs/restore-blinded-connectors.md.
func (m *Monitor) knowsLog(e *event.Event, retired retiree) bool {
	if m.flags&(bornMarked|lostSince) != bornMarked {
		return false
	}
	if topic, _ := rulebook.ConnectedBy(e.Source); topic == "" {
		return false
	}
	if e.Begins && m.resetAt > 0 && e.Emitted-e.Earlier-min(e.Waited(), Forever/2) > m.resetAt || retired.ready > 0 {
		return true
	}
	process := processOf(e.Source)
	for i := range m.history.generationsOf(process) {
		if s := &m.history.sources[i]; s.top > 0 && isEarlier(s.name, e.Source) && !strings.HasPrefix(s.name[len(process):], event.BreakGate) {
			return true
		}
	}
	return false
}
