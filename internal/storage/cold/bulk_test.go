package cold

import (
	"crypto/sha512"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

func TestSmallCopiesMakeOneRunAndAreNotRewritten(t *testing.T) {
	const copies = 100
	c := must(Open(usual(vfs.NewMem(), "tables")))
	defer c.Close()
	for _, i := range rand.Perm(copies) {
		b := c.BeginBulk()
		b.Put(disk.Space(3*i), "key", []byte("value"))
		check(b.Commit())
	}
	if c.Settle(); len(c.current.Load().runs) != 1 || c.lastFile.Load() != copies {
		t.Errorf("%d files were written, and %d runs are left", c.lastFile.Load(), len(c.current.Load().runs))
	}
}

func TestJoinedCopiesHideNoLaterChangeAndShowNothingCleared(t *testing.T) {
	const spaces, keys = 24, 30
	fs, r, want := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), map[disk.Space]map[string]string{}
	c := must(Open(tiny(fs)))
	for step := range 1000 {
		space, value, b := disk.Space(r.IntN(spaces)), fmt.Sprint(step), c.Begin()
		switch {
		case want[space] == nil:
			b, want[space] = c.BeginBulk(), map[string]string{}
			for i := range 1 + r.IntN(keys) {
				b.Put(space, numbered(i), []byte(value))
				want[space][numbered(i)] = value
			}
		case r.IntN(3) == 0:
			b.Clear(space)
			delete(want, space)
		default:
			b.Put(space, numbered(0), []byte(value))
			want[space][numbered(0)] = value
		}
		check(b.Commit())
		if step%300 == 299 {
			check(c.Close())
			o := tiny(fs)
			o.Fresh = false
			c = must(Open(o))
		}
		for space := range disk.Space(spaces) {
			for _, key := range []string{numbered(0), numbered(r.IntN(keys))} {
				if got := string(c.Get(nil, space, key)); got != want[space][key] {
					t.Fatalf("after step %d, table %d has %q for %q, not %q", step, space, got, key, want[space][key])
				}
			}
		}
	}
	check(c.Close())
}

func TestACopyComesToTakeNoMoreRoomThanItsOriginal(t *testing.T) {
	const spaces, rows = 12, 2000
	sizeAfter := func(begin func(*Tables) *Batch, parts int, settle func(*Tables)) uint64 {
		o := usual(vfs.NewMem(), "tables")
		o.fileBytes = 512 << 10
		c := must(Open(o))
		defer c.Close()
		for i := range spaces * parts {
			b := begin(c)
			for row := i / spaces; row < rows; row += parts {
				b.Put(disk.Space(i%spaces*3), numbered(row), fmt.Appendf(nil, "%x", sha512.Sum512(fmt.Append(nil, benchHash(row)%100))))
			}
			check(b.Commit())
		}
		settle(c)
		live, _ := c.Size()
		return live - c.Cleared()
	}
	erase := func(c *Tables) { must(c.Erase(t.Context())) }
	original := sizeAfter((*Tables).Begin, 2, erase)
	for name, settle := range map[string]func(*Tables){"its merges": (*Tables).Settle, "an erasure": erase} {
		if size := sizeAfter((*Tables).BeginBulk, 1, settle); size > original*3/2 {
			t.Errorf("after %s a copy takes %d bytes, and its original %d", name, size, original)
		}
	}
}
