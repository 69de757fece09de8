package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/sys/blockio"
)

// A hot file is a row of entries, each a space, a key and a value. Its length and
// checksum are in the marker. Checkpoints overwrite two such files in turn.
func hotName(checkpoint uint64) string { return fmt.Sprintf("hot.%d", checkpoint%2) }

// writeHot writes the hot file of checkpoint m, and describes it in m.
func writeHot(dir directory, m *marker, snaps []*snapshot) error {
	f, err := openBlockFile(dir, hotName(m.number))
	if err != nil {
		return err
	}
	w := blockWriter{file: f, buf: make([]byte, 0, blockio.TrickleBytes)}
	var head []byte
	for _, snap := range snaps {
		entries := &snap.slab
		for id := range entries.prefetched(snap.hot.all()) {
			e := entries.at(id)
			value := entries.value(&e.cell)
			head = codec.Uint(codec.Bytes(codec.Uint(head[:0], e.space()), entries.key(id)), len(value))
			w.write(head)
			w.write(value)
		}
	}
	w.flush()
	m.hotBytes, m.hotSum = w.size, w.sum
	return errors.Join(w.err, f.sync(), f.Close(), dir.sync())
}

// blockWriter writes a stream to a blockFile, a buffer at a time. The first error sticks.
type blockWriter struct {
	file *blockFile
	buf  []byte
	size int64
	sum  uint32
	err  error
}

func (w *blockWriter) write(p []byte) {
	for len(w.buf)+len(p) > cap(w.buf) {
		n := cap(w.buf) - len(w.buf)
		w.buf, p = append(w.buf, p[:n]...), p[n:]
		w.flush()
	}
	w.buf = append(w.buf, p...)
}

func (w *blockWriter) flush() {
	if w.err == nil && len(w.buf) > 0 {
		w.err = w.file.WriteBlocks(w.buf[:blockio.RoundUp(len(w.buf))], w.size)
	}
	w.size += int64(len(w.buf))
	w.sum = crc32.Update(w.sum, castagnoli, w.buf)
	w.buf = w.buf[:0]
}

// readHot passes each entry in the hot file of checkpoint m to restore.
func readHot(dir directory, m marker, restore func(space disk.Space, key string, value []byte)) error {
	if m.hotBytes == 0 {
		return nil
	}
	path := dir.file(hotName(m.number))
	f, err := dir.fs.Open(path)
	if err != nil {
		return fmt.Errorf("%s is missing: %w", path, err)
	}
	defer f.Close()
	data := make([]byte, m.hotBytes)
	if _, err := io.ReadFull(f, data); err != nil {
		return fmt.Errorf("%s is truncated or unreadable: %w", path, err)
	}
	if crc32.Checksum(data, castagnoli) != m.hotSum {
		return fmt.Errorf("%s is corrupt: its checksum is wrong", path)
	}
	for r := codec.NewReader(data); r.Len() > 0; r = codec.NewReader(r.Rest()) { // the file may have more than one reader takes
		space, key, value := disk.Space(r.Uint()), r.View(), r.Bytes()
		if r.Err() != nil {
			return fmt.Errorf("%s is corrupt: %w", path, r.Err())
		}
		restore(space, key, value)
	}
	return nil
}
