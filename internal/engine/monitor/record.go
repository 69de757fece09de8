package monitor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// format is the first byte of every state that is not empty. Records follow, each with a tag.
// Numbers are varints, and digests and the words of sets have a fixed width. A state keeps the format that it was born with.
type format byte

const (
	// untrackedFormat has digests of 32 bits, and keeps no triggers of forbid rules.
	untrackedFormat format = 1
	// newestFormat has digests of 48 bits: about one conflict in 3 × 10^14 passes for a repeat.
	newestFormat format = 2
)

func (f format) digestBytes() int {
	if f == untrackedFormat {
		return 4
	}
	return 6
}

// digestOf returns as much of an event's digest as the format holds.
func (f format) digestOf(whole uint64) uint64 { return whole & (1<<(8*f.digestBytes()) - 1) }

func (f format) appendDigest(b []byte, digest uint64) []byte {
	return codec.Fixed64(b, digest)[:len(b)+f.digestBytes()]
}

func (f format) readDigest(r *codec.Reader) uint64 {
	if f == untrackedFormat {
		return uint64(r.Fixed32())
	}
	b := r.Take(6)
	if len(b) < 6 {
		return 0
	}
	return uint64(binary.LittleEndian.Uint32(b)) | uint64(binary.LittleEndian.Uint16(b[4:]))<<32
}

// keptOf returns the roles in which the state keeps events of a type.
func (f format) keptOf(typ *rules.Type) *rules.Kept {
	if f == untrackedFormat {
		return &typ.KeptUntracked
	}
	return &typ.Kept
}

// A tag below 0x80 says that a source's next event is ready. Its bits say what follows, in this order.
const (
	// The source:
	sourceBits  = 3
	sameSource  = 0 // that of the previous such record
	newSource   = 1 // a name
	knownSource = 2 // an index

	// The digest, unless this bit is set:
	noDigest = 1 << 6

	// What its past has beyond that of the source's previous event. Anything makes it a step.
	edgeBits   = 3 << 2
	latestEdge = 1 << 2 // the latest step
	listedEdge = 2 << 2 // a count, and for each edge how many steps back it goes
	spelledSet = 3 << 2 // the words of the whole set

	// What it is for the rules. Anything makes it a step.
	factBits   = 3 << 4
	sureFact   = 1 << 4 // a type, and its values
	markedFact = 2 << 4 // a type, a mark for each role up to the last kept one, and its values
	blindStep  = 3 << 4 // nothing: a limit was passed, and the event's past is not known

	stepBits = edgeBits | factBits
)

// The other tags, with what follows each. Package instance has some more.
const (
	tagFlags     = 0x80 + iota // the flags to add
	tagSource                  // name, digest of seq 1
	tagWait                    // source, seq, digest, deadline or 0, type+1 or 0, guards, values, count of edges, edges
	tagClose                   // waiter: its instances have their verdicts
	tagDrop                    // source, seq
	_                          // instance.TagOpen
	_                          // instance.TagSettle
	tagDecided                 // a rule whose instance with no trigger has its verdict
	tagRun                     // source, count: more ready events that are not steps
	tagAgain                   // count: more facts just like the latest step
	tagRecent                  // count, and for each digest: source+1 and seq, or 0 for the next seq; its value
	tagPiece                   // size, hash: the next piece
	tagNameApart               // the piece that is a source's name, digest of seq 1
	tagWaitApart               // as tagWait, with the number of a piece in place of the edges
	_                          // instance.TagAnswered
	_                          // instance.TagTime
	tagWithdrawn               // a rule for which events have been left out
	_                          // instance.TagOpenMany
	tagOwed                    // rule, source, seq, outcome, reason, message: a verdict that waits for a portion
	tagPaid                    // nothing: the first such has been given
	_                          // instance.TagAnswers
	tagFiled                   // hash, and history.filed or 0: the next piece, which has digests
	tagFolder                  // level, size, hash, and history.filed or 0: the next piece, which names the latest filed ones of the level below
	tagInFolders               // count: the next pieces, which only folders name, or which a cut has made needless
	tagUnsure                  // source, seq: that event and the source's later ones are unsure
	tagAsk                     // source, seq, since, arrival, the event's "after" as it was sent: that waiter has an open question
	tagAskAt                   // when the home is to ask the open questions next
	tagRelink                  // source, seq, count of edges, edges: they replace that waiter's own, and close its question
	tagMemo                    // bytes to keep
	tagLate                    // when the waiter that comes next was emitted
	tagEarlier                 // source, seq, and an earlier time by which that waiter was emitted
)

const (
	_               = 0xc0 + iota // instance.TagStated
	_                             // instance.TagLate
	tagUnstarted                  // source, seq: that event and the source's earlier ones follow no start
	tagOrigin                     // hash, seq, time. Only format 5 wrote it, and it is skipped
	tagOrigins                    // count, and that many of those
	tagLostTriggers               // see lostDeadlines
	tagExtended                   // source, seq, and by how much that waiter's deadline has been extended
)

