package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// unnamedHistory returns events with their whole pasts, and the same with only some of the edges from the type r.
func unnamedHistory(random *rand.Rand) (whole, recorded []event.Event) {
	for i := range 9 {
		e := newEvent(fmt.Sprint(i), 1, []string{"r", "a", "b", "t"}[random.IntN(4)], "")
		for _, earlier := range whole {
			if random.IntN(3) == 0 {
				e.After = event.JoinIDs(append(e.After, earlier.ID), earlier.After)
			}
		}
		whole = append(whole, e)
		e.After = slices.DeleteFunc(slices.Clone(e.After), func(id event.ID) bool { return whole[id.Source[0]-'0'].Type == "r" && random.IntN(4) > 0 })
		recorded = append(recorded, e)
	}
	random.Shuffle(len(recorded), func(i, j int) { recorded[i], recorded[j] = recorded[j], recorded[i] })
	return whole, recorded
}

func TestNoMissingEdgeFromAConnectorsEventTurnsAVerdict(t *testing.T) {
	blind := []string{"when: t; require: a -> not t -> b", "when: r; require: a", "never: a -> r", "never: a || b", `when: r; assert: count("a") == 1`}
	set, err := rules.Parse(document(append(blind,
		"when: t; require: r", "when: r; require: r", "when: t; forbid: r", "when: t; require: r -> a", "when: t; require: a -> r", "when: t; require: a -> not r",
		"when: t; require: a -> not r -> b", "when: t; forbid: a -> not r -> b", "when: t; forbid: r -> not a", "when: t; require: r || b", "when: t; forbid: r || a",
		"never: r || b", "never: a -> not r -> b", "never: r -> not a -> b", "never: r -> r", `when: t; assert: count("r") == 1`, `when: t; assert: count("*") <= 3`,
		"when: t; given: r; require: a", "when: t; given: a -> not r; forbid: b", "when: t; require: a; since: r", `when: t; assert: count("a") >= 1; since: r`,
	)...))
	if err != nil {
		t.Fatal(err)
	}
	announced := set.WithConnectors([]rulebook.Connector{{Name: "c", Unnamed: []rulebook.Unnamed{{Entity: "thing", Type: "r"}}}})
	judge := func(set *rules.Set, events []event.Event) map[verdict.Instance]verdict.Outcome {
		m, outcomes := load(t, set.Entity("thing"), nil), map[verdict.Instance]verdict.Outcome{}
		foldAll(m, events)
		for _, v := range m.Verdicts() {
			if v.Outcome != verdict.Inconclusive {
				outcomes[v.Instance] = v.Outcome
			}
		}
		return outcomes
	}
	decided, wrongUnannounced := 0, 0
	for seed := range uint64(3000) {
		whole, recorded := unnamedHistory(rand.New(rand.NewPCG(seed, 0)))
		truth, got := judge(set, whole), judge(announced, recorded)
		for instance, outcome := range got {
			if want, ok := truth[instance]; !ok || outcome != want {
				t.Fatalf("seed %d: %v is %v", seed, instance, outcome)
			}
		}
		for instance := range truth {
			if _, ok := got[instance]; set.Entity("thing").Rule(instance.Rule).Index >= len(blind) && ok {
				decided++
			} else if set.Entity("thing").Rule(instance.Rule).Index < len(blind) && !ok {
				t.Fatalf("seed %d: %v is undecided, though its rule needs no such edge", seed, instance)
			}
		}
		// Some events come before the connector's first start. Only verdicts from after it count.
		m := load(t, set.Entity("thing"), nil)
		foldAll(m, slices.DeleteFunc(slices.Clone(recorded), func(e event.Event) bool { return e.Type == "r" || e.Type == "t" }))
		m = load(t, announced.Entity("thing"), stateOf(m))
		foldAll(m, recorded)
		for _, v := range m.Verdicts() {
			if want, ok := truth[v.Instance]; v.Outcome != verdict.Inconclusive && (!ok || v.Outcome != want) {
				t.Fatalf("seed %d: %v is %v after a late start", seed, v.Instance, v.Outcome)
			}
		}
		for instance, outcome := range judge(announced.WithConnectors(nil), recorded) {
			if want, ok := truth[instance]; !ok || outcome != want {
				wrongUnannounced++
			}
		}
	}
	if t.Logf("%d are decided, and %d would be wrong with no connector", decided, wrongUnannounced); decided == 0 || wrongUnannounced == 0 {
		t.Error("the histories show nothing")
	}
}

