package kafka

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/mapping"
)

// written is a record with all that was ever written before it, as far as a reader can learn of that.
type written struct {
	*kgo.Record
	aborted bool
	past    []*written
}

// playedLog is a partition to which anything may happen.
type playedLog struct {
	records     []*written
	past        []*written
	first, next int64
	epoch       int32
}

func (l *playedLog) from(_ context.Context, offset int64) (some []*kgo.Record, _ error) {
	for _, w := range l.records {
		if w.Offset >= offset && len(some) < 2 {
			some = append(some, w.Record)
		}
	}
	return some, nil
}

func (l *playedLog) at(ctx context.Context, offset int64) (record *kgo.Record, err error) {
	some, err := l.from(ctx, offset)
	if len(some) > 0 && some[0].Offset == offset {
		record = some[0]
	}
	return record, err
}

func (l *playedLog) start(context.Context) (int64, error) { return l.first, nil }
func (l *playedLog) end(context.Context) (int64, error)   { return l.next, nil }

// history is a broker, a connector and a cluster.
type history struct {
	t      *testing.T
	random *rand.Rand
	clock  time.Time
	log    playedLog
	shape  shape

	mapping uint64
	spell   *partition
	breaks  int
	// sent has the mapping under which the cluster first got each record, and stored is its cursor.
	sent   map[*written]uint64
	stored string
	sure   int
	// turn numbers the records in the order in which the cluster first got them.
	turn  map[*written]int
	turns int
	// key has the records of the latest one. Its monitor has got the gates, and may have found it unsure.
	key    []*written
	gates  map[string]bool
	unsure bool
}

const keyLife = time.Minute

func newHistory(t *testing.T, seed uint64) *history {
	t.Helper()
	return &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), clock: time.Unix(1e9, 0), shape: shape{"id", 1}, mapping: 1, sent: map[*written]uint64{}, turn: map[*written]int{}, gates: map[string]bool{}}
}

func (h *history) check(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatal(err)
	}
}

func (h *history) write() {
	l := &h.log
	w := &written{&kgo.Record{Offset: l.next, Timestamp: h.clock, LeaderEpoch: l.epoch, Value: []byte("same")}, h.random.IntN(5) == 0, slices.Clip(l.past)}
	if l.records, l.next = append(l.records, w), l.next+1; !w.aborted {
		l.past = append(l.past, w)
	}
}

// truncate leaves no sign of the records that nobody has read.
func (h *history) truncate(end int64) {
	l := &h.log
	l.epoch++
	l.past = slices.DeleteFunc(slices.Clone(l.past), func(w *written) bool { return w.Offset >= end && h.sent[w] == 0 })
	l.records, l.next = slices.DeleteFunc(l.records, func(w *written) bool { return w.Offset >= end }), end
}

// restart follows a stop in good order.
func (h *history) restart(moved *int64) {
	if h.spell != nil && parseCursor(h.stored) != nil {
		h.spell.close()
		h.stored = h.spell.progress().String()
	}
	h.revive(moved)
}

// revive follows a kill.
func (h *history) revive(moved *int64) {
	h.spell = newPartition(&h.log, func(int64, string, int64) { h.breaks++ })
	h.spell.now = func() time.Time { return h.clock }
	from := origin{own: parseCursor(h.stored), moved: moved, forgotten: h.stored == cluster.Forgotten}
	if from.own != nil {
		from.others = []*cursor{from.own}
	}
	h.check(h.spell.resume(h.t.Context(), from, h.shape, &mapping.Mapping{Entries: []*mapping.Entry{{Entity: "order"}}, Digest: h.mapping}))
	h.spell.open(h.log.epoch, true)
	h.stored = h.spell.progress().String()
}

