package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/short"
)

// hasSpillFile reports whether a node has its file of shelved values open.
func hasSpillFile(n *local.Node) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.PID()))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		file, _ := os.Readlink(descriptor)
		return strings.Contains(file, ".spill-")
	})
}

func TestANodeSearchesValuesThatItHasMovedToItsDisk(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		t.Skip("this system does not list a process's files")
	}
	const values, perBody = 2400, 16 // 144 MB, of which a node keeps 128 MiB in memory
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3})
	u.run(0, "entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: t.v.startsWith(x.v)}\n", "rules", "put", "--remove-entities", "-")
	line := func(eventType string, seq, value int) string {
		return fmt.Sprintf(`{"entity":"f","key":"k","type":%q,"source":"s","seq":%d,"attrs":{"v":"%d-%s"}}`+"\n", eventType, seq, value, strings.Repeat("v", 60_000))
	}
	node, body := c.Nodes[0], ""
	for seq := 1; seq <= values; seq++ {
		if body += line("x", seq, seq); seq%perBody == 0 {
			_, err := node.Client().Send(t.Context(), []byte(body))
			u.must(err)
			body = ""
		}
	}
	u.eventually("the node has moved values to its disk", func() bool { return hasSpillFile(node) })
	u.run(0, line("t", values+1, 50)+line("t", values+2, 0), "emit", "--url", node.URL)
	if verdicts := u.run(0, "", "verdicts"); strings.Count(verdicts, `"satisfied"`) != 1 || strings.Count(verdicts, `"violated"`) != 1 {
		t.Errorf("the verdicts are %.1000s", verdicts)
	}
}
