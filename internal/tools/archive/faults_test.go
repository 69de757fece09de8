package archive

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/durable"
	"rove.example/rove/internal/verify/short"
)

var seeds = flag.Uint64("seeds", 24, "how many random runs to make")

// sent is an event that some node took in, between two times.
type sent struct {
	event.Event
	from, to time.Time
}

// trial sends orders to random nodes, while faults happen.
type trial struct {
	*archiving
	*rand.Rand
	sent    []sent
	unsent  [][]event.Event
	orders  int
	mayLose bool
}

// up returns a node that takes events.
func (t *trial) up() *machine {
	for {
		if m := t.nodes[t.IntN(len(t.nodes))]; m.log != nil {
			return m
		}
	}
}

func (t *trial) send(count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; count > 0; count-- {
		if len(t.unsent) < 5 {
			t.orders++
			all, right := order(t.orders, t.IntN(4) > 0, t.IntN(3))
			t.unsent, t.verdicts = append(t.unsent, all), append(t.verdicts, right)
		}
		t.sendNext(t.IntN(len(t.unsent)))
	}
}

func (t *trial) sendNext(i int) {
	e, from := t.unsent[i][:1], time.Now()
	for range 1 + t.IntN(8)/7 {
		t.up().log.Append(stored(e))
	}
	t.sent = append(t.sent, sent{e[0], from, time.Now()})
	if t.unsent[i] = t.unsent[i][1:]; e[0].Type == "shipped" {
		t.up().log.Append(stored(t.unsent[i])) // any answer
		t.unsent = slices.Delete(t.unsent, i, i+1)
	}
}

// damage cuts or removes the last file of some, or changes one of its bytes.
func (t *trial) damage(paths []string, ways int) {
	if len(paths) == 0 {
		return
	}
	path := paths[len(paths)-1]
	text, err := os.ReadFile(path)
	must(t.T, err)
	switch way := t.IntN(ways); {
	case way == 0 || len(text) == 0:
		must(t.T, os.Remove(path))
	case way == 1:
		must(t.T, os.Truncate(path, int64(t.IntN(len(text)))))
	default:
		text[t.IntN(min(len(text), 300))]++
		must(t.T, os.WriteFile(path, text, 0o600))
	}
}

func (t *trial) harmlessFault() {
	switch m := t.up(); t.IntN(7) {
	case 0:
		t.kill()
		t.send(20)
		t.start()
	case 1: // a power cut leaves anything after the last commit
		t.kill()
		if last, _ := lastHour(t.Dir, t.Part); last != nil && (last.Files[events] == nil || last.Files[events].fits(last.path(events))) {
			must(t.T, durable.Write(last.path(events), os.O_APPEND, []byte("\x1f\x8b\x00\x00torn")))
		}
		t.start()
	case 2: // no summary can be written, as on a full disk
		if last, _ := lastHour(t.Dir, t.Part); last != nil {
			t.await("the disk is full", func() bool { return os.Mkdir(last.stem+".json.next", 0o700) == nil })
			t.send(20)
			time.Sleep(3 * t.every)
			must(t.T, os.Remove(last.stem+".json.next"))
		}
	case 3:
		t.locked(func() { t.world.stop(m); t.world.start(m) })
	case 4:
		t.locked(func() { m.cutOff = true })
		t.send(20)
		time.Sleep(2 * t.every)
		t.locked(func() { m.cutOff = false })
	case 5, 6:
		t.locked(func() { t.add() })
		t.leave(m)
		now := time.Now()
		t.await("a commit has that", func() bool {
			last, _ := lastHour(t.Dir, t.Part)
			return last != nil && last.Resume.RosterAt.After(now)
		})
		t.locked(func() {
			if m.forgotten = t.IntN(2) == 0; !m.forgotten { // it comes back with a new disk
				m.dir, m.Displaced = filepath.Join(t.TempDir(), "trace"), m.Incarnation
				t.world.start(m)
			}
		})
		t.await("a commit has that too", func() bool {
			last, _ := lastHour(t.Dir, t.Part)
			return last.Resume.Nodes[m.ID] == nil || last.Resume.Nodes[m.ID].Ended == 0
		})
	}
}

