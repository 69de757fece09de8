package explain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
)

const longKey = 45_000

// longHistory is a chain in which each event has a new source. The types go round, but for some by their numbers.
func longHistory(special map[int]string, types ...string) string {
	events := make([]string, longKey)
	for i := range events {
		typ, ok := special[i]
		if !ok {
			typ = types[i%len(types)]
		}
		if events[i] = fmt.Sprintf("%s s%d:1", typ, i); i > 0 {
			events[i] += fmt.Sprintf(" <s%d:1", i-1)
		}
	}
	return strings.Join(events, "; ")
}

func TestALateVerdictOfALongKeyIsExplained(t *testing.T) {
	history := longHistory(map[int]string{0: "opened", 10: "frozen", 44_000: "t", 44_500: "late"}, "login", "logout") + "; lone x:1"
	for rule, want := range map[string]string{
		"require: opened -> not frozen":         "[intervened] frozen (s10:1) came between opened (s0:1) and t (s44000:1). trigger=s44000:1 step=s0:1 offender=s10:1",
		"require: login -> not logout -> login": "[intervened] logout (s43997:1) came between login (s43996:1) and login (s43998:1).",
		"require: late":                         "late (s44500:1) happened afterwards",
		"require: lone":                         "[unlinked] lone (x:1) and t (s44000:1)",
		"require: nothing":                      "[never_happened]",
		`assert: count("login") == 0`:           `count("login") is 21998`,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			x := Explain(input(t, "when: t; "+rule, history))
			wantParts(t, summary(x), want)
			if len(x.Events) != maxShown {
				t.Fatalf("it shows %d events", len(x.Events))
			}
			for i, e := range x.Events[1 : maxShown-1] {
				if !slices.Equal(e.Follows, []int{i}) {
					t.Fatalf("%v, at %d, follows %v", e.ID, i+1, e.Follows)
				}
			}
		})
	}
}

func TestALongKeyIsExplainedWithoutItsOldEventsAndVerdicts(t *testing.T) {
	t.Parallel()
	in := input(t, "when: paid; require: login -> not logout", longHistory(map[int]string{44_001: "paid"}, "login", "paid", "logout"))
	in.Arrivals, in.Monitor.Verdicts = in.Arrivals[1000:], in.Monitor.Verdicts[5000:]
	x := Explain(in)
	wantParts(t, summary(x), "[intervened] logout (s44000:1) came between login (s43998:1) and paid (s44001:1).")
	if i := slices.IndexFunc(x.Findings, func(f schema.Finding) bool { return f.Outcome == schema.Pending }); i >= 0 {
		t.Errorf("%v is said to be pending", x.Findings[i].Trigger)
	}
}

func TestTheOrderIsTheSameWhenPastsAreForgotten(t *testing.T) {
	r, events := rand.New(rand.NewPCG(1, 2)), []string{"a s0:1"}
	for i := 1; i < 200; i++ {
		events = append(events, fmt.Sprintf("a s%d:1 <s%d:1 <s%d:1", i, r.IntN(i), r.IntN(i)))
	}
	in := input(t, order, strings.Join(events, "; "))
	whole, g := newGraph(in), newGraph(in)
	for n := range 20_000 {
		if n%50 == 0 {
			g.knownBytes = maxKnownBytes
			g.makeRoom(newBitSet(1))
		}
		if i, k := r.IntN(200), r.IntN(200); g.order[i].before(g.order[k]) != whole.order[i].before(whole.order[k]) {
			t.Fatalf("the order of %d and %d differs", i, k)
		}
	}
}
