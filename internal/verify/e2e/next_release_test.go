package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// edit replaces text in a file under internal.
type edit struct{ file, old, new string }

// nextFormat changes a message, a record of the logs and a monitor's state in ways that this program can't read.
// It reads the changes always, and writes them once the format is active.
var nextFormat = []edit{
	{"model/cluster/format.go", fmt.Sprint("\tFormat = ", cluster.Format), fmt.Sprint("\tFormat = ", cluster.Format+1)},
	{"base/codec/codec.go", "\"unsafe\"\n)", "\"unsafe\"\n\"sync/atomic\"\n)\nvar Active atomic.Bool\nfunc Next() int { if Active.Load() { return 1 }; return 0 }"},
	{"server/node/format.go", "package node", `package node; import "rove.example/rove/internal/base/codec"`},
	{"server/node/format.go", "useFormat(format uint64) {", fmt.Sprintf("useFormat(format uint64) { codec.Active.Store(format > %d);", cluster.Format)},

	{"protocol/peerproto/wire.go", "append(b, kind), t.Shard)", "append(b, kind), t.Shard+codec.Next()*cluster.MaxShards)"},
	{"protocol/peerproto/wire.go", "Shard: r.Below(cluster.MaxShards)", "Shard: r.Below(2*cluster.MaxShards) % cluster.MaxShards"},
	{"protocol/core/route.go", "r.Below(cluster.MaxShards)", "r.Below(2*cluster.MaxShards) % cluster.MaxShards"},

	{"protocol/replica/entry.go", "e.Key), e.Keep)", "e.Key), e.Keep+codec.Next()*maxKeep)"},
	{"protocol/replica/entry.go", "r.Below(maxKeep)", "r.Below(2*maxKeep) % maxKeep"},

	{"engine/monitor/monitor.go", "\t\tm.fileDigests()", "if nextFormat() > 0 { m.commit(m.begin(255)) }; m.fileDigests()"},
	{"engine/monitor/decode.go", "\"\n)", "\"\n)\nvar nextFormat = codec.Next"},
	{"engine/monitor/decode.go", "r.Byte(); tag < tagFlags {", "r.Byte(); tag == 255 {} else if tag < tagFlags {"},
}

// buildNextRelease builds this code with the next format, and any more edits.
func (u *user) buildNextRelease(more ...edit) (binary string) {
	if testing.Short() {
		u.Skip("it builds a second binary")
	}
	dir, replaced := u.TempDir(), map[string]string{}
	for i, e := range append(nextFormat[:len(nextFormat):len(nextFormat)], more...) {
		source, err := filepath.Abs(filepath.Join("../..", e.file))
		u.must(err)
		if replaced[source] == "" {
			replaced[source] = source
		}
		text, err := os.ReadFile(replaced[source])
		if u.must(err); !strings.Contains(string(text), e.old) {
			u.Fatalf("%s no longer has %q", e.file, e.old)
		}
		replaced[source] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		u.must(os.WriteFile(replaced[source], []byte(strings.ReplaceAll(string(text), e.old, e.new)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	u.must(err)
	u.must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	binary = filepath.Join(dir, "rove")
	build := exec.CommandContext(u.Context(), "go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "../../../cmd/rove")
	if output, err := build.CombinedOutput(); err != nil {
		u.Fatalf("%v: %s", err, output)
	}
	return binary
}

// badMessages counts those that the running processes could not read.
func (u *upgrade) badMessages() (count uint64) {
	stats, _ := u.Nodes[0].Client().Stats(u.Context())
	for _, n := range stats.Nodes {
		if n.Stats != nil {
			count += n.Stats.BadMessages
		}
	}
	return count
}

func TestAReleaseThatWritesItsFormatTooSoonIsNoticed(t *testing.T) {
	u := &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	hasty := u.buildNextRelease(edit{"protocol/peerproto/wire.go", "codec.Next()*", ""})
	u.start(u.binary)
	u.run(0, dutyRules, "rules", "put", "-")
	u.install(hasty)
	n := u.Nodes[1]
	n.Kill()
	u.must(n.Start())
	u.eventually("the others get what they can't read", func() bool {
		_, _ = n.Client().Post(t.Context(), []byte(histories("P", 20))) // which need not succeed
		return u.badMessages() > 0
	})
}
