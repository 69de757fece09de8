package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
)

func TestExpiredDataLeavesEveryFileOfIdleNodes(t *testing.T) {
	t.Parallel()
	const key, duty = "Zq7-xK4w-9mVp", "731946280517"
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16", "--retain", "3s"}})
	found := func() (some bool) {
		for _, n := range c.Nodes {
			_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
				data, _ := os.ReadFile(path) // files come and go
				some = some || bytes.Contains(data, []byte(duty)) || bytes.Contains(data, []byte(key))
				return nil
			})
		}
		return some
	}
	events := `{"entity":"parcel","key":"KEY","type":"cleared","source":"s","seq":1,"attrs":{"duty":DUTY}}
{"entity":"parcel","key":"KEY","type":"delivered","source":"s","seq":2}`
	u.run(0, strings.NewReplacer("KEY", key, "DUTY", duty).Replace(events), "emit")
	if !found() {
		t.Fatal("the events never reached a file")
	}
	u.eventually("no file has the key or its attribute", func() bool { return !found() })
	metrics, err := c.Nodes[0].Client().Metrics(t.Context())
	u.must(err)
	if metrics["rove_store_bytes"] == 0 {
		t.Error("the store's size is not reported")
	}
}
