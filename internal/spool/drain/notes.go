package drain

import (
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// storeEvery is how long the notes of ended calls gather. Their writer answers for them meanwhile.
	storeEvery = time.Second
	// One frame takes about so many notes and bytes, which keeps it within a node's limits.
	frameNotes, frameBytes = 900, 1 << 20
)

// gather holds a record of notes back for others. The caller holds mu.
func (s *Drainer) gather(it *item) {
	if s.notes.empty() {
		s.notesDue = s.now() + storeEvery
		s.notesTimer.Reset(storeEvery)
	}
	s.notes.push(it)
}

// mergeNotes makes frames of the gathered notes, if they are due. The caller holds mu.
func (s *Drainer) mergeNotes() (frames queue) {
	l := &s.ledger
	pressed := s.pace.flushing.Load() || s.end != nil || l.read-l.free() > uint64(s.config.Buffer/8)
	if s.notes.empty() || !pressed && s.now() < s.notesDue {
		return frames
	}
	s.notesTimer.Stop()
	for !s.notes.empty() {
		var (
			taken  []*item
			merged []clientproto.Note
			writer string
		)
		for bytes := 0; !s.notes.empty(); {
			name, notes, _ := clientproto.ReadNotes(s.notes.head.record().Payload) // itemOf has checked it
			if bytes += len(s.notes.head.data); taken != nil && (name != writer || bytes > frameBytes || len(merged)+len(notes) > frameNotes) {
				break
			}
			taken, merged, writer = append(taken, s.notes.pop()), appendNotes(merged, notes), name
		}
		frames.push(s.absorb(taken, itemNotes, clientproto.AppendNotes(nil, writer, merged)))
	}
	return frames
}

// maxRun bounds a run of empty notes, which is then in two of a node's blocks at most.
const maxRun = 1024

// appendNotes joins runs of empty notes.
func appendNotes(to, notes []clientproto.Note) []clientproto.Note {
	for _, n := range notes {
		if last := len(to) - 1; last >= 0 && n.Parts == nil && to[last].Parts == nil && to[last].First+to[last].Count == n.First && to[last].Count+n.Count <= maxRun {
			to[last].Count += n.Count
		} else {
			to = append(to, n)
		}
	}
	return to
}
