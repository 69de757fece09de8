package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/verify/short"
)

func (s *stage) wantFinding() {
	s.t.Helper()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	for range 20 {
		checked := s.CheckFinding()
		if err := s.Err(); err != nil {
			s.t.Fatal(err)
		} else if checked {
			return
		}
		s.Run(time.Second)
	}
	s.t.Fatal("the verdicts never stand still")
}

func (s *stage) storedBatches() (n uint64) {
	for range s.homeNow().tables(0).Batches(0) {
		n++
	}
	return n
}

// awaitSweep runs until the first shard has fewer verdicts.
func (s *stage) awaitSweep() {
	s.t.Helper()
	for had, end := s.storedBatches(), s.Now+s.Retain; s.storedBatches() >= had; s.Run(10 * ms) {
		if s.Now > end {
			s.t.Fatal("nothing expires")
		}
	}
}

func (s *stage) wantNoTimeline() {
	s.t.Helper()
	if all, err := s.ReadAll(); len(all) != 0 || err != nil {
		s.t.Fatalf("%d verdicts are left: %v", len(all), err)
	}
	for _, prefix := range []string{"t", "x"} {
		for key := range s.homeNow().tables(0).CatalogRecords(prefix, "") {
			s.t.Errorf("the record %q has outlived every verdict", prefix+key)
		}
	}
}

// The machines' wall clocks are hours apart, so times in a log go back and forth. Each look at
// one takes a while, so all work on a timeline is cut into the smallest steps.
func TestSearchesAndSummariesStayExactThroughTakeoversMovesAndExpiry(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 2)
	for i, n := range s.Nodes {
		n.WallAhead, n.WallStep = time.Duration(i*i)*23*time.Minute, 400*time.Microsecond
	}
	for round := range 9 {
		for burst := range 4 {
			var events []event.Event
			for i := range 150 {
				key, source := fmt.Sprint(i, "-", burst, "-", round), fmt.Sprint("s", i%40)
				events = append(events, ev(key, "a", "s", 1), ev(key, []string{"c", "d", "d"}[i%3], source, 1), ev(key, "end", "s", 2))
			}
			s.ack(s.AnyReady(), events...)
			s.JumpClocks(s.Retain / 11)
		}
		if round >= 3 {
			s.awaitSweep()
		}
		switch n := s.homeNow(); round % 3 {
		case 0:
			s.restartAll(nil, false)
		default:
			if n.Kill(); round%3 == 1 {
				n.Disk = Image{}
			}
			s.Run(3 * time.Second)
			n.Start()
		}
		s.Run(3 * time.Second)
		s.wantFinding()
	}
	s.Run(2 * s.Retain)
	s.wantFinding()
	s.wantNoTimeline()
}

func TestASummaryBesideASweepCountsEachRemainingVerdictOnce(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.home.WallStep = 400 * time.Microsecond
	const keys = 3000
	var events []event.Event
	for i := range keys {
		if events = append(events, ev(fmt.Sprint(i), "c", "s", 1)); i%2 == 0 {
			events = append(events, ev(fmt.Sprint(i), "end", "s", 2))
		}
	}
	for part := range slices.Chunk(events, 150) {
		s.ack(s.home, part...)
		s.home.WallAhead += 41 * time.Minute
	}
	s.JumpClocks(s.Retain * 3 / 2)
	s.awaitSweep()
	stored := s.storedBatches
	for last := uint64(keys); last > keys/2; {
		var sum *request.Summary
		most := min(last, stored())
		s.home.Do(func(c *core.Core) {
			c.Calls().Summary(request.Filter{Rule: "in-order", Outcomes: violations}, 0, 1, func(got request.Summary) { sum = &got })
		})
		s.await(clientTimeout, "the summary ends", func() bool { return sum != nil })
		s.Run(20 * ms)
		if last = sum.Groups[0].Buckets[0].N; last > most || last < stored() {
			t.Fatalf("%d are counted, while the verdicts went from %d to %d", last, most, stored())
		}
	}
}

// A group's entries nearly always travel together, so the test writes the record that the first of them would leave alone.
func TestANewHomeCountsWhatItsLogDidNotGetToDelete(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	for i := range 1100 {
		s.ack(s.home, ev(fmt.Sprint(i), "c", "s", 1))
	}
	s.Run(time.Second)
	tables := s.backup.tables(0)
	var record []byte
	for b := range tables.Batches(0) {
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			run := append(binary.AppendVarint(append(binary.AppendVarint(nil, int64(b.Index)), 0), v.UnixMilli), 0, 1)
			record = codec.Bytes(codec.Bytes(record, new(request.FacetsOf(&v)).Append(nil)), run)
		}
		break
	}
	entry := replica.Entry{Op: replica.Catalog, Data: replica.Edits{}.Set("x\x00\x00\x00\x00", record)}
	tables.Wants = cluster.Keys
	tables.ApplyEntry(0, entry.Append(nil), new(replica.Entry), new(replica.Header))
	s.home.Kill()
	s.await(5*time.Second, "the backup is the home", func() bool { return s.homeNow() == s.backup })
	s.Run(3 * time.Second)
	if !s.CheckFinding() {
		t.Error("nothing was checked")
	}
}