// loggedHistory returns events with their whole pasts, and the same as they are recorded if the types r and t come from a log
// whose records no program names.
func loggedHistory(random *rand.Rand, types ...string) (whole, recorded []event.Event) {
	inLog := func(id event.ID) bool { return strings.HasPrefix(id.Source, "log/") }
	for i := range 9 {
		eventType := types[random.IntN(len(types))]
		e := newEvent(fmt.Sprint(map[string]string{"r": "log/", "t": "log/"}[eventType], i), 1, eventType, "")
		for _, earlier := range whole {
			if random.IntN(3) == 0 || inLog(e.ID) && inLog(earlier.ID) {
				e.After = event.JoinIDs(append(e.After, earlier.ID), earlier.After)
			}
		}
		if whole = append(whole, e); !inLog(e.ID) {
			e.After = slices.DeleteFunc(slices.Clone(e.After), inLog)
		}
		recorded = append(recorded, e)
	}
	return whole, recorded
}

// Some of the other events come before the connector's first start. Only verdicts from after it count.
func TestALogsOwnEventIsNotMisjudgedBesideOtherSources(t *testing.T) {
	set, err := rules.Parse(document("when: t; require: r -> a", "when: t; forbid: r -> a", "when: t; require: r -> not a", "when: t; require: a -> not r",
		"when: t; require: r -> not a -> r", "when: t; forbid: r || a", "never: r || b", "never: r -> not a -> t", "when: t; require: r; since: a",
		"when: t; given: r -> not b; require: a", "when: t; require: r", `when: t; assert: count("r") == count("a")`))
	if err != nil {
		t.Fatal(err)
	}
	kinds := []rulebook.Unnamed{{Entity: "thing", Type: "r"}, {Entity: "thing", Type: "t"}}
	plain, announced := set.Entity("thing"), set.WithConnectors([]rulebook.Connector{{Name: "c", Log: "log/", Ordered: true, Unnamed: kinds}}).Entity("thing")
	judge := func(early, late []event.Event, then *rules.Entity) map[verdict.Instance]verdict.Outcome {
		m, outcomes := load(t, plain, nil), map[verdict.Instance]verdict.Outcome{}
		foldAll(m, early)
		m.rules = then
		foldAll(m, late)
		for _, v := range m.Verdicts() {
			if v.Outcome != verdict.Inconclusive {
				outcomes[v.Instance] = v.Outcome
			}
		}
		return outcomes
	}
	for seed := range uint64(3000) {
		random, pure := rand.New(rand.NewPCG(seed, 0)), seed%4 == 0
		whole, recorded := loggedHistory(random, "r", "t", "a", "b")
		if pure {
			whole, recorded = loggedHistory(random, "r", "t")
		}
		early := slices.DeleteFunc(slices.Clone(recorded), func(e event.Event) bool { return strings.HasPrefix(e.Source, "log/") || random.IntN(2) == 0 })
		truth, got := judge(nil, whole, plain), judge(early, recorded, announced)
		for instance, outcome := range got {
			if want, ok := truth[instance]; !ok || outcome != want {
				t.Fatalf("seed %d: %v is %v", seed, instance, outcome)
			}
		}
		for instance := range truth {
			if _, ok := got[instance]; !ok && (pure || plain.Rule(instance.Rule).Index >= len(plain.Rules)-2) {
				t.Fatalf("seed %d: %v is undecided, though it needs no missing edge", seed, instance)
			}
		}
	}
}

