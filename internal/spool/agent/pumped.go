package agent

import (
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/spool/ring"
)

const (
	// roomAhead is how far past the drainer a pump may send. The largest record fits.
	roomAhead = ring.MaxRecord + 1<<20
	// driftShare is the part of any time by which two clocks may drift apart.
	driftShare = 5000
)

var errPastRoom = errors.New("the pump has sent more than it had room for")

// pumped is the bytes that a pump has sent and the drainer has not read, and the pump's clock.
type pumped struct {
	mu       sync.Mutex
	base     uint64 // of data
	data     []byte
	consumed uint64

	lead, leadAt time.Duration // the least by which this machine's clock was ahead of a frame's time, and when that was known
	timed        bool
}

// add reports whether the bytes follow a gap.
func (p *pumped) add(at uint64, b []byte) (gap bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	end, have := at+uint64(len(b)), p.base+uint64(len(p.data))
	switch {
	case end <= p.consumed:
	case end-p.consumed > 2*roomAhead:
		return false, errPastRoom
	case at < p.base || at > have:
		p.base, p.data = at, append(p.data[:0], b...)
	case end > have:
		p.data = append(p.data, b[have-at:]...)
	}
	return at > max(have, p.consumed), nil
}

// Read implements ring.Bytes.
func (p *pumped) Read(into []byte, at uint64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at < p.base || at-p.base >= uint64(len(p.data)) {
		return 0
	}
	return copy(into, p.data[at-p.base:])
}

// consume forgets the bytes before a position.
func (p *pumped) consume(upTo uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.consumed = upTo; upTo <= p.base {
		return
	}
	if p.data = p.data[min(upTo-p.base, uint64(len(p.data))):]; len(p.data) == 0 {
		p.data = nil
	}
	p.base = upTo
}

// noteTime takes the writer's clock, in microseconds, from a frame that has just come.
func (p *pumped) noteTime(micros uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := ring.Now()
	lead := now - time.Duration(micros)*time.Microsecond
	if p.timed {
		lead = min(lead, p.lead+(now-p.leadAt)/driftShare)
	}
	p.lead, p.leadAt, p.timed = lead, now, true
}

// clock returns the time by the writer's clock, once it has told that.
func (p *pumped) clock() (now time.Duration, known bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return ring.Now() - p.lead, p.timed
}
