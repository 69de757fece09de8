package delivery

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/connect/progress"
)

const (
	// promiseInterval is the least time between two changes of the view by one promiser.
	promiseInterval = 100 * time.Millisecond
	promiseTimeout  = 5 * time.Second
)

// Promiser binds records to a source's mapping before programs are told of their events.
type Promiser struct {
	Sink
	Connector, Topic, Log string
	Mapping               *mapping.Mapping
	// CursorOf reads a stored cursor, and returns nil unless that is of the Log.
	CursorOf func(text string) *progress.Cursor

	wishing sync.Mutex
	wishes  map[int32]progress.Range // one call stores those of all parts

	mu                sync.Mutex
	view              []cluster.Cursor
	promises          *progress.Promises
	askedAt, storedAt time.Time
}

// PromisesIn returns a connector's promises for a log.
func PromisesIn(view []cluster.Cursor, connector, log string) *progress.Promises {
	return progress.ParsePromises(cluster.FindCursor(view, cluster.Cursor{Connector: connector, Partition: progress.PromisesPart}).Text, log)
}

// Bind returns for each of some rising offsets whether its record is read under the mapping.
func (p *Promiser) Bind(ctx context.Context, part int32, offsets []int64) ([]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, promiseTimeout)
	defer cancel()
	for {
		bound, wish, err := p.judge(ctx, part, offsets)
		if err != nil || wish.From == wish.To {
			return bound, err
		}
		p.wishing.Lock()
		if p.wishes == nil {
			p.wishes = map[int32]progress.Range{}
		}
		p.wishes[part] = wish
		p.wishing.Unlock()
		if err := p.store(ctx, part); err != nil {
			return nil, err
		}
	}
}

// judge also returns the range that needs a promise. A node's own view will do, however old.
func (p *Promiser) judge(ctx context.Context, part int32, offsets []int64) (bound []bool, wish progress.Range, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.askedAt) > retryInterval {
		if err := p.call(ctx, schema.CursorsCall{Local: true}); err != nil {
			return nil, wish, err
		}
	}
	c := p.cursorAt(part)
	for _, offset := range offsets {
		standing := p.promises.Standing(part, offset, c, p.Mapping.Digest)
		if bound = append(bound, standing == progress.Bound); standing == progress.Unbound {
			if wish.To == 0 {
				wish = progress.Range{From: offset, Mapping: p.Mapping.Digest}
			}
			wish.To = offset + 1
		}
	}
	return bound, wish, nil
}

// store tries once to store all wishes, unless another call has taken that of a part.
func (p *Promiser) store(ctx context.Context, part int32) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wishing.Lock()
	_, wished := p.wishes[part]
	p.wishing.Unlock()
	if !wished || !Rest(ctx, promiseInterval-time.Since(p.storedAt)) {
		return ctx.Err()
	}
	p.wishing.Lock()
	wishes := p.wishes
	p.wishes = nil
	p.wishing.Unlock()

	promises, text := PromisesIn(p.view, p.Connector, p.Log), p.Mapping.Text()
	for part, wish := range wishes {
		if c := p.cursorAt(part); c == nil || c.Mapping == wish.Mapping {
			promises.Add(part, wish, text)
		}
	}
	promises.Prune(func(part int32) int64 {
		if c := p.cursorAt(part); c != nil {
			return c.Offset
		}
		return 0
	})
	next := cluster.Cursor{Connector: p.Connector, Partition: progress.PromisesPart, Reader: rand.Uint32(), Text: promises.String()}
	next.After = cluster.FindCursor(p.view, next).Version
	next.Version, p.storedAt = next.After+1, time.Now()
	return p.call(ctx, schema.CursorsCall{Store: []cluster.Cursor{next}})
}

func (p *Promiser) call(ctx context.Context, call schema.CursorsCall) error {
	call.Topic = p.Topic
	answer, err := p.Cursors(ctx, call)
	if err == nil {
		p.view, p.promises, p.askedAt = answer.Cursors, PromisesIn(answer.Cursors, p.Connector, p.Log), time.Now()
	}
	return err
}

func (p *Promiser) cursorAt(part int32) *progress.Cursor {
	return p.CursorOf(cluster.FindCursor(p.view, cluster.Cursor{Connector: p.Connector, Partition: uint32(part)}).Text)
}