// putManyRules puts the rules in first, and 200 more that each give a verdict on every b.
func (s *stage) putManyRules(first string) {
	s.t.Helper()
	text := strings.Builder{}
	text.WriteString("entity: " + Entity + "\nends: [end]\nrules:\n" + first)
	for i := range 200 {
		fmt.Fprintf(&text, "  - {name: r%d, when: b, require: a}\n", i)
	}
	s.putRules(text.String())
}

func TestAKeyWithTooManyVerdictsForOneEntryExpires(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putManyRules("")
	for i := range uint64(800) {
		s.ack(s.home, ev("k", "b", "s", i+1))
	}
	s.ack(s.home, ev("k", "end", "e", 1))
	s.JumpClocks(s.Retain)
	s.Run(s.Retain)
	s.wantNoTimeline()
}

func TestASearchAndASummarySayHowManyShardsTheyLack(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("old", "c", "s", 1))
	s.home.Cut(true, true)
	s.await(5*time.Second, "another node is the home", func() bool { return s.homeNow() != s.home })
	s.ack(s.backup, ev("new", "c", "s", 1))
	var missing []int
	s.home.Do(func(c *core.Core) {
		all := request.Filter{Outcomes: verdict.AllOutcomes}
		c.Calls().Search(all, request.Rank{}, 10, func(f request.Found) { missing = append(missing, f.Missing) })
		c.Calls().Summary(all, request.ByRule, 1, func(s request.Summary) { missing = append(missing, s.Missing) })
	})
	s.await(clientTimeout, "both end", func() bool { return len(missing) == 2 })
	if !slices.Equal(missing, []int{1, 1}) {
		t.Errorf("a deposed home says that it lacks %v shards", missing)
	}
}

// The lead changes between two portions of the expiry, and the new home has yet to read its timeline.
func TestAnExpiryThatAnElectionInterruptsLeavesSummariesExact(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putManyRules("  - {name: one, when: c, require: a}\n")
	s.ackAll("stays", 1100, "c", 1)
	tables := s.home.tables(0)
	for seq, bytes := uint64(1), 0; bytes < env.PortionBytes*3/2; seq++ {
		s.ack(s.home, ev("k", "b", "s", seq))
		bytes += len(tables.Batch(tables.Committed(string(cluster.AppendKey(nil, Entity, "k"))).LastVerdict).Verdicts)
	}
	s.ack(s.home, ev("k", "end", "e", 1))
	s.JumpClocks(s.Retain)
	for read, end := s.home.disk.readBytes, s.Now+s.Retain/2; s.home.disk.readBytes-read < env.PortionBytes; s.Run(ms) {
		if read = s.home.disk.readBytes; s.Now > end {
			t.Fatal("the expiry never begins")
		}
	}
	s.backup.Campaign(0)
	s.Run(5 * ms)
	s.home.Campaign(0)
	s.Run(time.Second)
	s.wantFinding()
	s.JumpClocks(s.Retain / 2)
	s.Run(time.Minute)
	s.wantGone("k")
	s.wantFinding()
}

func TestASummaryTellsHowFarItsEntitysVerdictsHaveExpired(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	horizon := func(entity string) int64 {
		var sum *request.Summary
		s.AnyReady().Do(func(c *core.Core) {
			c.Calls().Summary(request.Filter{Entity: entity, Outcomes: violations}, 0, 1, func(got request.Summary) { sum = &got })
		})
		s.await(clientTimeout, "the summary ends", func() bool { return sum != nil })
		return sum.Horizon
	}
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2))
	s.Run(100 * ms)
	all, err := s.ReadAll()
	if err != nil || len(all) == 0 || horizon("") != 0 {
		t.Fatalf("there are %d verdicts, or a horizon before any expiry: %v", len(all), err)
	}
	s.JumpClocks(s.Retain * 3 / 2)
	s.awaitSweep()
	s.Run(time.Second)
	s.restartAll(nil, false)
	s.Run(3 * time.Second)
	newest := slices.MinFunc(all, newestFirst)
	minute := newest.UnixMilli/request.Minute + 1
	for entity, want := range map[string]int64{"": minute, newest.Entity: minute, "other": 0} {
		if got := horizon(entity); got != want {
			t.Errorf("the horizon of %q is %d, want %d", entity, got, want)
		}
	}
}
