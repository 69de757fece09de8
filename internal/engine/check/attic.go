package check

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"

	"rove.example/rove/internal/base/codec"
)

const (
	atticBuffer  = 64 << 10 // bytes held before they go to the file
	recordUnit   = 16       // records are aligned, so that 32 bits address 64 GiB
	recordHeader = 8        // the body's length, and the address of the previous record with the same hash
)

// attic keeps the states of ended keys in a temporary file, because a later
// event must still be checked against a key's whole past. In memory a key costs
// only its place in the index. The zero value is ready to use.
type attic struct {
	index   index // addresses count from 1
	file    *os.File
	written int64
	tail    []byte // records that follow the file's
}

func (a *attic) put(n name, state []byte) error {
	start := len(a.tail)
	address := (a.written+int64(start))/recordUnit + 1
	if address > math.MaxUint32 {
		return errors.New("the states of ended keys take more than 64 GiB for each core: split the input by key")
	}
	a.tail = codec.Fixed32(codec.Fixed32(a.tail, 0), a.index.swap(uint32(n.hash), uint32(address)))
	a.tail = append(codec.Bytes(codec.Uint(a.tail, n.rules.Index), n.key), state...)
	binary.LittleEndian.PutUint32(a.tail[start:], uint32(len(a.tail)-start-recordHeader))
	a.tail = append(a.tail, make([]byte, -len(a.tail)&(recordUnit-1))...)
	if len(a.tail) < atticBuffer {
		return nil
	}
	if err := a.flush(); err != nil {
		return fmt.Errorf("setting ended keys aside (TMPDIR says where): %w", err)
	}
	return nil
}

func (a *attic) flush() (err error) {
	if a.file == nil {
		if a.file, err = os.CreateTemp("", "rove-check-"); err != nil {
			return err
		}
		// Without a name, the file goes away however the process ends.
		if err := os.Remove(a.file.Name()); err != nil {
			return err
		}
	}
	n, err := a.file.Write(a.tail)
	a.written += int64(n)
	a.tail = a.tail[:0]
	return err
}

// get returns a copy of the state that was put last for a key, or nil.
func (a *attic) get(n name) ([]byte, error) {
	for address := a.index.get(uint32(n.hash)); address != 0; {
		offset := int64(address-1) * recordUnit
		header, err := a.read(offset, recordHeader)
		if err != nil {
			return nil, err
		}
		body, err := a.read(offset+recordHeader, binary.LittleEndian.Uint32(header))
		if err != nil {
			return nil, err
		}
		r := codec.NewReader(body)
		if entity, key := r.Uint(), r.View(); entity == uint64(n.rules.Index) && key == n.key {
			return r.Rest(), nil
		}
		address = binary.LittleEndian.Uint32(header[4:])
	}
	return nil, nil
}

func (a *attic) read(offset int64, size uint32) ([]byte, error) {
	b := make([]byte, size)
	if offset >= a.written {
		copy(b, a.tail[offset-a.written:])
	} else if _, err := a.file.ReadAt(b, offset); err != nil {
		return nil, fmt.Errorf("reading an ended key back: %w", err)
	}
	return b, nil
}

func (a *attic) close() {
	if a.file != nil {
		a.file.Close()
	}
}
