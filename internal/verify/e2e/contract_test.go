package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/short"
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
// committing to the same key, which makes the search's result stale. Those commits are counted, since the search's
// time is the machine's. The simulator's test of this name bounds the time.
func TestSlowFoldEndsOnABusyKey(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const pairs, mostOvertaking = 3000, 1000
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--pending-timeout", "10m"}})
	u.run(0, "entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: string(t.path + x.path) == x.path}\n", "rules", "put", "--remove-entities", "-")
	line := func(eventType, source string, seq int) string {
		return fmt.Sprintf(`{"entity":"f","key":"k","type":%q,"source":%q,"seq":%d,"attrs":{"path":"/%d/"}}`+"\n", eventType, source, seq, seq)
	}
	var waiting strings.Builder
	for seq := 2; seq <= 2*pairs; seq++ {
		waiting.WriteString(line([]string{"x", "t"}[(seq-1)/pairs], "s", seq))
	}
	u.run(0, waiting.String(), "emit", "--url", c.Nodes[0].URL)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	slow, other := make(chan error, 1), c.Nodes[1].Client()
	go func() {
		_, err := c.Nodes[0].Client().Send(ctx, []byte(line("x", "s", 1)))
		slow <- err
	}()
	for seq := 1; len(slow) == 0; seq++ {
		if seq > mostOvertaking {
			t.Fatalf("%d events have overtaken the slow one", mostOvertaking)
		}
		_, err := other.Send(ctx, []byte(line("chat", "c", seq)))
		u.must(err)
		time.Sleep(20 * time.Millisecond)
	}
	u.must(<-slow)
	verdicts := u.run(0, "", "verdicts")
	if all, violated := strings.Count(verdicts, "\n"), strings.Count(verdicts, `"violated"`); all != pairs || violated != pairs {
		t.Errorf("%d verdicts, %d of them violated; want %d", all, violated, pairs)
	}
}