const (
	tagRuleFlags = 0xe0 + iota // rule, the flags to add for it alone
	tagSpent                   // the name of a former rule whose instance with no trigger has its verdict, and then inTrial if it was tried
	tagOlder                   // count: the first waiters came before the present rules
)

type flags uint32

const (
	ended          flags = 1 << iota
	marked               // has its "*" verdict
	forgetful            // may have lost events that were acknowledged
	overrun              // a search for a verdict has been given up
	costlyHints          // a search for a mark has been given up
	abridged             // some values are abridged. Versions that cannot read those refuse this flag
	portioned            // a Fold has been Unfinished
	forgotTriggers       // a trigger of a forbid rule has not been kept. Only releases up to bb9736ec raised it
	started              // an event of one of the entity's "starts" types is ready
	hasCut
	wasMarked    // has had a "*" verdict, which has expired
	adopted      // has had other rules
	late         // of a rule: it may need events from before its adoption that were not kept
	wasBlind     // a cut has made its blind steps uncertain
	thinned      // of a rule with "unlinked": a cut has had no room for all its facts
	outsiders    // of a rule: a cut has taken in one of its outsiders
	tried        // of a rule: it marks the key in place of its verdict with no trigger, which its name may have given
	unnamedDrops // it has given up the notices of some dropped events
	suspected    // a filter of drops has had its key, perhaps by chance
	unaware      // of a rule: it has not seen some older waiters
	misled       // of a rule: one of those has become ready after an event that it has seen, so no match is sure
	restarted    // sources were retired under other "starts"
	overflowed   // an event has had no room. Without lostState, that is why it is forgetful, if it is
	lostState    // has been marked for a lost state. Earlier releases raised only forgetful
	untriggered  // of a rule: some older waiters may be its triggers, though their guards do not say so
	stranded     // could not take a live rule
	pared        // could not take its newest rules, but lacks none of them
	bornMarked   // was born forgetful, since its shard had been reset
	lostSince    // has had another cause to be forgetful since that birth
	allFlags     = 1<<iota - 1
)

// tail returns the log, for records to be appended to it.
func (m *Monitor) tail() []byte {
	if len(m.log) == 0 {
		return append(m.log, byte(m.format))
	}
	return withRoom(m.log, event.MaxBytes)
}

// begin returns that with a new record's tag.
func (m *Monitor) begin(tag byte) []byte { return append(m.tail(), tag) }

// withRoom doubles a large log that has no room for n more bytes. Names and values keep the
// buffers that it has outgrown alive, and with append's smaller steps those add up to four times its size.
func withRoom(log []byte, n int) []byte {
	if len(log)+n < largeLog || cap(log)-len(log) >= n {
		return log
	}
	return append(make([]byte, 0, 2*len(log)+n+n/8), log...)
}

// commit takes the log with the records that were appended to it.
func (m *Monitor) commit(log []byte) {
	m.log = log
	m.work.Visit(effort.Record)
	if err := m.decode(); err != nil {
		panic("monitor: cannot decode its own record: " + err.Error())
	}
}

func (m *Monitor) raise(f flags) {
	if m.flags&f != f {
		m.commit(codec.Uint(m.begin(tagFlags), f))
	}
}

// beginReady starts the record of a ready event, up to its source, which may be none.
func (m *Monitor) beginReady(tag byte, source, previous int, name string) []byte {
	switch source {
	case none:
		return codec.Bytes(m.begin(tag|newSource), name)
	case previous:
		return m.begin(tag | sameSource)
	}
	return codec.Uint(m.begin(tag|knownSource), source)
}

// writeReady records that the current event is ready. kind is 0 or one of the values of factBits.
func (m *Monitor) writeReady(kind byte) {
	c, h := &m.current, &m.history
	if c.at.source == none && m.goesApart(len(c.id.Source)) {
		c.at.source = m.intern(c.id.Source)
	}
	if kind == sureFact || kind == markedFact {
		m.setValuesApart()
	}
	if kind == markedFact {
		c.results = m.setResultsApart(appendResults(c.results[:0], c.marks), false)
	}
	tag, l := kind, order.Links{Steps: c.steps, Spelled: c.spelled}
	if kind != blindStep && len(c.steps) > 0 {
		tag |= tagOfLinks(l, len(h.steps)-1)
	}
	if c.newUncertainty || tag != 0 && kind != blindStep && len(m.old.Judged()) > 0 {
		m.log = m.old.Judged().Append(m.begin(tagUncertainty))
	}
	if c.waited {
		tag |= noDigest
	}
	b := m.beginReady(tag, c.at.source, h.previous, c.id.Source)
	if !c.waited {
		b = m.format.appendDigest(b, c.digest)
	}
	b = appendLinks(b, l, tag, len(h.steps)-1)
	if kind == sureFact || kind == markedFact {
		b = codec.Uint(b, c.typ.Index)
		if kind == markedFact {
			b = append(b, c.results...)
		}
		b = appendValues(b, c.raw)
	}
	m.commit(b)
}

