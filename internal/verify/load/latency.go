package load

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latency sums up a set of times, in milliseconds, to three digits.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
	// Histogram holds the times in microseconds, in HdrHistogram's compressed encoding, so that parts can be merged.
	Histogram string `json:"histogram,omitempty"`
}

// latency gathers times. Its zero value is ready.
type latency struct{ *hdrhistogram.Histogram }

func (l *latency) init() {
	if l.Histogram == nil {
		l.Histogram = hdrhistogram.New(1, time.Hour.Microseconds(), 3)
	}
}

func (l *latency) add(d time.Duration) {
	l.init()
	_ = l.RecordValue(min(max(d, 0), time.Hour).Microseconds()) // within its range
}

func (l *latency) merge(o latency) {
	if o.Histogram != nil {
		l.init()
		l.Merge(o.Histogram)
	}
}

// summary returns nil if there are no times.
func (l latency) summary() *Latency {
	if l.Histogram == nil {
		return nil
	}
	at := func(percent float64) float64 { return float64(l.ValueAtPercentile(percent)) / 1000 }
	encoded, _ := l.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // fails only for another encoding
	return &Latency{l.TotalCount(), at(50), at(99), at(99.9), at(100), string(encoded)}
}

// mergeLatency adds from, which may be nil, to *into.
func mergeLatency(into **Latency, from *Latency) error {
	var sum latency
	for _, l := range []*Latency{*into, from} {
		if l == nil {
			continue
		}
		h, err := hdrhistogram.Decode([]byte(l.Histogram))
		if err != nil {
			return fmt.Errorf("a report's histogram is damaged: %w", err)
		}
		sum.merge(latency{h})
	}
	*into = sum.summary()
	return nil
}

// sharedLatency is a latency for several goroutines.
type sharedLatency struct {
	mu    sync.Mutex
	times latency
}

// addSince records the time from each of due, unless it is untimed, to now.
func (l *sharedLatency) addSince(now time.Duration, due ...time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range due {
		if at != untimed {
			l.times.add(now - at)
		}
	}
}

func (l *sharedLatency) summary() *Latency {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.times.summary()
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
