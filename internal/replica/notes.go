package replica

import (
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/wire"
)

const (
	// Notes are sifted when they have grown by half of what the last sifting kept, and by minGrowth bytes.
	minGrowth = 256
	// A sifting keeps at most this many bytes for one replica, which bounds its
	// pause, and for all replicas, which bounds their share of the disk's cache.
	maxKept    = 16 << 10
	maxKeptSum = 3 << 19
)

// notes describes a replica's latest changes of standing. They are one value on the
// disk, oldest first, so a birth and an end cost one append each and then cancel out.
type notes struct {
	size, kept int // bytes now, and after the last sifting
}

// note is a monitor's standing after a commit.
type note struct {
	key      string
	standing Standing
	// birth says that the index's table probably lacks the key. If it is wrong, an entry stays there until the monitor expires.
	birth bool
}

func (n note) append(b []byte) []byte {
	return codec.Bool(append(codec.Bytes(b, n.key), byte(n.standing)), n.birth)
}

func readNote(in *codec.Reader) note { return note{in.View(), Standing(in.Byte()), in.Bool()} }

// noteWrite notes a commit, unless it can't have raised the standing or finished the monitor. That
// needs no look at the old header: a monitor stays Ended, and a birth keeps nothing of an old state.
func (r *Replica) noteWrite(e *Entry) {
	rec := readRecord(e.ending)
	if rec.Deadline != 0 || rec.Flags&wire.Ended != 0 || e.Keep == 0 {
		standing := rec.Standing()
		r.note(note{e.Key, standing, e.Keep == 0 && standing != Finished})
	}
}

func (r *Replica) note(n note) {
	d, x := r.disk, &r.index
	d.scratch = n.append(d.scratch[:0])
	d.Splice(notesSpace, r.name, x.size, d.scratch)
	if x.size += len(d.scratch); x.size > x.kept+max(minGrowth, x.kept/2) {
		r.sift(min(maxKept, maxKeptSum-d.keptSum+x.kept))
	}
}

// sifting is the memory for sifting notes.
type sifting struct {
	keptSum int
	text    []byte
	latest  []note
	places  map[string]int // in latest
}

// sift leaves one note for each of the youngest unfinished monitors, up
// to room bytes, and moves the effect of the others to the index's table.
func (r *Replica) sift(room int) {
	d := r.disk
	if r.index.size == 0 {
		return
	}
	latest := d.latestNotes(d.Get(notesSpace, r.name))
	kept := d.scratch[:0]
	first := len(latest)
	for ; first > 0; first-- {
		if n := latest[first-1]; n.standing != Finished {
			if room -= len(n.append(kept)); room < 0 {
				break
			}
		}
	}
	for i, n := range latest {
		switch {
		case n.standing == Finished && n.birth:
		case n.standing == Finished || i < first:
			r.enter(n.key, n.standing)
		default:
			kept = n.append(kept)
		}
	}
	d.scratch = kept
	r.putNotes(kept)
}

// latestNotes merges the notes of each key, in the order of their first. The result is valid until the next call.
func (s *sifting) latestNotes(text []byte) []note {
	if s.places == nil {
		s.places = map[string]int{}
	}
	s.text, s.latest = append(s.text[:0], text...), s.latest[:0]
	for in := codec.NewReader(s.text); in.Len() > 0; {
		n := readNote(&in)
		if i, seen := s.places[n.key]; seen {
			s.latest[i].standing = n.standing
		} else {
			s.places[n.key], s.latest = len(s.latest), append(s.latest, n)
		}
	}
	clear(s.places)
	return s.latest
}

func (r *Replica) putNotes(text []byte) {
	if len(text) == 0 {
		r.disk.Delete(notesSpace, r.name)
	} else {
		r.disk.Put(notesSpace, r.name, text)
	}
	r.countNotes(len(text))
}

func (r *Replica) countNotes(size int) {
	r.disk.keptSum += size - r.index.kept
	r.index.notes = notes{size, size}
}