// besideALog returns rules for which the types r, s and t come from a log that no program names.
func besideALog(t *testing.T, specs ...string) *rules.Entity {
	set, err := rules.Parse(document(specs...))
	if err != nil {
		t.Fatal(err)
	}
	kinds := []rulebook.Unnamed{{Entity: "thing", Type: "r"}, {Entity: "thing", Type: "s"}, {Entity: "thing", Type: "t"}}
	return set.WithConnectors([]rulebook.Connector{{Name: "c", Log: "log/", Ordered: true, Unnamed: kinds}}).Entity("thing")
}

func TestOnlyAnOutsiderInItsPastMakesALogsEventUnsure(t *testing.T) {
	for _, c := range []struct{ rule, events, want string }{
		{"when: t; require: r -> s", "x:1 a; log/#1:1 r; log/#2:1 t log/#1:1 x:1", "r0 log/#2:1 violated"},
		{"when: t; require: a -> s", "x:1 a; log/#1:1 t x:1", "r0 log/#1:1 violated"},
		{"when: t; require: r -> a", "x:1 a; log/#1:1 r; log/#2:1 t log/#1:1", "r0 log/#2:1 violated"},
		{"when: t; require: r || a", "x:1 a; log/#1:1 r; log/#2:1 t log/#1:1", "r0 log/#2:1 violated"},
		{"when: t; require: r; since: a", "x:1 a; log/#1:1 r; log/#2:1 t log/#1:1", "r0 log/#2:1 satisfied"},
		{"never: r -> r", "x:1 a; log/#1:1 r x:1", ""},
		{"never: r -> not s -> t", "x:1 a; log/#1:1 r; log/#2:1 t log/#1:1 x:1", "r0 violated"},
		{"when: t; require: r -> a", "x:1 a; log/#1:1 r; log/#2:1 t log/#1:1 x:1", "r0 log/#2:1 unsure"},
		{"when: t; require: r -> s", "x:1 s; log/#1:1 r; log/#2:1 t log/#1:1 x:1", "r0 log/#2:1 unsure"},
	} {
		t.Run(c.rule, func(t *testing.T) {
			events := script(c.events)
			for range 2 {
				m := load(t, besideALog(t, c.rule), nil)
				foldAll(m, events)
				if got := strings.Join(outcomes(m.Verdicts()), ", "); got != c.want {
					t.Errorf("from %s on it gave %q, and not %q", events[0].Source, got, c.want)
				}
				slices.Reverse(events)
			}
		})
	}
}

func TestCutsChangeNoDoubtOfALogsEvent(t *testing.T) {
	specs := []string{"when: t; require: s; since: r", "when: t; require: r -> a", "never: t -> s", "when: t; given: r -> a; require: b"}
	for _, early := range []bool{false, true} {
		store, entity := pieceStore{cuts: CutSizes{Recent: 8, Idle: 1, Facts: 100, Open: 100}}, besideALog(t, specs...)
		var state []byte
		fold := func(r *rules.Entity, line string, want ...string) {
			t.Helper()
			m := load(t, r, state)
			store.serve(m)
			foldAll(m, script(line))
			wantVerdicts(t, m, want...)
			store.save(m)
			state = stateOf(m)
		}
		first := entity
		if early {
			first = compile(t, specs...)
		}
		fold(first, "x:1 a")
		for seq := 2; seq <= 40; seq++ {
			fold(first, fmt.Sprintf("x:%d c", seq))
		}
		fold(entity, "log/#1:1 r resumes")
		fold(entity, "log/#2:1 s x:40 resumes")
		for offset := 3; offset < 99; offset++ {
			fold(entity, fmt.Sprintf("log/#%d:1 s resumes", offset))
		}
		fold(entity, "log/#99:1 t resumes", "r0 log/#99:1 satisfied", "r1 log/#99:1 unsure", "r3 log/#99:1 unsure")
	}
}
