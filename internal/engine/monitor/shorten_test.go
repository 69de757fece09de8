package monitor

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

// noise returns the first n letters of a fixed text that does not compress.
func noise(n int) string { return noiseText[:n] }

var noiseText = func() string {
	rng, text := rand.New(rand.NewPCG(5, 5)), make([]byte, 64_000)
	for i := range text {
		text[i] = byte('A' + rng.IntN(26))
	}
	return string(text)
}()

// The values add up to 60 MB, and the triggers compare with early ones and with late ones.
func TestLargeValuesAreAbridged(t *testing.T) {
	t.Parallel()
	const n = 1000
	big := strings.Repeat("x", 30_000)
	attrs := func(i int) string { return fmt.Sprintf(`{"text":"%s%d","list":[%[2]d,"%[1]s"]}`, big, i) }
	r := compile(t,
		"when: t as t; require: a as x; where: x.text == t.text",
		"when: t as t; require: a as x; where: x.list == t.list && size(x.text) > size(t.list) && x.text.endsWith('9')")
	m := load(t, r, nil)
	for seq := 1; seq <= n; seq++ {
		e := newEvent("s", seq, "a", attrs(seq))
		m.Fold(&e, 0, timeout)
	}
	if m = load(t, r, stateOf(m)); len(stateOf(m)) > 4*largeState || m.HasPieces() {
		t.Errorf("the state has %d bytes", len(stateOf(m)))
	}
	for i, value := range []int{9, 998, 999, 1009} {
		e := newEvent("x", i+1, "t", attrs(value), event.ID{Source: "s", Seq: n})
		m.Fold(&e, 0, timeout)
	}
	wantVerdicts(t, m, "r0 x:1 satisfied", "r0 x:2 satisfied", "r0 x:3 satisfied", "r0 x:4 violated",
		"r1 x:1 satisfied", "r1 x:2 violated", "r1 x:3 satisfied", "r1 x:4 violated")
}

// The third release wrote this state. It has one value that is compressed, and one of which only the start is left.
func TestCondensedValuesStillOpen(t *testing.T) {
	state, err := os.ReadFile("testdata/condensed.state")
	if err != nil {
		t.Fatal(err)
	}
	m := load(t, compile(t,
		"when: t as t; require: a as x; where: x.v.endsWith(t.v)", "when: u as t; require: a as x; where: x.v > t.v", "when: t; require: a -> a"), state)
	foldAll(m, script(`x:1 t s:2 {"v":"-1"}; x:2 u {"v":"L"}; x:3 u {"v":"N"}`))
	wantVerdicts(t, m, "r0 x:1 satisfied", "r1 x:2 satisfied", "r1 x:3 violated", "r2 x:1 satisfied")
	foldAll(m, script(`x:4 t {"v":"-2"}`))
	wantVerdicts(t, m, "* limit", "r0 x:4 limit", "r2 x:4 satisfied")
}
