package kestrel

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

func workload(tb testing.TB, change func(*Config)) *Workload {
	tb.Helper()
	c := Default()
	change(&c)
	w, err := New(c)
	if err != nil {
		tb.Fatal(err)
	}
	return w
}

func compiled(t *testing.T) *oracle.Rules {
	t.Helper()
	rules, err := oracle.Compile([]byte(Rules))
	if err != nil {
		t.Fatal(err)
	}
	return rules
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > want*tolerance {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestLoadMatchesConfig(t *testing.T) {
	w := workload(t, func(c *Config) { c.Rate, c.Live = 20000, 10000 })
	const end = 10 * time.Second
	var events, size, live, liveAtZero float64
	var e event.Event
	var line []byte
	var parser event.Parser
	last := w.Start()
	for s := w.NewSchedule(Plan{Slice: Whole, LastBirth: end, End: end}); s.Peek() != Forever; {
		item := s.Next()
		if item.At < last {
			t.Fatalf("time went back from %v to %v", last, item.At)
		}
		last = item.At
		w.Event(item.Parcel, item.Step, &e)
		live += float64(btoi(e.Type == "created") - btoi(e.Type == "delivered"))
		if item.At < 0 {
			liveAtZero = live
			continue
		}
		line = event.AppendJSON(line[:0], &e)
		parser.Reset()
		if err := parser.Parse(line, new(event.Event)); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		events, size = events+1, size+float64(len(line))
	}
	near(t, "the rate", events/end.Seconds(), w.Rate, 0.03)
	near(t, "the event size", size/events, 600, 0.02)
	near(t, "live parcels at the start", liveAtZero, 10000, 0.02)
	near(t, "live parcels at the end", live, 10000, 0.02)
}

func TestOracleFindsExactlyThePlantedFlaws(t *testing.T) {
	for _, processes := range []int{7, 1000} {
		w := workload(t, func(c *Config) {
			c.Processes, c.Lifetime, c.Violations = processes, 20*time.Second, 0.05
			c.Burst = Burst{At: -17 * time.Second, For: time.Second, Factor: 10, Parcels: 2000}
		})
		builder, judge := w.NewBuilder(), w.NewJudge(compiled(t))
		flaws, good, falseAlarms := map[Flaw]int{}, 0.0, 0.0
		var p Parcel
		for n := range int64(20000) {
			builder.Build(n, &p)
			truths, err := judge.Verdicts(&p, Forever)
			if err != nil {
				t.Fatal(err)
			}
			var got, want []string
			for _, v := range truths {
				if v.Outcome != verdict.Satisfied {
					got = append(got, v.Rule)
				}
			}
			if breaksOrder(p.Flaw) {
				want = append(want, ReleaseOrder)
			} else {
				good, falseAlarms = good+1, falseAlarms+float64(btoi(!w.LooksInOrder(&p)))
			}
			if p.Flaw == Underpaid || breaksOrder(p.Flaw) && p.imported {
				want = append(want, DutyCovered)
			}
			if p.Flaw == Raced {
				want = append(want, NoRerouteRace)
			}
			flaws[p.Flaw]++
			if !slices.Equal(got, want) {
				t.Fatalf("parcel %d with flaw %d breaks %v, want %v", n, p.Flaw, got, want)
			}
		}
		if len(flaws) != int(Raced)+1 {
			t.Errorf("some flaws were never planted: %v", flaws)
		}
		near(t, "the share of false alarms", falseAlarms/good, 0.01, 0.25)
	}
}

func TestDecidableIsWhenTheOracleFirstDecides(t *testing.T) {
	w := workload(t, func(c *Config) { c.Rate, c.Live, c.Late, c.Violations = 10000, 100, 0.3, 0.3 })
	rules := compiled(t)
	builder, judge := w.NewBuilder(), w.NewJudge(rules)
	var p Parcel
	for n := range int64(1000) {
		builder.Build(n, &p)
		decided := func(instance verdict.Instance, by time.Duration) bool {
			var events []event.Event
			for i := range p.Steps {
				if w.Due(&p.Steps[i]) <= by {
					events = append(events, event.Event{})
					w.Event(&p, i, &events[len(events)-1])
				}
			}
			verdicts, _ := rules.Evaluate(events)
			return slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool {
				return v.Instance == instance && v.Outcome != verdict.Inconclusive
			})
		}
		truths, _ := judge.Verdicts(&p, Forever)
		for _, v := range truths {
			if !decided(v.Instance, v.Decidable) || decided(v.Instance, v.Decidable-1) {
				t.Fatalf("parcel %d: %v is not first decided at %v", n, v.Instance, v.Decidable)
			}
		}
	}
}

func TestSlicesMakeUpTheWhole(t *testing.T) {
	w := workload(t, func(c *Config) { c.Rate, c.Live, c.Shared = 2000, 100, Shared{Writers: 50, Rate: 20000} })
	lines := func(parts ...Slice) [][]byte {
		var all [][]byte
		var e event.Event
		for _, part := range parts {
			for s := w.NewSchedule(Plan{Slice: part, LastBirth: Forever, End: time.Second}); s.Peek() != Forever; {
				item := s.Next()
				if n, ok := w.Number(item.Parcel.Key); !ok || n != item.Parcel.Number || !w.Has(part, n) {
					t.Fatalf("key %s does not belong to %v", item.Parcel.Key, part)
				}
				w.Event(item.Parcel, item.Step, &e)
				all = append(all, event.AppendJSON(nil, &e))
			}
		}
		slices.SortFunc(all, bytes.Compare)
		return all
	}
	odd := Whole.Split(1, 2)
	whole, parts := lines(Whole), lines(Whole.Split(0, 2), odd.Split(0, 2), odd.Split(1, 2))
	if len(whole) < 22000 || !slices.EqualFunc(whole, parts, bytes.Equal) {
		t.Errorf("the whole has %d events and the slices %d, or they differ", len(whole), len(parts))
	}
}

func TestBurstDrawsParcelsToOneMachine(t *testing.T) {
	burst := Burst{At: time.Second, For: 10 * time.Second, Factor: 10, Parcels: 2000}
	w := workload(t, func(c *Config) { c.Rate, c.Live, c.Burst = 3300, 8000, burst })
	drawn, scans := map[int64]bool{}, 0.0
	for s := w.NewSchedule(Plan{Slice: Whole, LastBirth: Forever, End: 15 * time.Second}); s.Peek() != Forever; {
		if item := s.Next(); item.Parcel.Steps[item.Step].Process >= w.firstHub {
			if item.At < burst.At || item.At > burst.At+burst.For {
				t.Fatalf("a hub scan at %v", item.At)
			}
			drawn[item.Parcel.Number], scans = true, scans+1
		}
	}
	near(t, "parcels drawn", float64(len(drawn)), 2000, 0.05)
	near(t, "hub scans", scans, 9*3300/5*10, 0.05)
}

func TestSkewSetsTheBusiestMachinesShare(t *testing.T) {
	for skew, want := range map[float64]float64{0: 0.015, Default().Skew: 0.045} {
		w := workload(t, func(c *Config) { c.Machines, c.Skew, c.BusyKeys = 100, skew, 0 })
		events, all := make([]float64, w.Machines), 0.0
		for a := range w.Arrivals(5000) {
			events[a.Machine]++
			all++
		}
		near(t, "the busiest machine's share", slices.Max(events)/all, want, 0.2)
	}
}

func TestBadConfigIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"rate":      func(c *Config) { c.Rate = math.NaN() },
		"processes": func(c *Config) { c.Processes = 3 },
		"prefix":    func(c *Config) { c.Prefix = `a"b` },
		"burst":     func(c *Config) { c.Burst.For = time.Second },
	} {
		c := Default()
		change(&c)
		if _, err := New(c); err == nil {
			t.Errorf("a bad %s was taken", name)
		}
	}
}

func BenchmarkEvent(b *testing.B) {
	w := workload(b, func(*Config) {})
	s := w.NewSchedule(Plan{Slice: Whole, LastBirth: Forever, End: Forever})
	for s.Peek() < 0 {
		s.Next()
	}
	var e event.Event
	for b.Loop() {
		s.Peek()
		item := s.Next()
		w.Event(item.Parcel, item.Step, &e)
	}
}

// breaksOrder reports whether the flaw violates release-order.
func breaksOrder(f Flaw) bool { return f == Missing || f == Reversed || f == Concurrent }
