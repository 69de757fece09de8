package monitor

import (
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
)

const (
	// The work of reading an edge of a record, and of finding an event's former digests, for each of its bytes.
	edgeReadWork, digestWork = 2, 8
	// rowWork is that of looking for a row.
	rowWork = 64
	// indexWork is that of putting an instance in the index of its rule.
	indexWork = 4
)

// allowSearch starts the account of a search that a verdict depends on.
// Within the promised sizes it may take as long as it needs.
func (m *Monitor) allowSearch(rule *rules.Rule) {
	if m.events <= promisedEvents {
		m.work.AllowAll()
	} else {
		m.allowUnless(rule, overrun)
	}
}

// allowHint starts the account of a search whose result only prunes later ones.
func (m *Monitor) allowHint(rule *rules.Rule) { m.allowUnless(rule, overrun|costlyHints) }

func (m *Monitor) allowUnless(rule *rules.Rule, throttled flags) {
	if m.flagsOf(rule)&throttled != 0 {
		m.work.Allow(effort.Reduced)
	} else {
		m.work.Allow(effort.Search)
	}
}

// Supervise makes later Folds call goOn after each fraction of a millisecond's
// matching, and return Abandoned if it says no. goOn may be nil. It holds until the next Load.
func (m *Monitor) Supervise(goOn func() bool) { m.work.Supervise(goOn) }
