package host

import (
	"bytes"
	"maps"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/protocol/peerproto"
)

// A long key keeps rows at its home. A host asks for those that a fold will need, all in one round trip.

// askRows is how many one question names.
const askRows = 4096

// knownRows is what the home has said of a monitor's rows. A later version may have others.
type knownRows struct {
	version uint64
	rows    map[monitor.RowKey][]byte // it never changes, since a slow fold may read it
}

func (k knownRows) serve(m *monitor.Monitor) {
	if k.rows == nil { // which spares ordinary keys an allocation
		m.Consult(func(monitor.RowKey) ([]byte, bool) { return nil, false })
		return
	}
	m.Consult(func(key monitor.RowKey) ([]byte, bool) {
		row, known := k.rows[key]
		return row, known
	})
}

func (s *resident) knownRows() knownRows {
	if s.rows.version != s.version {
		s.rows = knownRows{version: s.version}
	}
	return s.rows
}

// fetchesRowsFirst asks for the rows that the first waiting event needs, with those of the others, and reports whether there are any.
func (h *Host) fetchesRowsFirst(s *resident, m *monitor.Monitor, f *folding) bool {
	if !m.HasCut() {
		return false
	}
	f.rows.serve(m)
	if f.rows.rows != nil && !f.lacksRows(m, 0) { // events that have come since the question wait for the next commit
		return false
	}
	return h.fetchRows(s, m)
}

// lacksRows reports whether one of the events needs rows that are not here. The monitor then wants them.
func (f *folding) lacksRows(m *monitor.Monitor, i int) bool {
	return m.HasCut() && m.Foresee(f.events[i].event())
}

// fetchRows asks for those that the monitor wants and that its events will need, and reports whether there are any.
func (h *Host) fetchRows(s *resident, m *monitor.Monitor) bool {
	wanted := m.WantedRows()
	for i := 0; i < min(len(s.events), maxFold) && len(wanted) < askRows; i++ {
		if m.Foresee(s.events[i].event()) {
			wanted = append(wanted, m.WantedRows()...)
		}
	}
	if s.wantedRows = monitor.DifferentRows(wanted[:min(len(wanted), askRows)]); wanted == nil {
		return false
	}
	s.wanted = nil
	h.awaitFetch(s)
	return true
}

// fetchedRows takes in the answer to the question in flight, and folds.
func (h *Host) fetchedRows(s *resident, m *peerproto.Pieces) {
	if m.Version != s.version || len(m.Rows) != len(s.wantedRows) || m.Rows[0].Key != s.wantedRows[0] {
		return
	}
	rows := make(map[monitor.RowKey][]byte, len(s.knownRows().rows)+len(m.Rows))
	maps.Copy(rows, s.rows.rows)
	for _, row := range m.Rows {
		if rows[row.Key] = nil; len(row.Bytes) > 0 {
			rows[row.Key] = bytes.Clone(row.Bytes)
		}
	}
	s.rows.rows, s.wantedRows = rows, nil
	h.fold(s)
}
