package host

import (
	"bytes"
	"strings"

	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/wire"
)

// One question asks for no further piece past these sizes. Other keys wait behind its answer.
const (
	askBytes  = 512 << 10
	askPieces = 256
)

// fetch asks the home for the pieces that a fold lacked, and then has it done again.
func (h *Host) fetch(s *stay, m *monitor.Monitor) {
	h.shelves.keep(s.key(), m, h.env.Now)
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
	s := h.fetchingStay(m.Key)
	if s == nil {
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
		h.askOn(s)
	}
}

// askOn asks for the next pieces. A home on this node answers within the turn, so a long fetch goes on in a later one.
func (h *Host) askOn(s *stay) {
	if home, _ := h.env.Route(s.shard); home != h.env.Self() || h.slow.background == nil || h.slow.inTime() {
		h.sendHome(s)
		return
	}
	key := strings.Clone(s.key())
	h.slow.background.Run(func(func() bool) {}, func() {
		if s := h.fetchingStay(key); s != nil {
			h.sendHome(s)
		}
	})
}

// fetchingStay returns the key's stay if it waits for pieces, or else nil.
func (h *Host) fetchingStay(key string) *stay {
	if s := h.stays.find(key); s != nil && s.visit != nil && s.phase == fetching {
		return s
	}
	return nil
}
