// Package backup keeps a copy of a running cluster in a directory.
//
//	view-before.zst, view-after.zst  the control group's state, from before and after the shards were copied
//	shard-NNNN.zst                   one shard's head behind its length, and then its rows
//	MANIFEST.json                    the size and SHA-256 of each of those. It is written last
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

const (
	manifestName = "MANIFEST.json"
	beforeName   = "view-before.zst"
	afterName    = "view-after.zst"
)

func shardName(shard int) string { return fmt.Sprintf("shard-%04d.zst", shard) }

// Manifest describes a whole backup.
type Manifest struct {
	// Format is the one that a program must have to restore it.
	Format  int       `json:"format"`
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"`
	Shards  int       `json:"shards"`
	// Files is by name.
	Files map[string]File `json:"files,omitempty"`
}

// File describes one as it is stored.
type File struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Bytes is the size of all files.
func (m *Manifest) Bytes() (all int64) {
	for _, f := range m.Files {
		all += f.Bytes
	}
	return all
}

// Backup is a directory that has one.
type Backup struct {
	Manifest
	dir string
}

// Open refuses a backup that was never finished, or that lacks a file or a part of one. Checksums are compared as the files are read.
func Open(dir string) (*Backup, error) {
	b := &Backup{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, manifestName))
	if _, began := os.Stat(filepath.Join(dir, beforeName)); errors.Is(err, fs.ErrNotExist) && began == nil {
		return nil, fmt.Errorf("%s is a partial backup: it has no %s, so `rove backup` did not finish", dir, manifestName)
	} else if err != nil {
		return nil, fmt.Errorf("%s is no backup that `rove backup` has made: %w", dir, err)
	}
	if err := json.Unmarshal(text, &b.Manifest); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", filepath.Join(dir, manifestName), err)
	}
	if b.Format > cluster.Format {
		return nil, fmt.Errorf("the backup has format %d, but this version of rove reads formats up to %d", b.Format, cluster.Format)
	}
	for name, want := range b.Files {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil {
			return nil, fmt.Errorf("%s is a partial backup: %w", dir, err)
		} else if info.Size() != want.Bytes {
			return nil, fmt.Errorf("%s is a partial backup: %s has %d bytes, not %d", dir, name, info.Size(), want.Bytes)
		}
	}
	return b, nil
}

// Views returns the two.
func (b *Backup) Views() (before, after []byte, err error) {
	var first, last bytes.Buffer
	into := func(w io.Writer) func(io.Reader) error {
		return func(r io.Reader) error { _, err := io.Copy(w, r); return err }
	}
	err = errors.Join(b.read(beforeName, into(&first)), b.read(afterName, into(&last)))
	return first.Bytes(), last.Bytes(), err
}

// ShardVisitor takes a shard's copy.
type ShardVisitor = func(head []byte, rows *bufio.Reader) error

// ReadShard visits one.
func (b *Backup) ReadShard(shard int, visit ShardVisitor) error {
	return b.read(shardName(shard), func(r io.Reader) error { return splitShard(r, visit) })
}

func splitShard(r io.Reader, visit ShardVisitor) error {
	rows := bufio.NewReader(r)
	size, err := binary.ReadUvarint(rows)
	if err != nil {
		return err
	}
	head := make([]byte, min(size, limits.RecordBytes))
	if _, err := io.ReadFull(rows, head); err != nil {
		return err
	}
	return visit(head, rows)
}

// CheckRows is a ShardVisitor that fails unless the rows are whole.
func CheckRows(_ []byte, rows *bufio.Reader) error {
	return disk.ReadRows(rows, math.MaxUint8, func(int, []byte, []byte) error { return nil })
}

// read compares the checksum first, so that nothing parses a damaged file.
func (b *Backup) read(name string, read func(io.Reader) error) error {
	path := filepath.Join(b.dir, name)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	switch got, err := describe(file); {
	case err != nil:
		return err
	case got != b.Files[name]:
		return fmt.Errorf("%s is damaged: its checksum is not the one in %s", path, manifestName)
	}
	unpacked, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err == nil {
		defer unpacked.Close()
		err = read(unpacked)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// describe reads a file from its start, and leaves its offset as it is.
func describe(file *os.File) (File, error) {
	sum := sha256.New()
	size, err := io.Copy(sum, io.NewSectionReader(file, 0, 1<<62))
	return File{size, hex.EncodeToString(sum.Sum(nil))}, err
}
