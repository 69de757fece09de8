package sim

import (
	"bytes"
	"errors"
	"io"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/query"
)

// Reader is a subscriber. It resumes from its cursor whenever it is moved to another node.
type Reader struct {
	// Verdicts are bare, and Resolved are the same with the resolutions that they had when they were read.
	Verdicts, Resolved []verdict.Verdict
	// OnVerdict, if set, sees each verdict as it arrives.
	OnVerdict func(verdict.Verdict)
	// Ended is why the last read ended: io.EOF after a complete one.
	Ended error
	// Refusing is the share of offers that the reader is too busy for.
	Refusing float64

	world    *World
	wanted   request.Selection
	cursor   string
	current  *connection
	lossesAt map[verdict.Verdict]int // how many it had accepted when each came
	repeats  []repeat
	losses   int // how many it has accepted
}

// repeat is a verdict that came again.
type repeat struct {
	verdict.Verdict
	afterLoss bool // the reader was told of a loss in between
}

// connection is one read, on one node.
type connection struct {
	*Reader
	node   *Node
	core   *core.Core
	feed   *query.Feed
	cursor query.Cursor
}

// NewReader returns a subscriber at the start of the verdicts, not yet connected.
func (w *World) NewReader(outcomes verdict.Outcomes, follow bool) *Reader {
	return &Reader{world: w, wanted: request.Selection{Outcomes: outcomes, Follow: follow}, lossesAt: map[verdict.Verdict]int{}}
}

// Begin takes the cursor that a follower from the start is given first, and reads nothing.
func (r *Reader) Begin(n *Node) {
	n.Do(func(node *core.Core) {
		node.Calls().Open("", request.Selection{Follow: true}, func(from *query.Opening, _ error) { r.cursor = from.String() })
	})
}

// Connect goes on reading at a node that is Ready.
func (r *Reader) Connect(n *Node) {
	r.Disconnect()
	c := &connection{Reader: r, node: n, core: n.Core}
	n.Do(func(node *core.Core) {
		r.current, r.Ended = c, nil
		node.Calls().Open(r.cursor, r.wanted, func(from *query.Opening, err error) {
			switch {
			case r.current != c:
			case err != nil:
				r.Ended = err
			default:
				c.cursor = from.Cursor
				c.feed = node.Calls().Subscribe(from, c)
			}
		})
	})
}

// Disconnect keeps only the cursor.
func (r *Reader) Disconnect() {
	if c := r.current; c != nil && c.feed != nil {
		r.cursor = c.cursor.String()
		c.feed.Close()
	}
	r.current = nil
}

// AcceptLoss takes the cursor that the last read was refused with, if it was, and returns why.
func (r *Reader) AcceptLoss() *request.Loss {
	var loss *request.Loss
	if errors.As(r.Ended, &loss) {
		r.Disconnect()
		r.cursor, r.Ended = loss.Cursor, nil
		r.losses++
	}
	return loss
}

// Connected reports whether the reader's node still runs, and its read has not ended.
func (r *Reader) Connected() bool {
	return r.current != nil && r.current.node.Core == r.current.core && r.Ended == nil
}

// Offer implements query.Reader.
func (c *connection) Offer(shard int, through query.Place, items []byte) bool {
	if c.world.clients.chance(c.Refusing) {
		return false
	}
	c.cursor.Places[shard], c.cursor.Histories = through, c.feed.Histories()
	items = bytes.Clone(items)
	c.noteRepeats(items)
	for _, v := range query.ReadItems(nil, items, c.wanted.Outcomes) {
		c.node.Verdicts++
		c.Resolved, v = append(c.Resolved, v), v.Bare()
		if c.world.ledger != nil {
			c.world.ledger.checkPublished(v)
			c.world.ledger.checkReading(v, c.cursor.Histories[:through.History])
		}
		c.Verdicts = append(c.Verdicts, v)
		if c.OnVerdict != nil {
			c.OnVerdict(v)
		}
	}
	return true
}

// noteRepeats finds the verdicts that have come before, down to their time.
func (r *Reader) noteRepeats(items []byte) {
	for in := codec.NewReader(items); in.Len() > 0; {
		_, key, batch := peerproto.ReadItem(&in)
		for v := range peerproto.Verdicts(key, batch) {
			v = v.Bare()
			if losses, had := r.lossesAt[v]; had {
				r.repeats = append(r.repeats, repeat{v, r.losses > losses})
			}
			r.lossesAt[v] = r.losses
		}
	}
}

// End implements query.Reader.
func (c *connection) End(err error) { c.Ended = err }

// Flush implements query.Reader.
func (*connection) Flush() {}

// ReadAll returns all verdicts that are final now.
func (w *World) ReadAll() ([]verdict.Verdict, error) { return w.readAll().Verdicts, w.Err() }

// ReadResolved returns them with their resolutions.
func (w *World) ReadResolved() ([]verdict.Verdict, error) { return w.readAll().Resolved, w.Err() }

func (w *World) readAll() *Reader {
	r := w.NewReader(verdict.AllOutcomes, false)
	complete := w.RunUntil(time.Minute, func() bool {
		if n := w.AnyReady(); n != nil && !r.Connected() && !errors.Is(r.Ended, io.EOF) {
			r.Connect(n)
		}
		return errors.Is(r.Ended, io.EOF)
	})
	if !complete {
		w.Failf("the verdicts could not be read: %v", r.Ended)
	}
	return r
}
