package agent

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// A pump of format 6 sends a file's slots as they lie, so those that are not free are held until its end.
// Only one such file at a time may have more than smallFile of them, and none more than maxFileBytes.
const smallFile, maxFileBytes = 256 << 10, 256 << 20

// adoption is a line on which a pump sends the file of a dead neighbour.
type adoption struct {
	*session
	line    *line
	from    *bufio.Reader
	ordered bool // the slots come in the order of their blocks
	unread  []byte
	ended   bool // the file has
}

// serveAdoption delivers the file while it comes, and tells the pump of the progress, so that a later adoption goes on from there.
func (a *Agent) serveAdoption(ctx context.Context, l *line, conn *clientproto.Conn, poll []byte, nodes []drain.Node) error {
	s, r := a.newSession(new(ring.Identity), nodes, nil), codec.NewReader(poll)
	stamp := r.Uint()
	d := &adoption{session: s, line: l, from: conn.Reader, ordered: r.Uint() == 1}
	s.clock.heard(ring.Now() - time.Since(conn.Asked))
	if d.ordered {
		s.adopter = l
		s.noteTime(l, stamp)
	} else {
		s.clock.note(time.Duration(stamp)*time.Microsecond, ring.Now())
	}
	header, err := d.read(ring.HeaderBytes)
	if err != nil {
		return err
	}
	if len(header) == 0 { // a drainer has delivered it, and could not remove it
		l.send(clientproto.Delivered, nil)
		return nil
	}
	h, err := ring.ParseHeader(header)
	if err != nil {
		return err
	}
	s.identity, s.report, s.adopted = h.Identity, a.reporter(h.Process), &drain.Remains{Lossy: h.InMemory, Unreported: h.Unreported}
	if d.ordered {
		s.lead, _ = ring.Lead(h.Boot, r.Text())
	}
	defer a.enter(s)()
	defer a.countLine()()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.told = h.Progress
	run := s.start(ctx, &h)
	s.hurry()
	var feeding sync.WaitGroup
	feeding.Go(func() {
		if err = d.feed(ctx, h.Progress.Free); err != nil {
			cancel()
			return
		}
		s.died()
		_ = l.conn.SetReadDeadline(time.Time{})
		for ctx.Err() == nil && d.readFrame() == nil {
			d.unread = nil
		}
		time.AfterFunc(lastBytesTime, cancel)
	})
	run()
	delivered := s.current.Load().drainer.Delivered()
	if cancel(); delivered {
		l.send(clientproto.Delivered, nil)
	}
	l.stopReading()
	if feeding.Wait(); delivered {
		return nil
	}
	return err
}

// feed gives the drainer the blocks that are not free, as fast as it reads them.
func (d *adoption) feed(ctx context.Context, free uint64) error {
	held, large := map[uint64][]byte{}, false
	for {
		slot, err := d.read(ring.SlotBytes)
		if err != nil {
			return err
		} else if len(slot) < 8 {
			break
		}
		at, block, needed := ring.ParseSlot(slot, free)
		d.adopted.Lossy = d.adopted.Lossy || needed && len(slot) < ring.SlotBytes
		switch {
		case !needed:
		case d.ordered:
			err = d.give(ctx, at, block)
		case len(held)*ring.SlotBytes > maxFileBytes:
			err = fmt.Errorf("a neighbour's ring may hold %d MiB at most; rove agent takes any", maxFileBytes>>20)
		default:
			if held[at] = slices.Clone(block); !large && len(held)*ring.SlotBytes > smallFile {
				select {
				case d.agent.largeFile <- struct{}{}:
					large = true
					defer func() { <-d.agent.largeFile }()
				case <-ctx.Done():
				}
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	for _, at := range slices.Sorted(maps.Keys(held)) {
		if err := d.give(ctx, at, held[at]); err != nil {
			return err
		}
		delete(held, at)
	}
	return nil
}

func (d *adoption) give(ctx context.Context, at uint64, block []byte) error {
	for !d.pumped.takes(at, d.agent.window()) {
		select {
		case <-d.pumped.eaten:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	_, err := d.pumped.add(at, block)
	d.wake()
	return err
}

// read returns the file's next bytes, and fewer only at its end.
func (d *adoption) read(size int) ([]byte, error) {
	for len(d.unread) < size && !d.ended {
		_ = d.line.conn.SetReadDeadline(time.Now().Add(openingTime))
		if err := d.readFrame(); err != nil {
			return nil, err
		}
	}
	size = min(size, len(d.unread))
	next := d.unread[:size]
	d.unread = d.unread[size:]
	return next, nil
}

func (d *adoption) readFrame() error {
	if d.line.deaf.Load() {
		return errStopping
	}
	kind, payload, err := clientproto.ReadLineFrame(d.from, nil)
	switch {
	case err != nil:
	case kind == clientproto.FileBytes:
		d.unread, d.ended = append(d.unread, payload...), len(payload) == 0
	case kind == clientproto.RingTail:
		err = d.takeTail(d.line, payload)
	}
	return err
}

// nextAdopted is Next for bytes that will never change, so that damage needs no patience.
func (a *attempt) nextAdopted() (ring.Record, bool) {
	if a.cursor.At < a.pumpedFrom {
		a.cursor, a.skipped = ring.Cursor{At: a.pumpedFrom, Salt: a.cursor.Salt}, true
	}
	r, ok := a.cursor.Next(&a.pumped)
	if !ok && a.cursor.Scan(&a.pumped) {
		r, ok = a.cursor.Next(&a.pumped)
	}
	if a.skipped = a.skipped && !ok; !ok {
		a.pumped.starve(a.cursor.At, a.additions)
	}
	return r, ok
}
