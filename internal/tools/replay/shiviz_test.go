package replay

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

func TestOrderRunsThroughEventsOfOtherKeys(t *testing.T) {
	const log = "got p1\r\nc {\"a\":1,\"b\":1,\"c\":1}\r\nrelay\r\nb {\"a\":1, \"b\":1}\r\nsent p1 p2\r\na {\"a\":1}\r\n"
	const want = `p1 is-got {c 1}[{a 1}] {"event":"got p1","host":"c"}
p1 other {a 1}[] {"event":"sent p1 p2","host":"a"}
p2 other {a 1}[] {"event":"sent p1 p2","host":"a"}
1 of 3 events have no key; they were left out, and the order through them was kept`
	if got, err := read(ShiViz{Key: `p\d`, Types: []string{"is-$1=^(got)"}}, log, ""); err != nil || got != want {
		t.Errorf("got %v\n%s", err, got)
	}
}

// randomRun has hosts that receive each other's clocks. Some of its events are not logged.
func randomRun(random *rand.Rand) (events []stamped, log string) {
	clocks := map[string]map[string]uint64{}
	var lines []string
	for n := range 120 {
		host := fmt.Sprint("h", random.IntN(5))
		clock := map[string]uint64{}
		maps.Copy(clock, clocks[host])
		if n > 0 && random.IntN(2) == 0 {
			for h, count := range events[n-1-random.IntN(min(n, 10))].clock {
				clock[h] = max(clock[h], count)
			}
		}
		clock[host]++
		clocks[host], events = clock, append(events, stamped{host: host, clock: clock, count: clock[host]})
		if text, _ := json.Marshal(clock); random.IntN(10) > 0 {
			lines = append(lines, fmt.Sprintf("%s %s\n%d key%d\n", host, text, n, random.IntN(4)))
		}
	}
	random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	return events, strings.Join(lines, "")
}

func TestEachKeyGetsExactlyTheOrderOfTheClocks(t *testing.T) {
	for seed := range uint64(50) {
		run, log := randomRun(rand.New(rand.NewPCG(seed, 0)))
		keys := map[string]map[event.ID]event.Event{}
		sink := &Sink{Entity: "e", Note: t.Logf, Event: func(e *event.Event) error {
			if keys[e.Key] == nil {
				keys[e.Key] = map[event.ID]event.Event{}
			}
			keys[e.Key][e.ID] = *e
			return nil
		}}
		if err := (ShiViz{Key: `key\d`, Types: []string{`$1=^(\d+)`}, Partial: true}).Read(Text{Reader: strings.NewReader(log)}, sink); err != nil || len(keys) != 4 {
			t.Fatalf("seed %d: %d keys, %v", seed, len(keys), err)
		}
		original := func(e event.Event) *stamped {
			n, _ := strconv.Atoi(e.Type)
			return &run[n]
		}
		for _, events := range keys {
			for _, b := range events {
				past := map[event.ID]bool{}
				addPast(events, b.ID, past)
				for id := range past {
					if events[id].Seq == 0 {
						t.Fatalf("seed %d: %v is missing", seed, id)
					}
				}
				for _, a := range events {
					if want := original(b).clock[a.Source] >= original(a).count; past[a.ID] != want {
						t.Fatalf("seed %d: event %s before %s should be %v", seed, a.Type, b.Type, want)
					}
				}
			}
		}
	}
}

func addPast(events map[event.ID]event.Event, id event.ID, past map[event.ID]bool) {
	if id.Seq == 0 || past[id] {
		return
	}
	past[id] = true
	addPast(events, event.ID{Source: id.Source, Seq: id.Seq - 1}, past)
	for _, before := range events[id].After {
		addPast(events, before, past)
	}
}

func TestEveryTextStaysWithItsClock(t *testing.T) {
	const a1, a2, b1 = `a {"a":1}` + "\n", `a {"a":2}` + "\n", `b {"a":2,"b":1}` + "\n"
	for name, c := range map[string]struct {
		format    ShiViz
		log, want string
	}{
		"clocks above":       {log: a1 + "x\n" + a2 + "y\n", want: "x@a y@a"},
		"clocks below":       {log: "x\n" + a1 + "\n\ny\n" + a2, want: "x@a y@a"},
		"an empty text":      {log: a1 + "\n" + a2 + "y\n" + b1 + "z\n", want: "other@a y@a z@b"},
		"JSON in a text":     {log: "x\n" + a1 + "paid {\"n\":5}\n" + a2, want: `x@a paid {"n":5}@a`},
		"a space in a host":  {log: "x\nbank 1 {\"bank 1\":1}\n", want: "x@bank 1"},
		"merged by GoVector": {log: `(?<host>\S*) (?<clock>{.*})\n(?<event>.*)` + "\n\n" + a1 + "x\n" + a2 + "\n", want: "x@a other@a"},
		"runs in the header": {log: `(?<host>\S*) (?<clock>{.*})\n(?<event>.*)` + "\n^=== (?<trace>.*) ===$\n=== 1 ===\n" + a1 + "x\n=== 2 ===\n" + a1 + "y\n", want: "x@a y@a"},
		"told above":         {ShiViz{Pattern: clockFirst}, a1 + "y\n" + a2 + "\n", "y@a other@a"},
		"told below":         {ShiViz{Pattern: textFirst}, "\n" + a1 + "y\n" + a2, "other@a y@a"},
		"partial":            {ShiViz{Partial: true}, b1 + "z\n", "z@b"},
	} {
		events, _, err := readEvents(c.format, c.log, "")
		var got []string
		for _, e := range events {
			got = append(got, e.Type+"@"+e.Source)
		}
		if err != nil || strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
	for _, c := range []struct {
		format    ShiViz
		log, want string
	}{
		{ShiViz{}, "\n" + a1 + "y\n" + a2, "nothing shows whether a clock belongs"},
		{ShiViz{}, a1 + "x\nmore\n" + a2 + "y\n", "line 3 is not one of a pair"},
		{ShiViz{}, "=== 1 ===\n" + a1 + "x\n=== 2 ===\n" + a1 + "y\n", "--runs"},
		{ShiViz{}, b1 + "z\n", `after 2 events of host "a", and the log has only 0`},
		{ShiViz{}, a1 + "x\n" + b1 + "z\n", `after 2 events of host "a", and the log has only 1`},
		{ShiViz{}, "x\n" + a1 + "y" + a2 + "z\n" + b1, "line 3 is not one of a pair"},
		{ShiViz{}, a2 + "y\n", "--partial"},
		{ShiViz{Pattern: clockFirst}, a1 + "x\nWARN " + a2 + "y\n", "line 3 has the clock of an event that the pattern skips"},
	} {
		if _, err := read(c.format, c.log, ""); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.log, err, c.want)
		}
	}
}

func TestPatternGivesTheTime(t *testing.T) {
	format := ShiViz{Pattern: `^(?<date>.*) (?<host>\w+) (?<clock>\{.*\}) (?<event>.*)`}
	events, _, err := readEvents(format, "02/01/2026 10:00 a {\"a\":1} x\n13/01/2026 10:00 a {\"a\":2} y\n", "")
	if err != nil || string(events[0].Time) != `"2026-01-02T10:00:00Z"` {
		t.Errorf("got %v, %v", events, err)
	}
}
