package cold

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

func flip(fs vfs.FS, path string, offset int64) {
	f, b := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)), []byte{0}
	must(f.ReadAt(b, offset))
	b[0] ^= 1
	must(f.WriteAt(b, offset))
	check(f.Close())
}

// Nothing is verified at once here, as for most files of large tables.
func TestDamageAnywhereFailsTheDiskAndTheNextStartAndGivesNoWrongRow(t *testing.T) {
	fs, r, m := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), model{}
	c := must(Open(tiny(fs)))
	for range 3 {
		b := c.Begin()
		m.change(b, r, allSpaces()...)
		check(b.Commit())
	}
	must(c.Erase(t.Context()))
	check(c.Close())
	for table := range c.current.Load().tables {
		for offset := int64(0); offset < table.size; offset += 1 + r.Int64N(30) {
			flip(fs, c.path(table.name()), offset)
			o, failed := tiny(fs), make(chan error, 1)
			o.checkedAtOnce, o.Failed = 1, func(err error) { failed <- err }
			damaged, err := Open(o)
			if err == nil {
				if offset%2 == 0 && m.compare(damaged, r) != nil && len(failed) == 0 {
					t.Fatalf("damage at %d of %s has changed a row", offset, table.name())
				}
				err = errors.Join(<-failed, damaged.Close())
			}
			if _, again := Open(o); again == nil || !strings.Contains(err.Error(), table.name()) || !strings.Contains(again.Error(), table.name()) {
				t.Fatalf("damage at %d of %s gave %v, and then %v", offset, table.name(), err, again)
			}
			flip(fs, c.path(table.name()), offset)
		}
	}
	c = must(Open(tiny(fs)))
	check(errors.Join(m.compare(c, r), c.Close()))
}

type slowRemoval struct{ vfs.FS }

func (fs slowRemoval) Remove(name string) error {
	time.Sleep(200 * time.Millisecond)
	return fs.FS.Remove(name)
}

func TestAStartRemovesNoNewNoteOfDamage(t *testing.T) {
	fs := vfs.NewMem()
	c := must(Open(tiny(fs)))
	b := c.Begin()
	model{}.change(b, rand.New(rand.NewPCG(1, 1)), allSpaces()...)
	check(errors.Join(b.Commit(), c.Close(), c.writeFile(damagedName, MergeCategory, []byte("mended"))))
	for table := range c.current.Load().tables {
		flip(fs, c.path(table.name()), 0)
	}
	o, failed := tiny(fs), make(chan error, 1)
	o.FS, o.checkedAtOnce, o.Failed = slowRemoval{fs}, 1, func(err error) { failed <- err }
	c = must(Open(o))
	t.Log(<-failed, c.Close())
	if _, err := Open(o); err == nil {
		t.Error("the next start has forgotten the damage")
	}
}

func TestAStartReadsLittleOfLargeTables(t *testing.T) {
	c, fs := aged(t, disk.Space(disk.Ordered), func(*Options) {})
	check(c.Close())
	o, before := usual(fs, "tables"), fs.read.Load()
	o.checkedAtOnce = 1
	spend(o.Budget)
	c = must(Open(o))
	defer c.Close()
	if live, _ := c.Size(); uint64(fs.read.Load()-before) > live/200 {
		t.Errorf("it read %d of %d bytes", fs.read.Load()-before, live)
	}
}
