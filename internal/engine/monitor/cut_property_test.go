package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// flows makes n events in a few flows, which pass from source to source, and whose clocks keep stale entries.
// With strays, the flows also meet, branch off at old events, and resume the processes of others.
func (g *generator) flows(n int, strays int) []event.Event {
	return g.soManyFlows(1+g.IntN(3), n, strays)
}

func (g *generator) soManyFlows(count, n, strays int) (events []event.Event) {
	flows, seqs, generations := make([][]event.ID, count), map[string]int{}, 0
	flaws, fresh, runs := g.IntN(2)*g.IntN(8), g.IntN(100), g.IntN(2)*g.IntN(80)
	typ, attrs := "a", g.attrs(0)
	for range n {
		k := g.IntN(len(flows))
		flow := flows[k]
		var after []event.ID
		if len(flow) > 0 {
			after = event.JoinIDs([]event.ID{flow[len(flow)-1]}, []event.ID{flow[g.oneOfInts(len(flow)-1, g.IntN(len(flow)))]})
		}
		if len(events) > 0 && g.chance(strays) {
			after = event.JoinIDs(after[:g.IntN(len(after)+1)], []event.ID{events[g.IntN(len(events))].ID})
		}
		source, resumes := fmt.Sprint("f", k, "-", g.IntN(2)), false
		if g.chance(fresh) {
			generations++
			source, resumes = fmt.Sprint("p", g.IntN(4), "#", generations), g.resumes && g.chance(3*strays)
		}
		if !g.chance(runs) {
			typ, attrs = g.oneOf("a", "a", "b", "b", "c", "other"), g.attrs(flaws)
		}
		seqs[source]++
		e := sealed(event.Event{Type: typ, ID: event.ID{Source: source, Seq: uint64(seqs[source])}, Attrs: []byte(attrs), After: after, Resumes: resumes})
		if strays > 0 && g.IntN(8*n) == 0 {
			e.Unsure = true
			e = sealed(e)
		}
		events, flows[k] = append(events, e), append(flow, e.ID)
	}
	return events
}

func (g *generator) anyRule(maxTerms int) string {
	if g.chance(25) {
		return g.ruleWith(g.oneOf(forms...), maxTerms)
	}
	return g.rule(maxTerms)
}

// misjudged says how a monitor's verdicts differ from the oracle's by more than saying "limit", and counts the triggers that got that.
func (g *generator) misjudged(r *rules.Entity, got, truth []verdict.Verdict) (problem string, limited int) {
	want, seen := map[verdict.Instance]verdict.Verdict{}, map[verdict.Instance]bool{}
	for _, v := range truth {
		want[v.Instance] = v
	}
	for _, v := range got {
		w, wanted := want[v.Instance]
		rule := r.Rules[max(0, slices.IndexFunc(r.Rules, func(rule *rules.Rule) bool { return rule.Name == v.Rule }))]
		switch {
		case seen[v.Instance]:
			return fmt.Sprint(v.Instance, " has two verdicts"), 0
		case v.Rule == verdict.Monitor && (wanted || v.Reason == verdict.Limit):
		case v.Shadow && v.Trigger.Seq == 0 && v.Reason == verdict.Limit: // that is its "*"
		case (wanted || rule.Given != nil) && v.Reason == verdict.Limit && v.Trigger.Seq > 0:
			limited++
		case wanted && w.Reason == verdict.RuleError && (strings.HasSuffix(v.Message, " is true") || strings.HasSuffix(v.Message, " is false")):
			limited++ // the events at hand have passed a bound, which one that can't be evaluated does not take back
		case wanted && g.blinds && rule.Waits() && v.Outcome == verdict.Inconclusive: // a full monitor takes no answers
		case !wanted || v.Outcome != w.Outcome || v.Reason != w.Reason:
			return fmt.Sprintf("%v is %v, %v (%s), and should be %v, %v (%t)", v.Instance, v.Outcome, v.Reason, v.Message, w.Outcome, w.Reason, wanted), 0
		}
		seen[v.Instance] = true
	}
	for in := range want {
		if !seen[in] && (in.Trigger.Seq > 0 || !seen[verdict.Instance{Rule: verdict.Monitor}]) {
			return fmt.Sprint(in, " has no verdict, and nothing says so"), 0
		}
	}
	return "", limited
}

// tourWithCuts compares a few orders of a history with the oracle. It returns how many verdicts there were, and how many were limited.
func (g *generator) tourWithCuts(t *testing.T, seed int, text []byte, history []event.Event, faulty bool) (all, limited int) {
	set, err := rules.Parse(text)
	if err != nil {
		t.Fatalf("%s\n%v", text, err)
	}
	r := set.Entity("thing")
	var truth []verdict.Verdict
	for _, span := range []int{1, 6, len(history)} {
		for chunk := range slices.Chunk(history, span) {
			g.Shuffle(len(chunk), func(i, j int) { chunk[i], chunk[j] = chunk[j], chunk[i] })
		}
		if span == 1 || faulty {
			if truth, err = oracle.Evaluate(text, history); err != nil {
				t.Fatal(err)
			}
		}
		problem, n := g.misjudged(r, g.tour(t, r, history), truth)
		if problem != "" {
			t.Fatalf("seed %d, %+v: %s\n%s%s", seed, g.cuts, problem, text, linesOf(history))
		}
		all, limited = all+len(truth), limited+n
		if g.resumes { // what that follows depends on the order of arrival
			break
		}
	}
	return all, limited
}

