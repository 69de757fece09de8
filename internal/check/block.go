package check

import (
	"bytes"
	"sync/atomic"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/rules"
	"rove.example/rove/internal/verdict"
)

// block is a run of whole lines on its way through the pipeline.
type block struct {
	text []byte
	last bool  // the input ends here
	err  error // the input can't be used past the entries; a LineError counts from this block's start

	parser  event.Parser
	lines   int
	entries []entry
	shares  []share // by folder
	parsed  chan struct{}

	folding atomic.Int32 // folders that are not done
	folded  chan struct{}
}

// entry is one event, and the verdicts that it decided.
type entry struct {
	event.Event
	name     name
	verdicts []byte // in binary, within a share's buffer
}

// share is the part of a block that belongs to one folder.
type share struct {
	entries  []int32
	hashes   []uint64 // of those entries' keys
	verdicts []byte
	err      error
}

func (b *block) reset(folders int) {
	if b.text == nil {
		b.text, b.shares = make([]byte, 0, blockBytes), make([]share, folders)
	}
	b.text, b.entries = b.text[:0], b.entries[:0]
	b.parser.Reset()
	for i := range b.shares {
		s := &b.shares[i]
		s.entries, s.hashes = s.entries[:0], s.hashes[:0]
	}
	b.parsed, b.folded = make(chan struct{}), make(chan struct{})
	b.folding.Store(int32(folders))
}

// parse reads events up to the first bad line, and deals them to the folders by key.
func (b *block) parse(set *rules.Set) {
	var entity *rules.Entity
	for n, line := range event.Lines(b.text) {
		i := len(b.entries)
		b.entries = append(b.entries, entry{})
		e := &b.entries[i]
		err := b.parser.Parse(line, &e.Event)
		if err == nil && (entity == nil || entity.Name != e.Entity) {
			if entity = set.Entity(e.Entity); entity == nil {
				err = noRules(set, e.Entity)
			}
		}
		if err != nil {
			b.entries, b.err = b.entries[:i], &LineError{n, err}
			return
		}
		e.name = newName(entity, e.Key)
		s := &b.shares[e.name.hash>>32*uint64(len(b.shares))>>32]
		s.entries, s.hashes = append(s.entries, int32(i)), append(s.hashes, e.name.hash)
	}
	b.lines = bytes.Count(b.text, []byte{'\n'})
}

func (b *block) fold(s *share, f *folder) error {
	out := s.verdicts[:0]
	for n, i := range s.entries {
		if n%warmBatch == 0 {
			f.keys.warm(s.hashes[n:min(n+warmBatch, len(s.hashes))])
		}
		e := &b.entries[i]
		verdicts, err := f.fold(e.name, &e.Event)
		if err != nil {
			return err
		}
		if start := len(out); len(verdicts) > 0 {
			for i := range verdicts {
				out = verdict.AppendBinary(out, &verdicts[i])
			}
			e.verdicts = out[start:]
		}
	}
	s.verdicts = out
	return nil
}

// report gives the block's verdicts in the order of its lines.
func (b *block) report(to func(*verdict.Verdict) error) error {
	for i := range b.shares {
		if err := b.shares[i].err; err != nil {
			return err
		}
	}
	var v verdict.Verdict
	for i := range b.entries {
		e := &b.entries[i]
		for r := codec.NewReader(e.verdicts); r.Len() > 0; {
			v = verdict.ReadBinary(&r, e.name.rules.Name, e.Key)
			if err := to(&v); err != nil {
				return err
			}
		}
	}
	return nil
}
