package delivery

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"time"

	"rove.example/rove/internal/model/event"
)

// spool is a queue of items that is kept in a file with no name, but for its end. Their source still has them, so it need not outlast the process.
type spool struct {
	dir        string
	file       *os.File
	read, size int64
	// tail has the items that follow the file's.
	tail      []*item
	tailBytes int
}

type spooled struct {
	Event     event.Event
	At        time.Time
	Witnessed bool
	Lane      uint64
}

// lengthBytes precede each chunk of the file.
const lengthBytes = 8

func (s *spool) empty() bool { return s.read == s.size && len(s.tail) == 0 }

func (s *spool) add(it *item) { s.tail, s.tailBytes = append(s.tail, it), s.tailBytes+it.size() }

// flush moves a long tail to the file. It leaves as much of the disk free as it takes, and loses nothing if it fails.
func (s *spool) flush() (err error) {
	if s.tailBytes < batchBytes {
		return nil
	}
	if free, err := freeBytes(s.dir); err != nil {
		return err
	} else if free < s.size+heldBytes {
		return errors.New("the disk has too little room")
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "rove-waiting-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // where an open file must have a name, close removes it
	}
	chunk := make([]spooled, len(s.tail))
	for i, it := range s.tail {
		chunk[i] = spooled{it.Event, it.date.at, it.date.witnessed, it.lane}
	}
	encoded := bytes.NewBuffer(make([]byte, lengthBytes))
	if err := gob.NewEncoder(encoded).Encode(chunk); err != nil {
		return err
	}
	binary.BigEndian.PutUint64(encoded.Bytes(), uint64(encoded.Len()))
	if _, err := s.file.WriteAt(encoded.Bytes(), s.size); err != nil {
		return err
	}
	s.size, s.tail, s.tailBytes = s.size+int64(encoded.Len()), nil, 0
	return nil
}

// take removes the first items.
func (s *spool) take() (items []*item, _ error) {
	if s.read == s.size {
		items, s.tail, s.tailBytes = s.tail, nil, 0
		return items, nil
	}
	var length int64
	var chunk []spooled
	rest := io.NewSectionReader(s.file, s.read, s.size-s.read)
	if err := errors.Join(binary.Read(rest, binary.BigEndian, &length), gob.NewDecoder(rest).Decode(&chunk)); err != nil {
		return nil, err
	}
	s.read += length
	for i := range chunk {
		items = append(items, &item{Event: chunk[i].Event, date: date{chunk[i].At, chunk[i].Witnessed}, lane: chunk[i].Lane})
	}
	return items, nil
}

func (s *spool) close() {
	if s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name()) // nothing in it is needed
	}
}
