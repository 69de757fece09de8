package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

type tables map[disk.Space]map[string][]byte

func (t tables) clone() tables {
	c := make(tables, len(t))
	for space, table := range t {
		c[space] = maps.Clone(table)
	}
	return c
}

// Image is what a disk holds while its machine is off.
type Image struct {
	checkpoint tables
	wal        [][]byte
	files      *vfs.MemFS // what the store has made of the same, with Options.Files
	leftBy     *memDisk   // unless it is a backup
}

// memDisk is a disk.Disk that forgets what was not synced.
type memDisk struct {
	Image
	store           *files // nil without Options.Files
	live            tables
	written, synced disk.Position
	flushed         disk.Position // written as of the last iteration
	cold            func() bool   // says that a key is still being read
	reading         []disk.Read
	unheard         int // reads that have ended, for each lane that has yet to ask
	checkpoints     uint64
	keys            []*disk.Keys // that are being read
	warmth          *warmth
	lastRead        disk.Read
	lent            [][]byte // what Get has returned since the last change
	lentBytes       int
	readBytes       int // and the size of all that it has
	scanned         int // entries that Scan has visited

	// onDurable, if set, is given each record once no power cut can lose it. Until then it is in volatile.
	onDurable func(record []byte)
	volatile  [][]byte
	onIngest  func(tables)
}

func openDisk(image Image) *memDisk {
	image.wal, image.leftBy = slices.Clone(image.wal), nil
	return &memDisk{Image: image, live: image.checkpoint.clone()}
}

// image returns the disk as a power cut leaves it, with some of the unsynced records.
func (d *memDisk) image(unsyncedKept int) Image {
	lost := max(0, int(d.written-d.synced)-unsyncedKept)
	return Image{checkpoint: d.checkpoint, wal: slices.Clone(d.wal[:max(0, len(d.wal)-lost)])}
}

// snapshot returns what is durable.
func (d *memDisk) snapshot() Image {
	image := d.image(0)
	if d.store != nil {
		image.files = d.store.snapshot()
	}
	return image
}

// cut is image for a disk that is not used again.
func (d *memDisk) cut(unsyncedKept int) Image {
	image := d.image(unsyncedKept)
	if d.store != nil {
		image.files, d.store = d.store.cut(image, d.synced+disk.Position(unsyncedKept), d.written), nil
	}
	return image
}

func (d *memDisk) sync(through disk.Position) {
	if d.synced = through; d.store != nil {
		d.store.sync(through)
	}
	d.becomeDurable(through)
}

func (d *memDisk) takeCheckpoint() {
	d.Image = Image{checkpoint: d.live.clone()}
	d.checkpoints++
	if d.store != nil {
		d.store.checkpoint(d.written)
	}
	d.becomeDurable(d.written)
}

func (d *memDisk) Checkpoints() uint64 { return d.checkpoints }

func (d *memDisk) becomeDurable(through disk.Position) {
	for len(d.volatile) > int(d.written-through) {
		d.onDurable(d.volatile[0])
		d.volatile = d.volatile[1:]
	}
}

func (d *memDisk) replay(apply func([]byte) error) error {
	if d.store != nil {
		return d.store.replay(d.wal, apply)
	}
	for _, record := range d.wal {
		if err := apply(record); err != nil {
			return err
		}
	}
	return nil
}

func (d *memDisk) AppendWAL(record []byte) disk.Position {
	record = bytes.Clone(record)
	d.wal = append(d.wal, record)
	if d.onDurable != nil {
		d.volatile = append(d.volatile, record)
	}
	if d.store != nil {
		d.store.unsynced = append(d.store.unsynced, record)
	}
	d.written++
	return d.written
}

// maxLentBytes bounds the values that are kept for spoilLent. A spare's disk may be read for long with no change.
const maxLentBytes = 16 << 20

func (d *memDisk) Get(space disk.Space, key string) []byte {
	d.warmth.need(space, key)
	value := bytes.Clone(d.live[space][key])
	if d.lentBytes += len(value); d.lentBytes > maxLentBytes {
		d.lent, d.lentBytes = nil, len(value)
	}
	d.lent, d.readBytes = append(d.lent, value), d.readBytes+len(value)
	return value
}

// spoilLent ruins the values that a change makes invalid, so that any later use shows.
func (d *memDisk) spoilLent() {
	for _, value := range d.lent {
		for i := range value {
			value[i] = 0xa5
		}
	}
	clear(d.lent)
	d.lent, d.lentBytes = d.lent[:0], 0
}

func (d *memDisk) Fetch(space disk.Space, key string) disk.Read {
	if d.cold == nil || !d.cold() {
		d.warmth.use(space, key)
		return 0
	}
	d.lastRead++
	d.reading = append(d.reading, d.lastRead)
	return d.lastRead
}

func (d *memDisk) FetchKeys(space disk.Space, from string, most int) *disk.Keys {
	keys := &disk.Keys{Done: d.cold == nil || !d.cold()}
	d.Scan(space, from, func(key string, _ []byte) bool {
		if len(keys.Found) == most {
			keys.Next = key
		} else {
			keys.Found = append(keys.Found, key)
		}
		return keys.Next == ""
	})
	d.keys = append(d.keys, keys)
	return keys
}

func (d *memDisk) Fetched() (ended []disk.Read) {
	d.keys = slices.DeleteFunc(d.keys, func(keys *disk.Keys) bool {
		keys.Done = keys.Done || !d.cold()
		return keys.Done
	})
	d.reading = slices.DeleteFunc(d.reading, func(read disk.Read) bool {
		if d.cold() {
			return false
		}
		ended = append(ended, read)
		return true
	})
	return ended
}

func (d *memDisk) Prefetch([]disk.Key) {}

func (d *memDisk) Put(space disk.Space, key string, value []byte) { d.Splice(space, key, 0, value) }

func (d *memDisk) Retire(space disk.Space, key string, keep int, rest []byte) {
	d.Splice(space, key, keep, rest)
}

func (d *memDisk) Splice(space disk.Space, key string, keep int, rest []byte) {
	if keep > 0 {
		d.warmth.need(space, key)
	}
	d.warmth.use(space, key)
	if d.live[space] == nil {
		d.live[space] = map[string][]byte{}
	}
	d.live[space][strings.Clone(key)] = slices.Concat(slices.Clip(d.live[space][key])[:keep], rest)
	d.spoilLent()
}

func (d *memDisk) Delete(space disk.Space, key string) {
	delete(d.live[space], key)
	d.spoilLent()
}

func (d *memDisk) Clear(space disk.Space) {
	delete(d.live, space)
	d.spoilLent()
}

func (d *memDisk) Scan(space disk.Space, from string, visit func(string, []byte) bool) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(d.live[space])), func(key string) bool { return key < from })
	slices.Sort(keys)
	for _, key := range keys {
		d.scanned++
		if !visit(key, d.live[space][key]) {
			return
		}
	}
}
