package host

import (
	"bytes"
	"maps"
	"strings"
	"time"

	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/wire"
)

// One question asks for no further piece past these sizes. Other keys wait behind its answer.
const (
	askBytes  = 512 << 10
	askPieces = 256
)

// shelves holds the pieces of the monitors that were folded here lately, by key. They outlast
// the stays, so that a fetch goes on where it was when its senders were told to try again.
type shelves map[string]*shelf

type shelf struct {
	*monitor.Shelf
	usedAt time.Duration
}

// open returns the key's shelf, which it makes if there is none.
func (t *shelves) open(key string, now time.Duration) *shelf {
	s := (*t)[key]
	if s == nil {
		if s = (&shelf{Shelf: new(monitor.Shelf)}); *t == nil {
			*t = shelves{}
		}
		(*t)[strings.Clone(key)] = s
	}
	s.usedAt = now
	return s
}

// lend gives the key's shelf, if any, to a slow fold. A copy stays, in case that fold is stopped.
func (t shelves) lend(key string) (lent *monitor.Shelf) {
	if s := t[key]; s != nil {
		lent, s.Shelf = s.Shelf, s.Copy()
	}
	return lent
}

func (t shelves) forgetAged(now time.Duration) {
	maps.DeleteFunc(t, func(_ string, s *shelf) bool { return now-s.usedAt >= hugeFor })
}

// fetch asks the home for the pieces that a fold lacked, and then has it done again.
func (h *Host) fetch(s *stay, m *monitor.Monitor) {
	h.shelves.open(s.key(), h.env.Now).Shelf = m.Shelf()
	if s.wanted = m.Wanted(); len(s.wanted) == 0 {
		h.env.Log.Error("a monitor's state is at odds with its pieces", "key", s.key())
		h.giveUp(s)
		return
	}
	s.leaveWindow()
	s.loaded, s.folded, s.phase = nil, 0, fetching
	h.sendHome(s)
}

func (s *stay) askPieces() wire.AskPieces {
	ask, size := wire.AskPieces{Key: s.key(), Version: s.version}, 0
	for _, id := range s.wanted[:min(len(s.wanted), askPieces)] {
		if size += id.Size; size > askBytes && len(ask.Wanted) > 0 {
			break
		}
		ask.Wanted = append(ask.Wanted, wire.WantedPiece{Number: id.Number, Hash: id.Hash})
	}
	return ask
}

// fetched takes in the pieces that are wanted next. An answer that comes twice has none, and so prompts no second question.
func (h *Host) fetched(m *wire.Pieces) {
	s := h.stays.find(m.Key)
	if s == nil || s.visit == nil || s.phase != fetching {
		return
	}
	shelf, before := h.shelves.open(m.Key, h.env.Now), len(s.wanted)
	for _, p := range m.Pieces {
		if len(s.wanted) > 0 && s.wanted[0].Number == p.Number && s.wanted[0].Hash == monitor.PieceHash(p.Bytes) {
			shelf.Put(p.Number, bytes.Clone(p.Bytes))
			s.wanted = s.wanted[1:]
		}
	}
	switch h.heard(s.shard); len(s.wanted) {
	case before:
	case 0:
		h.fold(s)
	default:
		h.sendHome(s)
	}
}
