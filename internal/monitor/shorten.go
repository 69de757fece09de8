package monitor

// Encoding is the newest form of attribute value that a state may hold.
// Each came with a release, and earlier releases do not understand it.
type Encoding uint8

// The encodings, oldest first.
const (
	WholeValues Encoding = iota
	AbridgedValues
	CondensedValues
)

// WriteAtMost says what every program that may have to load the state understands.
// It holds until the next Load, which allows every encoding.
func (m *Monitor) WriteAtMost(e Encoding) { m.encoding = e }

// abridge returns what to keep of one of the current event's attributes, so that no rule can tell the difference.
func (m *Monitor) abridge(slot int, raw []byte) []byte {
	if m.flags&abridged == 0 && (len(m.log) < abridgeAfter || m.encoding < AbridgedValues) {
		return raw
	}
	short := m.search.evaluator.Abridge(m.current.typ, slot, raw)
	if short == nil {
		return raw
	}
	m.raise(abridged)
	return short
}

// makeRoom reports whether the state can take the current event and n more bytes.
// If the state is nearly full, it first condenses the event's values.
func (m *Monitor) makeRoom(n int) bool {
	c := &m.current
	if len(m.log)-m.garbage+c.size()+n > m.condenseAfter && m.encoding >= CondensedValues && !c.waited {
		m.condense()
	}
	return m.fits(c.size() + n)
}

// condense shares eventRoom equally among the current event's values.
func (m *Monitor) condense() {
	c, values := &m.current, 0
	for _, raw := range c.raw {
		if raw != nil {
			values++
		}
	}
	for slot, raw := range c.raw {
		if room := eventRoom / max(values, 1); len(raw) > room {
			if short := m.search.evaluator.Condense(c.typ, slot, c.given[slot], room); len(short) < len(raw) {
				c.raw[slot] = short
			}
		}
	}
}