func (h *history) read(count int) {
	if h.spell.shape != h.shape || h.spell.check(h.t.Context()) != nil {
		h.restart(nil)
	}
	p := h.spell
	p.noteEpoch(h.log.epoch)
	reader := translator{Source: &Source{doubtFor: keyLife, starts: map[string][]string{"order": {"0"}}}}
	inDoubt := func(w *written) bool { return p.InDoubt(w.Offset, h.clock, keyLife) }
	if h.random.IntN(2) == 0 { // otherwise the key goes on, perhaps under another reader
		h.key, h.gates, h.unsure = nil, map[string]bool{}, false
	}
	for _, w := range h.log.records {
		if w.Offset < p.front() || w.aborted || count == 0 {
			continue
		}
		h.check(p.skip(h.t.Context(), p.front(), w.Offset, h.log.first, true))
		if count--; h.sent[w] == 0 {
			h.turn[w], h.turns = h.turns, h.turns+1
		}
		if len(h.key) > 0 && h.key[len(h.key)-1].Offset >= w.Offset {
			h.key, h.gates, h.unsure = nil, map[string]bool{}, false
		}
		e := &event.Event{Entity: "order", Key: "k", Type: fmt.Sprint(len(h.key))}
		reader.doubt(w.Record, p, 0, e, func(gate *event.Event, _ time.Time) {
			h.unsure = h.unsure || !h.gates[gate.Source] && gate.Unsure
			h.gates[gate.Source] = true
		})
		if h.key, h.unsure = append(h.key, w), h.unsure || e.Unsure; !h.unsure && inDoubt(w) && h.sent[w] == 0 {
			h.wantWhole(h.key)
		}
		if p.sent([]string{"order"}, func(string) <-chan struct{} { return nil }, w.Offset+1, w.Record); h.sent[w] != 0 {
			continue
		}
		if h.sent[w] = h.mapping; inDoubt(w) {
			continue
		}
		h.sure++
		for _, earlier := range w.past {
			if w.Timestamp.Sub(earlier.Timestamp) < keyLife && (h.sent[earlier] != h.mapping || earlier.Offset >= w.Offset) {
				h.t.Fatalf("record %d is sure, but does not follow the earlier record %d: %s", w.Offset, earlier.Offset, h.stored)
			}
		}
	}
	p.Heal(h.log.next, h.clock, keyLife)
	if h.stored = p.progress().String(); len(p.Landmarks) > maxLandmarks {
		h.t.Fatalf("the landmarks pile up: %s", h.stored)
	}
}

func (h *history) wantWhole(key []*written) {
	for i, w := range key[1:] {
		if h.sent[key[i]] != h.mapping || h.turn[key[i]] > h.turn[w] || len(w.past) == 0 || w.past[len(w.past)-1] != key[i] {
			h.t.Fatalf("a key counts as whole, but its record %d does not follow %d: %s", w.Offset, key[i].Offset, h.stored)
		}
	}
}

// mishap has the connector look after a log has gone back. A later deletion could otherwise remove the evidence.
func (h *history) mishap() {
	l := &h.log
	between := l.first + h.random.Int64N(l.next-l.first+1)
	switch h.random.IntN(8) {
	case 0:
		l.records, l.first = slices.DeleteFunc(l.records, func(w *written) bool { return w.Offset < between }), between
	case 1:
		l.records = slices.DeleteFunc(l.records, func(*written) bool { return h.random.IntN(3) == 0 })
	case 2:
		h.shape.Topic += "'"
		fallthrough
	case 3: // made anew, with no id
		between, l.first = 0, 0
		fallthrough
	case 4:
		h.truncate(between)
		for range h.random.IntN(20) {
			h.write()
		}
		h.read(0)
	case 5:
		h.mapping++
		h.restart(nil)
	case 6:
		h.restart(new(h.random.Int64N(l.next + 3)))
	case 7: // another cluster
		h.sent, h.stored, h.key, h.gates = map[*written]uint64{}, "", nil, map[string]bool{}
		l.past = nil
		for _, w := range l.records {
			if w.past = slices.Clip(l.past); !w.aborted {
				l.past = append(l.past, w)
			}
		}
		h.restart(nil)
	}
}

