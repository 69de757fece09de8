package tracelog

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

func open(t testing.TB, dir string, o Options) *Log {
	t.Helper()
	l, err := Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func scan(key string, seq, attrBytes int) event.Event {
	return event.Event{
		Entity: "parcel", Key: key, Type: "scanned", ID: event.ID{Source: "depot", Seq: uint64(seq)},
		After: []event.ID{{Source: "pay", Seq: 1}}, Attrs: fmt.Appendf(nil, `{"note":%q}`, noise(seq, attrBytes)),
	}
}

// noise returns text that does not compress.
func noise(seed, length int) string {
	b := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return base64.StdEncoding.EncodeToString(b)[:length]
}

func find(t testing.TB, l *Log, key string) []event.Event {
	t.Helper()
	entries, err := l.Find("parcel", key)
	if err != nil {
		t.Fatal(err)
	}
	var events []event.Event
	for _, e := range entries {
		events = append(events, e.Event)
	}
	return events
}

// filesIn lists those of a log, with its kept ones.
func filesIn(t *testing.T, dir string) []string {
	t.Helper()
	return slices.DeleteFunc(append(glob(t, dir, "*"), glob(t, dir, "*/*")...), func(path string) bool {
		return path == filepath.Join(dir, "kept") || filepath.Base(path) == originFile || filepath.Base(path) == numberFile
	})
}

func glob(t *testing.T, dir, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestFindReturnsOneKeysEventsAlsoAfterACrash(t *testing.T) {
	dir, o := t.TempDir(), Options{MaxBytes: 16 << 20}
	l := open(t, dir, o)
	want := make([][]event.Event, 4)
	var writers sync.WaitGroup
	for w := range want {
		writers.Go(func() {
			for seq := range 1000 {
				e := scan(fmt.Sprint("P", w), seq, seq)
				if seq == 500 {
					e = scan(e.Key, seq, event.MaxBytes)
				}
				other := e
				other.Entity = "truck"
				l.Append(stored([]event.Event{e, other}))
				want[w] = append(want[w], e)
				if seq%200 == 0 {
					_, _ = l.Find("parcel", e.Key)
				}
			}
		})
	}
	writers.Wait()
	check := func(when string) {
		for w := range want {
			if got := find(t, l, fmt.Sprint("P", w)); !reflect.DeepEqual(got, want[w]) {
				t.Fatalf("%s: found %d events of %d, or other ones", when, len(got), len(want[w]))
			}
		}
	}
	check("while open")
	_ = l.Close()
	l = open(t, dir, o)
	check("after a restart")
	indexes := glob(t, dir, "*.index")
	if os.Remove(indexes[0]) != nil || os.Truncate(indexes[1], 12) != nil {
		t.Fatal("can't damage the indexes")
	}
	check("without indexes")
}

// Earlier releases wrote each record by itself.
func TestDamagedItemsArePassedOver(t *testing.T) {
	events := []event.Event{scan("P", 1, 100), scan("P", 2, 100), scan("P", 3, 100)}
	for _, inBundles := range []bool{false, true} {
		var data []byte
		for _, e := range events {
			r := appendRecord(nil, &e, 0, time.Now().UnixNano(), new(schema.Stamp))
			if item(r).seal(); inBundles {
				r = appendBundles(nil, r, func(record, int) {})
			}
			data = append(data, r...)
		}
		dir := t.TempDir()
		data[100]++
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf(eventsPattern, 0)), data[:len(data)-50], 0o600); err != nil {
			t.Fatal(err)
		}
		if got := find(t, open(t, dir, Options{}), "P"); !reflect.DeepEqual(got, events[1:2]) {
			t.Fatalf("found %v", got)
		}
	}
}

