package check

import (
	"encoding/binary"

	"rove.example/rove/internal/engine/monitor"
)

// The rows of a long key go to the attic, each under a name that no key can have, since it is not UTF-8.

func rowName(s *slot, key monitor.RowKey) name {
	return name{s.rules, "\xff" + string(key[:]) + s.key(), s.hash ^ binary.LittleEndian.Uint64(key[8:])}
}

// readRow serves the monitor of the key in hand.
func (f *folder) readRow(key monitor.RowKey) (row []byte, known bool) {
	row, f.failure = f.attic.get(rowName(f.inHand, key))
	return row, f.failure == nil
}

// saveRows is due after each fold.
func (f *folder) saveRows(s *slot, m *monitor.Monitor) error {
	m.ForgetNeedlessPieces()
	for _, row := range m.NewRows() {
		if err := f.attic.put(rowName(s, row.Key), row.Bytes); err != nil {
			return err
		}
	}
	return nil
}
