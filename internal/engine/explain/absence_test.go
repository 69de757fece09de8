package explain

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

func TestLaterArrivalsDoNotStandInForALostEvent(t *testing.T) {
	for _, c := range []struct{ rule, taken, later string }{
		{"when: released; require: paid", "paid b:1; released d:1", "scanned s:1"},
		{"when: released; require: paid", "paid b:2; quoted b:1; released d:1", "scanned d:2"},
		{"when: released; require: paid -> not revoked", "revoked d#1:1 <p:1; paid p:1; released d#2:1 resumes", "scanned s:1"},
	} {
		in := input(t, c.rule, c.taken)
		in.Arrivals = input(t, c.rule, c.taken+"; "+c.later).Arrivals[1:]
		wantParts(t, summary(Explain(in)), "[undetermined]")
	}
}

func TestAnEarlierMarkMayHideALostState(t *testing.T) {
	in := input(t, "when: released; require: paid", "released d:1")
	in.Monitor.Host = "n1"
	in.Monitor.Verdicts = append(in.Monitor.Verdicts, verdict.Verdict{Instance: verdict.Instance{Rule: verdict.Monitor}, Outcome: verdict.Inconclusive, Reason: verdict.MissingEvent})
	wantParts(t, summary(Explain(in)), "[undetermined]")
}

func TestEventsThatAreShownHaveHappened(t *testing.T) {
	const either = "when: t; require: (a | b) as any, b as p; where: p.n >= any.n"
	for _, c := range []struct{ rule, history, want string }{
		{"when: t; expect: a[attrs.signed]; within: 1s", "t s:1; a s:2", "[guard]"},
		{"when: t; expect: a[attrs.signed]; within: 1s", `a s:1 {"signed":true}; t s:2; a s:3`, "[guard]"},
		{either, `a s:1 {"n":20}; b s:2 {"n":10}; t s:3`, "[where]"},
		{either, `a s:1 {"n":20}; b s:2 {"n":10}; t s:3; b other:1 {"n":30}`, "[where]"},
		{either, `a other:1 {"n":0}; b s:1 {"n":10}; t s:2`, "[unlinked]"},
	} {
		wantParts(t, summary(Explain(input(t, c.rule, c.history))), c.want)
	}
}

// Where terms compete, an event never happened only if the key has too few for them, whatever their order.
func TestNeverHappenedCountsTheEventsOfCompetingTerms(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 1))
		rule := []string{"(a | b), b", "(a | b), a, b", "b -> (a | b)", "(a | b) -> a, b", "a, (a | b) -> b"}[random.IntN(5)]
		history, _ := randomHistory(random)
		x := Explain(input(t, "when: t; require: "+rule, history))
		has := map[string]int{}
		for _, e := range x.Events {
			has[e.Type]++
		}
		needsA, needsB := strings.Count(rule, "a")-1, strings.Count(rule, "b")-1
		enough := has["a"] >= needsA && has["b"] >= needsB && has["a"]+has["b"] > needsA+needsB
		for _, f := range x.Findings {
			if f.Outcome != "satisfied" && len(f.Causes) == 0 || slices.ContainsFunc(f.Causes, func(c schema.Cause) bool {
				return c.Kind == schema.Undetermined || c.Kind == schema.NeverHappened && enough
			}) {
				t.Fatalf("seed %d: %s\n%s\n%+v", seed, rule, history, f)
			}
		}
	}
}

func TestCausesFromPartOfAHistoryAreThoseOfTheWholeOrSaySo(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 2))
		rule := randomRules[random.IntN(len(randomRules))]
		history, _ := randomHistory(random)
		in := input(t, rule, history)
		whole := Explain(in)
		in.Arrivals, in.Unread = in.Arrivals[1+random.IntN(len(in.Arrivals)/2):], []string{"n1"}
		part := Explain(in)
		if len(part.Gaps) == 0 || len(part.Findings) != len(whole.Findings) {
			t.Fatalf("seed %d: %+v", seed, part)
		}
		for i, f := range part.Findings {
			same := slices.EqualFunc(f.Causes, whole.Findings[i].Causes, func(a, b schema.Cause) bool { return a.Kind == b.Kind })
			if !same && !slices.ContainsFunc(f.Causes, func(c schema.Cause) bool { return c.Kind == schema.Undetermined }) {
				t.Errorf("seed %d: %s\n%s\n%+v\n%+v", seed, rule, history, f.Causes, whole.Findings[i].Causes)
			}
		}
	}
}

func TestAnAnswerInAnUnreadLogMayBeTheMissingLink(t *testing.T) {
	in := input(t, "when: released; require: paid[attrs.ok], packed", `paid b:1 {"ok":true}; released d:1`)
	in.Monitor.Host, in.Unread = "n1", []string{"n2"}
	in.Arrivals[1].After = []event.ID{event.Reference{Writer: "b", Mark: event.Unread}.ID()}
	if got := summary(Explain(in)); strings.Contains(got, "[unlinked]") {
		t.Error(got)
	}
}
