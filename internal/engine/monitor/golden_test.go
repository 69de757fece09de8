package monitor_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/golden"
)

// pinnedRules and pinnedHistory must not change, or the pinned lines would.
var pinnedRules = []string{
	`when: c, require: a -> b`,
	`when: c, require: "a -> not b"`,
	`when: c as t, require: "a as x || b as y", where: "x.n * 0.1 + y.n / 3 > t.n - 2"`,
	`when: c as t, require: a as x, where: "x.text < t.text && x.text.matches('^[éb]')"`,
	`when: c as t, require: a, where: "timestamp(int(t.at)).getHours('Europe/Paris') < 12"`,
	`when: c, forbid: "a[attrs.n == 0]"`,
	`never: "a[attrs.n == 1] || b[attrs.n == 1]"`,
	`when: a, expect: b, within: 1h`,
	`when: c, assert: 'sum("a", attrs.n) >= count("b") + distinct("a", attrs.n)'`,
	`when: c, assert: 'count("a") < 2', window: {last: 5h, by: attrs.at}`,
	`when: c, assert: 'max("a", attrs.n) < 4', since: b`,
	`when: a as t, expect: b as r, where: t.n == r.n, order: any, within: 1h`,
	`when: a as t, until: 'count("b") >= t.n', within: 1h`,
	`when: c, given: b, require: a`,
}

// pinnedHistory has three sources that follow each other now and then, and some events that overtake their predecessors.
func pinnedHistory(seed uint64, length int) []event.Event {
	random := rand.NewPCG(seed, 1)
	below := func(n uint64) uint64 { return random.Uint64() % n }
	latest := []event.ID{{Source: "x"}, {Source: "y"}, {Source: "z"}}
	var events []event.Event
	for i := range length {
		own, other := below(3), below(3)
		latest[own].Seq++
		e := event.Event{Entity: "job", Key: "k", Type: string("abc"[below(3)]), ID: latest[own]}
		e.Attrs = fmt.Appendf(nil, `{"n":%d,"at":%d,"text":%q}`, below(5), 1774735200+3600*i, []string{"a", "b", "é"}[below(3)])
		if other != own && latest[other].Seq > 0 {
			e.After = []event.ID{latest[other]}
		}
		if events = append(events, e); i > 0 && below(8) == 0 {
			events[i], events[i-1] = events[i-1], events[i]
		}
	}
	return events
}

// A monitor hops between nodes of two releases, so both must make the same states and verdicts of the same events.
func TestGoldenStatesAndVerdicts(t *testing.T) {
	t.Parallel()
	judged := func(rule string, keys, length int) golden.Line {
		return func(string) string {
			set, err := rules.Parse(fmt.Appendf(nil, "entity: job\nrules:\n  - {name: rule, %s}\n", rule))
			if err != nil {
				t.Fatal(err)
			}
			states, verdicts, outcomes := sha256.New(), sha256.New(), map[verdict.Outcome]int{}
			for seed := range keys {
				var m monitor.Monitor
				if err := m.Load(set.Entity("job"), "k", nil); err != nil {
					t.Fatal(err)
				}
				for i, e := range pinnedHistory(uint64(seed), length) {
					m.Fold(&e, time.Duration(i)*time.Millisecond, time.Minute)
					for _, v := range m.Verdicts() {
						outcomes[v.Outcome]++
						verdicts.Write(fmt.Appendln(nil, v.Rule, v.Trigger, v.Outcome, v.Reason, v.Message))
					}
				}
				state, _ := m.State()
				states.Write(state)
			}
			return fmt.Sprintf("%v verdicts %.12x states %.12x", outcomes, verdicts.Sum(nil), states.Sum(nil))
		}
	}
	golden.CheckEach(t, func(int) map[string]golden.Line {
		lines := map[string]golden.Line{"a key that is cut": judged(pinnedRules[1], 1, 30000)}
		for _, rule := range pinnedRules {
			lines[rule] = judged(rule, 100, 30)
		}
		return lines
	})
}
