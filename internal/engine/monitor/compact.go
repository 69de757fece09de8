package monitor

import (
	"bytes"

	"rove.example/rove/internal/base/codec"
)

// minGarbage keeps small states append-only.
const minGarbage = 256

// tidy compacts the log once enough of it is garbage. The cost is linear in what was
// appended since the last time.
func (m *Monitor) tidy() {
	if m.untidy() && !m.work.Abandoned() { // which may have left a cut half made
		m.compact()
	}
}

func (m *Monitor) untidy() bool {
	allowed := len(m.log)/2 - m.pieces.Filed()*filedBytes // so filing digests does not raise a state's largest size
	// An event keeps its digest while it waits.
	garbage := m.garbage - max(0, m.waiting.count-recentDigests)*digestGarbage
	return garbage > minGarbage && (garbage > allowed || len(m.log) > maxBytes && garbage > len(m.log)/16)
}

// compact replaces the log with one that has no garbage. Pieces, sources, steps and facts keep their numbers.
func (m *Monitor) compact() {
	old := m.log
	m.log = make([]byte, 0, cap(old)/2+len(old)/2)
	m.log = codec.Uint(m.begin(tagFlags), m.flags)
	m.compactPieces()
	m.compactSources()
	m.compactCut(old)
	m.compactSteps(old)
	for _, w := range m.waiting.waiters {
		if !w.left {
			m.log = append(m.beginWait(old[w.start], w.at, w.digest, w.deadline, w.emitted, w.earlier, w.time), old[w.body.start:w.body.end]...)
		}
	}
	m.compactOlder()
	m.compactQuestions(old)
	m.compactExtended()
	if m.lost.until != 0 {
		m.log = m.appendLostTriggers(m.lost)
	}
	m.compactUnsure()
	settler{m}.compact()
	m.compactUnstarted()
	m.compactRuleFlags()
	m.compactSpent()
	for _, at := range m.waiting.drops {
		if m.waiting.isDropped(at) {
			m.log = appendPlace(m.begin(tagDrop), at)
		}
	}
	m.compactLapses()
	m.compactCause()
	m.compactInstances()
	m.compactTardy()
	for _, v := range m.owed {
		m.log = m.appendOwed(v)
	}
	for rule := range m.withdrawn.Members() {
		m.log = codec.Uint(m.begin(tagWithdrawn), rule)
	}
	for rule := range m.decided.Members() {
		m.log = codec.Uint(m.begin(tagDecided), rule)
	}
	for _, memo := range m.memos {
		m.log = m.appendMemo(memo)
	}
	m.compactDigests()
	compacted := m.log
	m.reset()
	m.commit(compacted)
}

// compactPieces names them in the order of their numbers.
func (m *Monitor) compactPieces() {
	events, next := m.history.filed, 0
	for p := range m.pieces.All {
		if p.Number > next {
			m.log = codec.Uint(m.begin(tagInFolders), p.Number-next)
		}
		switch next = p.Number + 1; {
		case !p.Filed:
			m.log = m.appendPiece(p.Size, p.Hash)
		case p.Level > 0:
			m.log, events = m.appendFolder(p, events), 0
		default:
			m.log, events = m.appendFiled(p.Hash, events), 0
		}
	}
	if m.pieces.Count() > next {
		m.log = codec.Uint(m.begin(tagInFolders), m.pieces.Count()-next)
	}
}

func (m *Monitor) compactSources() {
	apart := m.history.apartNames
	for i, s := range m.history.sources {
		if len(apart) > 0 && apart[0].source == i {
			m.log, apart = m.appendNameApart(apart[0].piece, s.first), apart[1:]
		} else {
			m.log = m.appendSource(s.name, s.first)
		}
	}
}

func (m *Monitor) compactSteps(old []byte) {
	h := &m.history
	run := func(source int, n uint64) {
		if n > 0 {
			m.log = codec.Uint(codec.Uint(m.begin(tagRun), source), n)
		}
	}
	body := func(s *step) []byte { return old[s.body.start:s.body.end] }
	previous := none
	for i := max(1, m.old.Steps()); i < len(h.steps); i++ {
		s := &h.steps[i]
		run(int(s.source), s.seq-h.steps[s.previous].seq-1)
		if len(m.old.UncertaintyOf(int32(i))) > 0 || s.tag == 0 {
			m.log = m.old.UncertaintyOf(int32(i)).Append(m.begin(tagUncertainty))
		}
		m.log = append(m.beginReady(s.tag|noDigest, int(s.source), previous, ""), body(s)...)
		previous = int(s.source)
		again := 0
		for _, t := range h.steps[i+1:] {
			if !s.isFact() || s.tag&edgeBits != 0 || t.tag != s.tag || len(m.old.UncertaintyOf(int32(i+1+again))) > 0 || t.source != s.source ||
				t.seq != s.seq+uint64(again)+1 || !bytes.Equal(body(&t), body(s)) {
				break
			}
			again++
		}
		i += again
		if again > 0 {
			m.log = codec.Uint(m.begin(tagAgain), again)
		}
	}
	for i, s := range h.sources {
		run(i, s.ready-h.steps[s.last].seq)
	}
}

func (m *Monitor) compactDigests() {
	digests := m.latestDigests()
	b := codec.Uint(m.begin(tagRecent), len(digests))
	for i, d := range digests {
		if i > 0 && digests[i-1].source == d.source && digests[i-1].seq+1 == d.seq {
			b = append(b, 0)
		} else {
			b = appendPlace(b, place{int(d.source) + 1, d.seq})
		}
		b = m.format.appendDigest(b, d.value)
	}
	m.log = b
}
