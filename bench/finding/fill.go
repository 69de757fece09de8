package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/tools/local"
)

const (
	entity                          = "order"
	rulesPerTrigger, violatingOneIn = 5, 200
	shards                          = 1024
)

const rules = `entity: order
ends: [closed]
rules:
  - {name: placed, when: shipped, require: placed}
  - {name: not-blocked, when: shipped, forbid: blocked, unordered: ignore}
  - {name: not-cancelled, when: shipped, forbid: cancelled, unordered: ignore}
  - {name: not-recalled, when: shipped, forbid: recalled, unordered: ignore}
  - {name: not-disputed, when: shipped, forbid: disputed, unordered: ignore}
`

// buildBackdating builds a rove that differs in one line: it spreads the times of so many orders' verdicts over a day.
func buildBackdating(ctx context.Context, dir string, began time.Time, keys int) (string, error) {
	const file, now = "internal/protocol/shard/commit.go", "h.env.Wall().UnixMilli()"
	source, err := os.ReadFile(file)
	if !strings.Contains(string(source), now) {
		return "", errors.Join(err, fmt.Errorf("%s does not have %s", file, now))
	}
	dated := fmt.Sprintf("func() int64 { if entity, _ := cluster.SplitKey(c.Key); entity == %q { return min(%s, %d+int64(header.LastVerdict)*%d+int64(h.Shard)) }; return %[2]s }()",
		entity, now, began.UnixMilli(), (23*time.Hour).Milliseconds()*shards/int64(keys))
	patched, overlay, binary := filepath.Join(dir, "commit.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "rove")
	err = errors.Join(os.WriteFile(patched, []byte(strings.Replace(string(source), now, dated, 1)), 0o600),
		os.WriteFile(overlay, fmt.Appendf(nil, `{"Replace":{%q:%q}}`, file, patched), 0o600))
	if output, failure := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-o", binary, "./cmd/rove").CombinedOutput(); failure != nil {
		err = errors.Join(err, fmt.Errorf("build rove: %w\n%s", failure, output))
	}
	return binary, err
}

func fill(ctx context.Context, cluster *local.Cluster, keys int) error {
	put := exec.CommandContext(ctx, filepath.Join(cluster.Dir(), "rove"), "rules", "put", "--set=orders", "--url", cluster.Nodes[0].URL, "-")
	put.Stdin, put.Stderr = strings.NewReader(rules), os.Stderr
	if err := put.Run(); err != nil {
		return err
	}
	const keysInBody = 500
	var next atomic.Int64
	var senders sync.WaitGroup
	failures, began := make([]error, 4*len(cluster.Nodes)), time.Now()
	for i := range failures {
		senders.Go(func() {
			for failures[i] == nil {
				to := int(next.Add(keysInBody))
				if to-keysInBody >= keys {
					return
				}
				_, failures[i] = cluster.Nodes[i%len(cluster.Nodes)].Client().Send(ctx, orders(to-keysInBody, min(to, keys)))
			}
		})
	}
	senders.Wait()
	fmt.Printf("%d verdicts in %.0f s; the tables take %d MiB\n", keys**triggers*rulesPerTrigger, time.Since(began).Seconds(), sizeOfTables(cluster.Dir())>>20)
	return errors.Join(failures...)
}

// orders come from 40 depots, of which a few are far busier than the rest.
func orders(from, to int) (lines []byte) {
	for key := from; key < to; key++ {
		seq, depot := 0, 40/(1+key%41)
		emit := func(typ string) {
			seq++
			lines = fmt.Appendf(lines, `{"entity":%q,"key":"%d","type":%q,"source":"depot%d","seq":%d}`+"\n", entity, key, typ, depot, seq)
		}
		if key%violatingOneIn != 0 {
			emit("placed")
		}
		for range *triggers {
			emit("shipped")
		}
		emit("closed")
	}
	return lines
}

func sizeOfTables(dir string) (size int64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && strings.Contains(path, "tables") { // merges delete files meanwhile
			size += info.Size()
		}
		return nil
	})
	return size
}
