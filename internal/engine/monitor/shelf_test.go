package monitor

import (
	"errors"
	"fmt"
	"testing"

	"rove.example/rove/internal/engine/piece"
)

type testShelf struct {
	bytes []byte
	err   error
	read  int
}

func (s *testShelf) Append(b []byte) (int64, error) {
	s.bytes = append(s.bytes, b...)
	return int64(len(s.bytes) - len(b)), s.err
}

func (s *testShelf) Fill(b []byte, offset int64) error {
	s.read += copy(b, s.bytes[offset:])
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
	if err := m.PieceCache().Shelve(shelf, m.PieceCache().Bytes()); err != nil || m.PieceCache().InMemory() != 0 {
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
	if most == 0 || most > m.pieces.Bytes()/2 {
		t.Errorf("the search held %d of the key's %d bytes of values", most, m.pieces.Bytes())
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

// searchShelvedPairs tries every pair of two sets of 4 MB of values, which are all on a shelf.
func searchShelvedPairs(t *testing.T, room *piece.Room) (_ *Monitor, _ *testShelf, leave func()) {
	t.Helper()
	const each = 100
	m, text := load(t, compile(t, "when: t as t; require: a as x -> b as y; where: y.v.startsWith(x.v) || x.v.startsWith(t.v)"), nil), noise(40_000)
	for i := range 2 * each {
		m.Fold(new(newEvent("s", i+1, []string{"a", "b"}[i/each], fmt.Sprintf(`{"v":"%d-%s"}`, i, text))), 0, timeout)
	}
	m.NewPieces()
	shelf := new(testShelf)
	if err := m.PieceCache().Shelve(shelf, m.PieceCache().Bytes()); err != nil {
		t.Fatal(err)
	}
	leave = m.PieceCache().Enter(room)
	m.Fold(new(newEvent("s", 2*each+1, "t", `{"v":"x"}`)), 0, timeout)
	wantVerdicts(t, m, "r0 s:201 violated")
	return m, shelf, leave
}

func TestASearchOfPairsReadsEachValueOnlyAFewTimes(t *testing.T) {
	m, shelf, _ := searchShelvedPairs(t, piece.NewRoom(5<<20))
	size := len(shelf.bytes)
	if shelf.read > piece.MaxReads*size {
		t.Errorf("the search read %d bytes from a shelf of %d", shelf.read, size)
	}
	if err := m.PieceCache().Shelve(shelf, size); err != nil || m.PieceCache().InMemory() > 0 || len(shelf.bytes) != size {
		t.Errorf("afterwards %d bytes stay in memory, and the shelf grew by %d: %v", m.PieceCache().InMemory(), len(shelf.bytes)-size, err)
	}
}

func TestASearchOfPairsHoldsOnlySomeOfItsKeysValues(t *testing.T) {
	for _, room := range []int{0, 1 << 20, 3 << 20} { // it would keep 4 MB
		m, _, _ := searchShelvedPairs(t, piece.NewRoom(room))
		if held := m.PieceCache().InMemory(); held > room+piece.BorrowedBytes+100_000 {
			t.Errorf("with a room of %d, the search holds %d of the key's %d bytes of values", room, held, m.pieces.Bytes())
		}
		if kept := m.PieceCache().InMemory() - m.PieceCache().Borrowed(); kept > room+100 {
			t.Errorf("the search keeps %d bytes in a room of %d", kept, room)
		}
	}
}

func TestSearchesOfPairsShareTheirRoom(t *testing.T) {
	room := piece.NewRoom(4 << 20)
	_, _, leave := searchShelvedPairs(t, room)
	if second, _, _ := searchShelvedPairs(t, room); second.PieceCache().InMemory() > piece.BorrowedBytes+300_000 {
		t.Errorf("beside a search that has the room, another holds %d bytes", second.PieceCache().InMemory())
	}
	leave()
	if _, shelf, _ := searchShelvedPairs(t, room); shelf.read > 2*piece.MaxReads*len(shelf.bytes) {
		t.Errorf("after the first had left, a search read %d bytes from a shelf of %d", shelf.read, len(shelf.bytes))
	}
}

func TestSearchesInSeparateFoldsKeepNoValuesInMemory(t *testing.T) {
	m, _, _ := shelvedMonitor(t)
	for i := range 2 * piece.MaxReads {
		m.Use(m.PieceCache())
		m.Fold(new(newEvent("s", shelvedEvents+1+i, "t", fmt.Sprintf(`{"v":"x%d"}`, i))), 0, timeout)
	}
	if held := m.PieceCache().InMemory(); held > m.pieces.Bytes()/2 {
		t.Errorf("the searches hold %d of the key's %d bytes of values", held, m.pieces.Bytes())
	}
}
