package monitor

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

var offerRules = []string{
	"when: t as t; require: a as x; where: x.offer == t.offer",
	"when: t as t; require: a as x; where: x.offer == t.offer || string(x.n) + string(t.n) == 'x'",
	"when: t as t; require: a as x; where: size(x.note) / 3 == size(t.note) / 3",
	"when: t as t; require: a as x; where: size(x.note) * 0.1 == t.tenth",
}

// offer has a price with 17 digits, which no double spells.
func offer(i int) string {
	return fmt.Sprintf(`{"n":0,"offer":{"carrier":"Kestrel Parcel standard","id":%d,"price":%.17g},"note":%q,"tenth":%d.%d}`,
		i, float64(i)+0.1, strings.Repeat("n", 100+i), (100+i)/10, i%10)
}

// oldOffers returns a state that release fd5eef8 wrote: three long events that take it past largeState, and then offers 0 to 99 from source s.
func oldOffers(t *testing.T) []byte {
	t.Helper()
	file, err := os.Open("testdata/offers-fd5eef8.state.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	state, err := io.ReadAll(unpacked)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

// The stored offers may or may not have had the triggers' digits. Those that are new are exact, and so are differences beyond rounding.
func TestValuesThatWereAbridgedRoundedAreUnknownOnlyWhereTheyMayMatch(t *testing.T) {
	m := load(t, compile(t, offerRules...), oldOffers(t))
	for i := 100; i < 110; i++ {
		m.Fold(new(newEvent("s", i+1, "a", offer(i))), 0, timeout)
	}
	for i := range 115 {
		m.Fold(new(newEvent("x", i+1, "t", offer(i), event.ID{Source: "s", Seq: 110})), 0, timeout)
		var want []string
		for rule := range offerRules {
			want = append(want, fmt.Sprintf("r%d x:%d %s", rule, i+1, []string{"rule_error", "satisfied", "violated"}[max(0, i/10-9)]))
		}
		wantVerdicts(t, m, want...)
	}
}

// Release 160ee38 added a trigger with offer 1, which waits for event s:101. Neither release kept the offer's digits.
func TestValuesThatTwoReleasesAbridgedAreNotTakenToDiffer(t *testing.T) {
	suffix, err := os.ReadFile("testdata/offer-160ee38.suffix")
	if err != nil {
		t.Fatal(err)
	}
	m := load(t, compile(t, offerRules...), append(oldOffers(t), suffix...))
	foldAll(m, script("s:101 b"))
	wantVerdicts(t, m, "r0 x:1 rule_error", "r1 x:1 rule_error", "r2 x:1 rule_error", "r3 x:1 rule_error")

	// A new value can be compared with those of either, also after it has waited.
	for i, offer := range []string{offer(1), offer(200), strings.Replace(offer(200), "200.09999999999999", "200", 1)} {
		m.Fold(new(newEvent("y", i+1, "t", offer, event.ID{Source: "s", Seq: 102})), 0, timeout)
	}
	foldAll(m, script("s:102 b"))
	got := slices.DeleteFunc(outcomes(m.Verdicts()), func(v string) bool { return !strings.HasPrefix(v, "r0") })
	if want := []string{"r0 y:1 rule_error", "r0 y:2 violated", "r0 y:3 violated"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARepeatedMemberCountsAsRulesReadIt(t *testing.T) {
	m := load(t, compile(t, "never: a[attrs.n > 100]"), nil)
	m.Fold(new(newEvent("s", 1, "a", `{"n":900,"n":5}`)), 0, timeout)
	for attrs, want := range map[string]Result{`{"n":900,"n":5}`: Repeat, `{"n":5}`: Repeat, `{"n":5,"n":900}`: Conflict} {
		if got := m.Fold(new(newEvent("s", 1, "a", attrs)), 0, timeout); got != want {
			t.Errorf("%s: got %d, want %d", attrs, got, want)
		}
	}
}

// The digest is the one that both releases gave the event.
func TestAStoredEventWithARepeatedMemberCanBeRepeated(t *testing.T) {
	e := newEvent("s", 1, "a", `{"n":900,"o":[{"k":1,"k":2}],"n":5}`)
	stored := e
	stored.Digest = 0xb71fdafb9e5bd50f
	m := load(t, compile(t, "never: b"), nil)
	m.Fold(&stored, 0, timeout)
	if got := m.Fold(&e, 0, timeout); got != Repeat {
		t.Errorf("got %d", got)
	}
}
