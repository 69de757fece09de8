package monitor

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/base/codec"
)

// A monitor of event.NotesEntity judges nothing. It only keeps the attributes of its events, whatever they are.

// keep adds a memo, unless the monitor has it or is full.
func (m *Monitor) keep(memo []byte) Result {
	if !m.fits(len(memo)) || slices.ContainsFunc(m.memos, func(kept []byte) bool { return bytes.Equal(kept, memo) }) {
		return Repeat
	}
	m.raise(ended) // so it does not count as a live key
	m.commit(m.appendMemo(memo))
	return Taken
}

func (m *Monitor) appendMemo(memo []byte) []byte { return codec.Bytes(m.begin(tagMemo), memo) }

// Memos returns what was kept, oldest first. It is valid until the next call that changes m.
func (m *Monitor) Memos() [][]byte { return m.memos }
