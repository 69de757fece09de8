package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"rove.example/rove/internal/disk"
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
	journal    [][]byte
}

// memDisk is a disk.Disk that forgets what was not synced.
type memDisk struct {
	Image
	live            tables
	written, synced disk.Position
}

func openDisk(image Image) *memDisk {
	image.journal = slices.Clone(image.journal)
	return &memDisk{Image: image, live: image.checkpoint.clone()}
}

// image returns the disk as a power cut leaves it, with some of the unsynced records.
func (d *memDisk) image(unsyncedKept int) Image {
	lost := max(0, int(d.written-d.synced)-unsyncedKept)
	return Image{d.checkpoint, slices.Clone(d.journal[:max(0, len(d.journal)-lost)])}
}

func (d *memDisk) takeCheckpoint() { d.Image = Image{checkpoint: d.live.clone()} }

func (d *memDisk) replay(apply func([]byte) error) error {
	for _, record := range d.journal {
		if err := apply(record); err != nil {
			return err
		}
	}
	return nil
}

func (d *memDisk) Journal(parts ...[]byte) disk.Position {
	d.journal = append(d.journal, bytes.Join(parts, nil))
	d.written++
	return d.written
}

func (d *memDisk) Get(space disk.Space, key string) []byte { return d.live[space][key] }

func (d *memDisk) Put(space disk.Space, key string, value []byte) {
	if d.live[space] == nil {
		d.live[space] = map[string][]byte{}
	}
	d.live[space][strings.Clone(key)] = value
}

func (d *memDisk) Delete(space disk.Space, key string) { delete(d.live[space], key) }

func (d *memDisk) Clear(space disk.Space) { delete(d.live, space) }

func (d *memDisk) Scan(space disk.Space, from string, visit func(string, []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(d.live[space])) {
		if key >= from && !visit(key, d.live[space][key]) {
			return
		}
	}
}