func TestNoCutFlipsAVerdict(t *testing.T) {
	t.Parallel()
	flipNoVerdict(t, *firstSeed, *seeds, 4, (*generator).anyRule)
}

func TestNoCutFlipsAVerdictOfEitherShare(t *testing.T) {
	t.Parallel()
	flipNoVerdictOf(t, *firstSeed, *seeds/2, 4, func(g *generator, maxTerms int) []string {
		return []string{g.anyRule(maxTerms), g.anyRule(maxTerms) + onTrial}
	})
}

func TestNoCutHidesOrInventsAMissingLink(t *testing.T) {
	t.Parallel()
	flipNoVerdict(t, *firstSeed, *seeds/2, 2, func(g *generator, maxTerms int) string { return g.ruleWith("unlinked", maxTerms) })
}

func TestNoCutThatLacksRoomHidesOrInventsAMissingLink(t *testing.T) {
	t.Parallel()
	flipNoVerdict(t, *firstSeed, *seeds/2, 2, func(g *generator, maxTerms int) string {
		g.thin = true
		return g.ruleWith("unlinked", maxTerms)
	})
}

func (g *generator) waitingRule(maxTerms int) string {
	return g.ruleWith(g.oneOf("until", "until", "order"), maxTerms)
}

func TestNoCutChangesAnAwaitedTotal(t *testing.T) {
	t.Parallel()
	flipNoVerdict(t, *firstSeed, *seeds/2, 2, (*generator).waitingRule)
}

// In this case a trigger names an old fact that follows a match which a full monitor did not record.
func TestAnUncertainPastMayHideUnrecordedEvents(t *testing.T) {
	flipNoVerdict(t, 20426, 1, 1, (*generator).waitingRule)
}

// flipNoVerdict also fails if more than one verdict in so many is limited.
func flipNoVerdict(t *testing.T, first, cases, oneIn int, rule func(g *generator, maxTerms int) string) {
	flipNoVerdictOf(t, first, cases, oneIn, func(g *generator, maxTerms int) []string {
		return []string{rule(g, maxTerms), rule(g, maxTerms)}[:1+g.IntN(2)]
	})
}

func flipNoVerdictOf(t *testing.T, first, cases, oneIn int, specs func(g *generator, maxTerms int) []string) {
	all, limited := 0, 0
	for seed := first; seed < first+cases; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 7)), values: 3, apart: seed%5 == 0, blinds: seed%7 == 0}
		g.cuts = CutSizes{Recent: 1 + g.IntN(12), Idle: g.oneOfInts(0, 1, 3, 20), Facts: g.oneOfInts(2, 8, 1000, 1000), Open: g.oneOfInts(1, 1000)}
		events, maxTerms := 15+g.IntN(30), 3
		if seed%100 == 1 { // past one word of a set
			events, maxTerms, g.values, g.cuts.Recent = 130, 2, 3+g.IntN(2)*20, 10+g.IntN(50)
		}
		text := document(specs(g, maxTerms)...)
		if g.chance(10) {
			text = append(text, "starts: [c]\n"...)
		}
		history, faulty := []event.Event(nil), seed%8 == 0
		if g.resumes = seed%6 == 1; seed%2 == 0 {
			history = g.history(events, faulty)
		} else {
			history = g.flows(events, 1+g.IntN(30))
		}
		a, l := g.tourWithCuts(t, seed, text, history, faulty)
		all, limited = all+a, limited+l
	}
	if t.Logf("%d of %d verdicts were limited", limited, all); cases > 1 && (limited == 0 || limited > all/oneIn) {
		t.Error("that tests too little")
	}
}

// Flows that never meet and name their own old events are judged exactly, however often they are cut.
func TestCutsLimitNoEventThatHasItsFlowsPast(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 8)), values: 3}
		g.cuts = CutSizes{Recent: 1 + g.IntN(12), Idle: 6, Facts: 1000, Open: 1000}
		spec := g.anyRule(3)
		for strings.Contains(spec, "window") { // these times jump back and forth
			spec = g.anyRule(3)
		}
		if _, limited := g.tourWithCuts(t, seed, document(spec), g.flows(20+g.IntN(40), 0), false); limited > 0 {
			t.Fatalf("seed %d, %+v: %d verdicts of %s were limited", seed, g.cuts, limited, spec)
		}
	}
}
