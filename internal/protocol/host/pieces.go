package host

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// One question asks for no further piece past these sizes. Other keys wait behind its answer.
	askBytes  = 512 << 10
	askPieces = 256
	// One fetch at a host may have this many questions in flight, while their answers are quick.
	maxQuestions = 4
	// fetchRest is the time between the tries of a fetch that gets nothing, and that no sender waits for. Each may cost its home askBytes.
	fetchRest = 30 * time.Second
)

// question is one that is in flight. rest is how many wanted pieces come after its own.
type question struct {
	rest   int
	sentAt time.Duration
}

// fetch asks the home for the pieces or rows that a fold lacked, and then has it done again.
func (h *Host) fetch(s *resident, m *monitor.Monitor) {
	h.pieceCaches.keep(s.key(), m, h.env.Now)
	if s.unload(); h.fetchRows(s, m) {
		return
	}
	s.wanted = m.Wanted()
	if len(s.wanted) == 0 {
		h.env.Log.Error("a monitor's state is at odds with its pieces", "key", s.key())
		h.fail(s)
		return
	}
	h.awaitFetch(s)
}

func (h *Host) awaitFetch(s *resident) {
	s.freePlace()
	s.folded, s.phase = 0, fetching
	s.questions, s.fetchedAt = nil, h.env.Now
	h.sendHome(s)
}

func (v *operation) fetchRests(now time.Duration) bool {
	return now-v.fetchedAt >= answerAfter && now-v.sentAt < fetchRest
}

// hearHome ends such a rest if the home had been out of reach. It is asked for the state every answerAfter.
func (v *operation) hearHome(now time.Duration) {
	if now-max(v.heardAt, v.fetchedAt) > 3*answerAfter/2 {
		v.fetchedAt = now
	}
	v.heardAt = now
}

// askAfresh asks for the first wanted pieces, and takes the questions in flight to be lost.
func (h *Host) askAfresh(s *resident) {
	since := h.env.Now
	if len(s.questions) > 0 {
		since = s.questions[0].sentAt // a late answer must not pass for a quick one
	}
	s.questions = s.questions[:0]
	h.ask(s, since)
}

// ask asks for the next pieces that no question in flight names, if there are any.
func (h *Host) ask(s *resident, since time.Duration) {
	unasked := s.wanted
	if n := len(s.questions); n > 0 {
		unasked = unasked[len(unasked)-s.questions[n-1].rest:]
	}
	if len(unasked)+len(s.wantedRows) == 0 {
		return
	}
	ask, size := peerproto.AskPieces{Key: s.key(), Version: s.version, Rows: s.wantedRows}, 0
	for _, id := range unasked[:min(len(unasked), askPieces)] {
		size += id.Size
		if size > askBytes && len(ask.Wanted) > 0 {
			break
		}
		ask.Wanted = append(ask.Wanted, peerproto.WantedPiece{Number: id.Number, Hash: id.Hash})
	}
	s.questions = append(s.questions, question{rest: len(unasked) - len(ask.Wanted), sentAt: since})
	home, route := h.env.Route(s.shard)
	h.env.Out.Send(home, ask.Append(h.env.Out.Scratch(), route))
}

// fetched takes in the pieces that are wanted next. An answer that comes twice has none, and so prompts no second question.
func (h *Host) fetched(m *peerproto.Pieces) {
	s := h.fetchingResident(m.Key)
	if s == nil {
		return
	}
	if len(m.Rows) > 0 {
		h.fetchedRows(s, m)
		return
	}
	pieceCache, before := h.pieceCaches.open(m.Key, h.env.Now), len(s.wanted)
	for _, p := range m.Pieces {
		if len(s.wanted) > 0 && s.wanted[0].Number == p.Number && s.wanted[0].Hash == piece.Hash(p.Bytes) {
			pieceCache.Put(p.Number, bytes.Clone(p.Bytes))
			s.wanted = s.wanted[1:]
		}
	}
	switch len(s.wanted) {
	case before:
	case 0:
		h.fold(s)
	default:
		h.askOn(s)
	}
}

// askOn follows an answer. A quick one earns a further question in flight, and a slow one loses one.
func (h *Host) askOn(s *resident) {
	now := h.env.Now
	quick := len(s.questions) > 0 && now-s.questions[0].sentAt < env.QuickAnswer
	s.questions = slices.DeleteFunc(s.questions, func(q question) bool { return q.rest >= len(s.wanted) })
	s.sentAt, s.fetchedAt = now, now
	home, _ := h.env.Route(s.shard)
	switch {
	case home == h.env.Self():
		h.askSelf(s)
	case quick && h.mayAskAhead(s):
		for range min(2, maxQuestions-len(s.questions)) {
			h.ask(s, now)
		}
	case len(s.questions) == 0:
		h.ask(s, now)
	}
}

// mayAskAhead picks one fetch at a time, so that many cannot fill a home's queue to this node.
func (h *Host) mayAskAhead(s *resident) bool {
	if !h.ahead.awaitsPieces() {
		h.ahead = s
	}
	return h.ahead == s
}

// askSelf asks a home on this node. That answers within the iteration, so a long fetch goes on in a later one.
func (h *Host) askSelf(s *resident) {
	if h.slow.background == nil || h.slow.inTime() {
		h.sendHome(s)
		return
	}
	key := strings.Clone(s.key())
	h.slow.background.Run(func(func() bool) {}, func() {
		if s := h.fetchingResident(key); s != nil {
			h.sendHome(s)
		}
	})
}

// awaitsPieces may be asked of nil.
func (s *resident) awaitsPieces() bool { return s != nil && s.operation != nil && s.phase == fetching }

// fetchingResident returns the key's resident if it waits for pieces, or else nil.
func (h *Host) fetchingResident(key string) *resident {
	if s := h.residents.find(key); s.awaitsPieces() {
		return s
	}
	return nil
}
