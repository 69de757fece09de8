package monitor

import (
	"bytes"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// A record has a byte for each term of its event's type: a fact's marks, or a waiter's guards. With thousands of terms
// those become a piece. The record then has one of these bytes, which no mark or guard is, and the piece's number.
const (
	resultsApart        = 0xfe
	triggerResultsApart = 0xff // for a waiter that has instances
)

// setResultsApart returns what a record is to hold for the current event's results. It is due before the record begins.
func (m *Monitor) setResultsApart(results []byte, trigger bool) []byte {
	if len(results) <= inlineTerms && m.encoding != EverythingApart || !m.goesApart(len(results)) {
		return results
	}
	tag := byte(resultsApart)
	if trigger {
		tag = triggerResultsApart
	}
	number := m.setApart(bytes.Clone(results))
	return codec.Uint(append(results[:0], tag), number)
}

// results is what a record holds for an event's terms.
type results struct {
	inline  []byte
	piece   int // or none
	trigger bool
}

// readResults reads the results for n terms.
func (m *Monitor) readResults(r *codec.Reader, n int) results {
	if ahead := *r; n == 0 || ahead.Byte() < resultsApart {
		return results{inline: r.Take(n), piece: none}
	}
	tag := r.Byte()
	number := m.pieces.ReadNumber(r)
	if p, found := m.pieces.Find(number); found && p.Size != n {
		r.Fail()
	}
	return results{piece: number, trigger: tag == triggerResultsApart}
}

// markOf returns the mark of fact f for a kept role of its type. It means nothing if m then Lacks a piece.
func (m *Monitor) markOf(f, role int) search.Mark {
	switch fact := &m.history.facts[f]; {
	case fact.marksPiece != 0:
		if marks := m.pieces.Get(int(fact.marksPiece) - 1); marks != nil {
			return search.Mark(marks[role])
		}
		return 0
	case fact.marks != 0:
		return search.Mark(m.log[int(fact.marks)+role])
	}
	return search.SureMark
}

// recallGuards gives the current event the guards of a waiter's record.
func (m *Monitor) recallGuards(r *codec.Reader) {
	c := &m.current
	stored := m.readResults(r, len(c.typ.Roles))
	guards := stored.inline
	if stored.piece != none {
		guards = m.pieces.Get(stored.piece)
	}
	for i, role := range c.typ.Roles {
		guard := rules.False
		if guards != nil && !m.leavesOut(role.Rule) {
			guard = min(rules.Truth(guards[i]), rules.True)
		}
		c.guards = append(c.guards, guard)
	}
	m.work.Visit(len(c.guards))
}

func appendResults[T search.Mark | rules.Truth](b []byte, results []T) []byte {
	for _, result := range results {
		b = append(b, byte(result))
	}
	return b
}
