package monitor

import (
	"fmt"
	"math/rand/v2"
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
	m = load(t, r, stateOf(m))
	if len(stateOf(m)) > 4*largeState || m.HasPieces() {
		t.Errorf("the state has %d bytes", len(stateOf(m)))
	}
	for i, value := range []int{9, 998, 999, 1009} {
		e := newEvent("x", i+1, "t", attrs(value), event.ID{Source: "s", Seq: n})
		m.Fold(&e, 0, timeout)
	}
	wantVerdicts(t, m, "r0 x:1 satisfied", "r0 x:2 satisfied", "r0 x:3 satisfied", "r0 x:4 violated",
		"r1 x:1 satisfied", "r1 x:2 violated", "r1 x:3 satisfied", "r1 x:4 violated")
}
