package wire

import (
	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
)

const (
	// frameTarget is the size past which a frame is closed and another begun.
	frameTarget = 1 << 20
	// keptBuffer is the largest buffer that is used again.
	keptBuffer = 256 << 10
	// spareBuffers bounds the idle buffers, which all peers share.
	spareBuffers = 32
)

// Header opens a Data frame.
type Header struct {
	Cluster  uint64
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

	frames  []frame
	open    map[cluster.NodeID]int // index into frames
	recent  [64]int                // a guess at open, by the low bits of a node's id
	spare   [][]byte
	scratch [2048]byte
}

type frame struct {
	to    cluster.NodeID
	bytes []byte
}

func (f *frame) takes(to cluster.NodeID) bool {
	return f.to == to && f.bytes != nil && len(f.bytes) < frameTarget
}

// Scratch returns an empty buffer for building one message.
func (o *Outbox) Scratch() []byte { return o.scratch[:0] }

// Send copies a message into the frame for a node.
func (o *Outbox) Send(to cluster.NodeID, message []byte) {
	guess := &o.recent[int(to)%len(o.recent)]
	if *guess >= len(o.frames) || !o.frames[*guess].takes(to) {
		*guess = o.frameFor(to)
	}
	f := &o.frames[*guess]
	f.bytes = codec.Bytes(f.bytes, message)
}

func (o *Outbox) frameFor(to cluster.NodeID) int {
	if i, ok := o.open[to]; ok && o.frames[i].takes(to) {
		return i
	}
	var buffer []byte
	if n := len(o.spare); n > 0 {
		buffer, o.spare = o.spare[n-1], o.spare[:n-1]
	}
	if o.open == nil {
		o.open = map[cluster.NodeID]int{}
	}
	o.open[to] = len(o.frames)
	o.frames = append(o.frames, frame{to, Header{o.Cluster, o.Self, to}.Append(buffer, Data)})
	return len(o.frames) - 1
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

// Drain passes every other frame to send, which must copy it.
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

func (o *Outbox) recycle(b []byte) {
	if cap(b) <= keptBuffer && len(o.spare) < spareBuffers {
		o.spare = append(o.spare, b[:0])
	}
}
