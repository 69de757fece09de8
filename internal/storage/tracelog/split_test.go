package tracelog

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/model/event"
)

var briefSessions = Retention{Usual: time.Hour, Brief: time.Minute, BriefEntities: []string{"session"}}

func openSplit(t *testing.T, dir string, o Options) *Split {
	t.Helper()
	s, err := OpenSplit(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// keep sets the retention every second for a time, as a node does.
func keep(s *Split, r Retention, d time.Duration) {
	for range d / time.Second {
		s.SetRetention(r)
		time.Sleep(time.Second)
	}
}

func session(key string, attrBytes int) event.Event {
	e := scan(key, 1, attrBytes)
	e.Entity = "session"
	return e
}

func segments(t *testing.T, dir string) []string {
	t.Helper()
	return slices.Concat(glob(t, dir, "*.events"), glob(t, dir, "*/*.events"))
}

// restart dates the files by the test's clock, since the kernel's is decades ahead of it.
func restart(t *testing.T, s *Split, dir string) *Split {
	t.Helper()
	_ = s.Close()
	for _, path := range segments(t, dir) {
		if err := os.Chtimes(path, time.Now(), time.Now()); err != nil {
			t.Fatal(err)
		}
	}
	return openSplit(t, dir, Options{})
}

func onDisk(t *testing.T, dir, text string) bool {
	t.Helper()
	return slices.ContainsFunc(segments(t, dir), func(path string) bool {
		data, _ := os.ReadFile(path)
		for _, it := range split[item](slices.Clone(data)) {
			data = append(data, it.unpack()...)
		}
		return bytes.Contains(data, []byte(text))
	})
}

func wantFound(t *testing.T, s *Split, entity, key string, want int) {
	t.Helper()
	if entries, err := s.Find(entity, key); err != nil || len(entries) != want {
		t.Fatalf("found %d events of %s, want %d: %v", len(entries), key, want, err)
	}
}

func TestABriefEntityLeavesTheOthersTheirEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := openSplit(t, dir, Options{})
		keep(s, briefSessions, 70*time.Second)
		s.Append(stored([]event.Event{scan("P", 1, 10), session("secret", 10), session("secret", 10), scan("P", 2, 10)}))
		wantFound(t, s, "session", "secret", 2)
		s = restart(t, s, dir)
		s.Append(stored([]event.Event{session("secret", 10)})) // before the retention is known
		keep(s, briefSessions, 70*time.Second)
		wantFound(t, s, "parcel", "P", 2)
		if onDisk(t, dir, "secret") {
			t.Error("the session's events are still in a file")
		}
	})
}

func TestEventsFromBeforeAnEntityWasBriefGoToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := openSplit(t, dir, Options{})
		keep(s, briefSessions, 70*time.Second)
		keep(s, Retention{Usual: time.Hour, Brief: time.Hour}, time.Second)
		s.Append(stored([]event.Event{session("secret", 10)}))
		keep(s, briefSessions, time.Second)
		s.Append(stored([]event.Event{session("secret", 10)}))
		wantFound(t, s, "session", "secret", 2)
		s = restart(t, s, dir)
		keep(s, briefSessions, 70*time.Second)
		if onDisk(t, dir, "secret") {
			t.Error("the session's events are still in a file")
		}
	})
}

func TestThePartsShareOneSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 << 20
		s := openSplit(t, t.TempDir(), Options{MaxBytes: size})
		for seq := range 40 {
			keep(s, briefSessions, time.Second)
			s.Append(stored([]event.Event{scan("P", seq, 100<<10), session("S", 100<<10)}))
		}
		keep(s, briefSessions, 3*time.Second)
		if got := s.Stats().Bytes; got > size || got < size/2 {
			t.Errorf("the log has %d bytes, and may have %d", got, size)
		}
	})
}

func TestABurstInOnePartMakesRoomInTheOtherAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 << 20
		s := openSplit(t, t.TempDir(), Options{MaxBytes: size})
		s.SetRetention(briefSessions)
		for seq := range 70 {
			e := scan("P", seq, 100<<10)
			if seq >= 50 {
				e = session("S", 100<<10)
			}
			s.Append(stored([]event.Event{e}))
			if synctest.Wait(); s.Stats().Bytes > size {
				t.Fatalf("the log has %d bytes, and may have %d", s.Stats().Bytes, size)
			}
		}
	})
}

func TestAnEntityThatBecomesBriefTakesNoOtherEventsWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s := openSplit(t, dir, Options{})
		s.Append(stored([]event.Event{scan("P", 1, 10), session("first", 10)}))
		keep(s, Retention{Usual: time.Hour, Brief: time.Hour}, 10*time.Minute)
		s.Append(stored([]event.Event{session("second", 10), scan("P", 2, 10)}))
		keep(s, briefSessions, 5*time.Second)
		if onDisk(t, dir, "first") || !onDisk(t, dir, "second") {
			t.Error("only the older session should have gone")
		}
		keep(s, briefSessions, 65*time.Second)
		wantFound(t, s, "parcel", "P", 2)
		wantFound(t, s, "session", "second", 0)
		if onDisk(t, dir, "second") {
			t.Error("the session's events are still in a file")
		}
	})
}
