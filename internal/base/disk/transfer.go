package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"rove.example/rove/internal/base/limits"
)

// Transfers moves whole tables between disks, in the background. They travel as a stream of rows, in the order of tables and keys.
type Transfers interface {
	// Export begins to read some tables as they are now. Another goroutine calls trim, which returns the part of a value that is wanted.
	Export(spaces []Space, trim func(table int, value []byte) []byte) Export
	// Import begins to fill some tables, in rising order. They are empty, also as of the last checkpoint, and unused until it is over.
	// Its rows bypass the WAL and the checkpoints: a crash keeps some of them, and all once it is Done.
	Import(spaces []Space) Import
}

// Export is a stream that is being read.
type Export interface {
	// Peek returns some bytes from an offset on, unless none is ready, and whether they are the last. They are valid until Discard or Close.
	Peek(offset int) (some []byte, last bool)
	// Discard says that the bytes before an offset will not be asked for again.
	Discard(offset int)
	Close()
}

// Import is a stream that is being stored.
type Import interface {
	// Room is how many more bytes Write takes now.
	Room() int
	// Write copies the next bytes.
	Write(some []byte, last bool)
	// Size is about how many bytes of the disk its rows take so far.
	Size() uint64
	// Done reports whether it is over. It fails if the stream is malformed or the disk is full.
	Done() (bool, error)
	// Cancel ends it, if it is not over. The tables are then to be cleared.
	Cancel()
}

// EndOfRows is a stream's last byte.
const EndOfRows = 0

// AppendRowHead appends what comes before a row's key and value.
func AppendRowHead(b []byte, table, keyBytes, valueBytes int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(b, byte(table+1)), uint64(keyBytes)), uint64(valueBytes))
}

// ErrBadRows says that a stream is not one that Export made.
var ErrBadRows = errors.New("a stream of rows is malformed")

// ReadRows visits the rows of a stream of so many tables. Key and value are valid during the call.
func ReadRows(in *bufio.Reader, tables int, visit func(table int, key, value []byte) error) error {
	var row, before []byte // the second has the last row's table and key
	for {
		table, err := in.ReadByte()
		if err != nil {
			return ErrBadRows
		} else if table == EndOfRows {
			return nil
		}
		keyBytes, _ := binary.ReadUvarint(in)
		valueBytes, err := binary.ReadUvarint(in)
		if err != nil || int(table) > tables || valueBytes == 0 || max(keyBytes, valueBytes) > limits.RecordBytes {
			return ErrBadRows
		}
		size := 1 + int(keyBytes+valueBytes)
		row = slices.Grow(append(row[:0], table), size)[:size]
		if _, err := io.ReadFull(in, row[1:]); err != nil || string(row[:1+keyBytes]) <= string(before) {
			return ErrBadRows
		}
		before = append(before[:0], row[:1+keyBytes]...)
		if err := visit(int(table-1), row[1:1+keyBytes], row[1+keyBytes:]); err != nil {
			return err
		}
	}
}
