package audit

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Report is the result of one audit.
type Report struct {
	Keys         int `json:"keys"`
	Events       int `json:"events"`
	Acknowledged int `json:"acknowledged"`
	Dropped      int `json:"dropped"`
	// Verdicts counts by outcome, and the inconclusive ones by reason too.
	Verdicts map[string]int `json:"verdicts"`
	Findings []Finding      `json:"findings"`
	Figures  []Figure       `json:"figures"`
}

// Figure is a measurement. It depends on the machine, so missing its limit breaks no promise.
type Figure struct {
	Name   string `json:"name"`
	Value  string `json:"value"`
	Limit  string `json:"limit,omitempty"`
	Missed bool   `json:"missed,omitempty"`
}

// Wait makes the figure for a wait. A limit of zero means none.
func Wait(name string, wait, limit time.Duration) Figure {
	f := Figure{Name: name, Value: short(wait)}
	if limit > 0 {
		f.Limit, f.Missed = short(limit), wait > limit
	}
	return f
}

// short prints a duration with three digits.
func short(d time.Duration) string {
	unit := time.Nanosecond
	for d/1000 >= unit {
		unit *= 10
	}
	return d.Round(unit).String()
}

// Held reports whether no promise was broken.
func (r *Report) Held() bool {
	return !slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Broken > 0 })
}

// InTime reports whether every figure met its limit.
func (r *Report) InTime() bool {
	return !slices.ContainsFunc(r.Figures, func(f Figure) bool { return f.Missed })
}

// Result is the finding in a few words.
func (f Finding) Result() string {
	switch {
	case f.Broken > 0:
		return fmt.Sprintf("BROKEN in %d", f.Broken)
	case f.Cases == 0:
		return "no case arose"
	}
	return "held"
}

// Waits is a distribution of durations. The zero value is empty, and it is safe for concurrent use.
type Waits struct {
	mu        sync.Mutex
	histogram *hdrhistogram.Histogram
	longest   time.Duration
}

// Add counts one wait.
func (w *Waits) Add(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.histogram == nil {
		w.histogram = hdrhistogram.New(1, int64(time.Hour), 2)
	}
	_ = w.histogram.RecordValue(int64(min(max(d, 1), time.Hour))) // fails only out of range
	w.longest = max(w.longest, d)
}

// Count is the number of waits.
func (w *Waits) Count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.histogram == nil {
		return 0
	}
	return int(w.histogram.TotalCount())
}

// Percentile returns the wait that p percent do not exceed, to two digits.
func (w *Waits) Percentile(p float64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.histogram == nil {
		return 0
	}
	return min(time.Duration(w.histogram.ValueAtPercentile(p)), w.longest)
}

// Longest returns the longest wait exactly.
func (w *Waits) Longest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.longest
}
