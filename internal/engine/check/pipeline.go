package check

import (
	"cmp"
	"context"
	"io"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// pipeline passes a fixed set of blocks round. Every channel has room for all of them.
type pipeline struct {
	set       *rules.Set
	file      *io.SectionReader // nil if the input is a stream
	folders   []*folder
	strangers lookalikes

	free     chan *block
	texts    chan []byte // buffers for the blocks of a stream
	toParse  chan *block
	toFold   []chan *block // by folder
	toReport chan *block
}

func newPipeline(ctx context.Context, set *rules.Set, file *io.SectionReader, workers int) *pipeline {
	// With blocks to spare, the others need not wait for a worker that is held up for a moment.
	blocks, texts := 3*workers+1, min(2*workers, workers/2+4)
	queue := func() chan *block { return make(chan *block, blocks) }
	p := &pipeline{set: set, file: file, free: queue(), texts: make(chan []byte, texts), toParse: queue(), toReport: queue()}
	for range workers {
		p.folders = append(p.folders, newFolder(ctx))
		p.toFold = append(p.toFold, queue())
	}
	// Most events pack into an eighth of their text. Growing every share to that would set off several collections.
	room := p.partBytes() / 8 / workers &^ 63
	memory := make([]byte, blocks*workers*room)
	for range blocks {
		b := &block{strangers: &p.strangers, shares: make([]share, workers)}
		for i := range b.shares {
			b.shares[i].events, memory = memory[:0:room], memory[room:]
		}
		p.free <- b
	}
	for range texts {
		p.texts <- nil
	}
	return p
}

// receive reports false if ctx ends first.
func receive[T any](ctx context.Context, c <-chan T) (v T, ok bool) {
	select {
	case v = <-c:
		return v, true
	case <-ctx.Done():
		return v, false
	}
}

// start sends a block on its way.
func (p *pipeline) start(b *block) {
	b.reset()
	p.toParse <- b
	for _, queue := range p.toFold {
		queue <- b
	}
	p.toReport <- b
}

// worker runs one folder, and parses blocks while that has nothing to do. It seldom sleeps, so
// it tends to stay on one core, whose cache then holds the folder's keys.
type worker struct {
	*pipeline
	index  int
	parser event.Parser
	buffer []byte // for a chunk of the file
	batch  batch
}

func (w *worker) run(ctx context.Context) {
	defer w.folders[w.index].close()
	for {
		b, ok := receive(ctx, w.toFold[w.index])
		if !ok || !w.parseUntil(ctx, b.parsed) {
			return
		}
		w.fold(b)
	}
}

// parseUntil parses blocks until parsed is closed. It reports false if ctx ends first.
func (w *worker) parseUntil(ctx context.Context, parsed <-chan struct{}) bool {
	for {
		select {
		case <-parsed:
			return true
		default:
		}
		select {
		case <-parsed:
		case b := <-w.toParse:
			w.parse(b)
		case <-ctx.Done():
			return false
		}
	}
}

func (w *worker) parse(b *block) {
	defer close(b.parsed)
	b.empty()
	if w.file == nil {
		b.parse(b.text, b.readErr, w.set, &w.parser)
		w.texts <- b.text
		return
	}
	if w.buffer == nil {
		w.buffer = make([]byte, chunkRoom)
	}
	for offset := b.from; offset < b.to && b.err == nil; offset += chunkBytes {
		text, err := readChunk(w.file, offset, w.buffer)
		b.parse(text, err, w.set, &w.parser)
	}
}

func (w *worker) fold(b *block) {
	f, s := w.folders[w.index], &b.shares[w.index]
	s.err = s.fold(f, w.set, &w.batch)
	if s.err == nil && b.last && b.err == nil {
		s.err = cmp.Or(f.release(w.set, &w.batch), f.expire())
	}
	if b.folding.Add(-1) == 0 {
		close(b.folded)
	}
}
