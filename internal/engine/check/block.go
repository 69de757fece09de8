package check

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// block is a run of whole lines on its way through the pipeline.
type block struct {
	// A stream's block comes with its text, and the error that ended it, if any.
	// A file's has the offsets between which its lines start.
	text     []byte
	readErr  error
	from, to int64
	last     bool  // the input ends here
	err      error // the input can't be used past the events; a LineError counts from this block's start

	lines int
	// badTime is the first line whose time could count for "within" and cannot be read, or 0.
	badTime    int
	lookalikes []Lookalike
	strangers  *lookalikes
	folders    []uint16 // for each event
	shares     []share  // by folder
	parsed     chan struct{}

	folding atomic.Int32 // folders that are not done
	folded  chan struct{}
}

// share is the part of a block that belongs to one folder. Another core wrote it, and each cache
// line that crosses costs as much as a tenth of an event. So it is packed, and points at nothing.
type share struct {
	events   []byte // see appendEvent
	verdicts []byte // for each: the place of its event in the share, the entity, the key and the rest
	err      error
}

func (b *block) reset() {
	b.parsed, b.folded = make(chan struct{}), make(chan struct{})
	b.folding.Store(int32(len(b.shares)))
}

// empty makes the block ready for parse.
func (b *block) empty() {
	b.folders, b.lines, b.badTime = b.folders[:0], 0, 0
	b.lookalikes = nil
	for i := range b.shares {
		b.shares[i].events = b.shares[i].events[:0]
	}
}

// parse adds the events of text up to the first bad line, and deals them to the folders by key.
// readErr, if set, is why no more text follows.
func (b *block) parse(text []byte, readErr error, set *rules.Set, parser *event.Parser) {
	var e event.Event
	var entity *rules.Entity
	for n, line := range event.Lines(text) {
		parser.Reset()
		err := parser.Parse(line, &e)
		if err == nil && (entity == nil || entity.Name != e.Entity) {
			entity = set.Entity(e.Entity)
			if entity == nil {
				err = noRules(set, e.Entity)
			}
		}
		if err == nil {
			err = Admit(entity, &e)
		}
		if err != nil {
			b.err = &LineError{b.lines + n, err}
			return
		}
		if b.badTime == 0 && hasBadTime(entity, &e) {
			b.badTime = b.lines + n
		}
		b.lookalikes = b.strangers.notice(b.lookalikes, b.lines+n, entity, e.Type)
		key := newName(entity, e.Key)
		folder := key.hash >> 32 * uint64(len(b.shares)) >> 32
		events := appendEvent(b.shares[folder].events, key, &e)
		prefetch.Slice(events[len(events):min(len(events)+nextEventBytes, cap(events))])
		b.shares[folder].events = events
		b.folders = append(b.folders, uint16(folder))
	}
	b.lines += bytes.Count(text, []byte{'\n'})
	b.err = readErr
	if errors.Is(readErr, errTooLong) {
		b.err = &LineError{b.lines + 1, readErr}
	}
}

func hasBadTime(entity *rules.Entity, e *event.Event) bool {
	if len(e.Time) == 0 {
		return false
	}
	typ := entity.Type(e.Type)
	return typ != nil && typ.Timed && e.Instant().IsZero()
}

// nextEventBytes is how far ahead a share is fetched for writing.
const nextEventBytes = 128

// appendEvent packs what a monitor needs of an event.
func appendEvent(b []byte, key name, e *event.Event) []byte {
	b = codec.Bytes(codec.Uint(codec.Fixed64(b, key.hash), key.rules.Index), key.key)
	b = codec.Fixed64(codec.Uint(codec.Bytes(b, e.Source), e.Seq), e.Digest)
	b = codec.Uint(codec.Bool(codec.Bool(codec.Bool(b, e.Dropped), e.Resumes), e.Unsure), len(e.After))
	for _, id := range e.After {
		b = codec.Uint(codec.Bytes(b, id.Source), id.Seq)
	}
	typ := key.rules.Type(e.Type)
	if typ == nil {
		return append(b, 0)
	}
	b = codec.Uint(b, typ.Index+1)
	if typ.ReadsAttrs {
		e.Replayed = true // a file is judged by its own times
		b = codec.Bytes(b, rules.AttrsOf(e))
	}
	if typ.Timed {
		b = codec.Bytes(b, e.Time)
	}
	return b
}

// batch is the events whose keys a folder fetches from memory at once.
type batch struct {
	names  [prefetchBatch]name
	events [prefetchBatch]event.Event
	after  []event.ID
}

// unpack reads as many of a share's events as fit, and returns their names.
func (b *batch) unpack(r *codec.Reader, set *rules.Set) []name {
	b.after = b.after[:0]
	n := 0
	for ; n < prefetchBatch && r.Len() > 0; n++ {
		key, e := &b.names[n], &b.events[n]
		key.hash, key.rules, key.key = r.Fixed64(), set.Entities()[r.Uint()], r.View()
		e.Source, e.Seq, e.Digest, e.Dropped, e.Resumes, e.Unsure = r.View(), r.Uint(), r.Fixed64(), r.Bool(), r.Bool(), r.Bool()
		first := len(b.after)
		for range r.Uint() {
			b.after = append(b.after, event.ID{Source: r.View(), Seq: r.Uint()})
		}
		e.After, e.Type, e.Attrs, e.Time = b.after[first:], "", nil, nil
		if typ := r.Uint(); typ > 0 {
			unpackTyped(r, key.rules.Types[typ-1], e)
		}
	}
	return b.names[:n]
}

func unpackTyped(r *codec.Reader, typ *rules.Type, e *event.Event) {
	e.Type = typ.Name
	if typ.ReadsAttrs {
		e.Attrs = r.Bytes()
	}
	if typ.Timed {
		e.Time = r.Bytes()
	}
}

func (s *share) fold(f *folder, set *rules.Set, batch *batch) error {
	out, place := s.verdicts[:0], 0
	for part := range slices.Chunk(s.events[:min(len(s.events), 8<<10)], 256) {
		prefetch.Slice(part)
	}
	for r := codec.NewReader(s.events); r.Len() > 0; {
		names := batch.unpack(&r, set)
		f.prefetch(names)
		for i, key := range names {
			if f.hold(key, &batch.events[i]) {
				place++
				continue
			}
			verdicts, err := f.fold(key, &batch.events[i])
			if err != nil {
				return err
			}
			for k := range verdicts {
				out = codec.Bytes(codec.Uint(codec.Uint(out, place), key.rules.Index), key.key)
				out = verdict.AppendBinary(out, &verdicts[k])
			}
			place++
		}
	}
	s.verdicts = out
	return nil
}

// report gives the block's verdicts in the order of its lines.
func (b *block) report(set *rules.Set, to func(*verdict.Verdict) error) error {
	type unread struct {
		verdicts codec.Reader
		// events counts those that have been passed, and next is the place of the next one with a verdict.
		events, next uint64
	}
	shares := make([]unread, len(b.shares))
	for i := range b.shares {
		if err := b.shares[i].err; err != nil {
			return err
		}
		shares[i].verdicts = codec.NewReader(b.shares[i].verdicts)
		shares[i].next = shares[i].verdicts.Uint()
	}
	var v verdict.Verdict
	for _, folder := range b.folders {
		s := &shares[folder]
		for r := &s.verdicts; s.next == s.events && r.Len() > 0; s.next = r.Uint() {
			entity, key := set.Entities()[r.Uint()], r.View()
			v = verdict.ReadBinary(r, entity.Name, key)
			if err := to(&v); err != nil {
				return err
			}
		}
		s.events++
	}
	return nil
}
