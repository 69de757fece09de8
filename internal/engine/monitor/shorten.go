package monitor

// Encoding says how far a large state may be shortened.
type Encoding uint8

// The encodings, each including the one before.
const (
	AbridgedValues Encoding = 1 + iota
	Pieces
	// EverythingApart is Pieces with no thresholds, so that small tests go where only large keys would.
	EverythingApart
)

// WriteAtMost limits the encoding. That holds until the next Load, which allows Pieces.
func (m *Monitor) WriteAtMost(e Encoding) { m.encoding = e }

// abridge returns what to keep of one of the current event's attributes, so that no rule can tell the difference.
func (m *Monitor) abridge(slot int, raw []byte) []byte {
	if m.flags&abridged == 0 && len(m.log) < largeState {
		return raw
	}
	short := m.work.Evaluator.Abridge(m.current.typ, slot, raw, m.format == untrackedFormat)
	if short == nil {
		return raw
	}
	m.raise(abridged)
	return short
}