func TestOnlyARecordWhosePastTheClusterHasIsSure(t *testing.T) {
	sureAfterBreaks := 0
	for seed := range uint64(3000) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHistory(t, seed)
			calm := seed%10 == 0
			h.restart(nil)
			for range 150 {
				before, broken := h.sure, h.breaks > 0
				h.clock = h.clock.Add(time.Second)
				switch n := h.random.IntN(40); {
				case n == 0 && !calm:
					h.mishap()
				case n < 3:
					h.clock = h.clock.Add(time.Duration(h.random.Int64N(int64(2 * keyLife))))
				case n < 5:
					h.log.epoch += h.random.Int32N(2)
					h.restart(nil)
				case n < 6:
					before := h.stored
					h.read(h.random.IntN(6))
					if h.stored = before; !calm {
						h.truncate(h.log.first + h.random.Int64N(h.log.next-h.log.first+1))
					}
					h.revive(nil)
				case n < 15:
					h.read(h.random.IntN(6))
				default:
					h.write()
				}
				if broken {
					sureAfterBreaks += h.sure - before
				}
			}
			h.read(-1)
			if skipped := slices.ContainsFunc(h.log.past, func(w *written) bool { return h.sent[w] == 0 }); skipped && h.breaks == 0 {
				t.Error("a record was skipped with no break")
			}
			if calm && (h.breaks > 0 || h.sure != len(h.log.past)) {
				t.Errorf("with no mishap there were %d breaks, and %d of %d records were sure", h.breaks, h.sure, len(h.log.past))
			}
		})
	}
	if sureAfterBreaks == 0 {
		t.Error("no doubt has ever ended")
	}
}

func TestOnlyARecordThatWasSeenToComeGetsTheConnectorsClock(t *testing.T) {
	now := time.Unix(1e9, 0)
	before, wrong := now.Add(-endInterval), now.Add(-time.Hour)
	for _, c := range []struct {
		seen      []sighting
		want      time.Time
		witnessed bool
	}{
		{nil, wrong, false},
		{[]sighting{{6, before}}, wrong, false},
		{[]sighting{{5, now.Add(-time.Minute)}, {6, now}}, wrong, false},
		{[]sighting{{5, before}, {6, now}}, before, true},
	} {
		if at, witnessed := writtenAt(&kgo.Record{Offset: 5, Timestamp: wrong}, c.seen, now); !at.Equal(c.want) || witnessed != c.witnessed {
			t.Errorf("%v gave %v, %v", c.seen, at, witnessed)
		}
	}
}

func TestForgottenCursorsAreABreak(t *testing.T) {
	for seed := range uint64(100) {
		h := newHistory(t, seed)
		h.restart(nil)
		for range 10 {
			h.write()
			h.read(-1)
			h.mishap()
			h.stored = cluster.Forgotten
			h.restart(nil)
		}
	}
}

func TestALossIsFoundAfterAKillBetweenTwoCommits(t *testing.T) {
	h := newHistory(t, 1)
	h.restart(nil)
	unread := h.stored
	for len(h.sent) == 0 {
		h.write()
		h.read(1)
	}
	h.stored = unread
	h.truncate(0)
	if h.revive(nil); h.breaks == 0 {
		t.Error("the log has lost a record that was sent, with no break")
	}
}

func TestALossIsFoundBeforeAKilledReadersSuccessorHasCaughtUp(t *testing.T) {
	h := newHistory(t, 1)
	h.restart(nil)
	unread := h.stored
	for len(h.sent) == 0 {
		h.write()
		h.read(1)
	}
	h.stored = unread
	if h.revive(nil); h.breaks > 0 {
		t.Fatal("a kill alone is a break")
	}
	h.truncate(0)
	if h.restart(nil); h.breaks == 0 {
		t.Error("the log has lost a record that was sent, with no break")
	}
}

func TestARecordThatAFormerLeaderGaveIsNotSentUnderANewEpoch(t *testing.T) {
	h := newHistory(t, 1)
	h.restart(nil)
	h.write()
	fetched := h.log.records[0].Record
	h.truncate(0)
	if h.spell.noteEpoch(h.log.epoch); !errors.Is(h.spell.confirm(t.Context(), fetched), errChanged) {
		t.Error("it may be sent, and a kill would then hide its loss")
	}
}
