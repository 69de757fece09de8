package tracelog

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

// The archiver's random test covers the other ways to lose events.
func TestACrashIsALossOnlyFromTheLastEventOfEachPartInUse(t *testing.T) {
	for _, briefEntities := range [][]string{nil, {"session"}} {
		dir, crashed := filepath.Join(t.TempDir(), "trace"), filepath.Join(t.TempDir(), "trace")
		tail := func(s *Split) schema.TracePage {
			page, err := s.Tail(schema.TraceCursor{}, func(string, string) bool { return true })
			if err != nil || len(page.Events) == 0 {
				t.Fatal(err, page)
			}
			return page
		}
		s, err := OpenSplit(dir, Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		s.SetRetention(Retention{Usual: time.Hour, Brief: time.Minute, BriefEntities: briefEntities})
		began := time.Now().UnixNano()
		s.Append(stored([]event.Event{scan("P", 1, 10)}))
		if page := tail(s); page.LostTo != 0 {
			t.Errorf("a loss with no crash: %+v", page)
		}
		if err := os.CopyFS(crashed, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		again, err := OpenSplit(crashed, Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer again.Close()
		if page := tail(again); page.LostTo == 0 || (page.LostFrom >= began) != (briefEntities == nil) {
			t.Errorf("with the brief entities %v, the loss is from %d to %d", briefEntities, page.LostFrom, page.LostTo)
		}
	}
}
