package drain

import "sync/atomic"

const (
	// itemOverhead is about what an open item takes beside its record.
	itemOverhead = 192
	// A drainer may always hold poolFloor, so that none stops for want of room, and tells the pool of each poolStep.
	poolFloor, poolStep = 8 << 10, 8 << 10
	// A drainer may hold poolGreed times what is left. One alone gets three quarters, and a newcomer finds room beside any that are stalled.
	poolGreed = 3
)

// Pool bounds the memory of the records that some drainers have read and that have no answer. The other records wait in their rings.
type Pool struct {
	size int64
	used atomic.Int64
}

// NewPool returns one of so many bytes.
func NewPool(size int) *Pool { return &Pool{size: int64(size)} }

// Size is as NewPool was told.
func (p *Pool) Size() int { return int(p.size) }

// Used is how many bytes its drainers hold.
func (p *Pool) Used() int { return int(p.used.Load()) }

// charge tells the pool what the drainer holds, and reports whether it may read another record. The caller holds mu.
func (s *Drainer) charge() (hasRoom bool) {
	p := s.config.Pool
	if p == nil {
		return true
	}
	held := int64(s.ledger.live + s.ledger.open*itemOverhead)
	if change := held - s.charged; change >= poolStep || change < 0 {
		p.used.Add(change)
		s.charged = held
	}
	return held < poolFloor || held < poolGreed*(p.size-p.used.Load())
}

func (s *Drainer) hasRoom() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.charge()
}

// leavePool follows the drainer's end.
func (s *Drainer) leavePool() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.config.Pool; p != nil {
		p.used.Add(-s.charged)
		s.config.Pool = nil
	}
}
