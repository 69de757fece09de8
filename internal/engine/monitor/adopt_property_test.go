package monitor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// edition is one version of the rules, with what the oracle makes of a whole history under it.
type edition struct {
	specs        map[string]string
	reworded     map[string]bool // the rules that read just what they did before
	starts, text string
	entity       *rules.Entity
	truth        map[verdict.Instance]verdict.Verdict
}

// reword changes a rule as a new threshold would, but keeps its outcomes. It returns "" if the rule has no place for that.
func reword(spec string) string {
	for _, field := range []string{"assert: '", "where: ("} {
		if strings.Contains(spec, field) {
			return strings.Replace(spec, field, field+"1 < 2 && ", 1)
		}
	}
	return ""
}

// nextEdition removes, adds, changes and reorders rules. A new rule is often a copy of an old one, so that it can use its events.
func (g *generator) nextEdition(last *edition) *edition {
	e := &edition{specs: maps.Clone(last.specs), reworded: map[string]bool{}, starts: last.starts}
	for range 1 + g.IntN(3) {
		name, model := g.oneOf("p", "q", "r", "s"), last.specs[g.oneOf("p", "q", "r", "s")]
		switch e.reworded[name] = reword(last.specs[name]) != "" && g.chance(50); {
		case e.reworded[name]:
			e.specs[name] = reword(last.specs[name])
		case g.chance(15):
			delete(e.specs, name)
		case model != "" && g.chance(40):
			e.specs[name] = model
		default:
			e.specs[name] = g.anyRule(3)
		}
	}
	if g.chance(10) {
		e.starts = g.oneOf("", "starts: [a]\n", "starts: [a, b]\n", "starts: [other]\n")
	}
	e.text = "entity: thing\nends: [end]\n" + e.starts + "rules:\n"
	names := slices.Sorted(maps.Keys(e.specs))
	g.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, name := range names {
		e.text += fmt.Sprintf("  - name: %s\n    %s\n", name, strings.ReplaceAll(e.specs[name], "; ", "\n    "))
	}
	return e
}

func (e *edition) judge(t *testing.T, history []event.Event) map[verdict.Instance]verdict.Verdict {
	set, err := rules.Parse([]byte(e.text))
	if err != nil {
		t.Fatalf("%s\n%v", e.text, err)
	}
	verdicts, err := oracle.Evaluate([]byte(e.text), history)
	if err != nil {
		t.Fatal(err)
	}
	e.entity = set.Entity("thing")
	truth := map[verdict.Instance]verdict.Verdict{}
	for _, v := range verdicts {
		truth[v.Instance] = v
	}
	return truth
}

// adopter runs one key through several editions.
type adopter struct {
	*generator
	store pieceStore
	state []byte
	now   *edition
	// cameAt says how many events had arrived when each rule came, if it came later. A reworded one does not come anew.
	cameAt, rewordedAt map[string]int
	// waited has those of them that were not ready then.
	waited map[string][]event.ID
	// inexact says that a reworded rule may lack events, and restarted that any may lack starts.
	inexact, restarted bool
	given              map[verdict.Instance]bool
	seen               map[string]int
}

var theMark = verdict.Instance{Rule: verdict.Monitor}

func (a *adopter) isNew(rule string) bool {
	_, came := a.cameAt[rule]
	_, reworded := a.rewordedAt[rule]
	return came || reworded && (a.inexact || strings.Contains(a.now.specs[rule], "within") || strings.Contains(a.now.specs[rule], "unlinked"))
}

// step loads the monitor afresh, lets it work, and checks its verdicts.
func (a *adopter) step(work func(m *Monitor)) (problem string) {
	m := new(Monitor)
	if err := m.Load(a.now.entity, "k", a.state); err != nil {
		return err.Error()
	}
	a.store.serve(m)
	if a.apart && a.chance(50) {
		m.WriteAtMost(EverythingApart)
	}
	if a.big && a.chance(5) {
		m.raise(abridged)
		a.inexact = true
	}
	work(m)
	for _, v := range m.Verdicts() {
		w, wanted := a.now.truth[v.Instance]
		isNew, cut := a.isNew(v.Rule), a.store.cuts.Recent > 0
		switch {
		case a.given[v.Instance]:
			return fmt.Sprint(v.Instance, " has two verdicts")
		case v.Instance == theMark && strings.Contains(v.Message, "finds a match") && a.given[verdict.Instance{Rule: strings.Fields(v.Message)[1]}]:
		case v.Instance == theMark && v.Reason == verdict.NoStart && !wanted && !slices.ContainsFunc([]string{"p", "q", "r", "s"}, a.isNew):
			return "the key is marked for nothing: " + v.Message
		case v.Instance == theMark, cut && v.Reason == verdict.Limit:
		case (isNew || a.restarted) && v.Reason == verdict.NoStart:
			a.seen["no_start"]++
		case (isNew || cut) && (w.Reason == verdict.RuleError || w.Reason == verdict.NoStart) && strings.Contains(a.now.specs[v.Rule], "assert"): // a bound that is passed stays so
		case (isNew || a.restarted) && !wanted && v.Reason == verdict.RuleError && strings.Contains(a.now.specs[v.Rule], "given"): // it may have an instance
		case !wanted || v.Outcome != w.Outcome || v.Reason != w.Reason:
			return fmt.Sprintf("%v is %v, %v (%s), and should be %v, %v (%t)", v.Instance, v.Outcome, v.Reason, v.Message, w.Outcome, w.Reason, wanted)
		case isNew:
			a.seen[v.Reason.String()]++
		}
		v.Trigger.Source = strings.Clone(v.Trigger.Source)
		a.given[v.Instance] = true
	}
	a.store.save(m)
	a.state = stateOf(m)
	return ""
}

