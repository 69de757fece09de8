package notes

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// Stored notes are the memos of monitors of event.NotesEntity, so they are copied, moved and expired like any key.

const (
	// blockCalls is how many calls share a key, and sharedBytes the size of the largest note that has no key of its own.
	blockCalls, sharedBytes = 1024, 1024
	maxKeys                 = 2048 // of one frame
)

// ErrTooScattered refuses a frame of notes.
var ErrTooScattered = fmt.Errorf("one frame of notes may touch at most %d blocks of %d calls and notes of over %d bytes", maxKeys, blockCalls, sharedBytes)

func blockKey(writer string, call uint64) string {
	return writer + "?" + strconv.FormatUint(call/blockCalls*blockCalls, 10) + "+"
}

// EndKey is the key that exists once a process's ring has been delivered whole.
func EndKey(process string) string { return blockKey(process, clientproto.EndCall) }

func ownKey(writer string, call uint64) string { return writer + "?" + strconv.FormatUint(call, 10) }

func storedName(key string) string { return string(cluster.AppendKey(nil, event.NotesEntity, key)) }

// storing is one frame of notes on its way to the disks. It is the sink of their memos.
type storing struct {
	request.Unpaced
	left int // inquiries, and then memos
	err  error
	done func(error)
}

// Done implements request.Sink.
func (s *storing) Done(_ int, result request.Result) {
	if result != request.Acked {
		s.err = request.ErrUnavailable
	}
	if s.left--; s.left == 0 {
		s.done(s.err)
	}
}

// Deferrable implements request.Sink. Notes are stored for later, and their writer answers meanwhile.
func (*storing) Deferrable() bool { return true }

// Store makes a writer's final notes durable. They must stay as they are until it calls done, with nil, ErrTooScattered or request.ErrUnavailable.
//
// A note is stored without the references that are known by then to stand for nothing. So a chain of notes does not outlive its first.
func (n *Notes) Store(writer string, notes []clientproto.Note, done func(error)) {
	s := &storing{left: 1, done: done}
	step := func() {
		if s.left--; s.left == 0 {
			n.submit(s, writer, notes)
		}
	}
	for i := range notes {
		x, ref := &notes[i], event.Reference{Writer: writer, Call: notes[i].First, Mark: event.Unread}
		if !slices.ContainsFunc(x.Parts, mayRefer) || n.inquiries.count >= maxInquiries {
			continue
		}
		n.cache.add(ref, x.Parts, parse(x.Parts))
		cached, q := n.cache.find(ref), n.begin(new(inquiry), event.Subject{}, []event.ID{ref.ID()}, n.env.Now+limits.ShortenNote)
		s.left++
		q.done = func() {
			if parts, ok := spell(cached.parts); ok {
				x.Parts = parts
			}
			step()
		}
		n.goOn(q)
	}
	step()
}

func mayRefer(p clientproto.Part) bool { return strings.Contains(p.Token, "r2.") }

// spell is the reverse of parse. It fails for a note that has grown past its limit.
func spell(parts []part) (spelled []clientproto.Part, ok bool) {
	size := 0
	for _, p := range parts {
		text := p.token.String()
		spelled, size = append(spelled, clientproto.Part{Mark: p.mark, Token: text}), size+len(text)
	}
	return spelled, size <= clientproto.MaxNoteBytes
}

func (n *Notes) submit(s *storing, writer string, notes []clientproto.Note) {
	memos, ok := memosOf(writer, notes)
	switch {
	case !ok:
		s.done(ErrTooScattered)
	case len(memos) == 0 || n.env.NewestRules() == 0: // with no rules there is no event to tell of
		s.done(nil)
	default:
		s.left = len(memos)
		for some := range slices.Chunk(memos, request.SmallBatch) {
			n.host.Submit(request.Batch{Events: some, Sink: s})
		}
	}
}

// memosOf returns one event for each key that the notes belong to.
func memosOf(writer string, notes []clientproto.Note) (memos []event.Event, ok bool) {
	byKey, parts := map[string]int{}, 0
	for _, x := range notes {
		for end := x.First + x.Count; x.First < end; x.First += x.Count {
			if parts++; parts > len(notes)+maxKeys { // only notes that overlap can cross more ends of blocks
				return nil, false
			}
			x.Count = min(end-x.First, blockCalls-x.First%blockCalls)
			text, key, seq := clientproto.AppendNote(nil, &x), blockKey(writer, x.First), 1+x.First%blockCalls
			if len(text) > sharedBytes {
				key, seq = ownKey(writer, x.First), 1
			}
			if _, known := byKey[key]; !known {
				if len(memos) == maxKeys {
					return nil, false
				}
				byKey[key] = len(memos) // a seq of 1 has the host guess that the key is new
				memos = append(memos, event.Event{Entity: event.NotesEntity, Key: key, ID: event.ID{Source: writer, Seq: seq}})
			}
			memo := &memos[byKey[key]]
			memo.Attrs = append(memo.Attrs, text...)
		}
	}
	return memos, true
}