func TestEventsThatAreAlikeTakeLittleRoom(t *testing.T) {
	l, e := open(t, t.TempDir(), Options{}), scan("P", 0, 500)
	for e.Seq = range 2000 {
		l.Append(stored([]event.Event{e}))
	}
	if found, bytes := len(find(t, l, "P")), l.Stats().Bytes; found != 2000 || bytes > 2000*50 {
		t.Errorf("%d events take %d bytes", found, bytes)
	}
}

func TestOldestEventsGoWhenItIsFull(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{MaxBytes: 2 << 20})
	for seq := range 6000 {
		l.Append(stored([]event.Event{scan("P", seq, 1000)}))
	}
	got := find(t, l, "P")
	if len(got) < 1000 || got[len(got)-1].Seq != 5999 || got[0].Seq != uint64(6000-len(got)) {
		t.Fatalf("found %d events", len(got))
	}
	var size int64
	for _, path := range filesIn(t, dir) {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	if size > 2<<20 || size != l.Stats().Bytes {
		t.Fatalf("%d bytes on disk; stats: %+v", size, l.Stats())
	}
}

func TestOldEventsGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		l := open(t, dir, Options{Retain: time.Minute})
		for seq := range 2 {
			l.Append(stored([]event.Event{scan("P", seq, 10)}))
			time.Sleep(40 * time.Second)
		}
		if got := find(t, l, "P"); len(got) != 1 || got[0].Seq != 1 {
			t.Fatalf("found %v", got)
		}
		time.Sleep(time.Minute)
		if left := filesIn(t, dir); len(left) > 0 {
			t.Fatalf("left: %v", left)
		}
	})
}

func TestStuckOrFailingDiskDropsAndCounts(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{})
	// Opening a pipe blocks until it has a reader, and writing at an offset then fails.
	pipe := l.files.path(eventsPattern, l.files.active.number)
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	const total = 20_000
	for seq := range total {
		l.Append(stored([]event.Event{scan("P", seq, 1000)}))
	}
	if dropped := l.Stats().Dropped; dropped < total-maxWaitingBytes/1000 {
		t.Fatalf("only %d were dropped", dropped)
	}
	reader, err := os.Open(pipe)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	_ = l.Close()
	<-l.stopped
	if kept, s := len(find(t, l, "P")), l.Stats(); kept == 0 || s.Appended != total || uint64(kept)+s.Dropped != total {
		t.Fatalf("kept %d; stats: %+v", kept, s)
	}
}

func fill(l *Log, batches int, each func([]event.Event)) {
	batch := make([]event.Event, 50)
	for i := range batch {
		batch[i] = scan(fmt.Sprint("P", i), i, 500)
	}
	for i := range batches {
		batch[0].Key = fmt.Sprint("Q", i%(batches/12+1))
		each(batch)
		if i%20 == 0 { // keep to the disk's pace
			done := make(chan written, 1)
			l.flushes <- done
			<-done
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	l := open(b, b.TempDir(), Options{})
	l.clock.Store(&Clock{View: &cluster.View{}, Zero: time.Now().Add(-time.Hour)})
	var spent time.Duration
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	fill(l, b.N, func(batch []event.Event) {
		commits, began := stored(batch), time.Now()
		for i := range commits { // most have one event
			commits[i].Number = uint64(i%12 + 1)
			l.Append(commits[i : i+1])
		}
		spent += time.Since(began)
	})
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	events := float64(l.Stats().Appended)
	b.ReportMetric(float64(spent)/events, "append-ns/event")
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/events, "cpu-ns/event")
}

func BenchmarkFindInAFullLog(b *testing.B) {
	l := open(b, b.TempDir(), Options{})
	fill(l, 20_000, func(batch []event.Event) { l.Append(stored(batch)) })
	for b.Loop() {
		if len(find(b, l, "Q7")) == 0 {
			b.Fatal("found nothing")
		}
	}
}

func stored(events []event.Event) []request.Folded {
	all := make([]request.Folded, len(events))
	for i := range events {
		all[i].Event = &events[i]
	}
	return all
}