// tagOfLinks returns the edgeBits for the links of the step after latest.
func tagOfLinks(l order.Links, latest int) byte {
	switch {
	case l.Spelled != nil:
		return spelledSet
	case len(l.Steps) == 0:
		return 0
	case len(l.Steps) == 1 && int(l.Steps[0]) == latest:
		return latestEdge
	}
	return listedEdge
}

func appendLinks(b []byte, l order.Links, tag byte, latest int) []byte {
	switch tag & edgeBits {
	case listedEdge:
		b = codec.Uint(b, len(l.Steps))
		for _, s := range l.Steps {
			b = codec.Uint(b, latest-int(s))
		}
	case spelledSet:
		for _, word := range l.Spelled {
			b = codec.Fixed64(b, word)
		}
	}
	return b
}

func appendValues(b []byte, raw [][]byte) []byte {
	for _, value := range raw {
		b = codec.Bytes(b, value)
	}
	return b
}

func (m *Monitor) appendSource(name string, first uint64) []byte {
	return m.format.appendDigest(codec.Bytes(m.begin(tagSource), name), first)
}

func (m *Monitor) appendNameApart(piece int, first uint64) []byte {
	return m.format.appendDigest(codec.Uint(m.begin(tagNameApart), piece), first)
}

// beginWait starts the record of an unready event, up to its deadline.
func (m *Monitor) beginWait(tag byte, at place, digest uint64, deadline, emitted, earlier time.Duration, happened time.Time) []byte {
	if earlier >= leastEarly {
		m.log = (&instance.Prefix{Early: earlier}).Append(m.tail())
	}
	if emitted != 0 {
		m.log = codec.Uint(m.begin(tagLate), emitted)
	}
	if !happened.IsZero() {
		m.log = (&instance.Prefix{Time: happened}).Append(m.tail())
	}
	return codec.Uint(m.format.appendDigest(appendPlace(m.begin(tag), at), digest), deadline)
}

// writeWait records that the current event is not ready.
func (m *Monitor) writeWait(deadline time.Duration) {
	c := &m.current
	m.setValuesApart()
	c.results = m.setResultsApart(appendResults(c.results[:0], c.guards), slices.ContainsFunc(c.roles(), c.triggers))
	tag, edges := m.encodeEdges(c.edges)
	if m.setting == InFormat5 { // it keeps one time
		if !isAnswerType(c.typ) && c.emitted != 0 {
			c.emitted = instance.Later(c.emitted, -c.earlier)
		}
		c.earlier = 0
	}
	b := m.beginWait(tag, c.at, c.digest, deadline, c.emitted, c.earlier, c.time)
	if c.typ == nil {
		b = append(b, 0)
	} else {
		b = appendValues(append(codec.Uint(b, c.typ.Index+1), c.results...), c.raw)
	}
	m.commit(append(codec.Uint(b, len(c.edges)), edges...))
}

// encodeEdges returns the tag of a waiter's record, and what that has for its edges. It is due before the record begins.
func (m *Monitor) encodeEdges(edges []place) (tag byte, encoded []byte) {
	c := &m.current
	if c.encoded = appendEdges(c.encoded[:0], edges); m.goesApart(len(c.encoded)) {
		return tagWaitApart, codec.Uint(c.encoded[:0], m.setApart(bytes.Clone(c.encoded)))
	}
	return tagWait, c.encoded
}

// appendEdges sorts edges. Each gives its source as the distance from the one before, so most take two bytes.
func appendEdges(b []byte, edges []place) []byte {
	slices.SortFunc(edges, func(a, b place) int { return cmp.Compare(a.source, b.source) })
	previous := 0
	for _, edge := range edges {
		b, previous = appendPlace(b, place{edge.source - previous, edge.seq}), edge.source
	}
	return b
}

func appendPlace(b []byte, at place) []byte { return codec.Uint(codec.Uint(b, at.source), at.seq) }

// edgeReader reads the edges of a wait record that has been decoded before.
type edgeReader struct {
	piece                int // that has them, or none for the log
	offset, left, source int
}

// next returns the next edge, if there is one. A piece that is lacking has none.
func (e *edgeReader) next(m *Monitor) (place, bool) {
	if e.left == 0 {
		return place{}, false
	}
	text := m.log
	if e.piece != none {
		text = m.pieces.Get(e.piece)
	}
	if e.offset >= len(text) {
		return place{}, false
	}
	m.work.Visit(edgeReadWork)
	r := codec.NewReader(text[e.offset:])
	e.source += r.Below(len(m.history.sources) - e.source)
	at := place{e.source, r.Uint()}
	e.offset, e.left = len(text)-r.Len(), e.left-1
	return at, true
}
