package agent

import (
	"errors"
	"sync"

	"rove.example/rove/internal/spool/ring"
)

const (
	// A pump may send at least leastWindow past the drainer. The largest record fits in mostWindow.
	leastWindow, mostWindow = 32 << 10, ring.MaxRecord + 1<<20
	// windowShare is the part of a pool's size that the windows of all lines have on top of it.
	windowShare = 4
	// unaskedBytes is more than a pump sends before it knows its room.
	unaskedBytes = 2 << 20
)

var errPastRoom = errors.New("the pump has sent more than it had room for")

// pumped is the bytes that a pump has sent and the drainer has not read.
type pumped struct {
	mu       sync.Mutex
	base     uint64 // of data
	data     []byte
	consumed uint64
	room     uint64 // how far the pump may send, which never falls

	additions uint64
	starved   bool          // the drainer has found no record in all of data
	eaten     chan struct{} // says that it has read some, or starves
}

// add reports whether the bytes follow a gap.
func (p *pumped) add(at uint64, b []byte) (gap bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	end, have := at+uint64(len(b)), p.end()
	p.additions, p.starved = p.additions+1, false
	switch {
	case end <= p.consumed:
	case at < p.base || at > have:
		p.base, p.data = at, append(p.data[:0], b...)
	case end > max(p.room, p.base)+unaskedBytes:
		return false, errPastRoom
	case end > have:
		p.data = append(p.data, b[have-at:]...)
	}
	return at > max(have, p.consumed), nil
}

func (p *pumped) end() uint64 { return p.base + uint64(len(p.data)) }

// Read implements ring.Bytes.
func (p *pumped) Read(into []byte, at uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at < p.base || at-p.base >= uint64(len(p.data)) {
		return 0
	}
	return copy(into, p.data[at-p.base:])
}

// consume forgets the bytes before a position. It returns where the rest begins, and how often bytes have been added.
func (p *pumped) consume(upTo uint64) (base, additions uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.consumed = upTo; upTo > p.base {
		if p.data = p.data[min(upTo-p.base, uint64(len(p.data))):]; len(p.data) == 0 {
			p.data = nil
		}
		p.base = upTo
		p.signal()
	}
	return p.base, p.additions
}

// starve says that the bytes of so many additions have no record from a position on.
// If they fill the room, their record is larger than the window, and it reports that the room has grown.
func (p *pumped) starve(at, additions uint64) (grown bool) {
	p.consume(at)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.starved = additions == p.additions; !p.starved {
		return false
	}
	p.signal()
	if room := p.base + min(2*uint64(len(p.data)), mostWindow); p.end() >= p.room && room > p.room {
		p.room, grown = room, true
	}
	return grown
}

func (p *pumped) signal() {
	select {
	case p.eaten <- struct{}{}:
	default:
	}
}

// grant returns how far the pump may send, which is up to a position at least.
func (p *pumped) grant(upTo uint64) (room uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.room = max(p.room, upTo)
	return p.room
}

// presses reports whether the pump may soon reach the room that it was told of, and there is more that is worth telling.
func (p *pumped) presses(told, window uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.additions > 0 && p.room > told && p.end()+window/2 >= told && (p.starved || p.room-told >= window/8)
}

// takes reports whether a dead ring's next block may be added now. What the drainer can't read must make way for one after a gap.
func (p *pumped) takes(at, window uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.starved && len(p.data) >= mostWindow {
		p.base, p.data = p.end(), nil
	}
	p.room = max(p.room, at)
	return p.starved || at <= p.end() && uint64(len(p.data)) < window
}
