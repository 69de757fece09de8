package sim

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/storage/store"
)

// fileTables is one lane's disk.Disk on a machine with files. It changes both the model and the store, and reads the store.
type fileTables struct {
	disk.Disk // the model
	model     *memDisk
	store     *store.Store
	lane      int
}

// withFiles returns what the core is to use for a lane of a disk.
func (d *memDisk) withFiles(model disk.Disk, lane int) disk.Disk {
	if d.store == nil {
		return model
	}
	return &fileTables{model, d, d.store.Lanes()[lane], lane}
}

func (t *fileTables) Get(space disk.Space, key string) []byte {
	want, got := t.Disk.Get(space, key), t.store.Get(space, key)
	if !bytes.Equal(got, want) {
		mustStore(fmt.Errorf("lane %d reads %.40q of table %d as %.80q, not %.80q", t.lane, key, space, got, want))
	}
	return got
}

func (t *fileTables) Put(space disk.Space, key string, value []byte) { t.Splice(space, key, 0, value) }

// Splice changes the model first, since rest may be the store's own.
func (t *fileTables) Splice(space disk.Space, key string, keep int, rest []byte) {
	t.Disk.Splice(space, key, keep, rest)
	t.store.Splice(space, key, keep, rest)
}

func (t *fileTables) Retire(space disk.Space, key string, keep int, rest []byte) {
	t.Disk.Retire(space, key, keep, rest)
	t.store.Retire(space, key, keep, rest)
}

func (t *fileTables) Delete(space disk.Space, key string) {
	t.Disk.Delete(space, key)
	t.store.Delete(space, key)
}

func (t *fileTables) Clear(space disk.Space) {
	t.Disk.Clear(space)
	t.store.Clear(space)
}

// Fetch lets the store's own read race with what the core does next.
func (t *fileTables) Fetch(space disk.Space, key string) disk.Read {
	t.store.Fetch(space, key)
	return t.Disk.Fetch(space, key)
}

func (t *fileTables) Fetched() []disk.Read {
	t.store.Fetched()
	return t.Disk.Fetched()
}

func (t *fileTables) Prefetch(keys []disk.Key) { t.store.Prefetch(keys) }

// Scan leaves out the rows of other lanes, which the store may show as they once were.
func (t *fileTables) Scan(space disk.Space, from string, visit func(string, []byte) bool) {
	lanes, rows := len(t.store.Lanes()), t.model.live[space]
	skipped := func(key string) bool { return key < from || lanes > 1 && core.LaneOfRow(space, key, lanes) != t.lane }
	want, more := slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), skipped), true
	t.store.Scan(space, from, func(key string, value []byte) bool {
		if key >= from && skipped(key) {
			return true
		}
		if len(want) == 0 || key != want[0] || !bytes.Equal(value, rows[key]) {
			mustStore(fmt.Errorf("a scan of table %d gives %.40q with %.80q, where %.40q is due", space, key, value, want[:min(1, len(want))]))
		}
		want, more = want[1:], visit(key, value)
		return more
	})
	if more && len(want) > 0 {
		mustStore(fmt.Errorf("a scan of table %d ends before %.40q", space, want[0]))
	}
}

// fileExport compares the store's stream with the model's, as far as the core asks for it.
type fileExport struct {
	disk.Export
	stored   disk.Export
	compared int
}

func (t *fileTables) Export(spaces []disk.Space, trim func(int, []byte) []byte) disk.Export {
	return &fileExport{Export: t.Disk.Export(spaces, trim), stored: t.store.Export(spaces, trim)}
}

func (x *fileExport) Peek(offset int) (some []byte, last bool) {
	some, last = x.Export.Peek(offset)
	for want := x.Export.(*memExport).stream; len(some) > 0 && x.compared < offset+len(some); runtime.Gosched() {
		got, ends := x.stored.Peek(x.compared)
		if !bytes.HasPrefix(want[x.compared:], got) || ends && x.compared+len(got) < len(want) {
			mustStore(fmt.Errorf("an export differs from its tables after %d bytes", x.compared))
		}
		x.compared += len(got)
		x.stored.Discard(x.compared)
	}
	return some, last
}

func (x *fileExport) Close() {
	x.Export.Close()
	x.stored.Close()
}

// fileImport holds the stream's end back until the model is done, since the store then has all rows at once.
type fileImport struct {
	disk.Import
	stored disk.Import
	end    []byte
}

func (t *fileTables) Import(spaces []disk.Space) disk.Import {
	t.model.store.AwaitCheckpoint() // the model's is over
	return &fileImport{Import: t.Disk.Import(spaces), stored: t.store.Import(spaces)}
}

func (m *fileImport) Write(some []byte, last bool) {
	m.Import.Write(some, last)
	if last {
		m.end = append([]byte{}, some...)
	} else {
		m.stored.Write(some, false)
	}
}

func (m *fileImport) Done() (bool, error) {
	over, err := m.Import.Done()
	if over && m.end != nil {
		m.stored.Write(m.end, true)
		for done := false; !done; runtime.Gosched() {
			var failed error
			if done, failed = m.stored.Done(); done && (failed == nil) != (err == nil) {
				mustStore(fmt.Errorf("an import ends with %w, and the model's with %w", failed, err))
			}
		}
		m.end = nil
	}
	return over, err
}

func (m *fileImport) Cancel() {
	m.Import.Cancel()
	m.stored.Cancel()
}
