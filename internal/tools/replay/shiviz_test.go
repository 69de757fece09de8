package replay

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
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
		sink := &Sink{Entity: "e", Note: t.Errorf, Event: func(e *event.Event) error {
			if keys[e.Key] == nil {
				keys[e.Key] = map[event.ID]event.Event{}
			}
			keys[e.Key][e.ID] = *e
			return nil
		}}
		if err := (ShiViz{Key: `key\d`, Types: []string{`$1=^(\d+)`}}).Read(strings.NewReader(log), sink); err != nil || len(keys) != 4 {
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

func TestUsualLayoutsAreCutAsTheirPatternsWould(t *testing.T) {
	lines := []string{`a {"a":1}`, `a {"a":1}`, "text", "text", "", `a {}`, `a {"a":1} `, `x a {}`, ` a {}`, `a {`, `a {} b`, "a\t{}", "é {é}"}
	random := rand.New(rand.NewPCG(1, 1))
	for _, layout := range []string{clockFirst, textFirst} {
		pattern := regexp.MustCompile(multiLine + layout)
		for range 30_000 {
			log := make([]string, random.IntN(8))
			for i := range log {
				log[i] = lines[random.IntN(1+random.IntN(len(lines)))]
			}
			text := strings.Join(log, "\n")
			if got, want := findEvents(pattern, text), pattern.FindAllStringSubmatchIndex(text, -1); !slices.EqualFunc(got, want, slices.Equal) {
				t.Fatalf("%s on %q: got %v, want %v", layout, text, got, want)
			}
		}
	}
}
