package dropfilter

import (
	"slices"
	"sync"
	"sync/atomic"
)

const pageBuckets = 64

type page [pageBuckets]struct {
	mu   sync.Mutex
	part Part
}

// Shared is a filter that many goroutines may add to at once. It takes its memory as
// it grows, about five bytes for a key, and no call holds a lock for more than one part.
type Shared [Buckets / pageBuckets]atomic.Pointer[page]

// Add puts a key in the filter.
func (s *Shared) Add(m Mark) {
	p := &s[m.Bucket()/pageBuckets]
	if p.Load() == nil {
		p.CompareAndSwap(nil, new(page))
	}
	s.use(m.Bucket(), func(p *Part) { *p = p.add(m.fingerprint()) })
}

// Has reports whether the key may have been added.
func (s *Shared) Has(m Mark) (has bool) {
	s.use(m.Bucket(), func(p *Part) { has = p.Has(m) })
	return has
}

// use calls f under the lock of a bucket, unless its page is empty.
func (s *Shared) use(bucket int, f func(*Part)) {
	if p := s[bucket/pageBuckets].Load(); p != nil {
		b := &p[bucket%pageBuckets]
		b.mu.Lock()
		defer b.mu.Unlock()
		f(&b.part)
	}
}

// Filters returns all keys that were added before the call. Each filter ends with the part that takes it past a size.
func (s *Shared) Filters(size int) (filters []Filter) {
	s.each(size, false, func(f Filter) { filters = append(filters, slices.Clone(f)) })
	return filters
}

// Drain is Filters, but frees each part as it goes. A filter is valid only during its call of take.
func (s *Shared) Drain(size int, take func(Filter)) { s.each(size, true, take) }

func (s *Shared) each(size int, free bool, take func(Filter)) {
	var f Filter
	for bucket := range Buckets {
		s.use(bucket, func(p *Part) {
			if len(*p) > 0 {
				f = f.with(bucket, *p)
			}
			if free {
				*p = nil
			}
		})
		if len(f) >= size || len(f) > 0 && bucket == Buckets-1 {
			take(f)
			f = f[:0]
		}
	}
}
