package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/rules"
)

// blockBytes has room for the longest event after any unfinished one.
const blockBytes = 2*event.MaxBytes + 1024

// pipeline passes a fixed set of blocks round. Every channel has room for all of them.
type pipeline struct {
	set      *rules.Set
	folders  []*folder
	free     chan *block
	toParse  chan *block
	toFold   []chan *block // by folder
	toReport chan *block
}

func newPipeline(set *rules.Set, workers int) *pipeline {
	blocks := min(2*workers, workers+8)
	queue := func() chan *block { return make(chan *block, blocks) }
	p := &pipeline{set: set, free: queue(), toParse: queue(), toReport: queue()}
	for range workers {
		p.folders = append(p.folders, newFolder())
		p.toFold = append(p.toFold, queue())
	}
	for range blocks {
		p.free <- new(block)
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

// read hands on whole lines as soon as it has some, so that a slow pipe gets prompt verdicts.
func (p *pipeline) read(ctx context.Context, in io.Reader) {
	var unfinished []byte
	for last := false; !last; {
		b, ok := receive(ctx, p.free)
		if !ok {
			return
		}
		b.reset(len(p.folders))
		text, err := readLines(in, append(b.text, unfinished...))
		b.last = errors.Is(err, io.EOF)
		end := len(text)
		if !b.last {
			end, b.err = bytes.LastIndexByte(text, '\n')+1, err
		}
		b.text, unfinished = text[:end], append(unfinished[:0], text[end:]...)
		last = err != nil
		p.toParse <- b
		for _, queue := range p.toFold {
			queue <- b
		}
		p.toReport <- b
	}
}

// readLines appends to text, which has no line break, until it has one.
func readLines(in io.Reader, text []byte) ([]byte, error) {
	for len(text) < cap(text) {
		n, err := in.Read(text[len(text):cap(text)])
		fresh := text[len(text) : len(text)+n]
		if text = text[:len(text)+n]; err != nil || bytes.IndexByte(fresh, '\n') >= 0 {
			return text, err
		}
	}
	return text, &LineError{1, fmt.Errorf("the line is longer than the limit of %d bytes for an event", event.MaxBytes)}
}

func (p *pipeline) parse(ctx context.Context) {
	for {
		b, ok := receive(ctx, p.toParse)
		if !ok {
			return
		}
		b.parse(p.set)
		close(b.parsed)
	}
}

// fold runs one folder over its share of every block.
func (p *pipeline) fold(ctx context.Context, index int) {
	f := p.folders[index]
	defer f.close()
	for {
		b, ok := receive(ctx, p.toFold[index])
		if ok {
			_, ok = receive(ctx, b.parsed)
		}
		if !ok {
			return
		}
		s := &b.shares[index]
		if s.err = b.fold(s, f); s.err == nil && b.last && b.err == nil {
			s.err = f.expire()
		}
		if b.folding.Add(-1) == 0 {
			close(b.folded)
		}
	}
}
