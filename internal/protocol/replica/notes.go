package replica

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// Notes go to the disk in pages of about pageBytes, and are compacted when there are maxPages.
	pageBytes = 512
	maxPages  = 32
	// maxKept is how many notes a compaction keeps. With maxPages, it bounds the pause.
	maxKept = 512
	// The pages' keys sort before firstMonitor, and no monitor's does: its entity has a name.
	firstMonitor = "\x01"
)

// notes is a replica's latest changes of standing, oldest first. A birth and an
// end cost one append each, and cancel out at the next compaction.
type notes struct {
	open  []byte // the newest, which are in no page yet
	pages int    // at the start of the index's table
}

// note is a monitor's standing after a commit.
type note struct {
	key      string
	standing Standing
	// birth says that the key probably has no entry. If it is wrong, an entry stays there until the monitor expires.
	birth bool
}

func (n note) append(b []byte) []byte {
	return codec.Bool(append(codec.Bytes(b, n.key), byte(n.standing)), n.birth)
}

func readNote(in *codec.Reader) note { return note{in.View(), Standing(in.Byte()), in.Bool()} }

// noteWrite notes a commit, unless it can't have raised the standing or finished the monitor. That
// needs no look at the old header: a monitor stays Ended until it is reborn, and a birth or rebirth keeps nothing of an old state.
func (r *Replica) noteWrite(e *Entry, h *Header) {
	if h.Deadline != 0 || h.Flags&peerproto.Ended != 0 || e.Keep == 0 {
		standing := h.Standing()
		r.note(note{e.Key, standing, e.Keep == 0 && standing != Finished})
	}
}

// noteExpiry deletes the key's entry at once, since a note would cancel out against a birth that was none.
func (r *Replica) noteExpiry(key string) {
	r.enter(key, Finished)
	r.note(note{key, Finished, true})
}

func (r *Replica) note(n note) {
	x := &r.index
	x.open = n.append(x.open)
	if len(x.open) < pageBytes {
		return
	}
	if x.pages < maxPages {
		r.addPage(x.open)
	} else {
		r.compactNotes(maxKept)
	}
	x.open = x.open[:0]
	if cap(x.open) > 2*pageBytes {
		x.open = nil
	}
}

// addPage overwrites any page that an earlier compaction has left behind.
func (r *Replica) addPage(page []byte) {
	r.disk.Put(r.index.table, pageKey(r.index.pages), page)
	r.index.pages++
}

func pageKey(number int) string { return string([]byte{0, byte(number)}) }

// cleanNotes leaves no note of a finished monitor, in use or left behind.
func (r *Replica) cleanNotes() {
	r.compactNotes(maxKept)
	for number := r.index.pages; number < maxPages; number++ {
		r.disk.Delete(r.index.table, pageKey(number))
	}
}

// compactNotes leaves one note for each of the youngest unfinished monitors, up to
// keep of them, and moves the effect of the other notes to the index's entries.
func (r *Replica) compactNotes(keep int) {
	latest, kept := r.disk.merge(r.takeNotes()), r.disk.scratch[:0]
	for _, n := range latest {
		if n.standing != Finished {
			keep--
		}
	}
	for _, n := range latest {
		switch {
		case n.standing == Finished && n.birth:
		case n.standing == Finished:
			r.enter(n.key, Finished)
		case keep < 0:
			r.enter(n.key, n.standing)
			keep++
		default:
			kept = n.append(kept)
		}
	}
	r.disk.scratch = kept
	if len(kept) > 0 {
		r.addPage(kept)
	}
}

// takeNotes removes and returns all notes. The result is valid until the next call.
func (r *Replica) takeNotes() []byte {
	d, x := r.disk, &r.index
	d.text = d.text[:0]
	if x.pages > 0 {
		d.Scan(x.table, "", func(_ string, page []byte) bool {
			d.text, x.pages = append(d.text, page...), x.pages-1
			return x.pages > 0
		})
	}
	d.text, x.notes, r.unsaved = append(d.text, x.open...), notes{open: x.open[:0]}, true
	return d.text
}

// compaction is the memory for compacting notes.
type compaction struct {
	text   []byte
	latest []note
	places map[string]int // in latest
}

// merge returns one note for each key, in the order of their first. The result is valid until the next call.
func (s *compaction) merge(text []byte) []note {
	s.latest = s.latest[:0]
	if s.places == nil {
		s.places = map[string]int{}
	}
	for in := codec.NewReader(text); in.Len() > 0; {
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
