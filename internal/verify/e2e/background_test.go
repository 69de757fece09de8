package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

// A very long search on each of a dozen keys must not keep another key from its search of milliseconds.
func TestShortSearchPassesEndlessOnes(t *testing.T) {
	t.Parallel()
	const endless = 12
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, "entity: f\nrules:\n- {name: r, when: t as t, require: x as x -> x as y -> x as z, where: x.n * y.n * z.n == t.n}\n",
		"rules", "put", "--remove-entities", "-")
	search := func(key string, events int) (body []byte) {
		for seq := 1; seq <= events; seq++ {
			body = fmt.Appendf(body, `{"entity":"f","key":%q,"type":"x","source":"s","seq":%d,"attrs":{"n":%d}}`+"\n", key, seq, 2*seq)
		}
		return fmt.Appendf(body, `{"entity":"f","key":%q,"type":"t","source":"s","seq":%d,"attrs":{"n":1}}`+"\n", key, events+1)
	}
	node, stuck := c.Nodes[0].Client(), make(chan error, endless)
	for key := range endless {
		go func() {
			_, err := node.Post(t.Context(), search(fmt.Sprint(key), 2000))
			stuck <- err
		}()
	}
	for range endless {
		if <-stuck == nil {
			t.Fatal("a search that should take minutes has ended")
		}
	}
	began := time.Now()
	u.eventually("the short search ends", func() bool {
		_, err := node.Post(t.Context(), search("short", 100))
		return err == nil
	})
	t.Logf("it took %v", time.Since(began))
	if verdicts := u.run(0, "", "verdicts"); strings.Count(verdicts, "\n") != 1 || !strings.Contains(verdicts, `"violated"`) {
		t.Errorf("the verdicts are %s", verdicts)
	}
}