func (t *trial) lossyFault() {
	t.kill()
	defer t.start()
	var m *machine
	t.locked(func() {
		if m = t.up(); t.IntN(3) == 0 { // no archiver has seen this one
			m = t.add()
		}
	})
	t.send(20)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.world.stop(m)
	segments, _ := filepath.Glob(filepath.Join(m.dir, "*.events"))
	switch t.IntN(7) {
	case 0: // a crash
		must(t.T, os.Remove(filepath.Join(m.dir, "number")))
		t.damage(segments, 3)
	case 1: // expiry, or a bad disk
		t.damage(segments, 3)
	case 2:
		m.dir, m.Displaced = filepath.Join(t.TempDir(), "trace"), m.Incarnation
	case 3, 5, 6:
		m.forgotten, t.patience = t.IntN(2) == 0, 5*t.every
		t.add()
		return
	case 4:
		t.damage(t.files("*.events.jsonl.gz"), 2)
	}
	t.world.start(m)
}

// check is the oracle: each event is in the files once with its true past, or arrived in a gap, and no verdict is wrong.
func (t *trial) check(files *Archive) {
	b := &Backtest{sortLimit: 256}
	got, err := backtest(t.T, files, b)
	must(t.T, err)
	gaps := append([]Gap{{To: b.WholeSince}}, b.Gaps...)
	if !t.mayLose && (len(b.Gaps) > 0 || !b.WholeSince.IsZero()) {
		t.Errorf("nothing was lost, and there are gaps: %v", gaps)
	}
	lines, ids := files.lines(t.T)
	times := map[string]int{}
	for _, e := range lines {
		if times[string(nameOf(nil, &e.Event))]++; e.HasReferences() && !t.mayLose {
			t.Errorf("%s has references", appendLine(nil, &e))
		}
	}
	for _, e := range t.sent {
		inGap := slices.ContainsFunc(gaps, func(g Gap) bool { return !g.From.After(e.to) && !g.To.Before(e.from) })
		if n := times[string(nameOf(nil, &e.Event))]; n > 1 || n == 0 && !inGap {
			t.Errorf("%s of %v is there %d times; gaps: %v", event.AppendJSON(nil, &e.Event), e.from, n, gaps)
		}
	}
	if slices.Sort(ids); len(ids) != len(t.verdicts) || len(slices.Compact(ids)) != len(t.verdicts) {
		t.Errorf("%d verdicts are archived, want %d", len(ids), len(t.verdicts))
	}
	for _, right := range t.verdicts {
		v, found := got[right.ID()]
		if (!found || v.Outcome != right.Outcome) && (!t.mayLose || found && v.Reason != verdict.Dropped) {
			t.Errorf("got %v, want %v", v, right)
		}
	}
}

func TestEachEventIsThereOnceOrLiesInAGap(t *testing.T) {
	for seed := range short.Or(6, *seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			for range 3 {
				w.add()
			}
			run := &trial{archiving: w.archive(10 * time.Millisecond), Rand: rand.New(rand.NewPCG(seed, 0)), mayLose: seed%2 == 1}
			run.start()
			run.catchUp()
			for i := range 12 {
				run.send(run.IntN(100))
				if time.Sleep(time.Duration(run.IntN(20)) * time.Millisecond); run.mayLose && i%5 == 4 {
					run.lossyFault()
				} else {
					run.harmlessFault()
				}
			}
			w.locked(func() {
				for len(run.unsent) > 0 {
					run.sendNext(0)
				}
			})
			run.check(run.catchUp())
		})
	}
}

func TestAThousandNodesComeAndGo(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	w := newWorld(t)
	for range 1000 {
		w.add()
	}
	run := &trial{archiving: w.archive(50 * time.Millisecond), Rand: rand.New(rand.NewPCG(1, 0))}
	run.start()
	for range 3 {
		run.send(3000)
		leaving := w.nodes[len(w.nodes)-100:]
		w.locked(func() {
			for _, m := range leaving {
				m.stopping = true
				w.add()
			}
		})
		for _, m := range leaving {
			w.leave(m)
		}
	}
	w.locked(func() {
		for len(run.unsent) > 0 {
			run.sendNext(0)
		}
	})
	run.check(run.catchUp())
}

func TestASecondArchiverOrAnotherShareIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.add()
	a := w.archive(10 * time.Millisecond)
	a.start()
	a.catchUp()
	refused := func(want string, change func(*Config)) {
		config := a.Config
		if change(&config); !strings.Contains(fmt.Sprint(Run(t.Context(), config)), want) {
			t.Errorf("no error with %q", want)
		}
	}
	refused("another archiver", func(*Config) {})
	a.stop()
	refused(`was begun with --entity ""`, func(c *Config) { c.Entity = "order" })
	a.locked(func() { w.family++ })
	refused("another cluster", func(*Config) {})
	refused("has the files of part 1/1", func(c *Config) { c.Part.Of = 2 })
}
