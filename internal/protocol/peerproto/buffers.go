package peerproto

import (
	"slices"
	"sync"
)

// An outbox keeps up to spareBuffers idle buffers for frames of up to keptBuffer, which all its peers share.
const spareBuffers, keptBuffer = 32, 128 << 10

// A node that has fallen behind sends larger frames, and can least afford a new buffer for each. So those come from pools, which an idle node empties.
var (
	pooledSizes = [...]int{2 * keptBuffer, 4 * keptBuffer, FrameTarget + keptBuffer}
	pools       [len(pooledSizes)]sync.Pool
)

// grown moves a frame to a pooled buffer, if it needs one for so many more bytes.
func (o *Outbox) grown(frame []byte, more int) []byte {
	needed := len(frame) + more
	if needed <= max(cap(frame), keptBuffer) {
		return frame
	}
	class, _ := slices.BinarySearch(pooledSizes[:], needed)
	if class == len(pools) {
		return frame
	}
	buffer, found := pools[class].Get().(*[]byte)
	if !found {
		buffer = new(make([]byte, 0, pooledSizes[class]))
	}
	defer o.recycle(frame)
	return append(*buffer, frame...)
}

func (o *Outbox) recycle(b []byte) {
	if class := slices.Index(pooledSizes[:], cap(b)); class >= 0 {
		pools[class].Put(new(b[:0]))
	} else if cap(b) < pooledSizes[0] && len(o.spare) < spareBuffers {
		o.spare = append(o.spare, b[:0])
	}
}
