package e2e

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

func TestAPutAtANodeThatHasJustStartedGetsAnAnswer(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	for range 3 {
		for _, n := range c.Nodes {
			n.Kill()
		}
		var puts sync.WaitGroup
		for _, n := range c.Nodes {
			u.must(n.Start())
			puts.Go(func() {
				for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
					if _, err := n.Client().PutRules(t.Context(), []byte("entity: p\nrules: []\n")); err == nil {
						return
					} else if time.Now().After(deadline) {
						t.Error(err)
						return
					}
				}
			})
		}
		puts.Wait()
		for _, n := range c.Nodes {
			log, err := os.ReadFile(n.LogFile)
			if u.must(err); strings.Contains(string(log), "ended in a panic") {
				t.Fatalf("%s", log)
			}
		}
	}
}
