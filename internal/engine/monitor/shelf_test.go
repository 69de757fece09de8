package monitor

import (
	"errors"
	"fmt"
	"testing"
)

type testShelf struct {
	bytes []byte
	err   error
}

func (s *testShelf) Append(b []byte) (int64, error) {
	s.bytes = append(s.bytes, b...)
	return int64(len(s.bytes) - len(b)), s.err
}

func (s *testShelf) Fill(b []byte, offset int64) error {
	copy(b, s.bytes[offset:])
	return s.err
}

const shelvedEvents = 2000

// shelvedMonitor has 8 MB of values, which a trigger must all try, and none of them in memory.
func shelvedMonitor(t *testing.T) (m *Monitor, shelf *testShelf, oldest string) {
	t.Helper()
	m, text := load(t, compile(t, "when: t as t; require: a as x; where: t.v.startsWith(x.v)"), nil), noise(4000)
	for seq := 1; seq <= shelvedEvents; seq++ {
		m.Fold(new(newEvent("s", seq, "a", fmt.Sprintf(`{"v":"%d-%s"}`, seq, text))), 0, timeout)
	}
	m.NewPieces()
	shelf = new(testShelf)
	if err := m.PieceCache().Shelve(shelf, m.pieces.bytes); err != nil || m.PieceCache().InMemory() != 0 {
		t.Fatalf("%d bytes are left in memory: %v", m.PieceCache().InMemory(), err)
	}
	return m, shelf, "100-" + text
}

func TestASearchHoldsOnlySomeOfItsKeysValues(t *testing.T) {
	m, _, oldest := shelvedMonitor(t)
	most := 0
	m.Supervise(func() bool { most = max(most, m.PieceCache().InMemory()); return true })
	m.Fold(new(newEvent("s", shelvedEvents+1, "t", `{"v":"x"}`)), 0, timeout)
	m.Fold(new(newEvent("s", shelvedEvents+2, "t", `{"v":"`+oldest+`x"}`)), 0, timeout)
	wantVerdicts(t, m, "r0 s:2001 violated", "r0 s:2002 satisfied")
	if most == 0 || most > m.pieces.bytes/2 {
		t.Errorf("the search held %d of the key's %d bytes of values", most, m.pieces.bytes)
	}
}

func TestAPieceThatItsShelfLosesIsFetchedAgain(t *testing.T) {
	for name, damage := range map[string]func(*testShelf){
		"an error":    func(s *testShelf) { s.err = errors.New("no disk") },
		"other bytes": func(s *testShelf) { s.bytes[len(s.bytes)/2]++ },
	} {
		m, shelf, _ := shelvedMonitor(t)
		damage(shelf)
		if got := m.Fold(new(newEvent("s", shelvedEvents+1, "t", `{"v":"x"}`)), 0, timeout); got != Abandoned || len(m.Wanted()) != 1 {
			t.Errorf("after %s, the result is %d, and %d pieces are wanted", name, got, len(m.Wanted()))
		}
	}
}