// adopt is due after so many events.
func (a *adopter) adopt(t *testing.T, m *Monitor, next *edition, arrived int) {
	if m.Waiting() > 0 {
		a.seen["among waiters"]++
	}
	var waiters []event.ID
	for _, w := range m.waiting.present() {
		id := m.history.id(w.at)
		waiters = append(waiters, event.ID{Source: strings.Clone(id.Source), Seq: id.Seq})
	}
	a.inexact = a.inexact || m.instances.AnyDoubt()
	if result := m.Adopt(next.entity, 0); result != Adopted {
		t.Fatalf("the adoption ends as %d", result)
	}
	for _, name := range []string{"p", "q", "r", "s"} {
		if next.reworded[name] {
			a.rewordedAt[name] = arrived
		} else if next.specs[name] != a.now.specs[name] {
			a.cameAt[name], a.waited[name] = arrived, waiters
		}
	}
	a.now, a.restarted = next, a.restarted || next.starts != a.now.starts
}

func (a *adopter) run(t *testing.T, editions []*edition, history []event.Event) (problem string) {
	for i := range history {
		if len(editions) > 0 && a.IntN(len(history)) < 4 {
			problem, editions = a.step(func(m *Monitor) { a.adopt(t, m, editions[0], i) }), editions[1:]
		}
		if problem == "" {
			problem = a.step(func(m *Monitor) { m.Fold(&history[i], 0, timeout) })
		}
		if problem != "" {
			return fmt.Sprintf("at event %d, with %d editions to come: %s", i, len(editions), problem)
		}
	}
	problem = a.step(func(m *Monitor) { m.Expire(Forever) })
	for in := range a.now.truth {
		if problem == "" && !a.given[in] && a.isOwed(t, in, history) {
			return fmt.Sprintf("with %d editions to come, %v has no verdict, and nothing says so", len(editions), in)
		}
	}
	return problem
}

// isOwed reports whether an event that became ready after its rule came has brought about one of the oracle's verdicts, for which no mark stands.
func (a *adopter) isOwed(t *testing.T, in verdict.Instance, history []event.Event) bool {
	before := history[:a.cameAt[in.Rule]]
	switch {
	case in == theMark, a.given[theMark] && in.Trigger.Seq == 0:
		return false
	case in.Trigger.Seq > 0:
		at := slices.IndexFunc(history, func(e event.Event) bool { return e.ID == in.Trigger })
		return (at >= len(before) || slices.Contains(a.waited[in.Rule], in.Trigger)) && (!a.restarted || a.now.entity.Rule(in.Rule).Given == nil)
	}
	if when := a.now.entity.Rule(in.Rule).When; when != nil { // its triggers say so themselves if they have missed an earlier event
		missed := slices.ContainsFunc(history[:max(len(before), a.rewordedAt[in.Rule])], func(e event.Event) bool {
			return slices.ContainsFunc(a.now.entity.Rule(in.Rule).Terms(), func(term *rules.Term) bool { return term.HasType(e.Type) })
		})
		return !missed || !a.isNew(in.Rule)
	}
	_, earlier := a.now.judge(t, before)[in]
	return !earlier
}

func TestNoAdoptionFlipsOrRepeatsAVerdict(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 22)), values: 3, apart: seed%5 == 0}
		editions := []*edition{g.nextEdition(g.nextEdition(&edition{specs: map[string]string{}}))}
		for i := range 1 + g.IntN(3) {
			editions = append(editions, g.nextEdition(editions[i]))
		}
		history := g.history(4+g.IntN(25), false)
		if seed%2 == 0 {
			history = g.flows(4+g.IntN(25), 1+g.IntN(30))
		}
		for _, e := range editions {
			e.truth = e.judge(t, history)
		}
		for chunk := range slices.Chunk(history, g.oneOfInts(1, 2, 4, 12)) {
			g.Shuffle(len(chunk), func(i, j int) { chunk[i], chunk[j] = chunk[j], chunk[i] })
		}
		a := adopter{
			generator: g, now: editions[0], inexact: seed%3 == 0,
			cameAt: map[string]int{}, rewordedAt: map[string]int{}, waited: map[string][]event.ID{}, given: map[verdict.Instance]bool{}, seen: seen,
		}
		if seed%3 == 0 {
			a.store.cuts = CutSizes{Recent: 1 + g.IntN(8), Idle: g.oneOfInts(1, 20), Facts: g.oneOfInts(4, 1000), Open: 1000}
		}
		if problem := a.run(t, editions[1:], history); problem != "" {
			for _, e := range editions {
				t.Log(e.text)
			}
			t.Fatalf("seed %d, new at %v, reworded at %v: %s\n%s", seed, a.cameAt, a.rewordedAt, problem, linesOf(history))
		}
	}
	if t.Log(seen); seen["no_start"] == 0 || seen["match"] == 0 || seen["no_match"] == 0 || seen["among waiters"] == 0 {
		t.Error("that tests too little")
	}
}
