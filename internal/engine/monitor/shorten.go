package monitor

// Encoding is the newest form that a state may take.
// Each came with a release, and earlier releases do not understand it.
type Encoding uint8

// The encodings, oldest first.
const (
	WholeValues Encoding = iota
	AbridgedValues
	Pieces
	// EverythingApart is Pieces with no thresholds, so that small tests go where only large keys would.
	EverythingApart
)

// WriteAtMost says what every program that may have to load the state understands.
// It holds until the next Load, which allows Pieces.
func (m *Monitor) WriteAtMost(e Encoding) { m.encoding = e }

// abridge returns what to keep of one of the current event's attributes, so that no rule can tell the difference.
func (m *Monitor) abridge(slot int, raw []byte) []byte {
	if m.flags&abridged == 0 && (len(m.log) < largeState || m.encoding < AbridgedValues) {
		return raw
	}
	short := m.search.evaluator.Abridge(m.current.typ, slot, raw)
	if short == nil {
		return raw
	}
	m.raise(abridged)
	return short
}
