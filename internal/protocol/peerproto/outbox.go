package peerproto

import (
	"encoding/binary"
	"maps"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// BulkBytes is the size from which a message takes so long to send that it holds up others.
const BulkBytes = limits.BulkBytes

const (
	// FrameTarget is the size past which a frame is closed and another begun.
	FrameTarget = 1 << 20
	// maxRiders is how many bytes of messages wait for a frame to one node.
	maxRiders = 1 << 10
)

// Header opens a Data frame.
type Header struct {
	Cluster  uint64 // see cluster.View.FrameID
	From, To cluster.NodeID
}

// Append encodes the header behind its channel.
func (h Header) Append(b []byte, channel Channel) []byte {
	return codec.Uint(codec.Uint(codec.Fixed64(append(b, channel), h.Cluster), h.From), h.To)
}

// ReadHeader reads what follows the channel.
func ReadHeader(r *codec.Reader) Header { return Header{r.Fixed64(), readNode(r), readNode(r)} }

// Outbox gathers messages into one frame for each node.
type Outbox struct {
	Cluster uint64
	Self    cluster.NodeID
	// Into, if set, gets all messages at once. Otherwise they gather here until Drain or MoveTo.
	Into *Outbox

	frames  []frame
	open    map[cluster.NodeID]int    // index into frames
	recent  [64]int                   // a guess at open, by the low bits of a node's id
	riders  map[cluster.NodeID][]byte // messages that wait for the next frame
	spare   [][]byte
	scratch [2048]byte
}

type frame struct {
	to     cluster.NodeID
	bytes  []byte
	closed bool
}

func (f *frame) takes(to cluster.NodeID) bool {
	return f.to == to && f.bytes != nil && !f.closed && len(f.bytes) < FrameTarget
}

// Scratch returns an empty buffer for building one message.
func (o *Outbox) Scratch() []byte { return o.scratch[:0] }

// Send copies a message into the frame for a node.
func (o *Outbox) Send(to cluster.NodeID, message []byte) {
	if o.Into != nil {
		o.Into.Send(to, message)
		return
	}
	guess := &o.recent[int(to)%len(o.recent)]
	if *guess >= len(o.frames) || !o.frames[*guess].takes(to) {
		*guess = o.frameFor(to)
	}
	f := &o.frames[*guess]
	f.bytes = codec.Bytes(o.grown(f.bytes, binary.MaxVarintLen32+len(message)), message)
}

// SendLater is Send for a message that is not worth a frame. It leaves with the node's next other message, or once many such wait.
func (o *Outbox) SendLater(to cluster.NodeID, message []byte) {
	if o.Into != nil {
		o.Into.SendLater(to, message)
		return
	}
	if _, open := o.open[to]; open || to == o.Self || len(o.riders[to])+len(message) > maxRiders {
		o.Send(to, message)
		return
	}
	if o.riders == nil {
		o.riders = map[cluster.NodeID][]byte{}
	}
	o.riders[to] = codec.Bytes(o.riders[to], message)
}

// KeepNodes drops what waits for nodes that a view does not have.
func (o *Outbox) KeepNodes(view *cluster.View) {
	maps.DeleteFunc(o.riders, func(id cluster.NodeID, _ []byte) bool { return view.Node(id) == nil })
}

// Build sends the message that encode appends, which has about so many bytes. A bulk one is built in its own frame.
func (o *Outbox) Build(to cluster.NodeID, bytes int, encode func([]byte) []byte) {
	if o.Into != nil {
		o.Into.Build(to, bytes, encode)
		return
	}
	if bytes < BulkBytes {
		o.Send(to, encode(o.Scratch()))
		return
	}
	const headRoom = 64
	b := encode(make([]byte, headRoom, headRoom+bytes+bytes/8))
	head := codec.Uint(Header{o.Cluster, o.Self, to}.Append(o.Scratch(), Data), len(b)-headRoom)
	b = b[headRoom-len(head):]
	copy(b, head)
	o.follow(to, b)
}

// follow adds a whole frame behind those that there are for a node.
func (o *Outbox) follow(to cluster.NodeID, b []byte) {
	if i, ok := o.open[to]; ok {
		o.frames[i].closed = true // later messages must not pass this one
	}
	o.begin(to, b)
}

func (o *Outbox) frameFor(to cluster.NodeID) int {
	if i, ok := o.open[to]; ok && o.frames[i].takes(to) {
		return i
	}
	var buffer []byte
	if n := len(o.spare); n > 0 {
		buffer, o.spare = o.spare[n-1], o.spare[:n-1]
	}
	buffer = Header{o.Cluster, o.Self, to}.Append(buffer, Data)
	if riders := o.riders[to]; len(riders) > 0 {
		buffer, o.riders[to] = append(buffer, riders...), riders[:0]
	}
	return o.begin(to, buffer)
}

// begin makes a frame the one that takes a node's next messages, and returns its index.
func (o *Outbox) begin(to cluster.NodeID, bytes []byte) int {
	if o.open == nil {
		o.open = map[cluster.NodeID]int{}
	}
	o.open[to] = len(o.frames)
	o.frames = append(o.frames, frame{to: to, bytes: bytes})
	return len(o.frames) - 1
}

// Bytes is the size of the frames that wait.
func (o *Outbox) Bytes() (n int) {
	if o.Into != nil {
		return o.Into.Bytes()
	}
	for _, f := range o.frames {
		n += len(f.bytes)
	}
	return n
}

// HoldsBulk reports whether a frame of BulkBytes or more waits here for a node.
func (o *Outbox) HoldsBulk(to cluster.NodeID) bool {
	return slices.ContainsFunc(o.frames, func(f frame) bool { return f.to == to && len(f.bytes) >= BulkBytes })
}

// TakeOwn passes the frames that the node addressed to itself to receive, which
// may send more. It reports whether there were any.
func (o *Outbox) TakeOwn(receive func(frame []byte)) bool {
	if _, ok := o.open[o.Self]; !ok {
		return false
	}
	delete(o.open, o.Self)
	for i := range len(o.frames) {
		if f := o.frames[i]; f.to == o.Self && f.bytes != nil {
			o.frames[i].bytes = nil
			receive(f.bytes)
			o.recycle(f.bytes)
		}
	}
	return true
}

// Drain passes the other frames to send, which must copy them.
func (o *Outbox) Drain(send func(to cluster.NodeID, frame []byte)) {
	for _, f := range o.frames {
		if f.bytes != nil {
			send(f.to, f.bytes)
			o.recycle(f.bytes)
			delete(o.open, f.to)
		}
	}
	clear(o.frames)
	o.frames = o.frames[:0]
}

// MoveTo gives all messages to another outbox of the same node, where they share frames with its own.
func (o *Outbox) MoveTo(other *Outbox) {
	for _, f := range o.frames {
		switch {
		case f.bytes == nil:
		case len(f.bytes) >= FrameTarget:
			other.follow(f.to, f.bytes)
		default:
			r, i := codec.NewReader(f.bytes[1:]), other.frameFor(f.to)
			ReadHeader(&r)
			other.frames[i].bytes = append(other.grown(other.frames[i].bytes, r.Len()), r.Rest()...)
			o.recycle(f.bytes)
		}
	}
	clear(o.frames)
	clear(o.open)
	o.frames = o.frames[:0]
	if len(o.riders) > 0 {
		o.moveRiders(other)
	}
}

func (o *Outbox) moveRiders(other *Outbox) {
	for _, to := range slices.Sorted(maps.Keys(o.riders)) {
		for r := codec.NewReader(o.riders[to]); r.Len() > 0; {
			other.SendLater(to, r.Bytes())
		}
	}
	clear(o.riders)
}
