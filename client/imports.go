package client

import "rove.example/rove/internal/model/causal"

// maxImporters bounds Emit's work in a loop that imports each message under the last.
// The outermost flows and the nearest one are kept.
const maxImporters = 8

// gathering returns the flow that collects what is done in those imported under f.
func (f *flow) gathering() *flow {
	if f.gathered.Load() == nil {
		f.gathered.CompareAndSwap(nil, &flow{})
	}
	return f.gathered.Load()
}

func (f *flow) gatherClock(clock causal.Clock) {
	g := f.gathering()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.record(g.ownClock(clock.Entity, clock.Key, nil).Join(clock))
}

func (f *flow) countUnopened() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.ownClock("", unopenedKey, nil).Latest)
}

// gather goes key by key, so that a batch of many messages takes linear time.
func (f *flow) gather(t Token) {
	if t.has("", unopenedKey) && f.gathering().countUnopened() >= maxGatheredUnopened {
		t, _ = t.split()
		t = t.Join(lostToken)
	}
	for _, clock := range t.expand().Clocks {
		f.gatherClock(clock)
	}
	if t.lossy() || t.many != nil && t.many.HasSummary() {
		f.gathering().update(func(gathered Token) Token { return gathered.Join(t) })
	}
}
