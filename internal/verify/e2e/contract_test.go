package e2e

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

func TestRepeatElsewhereIsNoHop(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3})
	events := history("P", 5)
	u.run(0, events[0], "emit", "--url", c.Nodes[0].URL)
	u.run(0, events[0], "emit", "--url", c.Nodes[1].URL)
	u.contains(u.run(0, "", "status", "parcel", "P"), `"host":"n1"`, `"hops":0,"events":1`)
	u.run(0, events[1], "emit", "--url", c.Nodes[1].URL)
	u.contains(u.run(0, "", "status", "parcel", "P"), `"host":"n2"`, `"hops":1,"events":2`)
}

// One event releases a search of seconds. It must end although another node keeps
// committing to the same key, which makes the search's result stale.
func TestSlowFoldEndsOnABusyKey(t *testing.T) {
	t.Parallel()
	const pairs = 3000
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--pending-timeout", "10m"}})
	rules := filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(rules, []byte("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: string(t.path + x.path) == x.path}\n"), 0o600))
	u.run(0, "", "rules", "put", "--remove-entities", rules)
	line := func(eventType, source string, seq int) string {
		return fmt.Sprintf(`{"entity":"f","key":"k","type":%q,"source":%q,"seq":%d,"attrs":{"path":"/%d/"}}`+"\n", eventType, source, seq, seq)
	}
	var waiting strings.Builder
	for seq := 2; seq <= 2*pairs; seq++ {
		waiting.WriteString(line([]string{"x", "t"}[(seq-1)/pairs], "s", seq))
	}
	u.run(0, waiting.String(), "emit", "--url", c.Nodes[0].URL)

	// The fold is seconds of sheer work. On a machine where that alone takes long, it may take three times as long as in a file.
	check := u.command(t.Context(), "check", "--rules", rules, "-")
	check.Stdin = strings.NewReader(line("x", "s", 1) + waiting.String())
	began, inAFile := time.Now(), atomic.Int64{}
	go func() {
		_ = check.Run() // it exits 1, for the violations
		inAFile.Store(int64(time.Since(began)))
	}()
	limit := func() time.Duration { return max(patience, 3*cmp.Or(time.Duration(inAFile.Load()), time.Since(began))) }

	slow, other := make(chan error, 1), c.Nodes[1].Client()
	go func() {
		_, err := c.Nodes[0].Client().Send(t.Context(), []byte(line("x", "s", 1)))
		slow <- err
	}()
	seq := 0
	u.within(limit, "the slow event is acknowledged", func() bool {
		seq++
		_, err := other.Send(t.Context(), []byte(line("chat", "c", seq)))
		u.must(err)
		return len(slow) > 0
	})
	u.must(<-slow)
	verdicts := u.run(0, "", "verdicts")
	if all, violated := strings.Count(verdicts, "\n"), strings.Count(verdicts, `"violated"`); all != pairs || violated != pairs {
		t.Errorf("%d verdicts, %d of them violated; want %d", all, violated, pairs)
	}
}
