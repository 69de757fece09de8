package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Each large key has four portions of verdicts, since each verdict repeats a long source. All come due together.
func TestFloodsOfVerdictsTakeTurns(t *testing.T) {
	t.Parallel()
	const keys, rules = 8, 200
	s, text := newStage(t, 3, 1), "entity: "+Entity+"\nrules:\n"
	for i := range rules {
		text += fmt.Sprintf("  - {name: r%d, when: t, expect: a, within: 2s}\n", i)
	}
	if err := s.PutRules(text); err != nil {
		t.Fatal(err)
	}
	for k := range keys {
		s.ack(s.home, ev(fmt.Sprint("large", k), "t", strings.Repeat("s", 20_000), 1))
	}
	s.Run(400 * ms)
	s.ack(s.home, ev("small", "t", "s", 1))
	given := func(key string) int {
		m, err := s.lookup(s.home, key)
		if err != nil {
			t.Fatal(err)
		}
		return len(m.Verdicts)
	}
	flooded := func() (n int) {
		for k := range keys {
			n += given(fmt.Sprint("large", k))
		}
		return n
	}
	for waited := time.Duration(0); given("small") < rules; waited += 50 * ms {
		if s.Run(50 * ms); waited > 3*time.Second {
			t.Fatal("the small key's deadline waits for the floods")
		}
	}
	if n := flooded(); n > keys*rules*2/3 {
		t.Errorf("the large keys had %d of their %d verdicts when the small one's came", n, keys*rules)
	}
	s.Run(4 * time.Second)
	if n := flooded(); n != keys*rules {
		t.Errorf("the large keys have %d of their %d verdicts", n, keys*rules)
	}
}
