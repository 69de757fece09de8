package event

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
)

// MaxSeq is the highest sequence number.
const MaxSeq = math.MaxInt64

const seqRange = "a whole number from 1 to 2^63-1"

func validSeq(seq uint64) bool { return seq-1 < MaxSeq }

func tooLarge(size int) error {
	return fmt.Errorf("the event takes %d bytes, over the limit of %d", size, MaxBytes)
}

// Seal does for an event that was built in code, or decoded from a binary
// frame, what Parse does for JSON: it validates the event, sorts After in
// place and sets Digest.
func (e *Event) Seal() error {
	size := len(e.Entity) + len(e.Key) + len(e.Type) + len(e.Source) + len(e.Attrs) + len(e.Time)
	text := utf8.ValidString(e.Entity) && utf8.ValidString(e.Key) && utf8.ValidString(e.Type) && utf8.ValidString(e.Source)
	for _, id := range e.After {
		size += len(id.Source) + 1
		text = text && utf8.ValidString(id.Source)
	}
	if size > MaxBytes {
		return tooLarge(size)
	}
	if !text {
		return errors.New("the entity, key, type and sources must be UTF-8")
	}
	hash := emptyObject
	if attrs := e.Attrs; len(attrs) > 0 {
		h, next, err := e.parseAttrs(attrs, skipSpace(attrs, 0))
		if err == nil {
			err = endOfText(attrs, next)
		}
		if err != nil {
			e.Attrs = attrs
			return fmt.Errorf("in the attributes: %w", err)
		}
		hash = h
	}
	if len(e.Time) > 0 {
		_, next := scanValue(e.Time, skipSpace(e.Time, 0))
		if err := endOfText(e.Time, next); err != nil {
			return fmt.Errorf("in the time: %w", err)
		}
	}
	return e.finish(hash)
}

// endOfText checks that a scan succeeded and left only white space.
func endOfText(b []byte, next int) error {
	if next < 0 {
		return syntaxError(b, ^next)
	}
	next = skipSpace(b, next)
	if next < len(b) {
		return syntaxError(b, next)
	}
	return nil
}

// finish checks the names and the order, and sets Digest given the hash of Attrs.
func (e *Event) finish(attrs uint64) error {
	switch {
	case e.Entity == "":
		return errors.New(`"entity" is missing or empty`)
	case e.Entity == NotesEntity, e.Entity == ProcessEntity:
		return errors.New(`"entity" is a name that the nodes keep for themselves`)
	case e.Key == "":
		return errors.New(`"key" is missing or empty`)
	case e.Source == "":
		return errors.New(`"source" is missing or empty`)
	case IsReference(e.Source):
		return errors.New(`"source" has the form ?WRITER?CALL, which is kept for references`)
	case e.Type == "" && !e.Dropped:
		return errors.New(`"type" is missing or empty`)
	case !validSeq(e.Seq):
		return errors.New(`"seq" must be given, as ` + seqRange)
	case e.Resumes && !strings.Contains(e.Source, "#"):
		return errors.New(`"resumes" needs a source of the form PROCESS#GENERATION`)
	}
	if e.Replayed {
		if err := e.checkTime(); err != nil {
			return err
		}
	}
	for _, id := range e.After {
		if err := e.checkAfter(id); err != nil {
			return err
		}
	}
	if len(e.After) > 1 {
		e.After = latestOfEach(e.After)
	}
	e.Digest = e.digestWith(attrs)
	return nil
}

func (e *Event) digestWith(attrs uint64) uint64 {
	h := mix(hashText(codec.Unview(e.Type))*3, attrs)
	for _, id := range e.After {
		h = mix(mix(h*3, hashText(codec.Unview(id.Source))), id.Seq)
	}
	return h ^ h>>32 // a monitor state keeps only the low bytes
}

func (e *Event) checkAfter(id ID) error {
	switch {
	case id.Source == "":
		return errors.New(`"after" names an empty source`)
	case !validSeq(id.Seq):
		return errors.New(`each value in "after" must be ` + seqRange)
	case id.Seq < e.Seq || id.Source != e.Source:
		return nil
	case id.Seq == e.Seq:
		return errors.New(`"after" names the event itself`)
	}
	return fmt.Errorf(`"after" names its own source's future: seq %d cannot follow seq %d`, e.Seq, id.Seq)
}

// latestOfEach sorts ids by source and keeps each source's highest seq, which implies the others.
func latestOfEach(ids []ID) []ID {
	slices.SortFunc(ids, func(a, b ID) int {
		return cmp.Or(strings.Compare(a.Source, b.Source), cmp.Compare(b.Seq, a.Seq))
	})
	return slices.CompactFunc(ids, func(a, b ID) bool { return a.Source == b.Source })
}
