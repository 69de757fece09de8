package logmodel

import (
	"maps"
	"slices"

	"rove.example/rove/internal/base/disk"
)

// image is what a disk holds after a power cut: the last checkpoint, and the records that were synced since.
type image struct {
	logs    map[disk.Key][]byte
	tables  []tables // by shard
	records [][]byte
}

// memoryDisk has the methods that a log needs. Any other call panics.
type memoryDisk struct {
	disk.Disk
	durable  image
	logs     map[disk.Key][]byte
	unsynced [][]byte
	written  disk.Position
}

func openDisk(i image) *memoryDisk {
	d := &memoryDisk{durable: i, logs: map[disk.Key][]byte{}}
	maps.Copy(d.logs, i.logs)
	return d
}

func (d *memoryDisk) AppendWAL(record []byte) disk.Position {
	d.unsynced = append(d.unsynced, slices.Clone(record))
	d.written++
	return d.written
}

// sync makes up to so many more records durable, and returns the position of the last.
func (d *memoryDisk) sync(records int) disk.Position {
	records = min(records, len(d.unsynced))
	d.durable.records, d.unsynced = append(slices.Clip(d.durable.records), d.unsynced[:records]...), slices.Clone(d.unsynced[records:])
	return d.written - disk.Position(len(d.unsynced))
}

func (d *memoryDisk) checkpoint(t []tables) {
	d.durable, d.unsynced = image{logs: maps.Clone(d.logs), tables: t}, nil
}

func (d *memoryDisk) Get(space disk.Space, key string) []byte {
	return d.logs[disk.Key{Space: space, Name: key}]
}

func (d *memoryDisk) Put(space disk.Space, key string, value []byte) {
	d.logs[disk.Key{Space: space, Name: key}] = slices.Clone(value)
}

func (d *memoryDisk) Retire(space disk.Space, key string, _ int, value []byte) {
	d.Put(space, key, value)
}

func (d *memoryDisk) Clear(space disk.Space) {
	maps.DeleteFunc(d.logs, func(key disk.Key, _ []byte) bool { return key.Space == space })
}

func (d *memoryDisk) Delete(space disk.Space, key string) {
	delete(d.logs, disk.Key{Space: space, Name: key})
}

func (d *memoryDisk) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) {
	var names []string
	for key := range d.logs {
		if key.Space == space && key.Name >= from {
			names = append(names, key.Name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		if !visit(name, d.Get(space, name)) {
			return
		}
	}
}
