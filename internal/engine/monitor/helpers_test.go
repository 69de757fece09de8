package monitor

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

const timeout = 30 * time.Second

// document makes a rules file from rules written as "field: value; field: value". They are named r0, r1 and so on.
func document(specs ...string) []byte {
	text := "entity: thing\nends: [end]\nrules:\n"
	for i, spec := range specs {
		text += fmt.Sprintf("  - name: r%d\n    %s\n", i, strings.ReplaceAll(spec, "; ", "\n    "))
	}
	return []byte(text)
}

func compile(tb testing.TB, specs ...string) *rules.Entity {
	tb.Helper()
	set, err := rules.Parse(document(specs...))
	if err != nil {
		tb.Fatalf("%s\n%v", document(specs...), err)
	}
	return set.Entity("thing")
}

func load(tb testing.TB, r *rules.Entity, state []byte) *Monitor {
	tb.Helper()
	m := new(Monitor)
	if err := m.Load(r, "k", state); err != nil {
		tb.Fatal(err)
	}
	return m
}

func newEvent(source string, seq int, typ, attrs string, after ...event.ID) event.Event {
	return sealed(event.Event{Type: typ, ID: event.ID{Source: source, Seq: uint64(seq)}, Attrs: []byte(attrs), After: after})
}

func sealed(e event.Event) event.Event {
	e.Entity, e.Key = "thing", "k"
	if err := e.Seal(); err != nil {
		panic(err)
	}
	return e
}

// script reads events written as `source:seq type [predecessor:seq...] [resumes] [{attrs}]`, with "; " between them.
// The type "dropped" makes a notice.
func script(text string) (events []event.Event) {
	id := func(s string) event.ID {
		source, digits, _ := strings.Cut(s, ":")
		seq, _ := strconv.ParseUint(digits, 10, 64)
		return event.ID{Source: source, Seq: seq}
	}
	for line := range strings.SplitSeq(text, "; ") {
		words := strings.Fields(line)
		e := event.Event{ID: id(words[0]), Type: words[1], Dropped: words[1] == "dropped"}
		for _, word := range words[2:] {
			switch {
			case word == "resumes":
				e.Resumes = true
			case word[0] == '{':
				e.Attrs = []byte(word)
			default:
				e.After = append(e.After, id(word))
			}
		}
		events = append(events, sealed(e))
	}
	return events
}

func foldAll(m *Monitor, events []event.Event) {
	for i := range events {
		m.Fold(&events[i], 0, timeout)
	}
}

// outcomes gives each verdict, without its message, a line. The lines are sorted.
func outcomes(verdicts []verdict.Verdict) (lines []string) {
	for _, v := range verdicts {
		line := v.Rule
		if v.Trigger.Seq > 0 {
			line += " " + wording.Name(v.Trigger)
		}
		if v.Outcome == verdict.Inconclusive {
			lines = append(lines, line+" "+v.Reason.String())
		} else {
			lines = append(lines, line+" "+v.Outcome.String())
		}
	}
	slices.Sort(lines)
	return lines
}

func wantVerdicts(tb testing.TB, m *Monitor, want ...string) {
	tb.Helper()
	if got := outcomes(m.Verdicts()); !slices.Equal(got, want) {
		tb.Fatalf("verdicts: got %q, want %q", got, want)
	}
}

func stateOf(m *Monitor) []byte {
	state, _ := m.State()
	return bytes.Clone(state)
}

// parcelRules are the rules of the manual's example.
var parcelRules = []string{
	`when: released; require: cleared -> paid`,
	`when: released[attrs.route == "import"]; require: cleared as c -> paid as p; where: p.amount >= c.duty`,
	`when: released; require: cleared -> not revoked`,
	`when: (released | loaded); forbid: seized -> not freed`,
	`never: end, end`,
	`never: rerouted || loaded`,
	`when: held; expect: released; within: 10m`,
}

// parcel is a life of 12 events from 10 sources, with one fork and join.
func parcel() []event.Event {
	return script(`shop-17:1 created {"note":"s3cret"}; depot-4:1 scanned shop-17:1; depot-4:2 scanned; ` +
		`customs-2:1 cleared depot-4:2 {"duty":12,"officer":"s3cret"}; notify-8:1 notified depot-4:2; ` +
		`pay-3:1 paid customs-2:1 {"amount":12.5,"card":"s3cret"}; gate-6:1 released pay-3:1 notify-8:1 {"route":"import"}; ` +
		`depot-91:1 scanned gate-6:1; depot-91:2 scanned; van-120:1 loaded depot-91:2; hub-33:1 scanned van-120:1; ` +
		`courier-7:1 end hub-33:1`)
}
