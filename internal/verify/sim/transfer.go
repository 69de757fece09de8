package sim

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"slices"

	"rove.example/rove/internal/base/disk"
)

// memExport is a disk.Export. It is slow whenever reads are.
type memExport struct {
	disk      *memDisk
	stream    []byte
	discarded int
}

func (d *memDisk) Export(spaces []disk.Space, trim func(int, []byte) []byte) disk.Export {
	var stream []byte
	for table, space := range spaces {
		for _, key := range slices.Sorted(maps.Keys(d.live[space])) {
			value := trim(table, d.live[space][key])
			stream = append(append(disk.AppendRowHead(stream, table, len(key), len(value)), key...), value...)
		}
	}
	return &memExport{disk: d, stream: append(stream, disk.EndOfRows)}
}

func (x *memExport) Peek(offset int) (some []byte, last bool) {
	const partBytes = 32 << 10
	if offset < x.discarded || offset > len(x.stream) || x.disk.cold() {
		return nil, false
	}
	end := min(offset+partBytes, len(x.stream))
	return x.stream[offset:end], end == len(x.stream)
}

func (x *memExport) Discard(offset int) { x.discarded = max(x.discarded, offset) }

func (x *memExport) Close() { x.stream = nil }

// memImport is a disk.Import. It stores half of the rows with the last byte, and the rest some time later.
type memImport struct {
	disk   *memDisk
	spaces []disk.Space
	stream []byte
	rest   tables // once the stream has ended
	over   bool
	err    error
}

func (d *memDisk) Import(spaces []disk.Space) disk.Import {
	for _, space := range spaces {
		if len(d.live[space])+len(d.checkpoint[space]) > 0 {
			panic(fmt.Sprintf("sim: table %d is imported into, and has rows now or after a crash", space))
		}
	}
	return &memImport{disk: d, spaces: spaces}
}

func (*memImport) Room() int { return 1 << 20 }

func (m *memImport) Write(some []byte, last bool) {
	if m.stream = append(m.stream, some...); !last {
		return
	}
	halves, rows := [2]tables{{}, {}}, 0
	m.err = disk.ReadRows(bufio.NewReader(bytes.NewReader(m.stream)), len(m.spaces), func(table int, key, value []byte) error {
		half, space := halves[rows%2], m.spaces[table]
		if m.disk.store != nil { // which keeps all or none
			half = halves[1]
		}
		if rows++; half[space] == nil {
			half[space] = map[string][]byte{}
		}
		half[space][string(key)] = bytes.Clone(value)
		return nil
	})
	m.disk.ingest(halves[0])
	m.rest = halves[1]
}

func (m *memImport) Done() (bool, error) {
	if !m.over && m.rest != nil && !m.disk.cold() {
		m.over = true
		m.disk.ingest(m.rest)
	}
	return m.over, m.err
}

func (m *memImport) Size() uint64 { return m.disk.SizeOf(m.spaces...) }

func (m *memImport) Cancel() { m.rest = nil }

func (d *memDisk) SizeOf(spaces ...disk.Space) (size uint64) {
	for _, space := range spaces {
		for key, value := range d.live[space] {
			size += uint64(len(key) + len(value))
		}
	}
	return size
}

// ingest adds rows that no crash takes away.
func (d *memDisk) ingest(rows tables) {
	d.checkpoint = maps.Collect(maps.All(d.checkpoint)) // earlier images share it
	for space, table := range rows {
		merged := maps.Clone(table)
		maps.Copy(merged, d.live[space])
		d.checkpoint[space], d.live[space] = merged, maps.Clone(merged)
	}
	if d.onIngest != nil {
		d.onIngest(rows)
	}
}
