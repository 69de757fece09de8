package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// A put reaches millions of keys, and how its rules follow the old ones is the same for nearly all. So a Monitor keeps that from one Load to the next.

// keptSuccessions bounds those, each of which keeps two versions of an entity in memory.
const keptSuccessions = 8

func (m *Monitor) succession(next *rules.Entity) *rules.Succession {
	legacy := m.legacy()
	i := slices.IndexFunc(m.successions, func(s *rules.Succession) bool { return s.Fits(m.rules, next, &legacy) })
	if i < 0 {
		m.successions = append(m.successions[:min(len(m.successions), keptSuccessions-1)], next.Succeed(m.rules, legacy))
		i = len(m.successions) - 1
	}
	found := m.successions[i]
	copy(m.successions[1:], m.successions[:i]) // the latest goes first
	m.successions[0] = found
	return found
}

func (m *Monitor) legacy() rules.Legacy {
	l := rules.Legacy{Thinned: m.old.Steps() > 1, Abridged: m.flags&abridged != 0, Adopted: m.flags&adopted != 0, Untracked: m.format == untrackedFormat}
	for _, f := range m.history.facts {
		l.Holds.Add(int(f.typ))
	}
	for i := range m.waiting.present() {
		if typ, _ := m.readWaiter(i); typ != nil {
			l.Holds.Add(typ.Index)
		}
	}
	for i, rule := range m.rules.Rules {
		if m.isWithdrawn(rule) {
			l.Withdrawn.Add(i)
		}
		if m.isLate(rule) {
			l.Late.Add(i)
		}
		if m.isUnaware(rule) {
			l.Unaware.Add(i)
		}
		if m.mayMissTriggers(rule) {
			l.MissesTriggers.Add(i)
		}
	}
	return l
}
