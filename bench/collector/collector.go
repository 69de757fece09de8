package main

import (
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// A frame is the sender's index, then messages, each behind one of these.
const (
	msgEvent    = iota // to the home: ticket, digest, event
	msgRound           // to the backup or the witness: round, changes, verdicts
	msgStored          // to the home: the latest round that is synced
	msgDone            // to the node that took the event: ticket
	msgVerdicts        // to node 0: verdicts to publish
)

// collector is one node's protocol. A key's home is fixed by its hash, and the
// home's backup and witness are the next two nodes. All that a home folds in one
// iteration is a round, which is logged and copied as one record.
type collector struct {
	self    int
	out     [][]byte // the next frame for each node, this one too
	own     []byte   // a spare for this node's
	publish func(verdicts []byte)
	disk    disk.Disk
	record  []byte // scratch for the WAL
	keeper  keeper

	tickets []ticket // events taken here and not yet acknowledged
	free    []int
	sinks   map[request.Sink]struct{} // to flush at the end of the iteration
	acked   atomic.Uint64

	open     round    // as a home: this iteration's
	rounds   []round  // earlier ones, until they are published
	answered int      // how many of rounds are acknowledged
	stored   []uint64 // the latest round that each node has synced
	copies   []copied // as a backup or witness: rounds that wait for the disk
	followed []uint64 // how many rounds each home has sent
}

type ticket struct {
	sink  request.Sink
	index int
}

type round struct {
	number   uint64
	position disk.Position
	events   []origin
	verdicts []byte
}

type origin struct{ node, ticket int }

type copied struct {
	home     int
	round    uint64
	position disk.Position
}

func newCollector(self, nodes int, copyEvents bool, set *rules.Set, d disk.Disk, publish func([]byte)) *collector {
	return &collector{
		self: self, out: make([][]byte, nodes), publish: publish, disk: d, keeper: keeper{rules: set, disk: d, copyEvents: copyEvents},
		sinks: map[request.Sink]struct{}{}, open: round{number: 1}, stored: make([]uint64, nodes), followed: make([]uint64, nodes),
	}
}

func (c *collector) backup() int  { return (c.self + 1) % len(c.out) }
func (c *collector) witness() int { return (c.self + 2) % len(c.out) }

func (c *collector) log(changes, verdicts []byte) disk.Position {
	c.record = append(append(c.record[:0], changes...), verdicts...)
	return c.disk.AppendWAL(c.record)
}

// begin starts a message. The caller appends the rest, and stores the result in c.out[to].
func (c *collector) begin(to int, kind byte) []byte {
	if len(c.out[to]) == 0 {
		return append(c.out[to], byte(c.self), kind)
	}
	return append(c.out[to], kind)
}

func (c *collector) submit(b request.Batch) {
	for i := range b.Events {
		if len(c.free) == 0 {
			c.free, c.tickets = append(c.free, len(c.tickets)), append(c.tickets, ticket{})
		}
		t, e := c.free[len(c.free)-1], &b.Events[i]
		c.free, c.tickets[t] = c.free[:len(c.free)-1], ticket{b.Sink, i}
		home := int(xxhash.Sum64String(e.Key) % uint64(len(c.out)))
		c.out[home] = appendEvent(codec.Uint(c.begin(home, msgEvent), t), e)
	}
}

func appendEvent(b []byte, e *event.Event) []byte {
	return clientproto.AppendEvent(codec.Fixed64(b, e.Digest), e)
}

func (c *collector) receive(frame []byte) (err error) {
	r := codec.NewReader(frame)
	from := r.Below(len(c.out))
	for r.Len() > 0 && r.Err() == nil && err == nil {
		switch kind := r.Byte(); kind {
		case msgEvent:
			c.open.events = append(c.open.events, origin{from, int(r.Uint())})
			err = c.keeper.take(&r)
		case msgRound:
			number, changes, verdicts := r.Uint(), r.Bytes(), r.Bytes()
			c.followed[from]++
			if c.self == (from+1)%len(c.out) && number != c.followed[from] {
				return fmt.Errorf("round %d came in place of %d, and a collector can't recover", number, c.followed[from])
			}
			c.copies = append(c.copies, copied{from, number, c.log(changes, verdicts)})
			c.keeper.keepVerdicts(from, number, verdicts)
			err = c.keeper.apply(changes)
		case msgStored:
			c.stored[from] = r.Uint()
		case msgDone:
			c.acknowledge(r.Below(len(c.tickets)))
		case msgVerdicts:
			c.publish(r.Bytes())
		default:
			err = fmt.Errorf("a message of kind %d", kind)
		}
	}
	if err != nil {
		return err
	}
	return r.Err()
}

func (c *collector) acknowledge(t int) {
	c.tickets[t].sink.Done(c.tickets[t].index, request.Acked)
	c.sinks[c.tickets[t].sink] = struct{}{}
	c.tickets[t], c.free = ticket{}, append(c.free, t)
	c.acked.Add(1)
}

// endIteration does all that the iteration's input and the disk's progress allow, and sends each peer at most one frame.
func (c *collector) endIteration(synced disk.Position, send func(to int, frame []byte)) error {
	for ; len(c.copies) > 0 && c.copies[0].position <= synced; c.copies = c.copies[1:] {
		home := c.copies[0].home
		c.out[home] = codec.Uint(c.begin(home, msgStored), c.copies[0].round)
	}
	c.finishRounds(synced)
	c.own, c.out[c.self] = c.out[c.self], c.own[:0]
	if len(c.own) > 0 {
		if err := c.receive(c.own); err != nil {
			return err
		}
	}
	c.closeRound()
	for to, frame := range c.out {
		if len(frame) > 0 {
			send(to, frame)
			c.out[to] = frame[:0]
		}
	}
	for sink := range c.sinks {
		sink.Flush()
	}
	clear(c.sinks)
	return nil
}

func (c *collector) closeRound() {
	r := c.open
	if len(r.events) == 0 {
		return
	}
	changes, verdicts := c.keeper.drain()
	r.position, r.verdicts = c.log(changes, verdicts), verdicts
	c.keeper.keepVerdicts(c.self, r.number, verdicts)
	copyTo := func(node int, changes []byte) {
		c.out[node] = codec.Bytes(codec.Bytes(codec.Uint(c.begin(node, msgRound), r.number), changes), verdicts)
	}
	copyTo(c.backup(), changes)
	if len(verdicts) > 0 {
		copyTo(c.witness(), nil)
	}
	c.rounds, c.open = append(c.rounds, r), round{number: r.number + 1}
}

// finishRounds acknowledges what two disks have, and publishes what three have.
func (c *collector) finishRounds(synced disk.Position) {
	for ; c.answered < len(c.rounds); c.answered++ {
		r := &c.rounds[c.answered]
		if r.position > synced || r.number > c.stored[c.backup()] {
			break
		}
		for _, o := range r.events {
			c.out[o.node] = codec.Uint(c.begin(o.node, msgDone), o.ticket)
		}
	}
	for ; c.answered > 0; c.rounds, c.answered = c.rounds[1:], c.answered-1 {
		if r := &c.rounds[0]; len(r.verdicts) > 0 {
			if r.number > c.stored[c.witness()] {
				break
			}
			c.out[0] = codec.Bytes(c.begin(0, msgVerdicts), r.verdicts)
		}
	}
}
