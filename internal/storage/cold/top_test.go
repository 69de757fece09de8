package cold

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLongKeysThatBeginAlikeDoNotStayInMemory(t *testing.T) {
	const rows, perStart = 3000, 500
	name := func(i int) string {
		return fmt.Sprint(i/perStart, strings.Repeat("k", []int{6000, 10, 248}[i/perStart%3]), 10000+i)
	}
	c := must(Open(usual(vfs.NewMem(), "tables")))
	defer c.Close()
	b := c.Begin()
	for i := 1; i < rows; i += 2 {
		b.Put(0, name(i), fmt.Appendf(nil, "%4000d", i))
	}
	check(b.Commit())
	for table := range c.current.Load().tables {
		if size := len(table.top); size > 4*rows {
			t.Errorf("%d bytes of the index stay in memory", size)
		}
	}
	s := c.Snapshot()
	defer s.Close()
	for i := range rows {
		var next string
		check(s.Scan(0, name(i), func(key string, _ []byte) bool { next = strings.Clone(key); return false }))
		if found := c.Get(nil, 0, name(i)) != nil; found != (i%2 == 1) || next != name(i|1) {
			t.Fatalf("row %d is found: %v, and a scan from it begins at …%s", i, found, next[max(0, len(next)-5):])
		}
	}
}
