package shard

import "time"

const (
	// A node sends its copies at a rate between these, in bytes a second.
	leastCopyRate, firstCopyRate, mostCopyRate = 16 << 20, 64 << 20, 1 << 30
	// exportOverhead is what beginning a large copy counts for. Its receiver has files to make and sync.
	exportOverhead = 256 << 10
	// paceSlack is how much unused time is made up for.
	paceSlack = 10 * time.Millisecond
	// The calm time follows the usual one within about so many ticks. It does so slowly during copies too, since the load may change.
	calmTicks, copyingCalmTicks = 100, 3000
)

// copyPace slows a node's exports while its entries take much longer to be answered than they did before.
type copyPace struct {
	calm   time.Duration
	rate   int
	nextAt time.Duration
}

func (p *copyPace) tick(usual time.Duration, copying bool) {
	switch {
	case !copying:
		p.calm, p.rate = p.calm+(usual-p.calm)/calmTicks, firstCopyRate
		return
	case usual > 2*p.calm:
		p.rate = max(p.rate-p.rate/8, leastCopyRate)
	default:
		p.rate = min(p.rate+p.rate/16, mostCopyRate)
	}
	p.calm += (usual - p.calm) / copyingCalmTicks
}

func (s *Set) chargeCopy(bytes int) {
	p := &s.copyPace
	p.nextAt = max(p.nextAt, s.env.Now-paceSlack) + time.Duration(bytes)*time.Second/time.Duration(s.env.Share(max(p.rate, leastCopyRate)))
}
