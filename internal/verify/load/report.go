package load

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"
)

// Report is the result of a run. Rates and times are for the measured window; verdicts are for the whole run.
type Report struct {
	Via       Via     `json:"via"`
	FullSpeed bool    `json:"full_speed"`
	Parts     int     `json:"parts"` // how many runs were merged into this
	Seconds   float64 `json:"seconds"`
	Events    int64   `json:"events"` // acknowledged
	Rate      float64 `json:"events_per_s"`
	Live      int64   `json:"live"` // the fewest live parcels at any moment

	// OpenedAt is when the measured window began, by the wall clock of the first part's machine.
	OpenedAt time.Time `json:"opened_at"`
	// Unacknowledged counts the whole run's events that were dropped, refused or never answered.
	Unacknowledged int64 `json:"unacknowledged"`
	// Resent counts the client library's sendings beyond the first, in the whole run.
	Resent       int64        `json:"resent,omitempty"`
	Verdicts     Verdicts     `json:"verdicts"`
	ArrivalOrder ArrivalOrder `json:"arrival_order"`

	// ToVerdict runs from when the event that makes an instance decidable is due, to when the verdict is here.
	ToVerdict *Latency `json:"to_verdict,omitempty"`
	ToAck     *Latency `json:"to_ack,omitempty"`
	// Pacing is how late the generator was with the oldest event of each tick. It is part of the other times.
	Pacing *Latency `json:"pacing,omitempty"`
	// With a burst or a shared key, ToVerdict is split: Hot for those keys, Others
	// for the rest (during the burst), and BeforeBurst for the rest until it begins.
	Hot         *Latency `json:"hot_keys,omitempty"`
	Others      *Latency `json:"other_keys,omitempty"`
	BeforeBurst *Latency `json:"before_burst,omitempty"`
	// With Options.Split, ToVerdict is also given for each side of it.
	BeforeSplit *Latency `json:"before_split,omitempty"`
	AfterSplit  *Latency `json:"after_split,omitempty"`
	// BurstDrained is how long after the burst the backlog was back under a tenth
	// of a second's events, or the rest of the window if it never was.
	BurstDrained *float64 `json:"burst_drained_ms,omitempty"`

	// ClockError bounds how far any machine's clock was set from the conductor's. A time to a verdict spans two such clocks.
	ClockError *float64 `json:"clock_error_ms,omitempty"`

	LongestStall float64  `json:"longest_stall_ms"` // with no verdict at all
	StreamBreaks int64    `json:"stream_breaks"`
	PeakBacklog  int64    `json:"peak_backlog"`
	Series       []Second `json:"series"`
}

// Verdicts compares the verdicts heard with the oracle's.
type Verdicts struct {
	Expected     int64    `json:"expected"`
	Violations   int64    `json:"violations"` // among those expected
	Received     int64    `json:"received"`
	Wrong        int64    `json:"wrong"`
	Missing      int64    `json:"missing"`
	Doubled      int64    `json:"doubled"`
	Inconclusive int64    `json:"inconclusive"`
	Examples     []string `json:"examples,omitempty"`
}

const maxExamples = 10

// ArrivalOrder is how a checker of release-order would do that took events in the order that they are due.
type ArrivalOrder struct {
	Releases    int64 `json:"releases"`
	FalseAlarms int64 `json:"false_alarms"`
	Missed      int64 `json:"missed_violations"`
}

// Faults counts all that went wrong: bad verdicts, and events that were not acknowledged.
func (r *Report) Faults() int64 {
	return r.Verdicts.faults() + r.Unacknowledged
}

func (v *Verdicts) faults() int64 { return v.Wrong + v.Missing + v.Doubled + v.Inconclusive }

func (r *run) report(t *tally, stall time.Duration) *Report {
	acked, _ := r.driver.answered()
	seconds, events := (r.closed.at - r.opened.at).Seconds(), r.closed.acked-r.opened.acked
	var pacing latency
	for _, l := range r.lanes {
		pacing.merge(l.lateness)
	}
	report := &Report{
		Via: r.Via, FullSpeed: r.FullSpeed, Parts: 1, Seconds: math.Round(seconds*1000) / 1000,
		Events: events, Rate: math.Round(float64(events) / seconds), Live: r.opened.live,
		OpenedAt:       time.Now().Add(r.opened.at - r.now()).Round(time.Millisecond),
		Unacknowledged: r.emitted.Load() - acked, Verdicts: t.Verdicts, ArrivalOrder: t.ArrivalOrder,
		ToVerdict: t.all.summary(), ToAck: r.acks.summary(), Pacing: pacing.summary(),
		LongestStall: milliseconds(stall), StreamBreaks: r.heard.breaks.Load(), Series: r.series(t.seconds),
	}
	if clients, ok := r.driver.(*clientDriver); ok {
		report.Resent = int64(clients.stats().Resent)
	}
	for _, s := range r.samplesFrom(r.opened.at) {
		report.Live, report.PeakBacklog = min(report.Live, s.live), max(report.PeakBacklog, s.emitted-s.acked)
	}
	if r.player != nil { // parcels end on other machines than they begin on, so only a sum at one time means anything
		report.Live = r.opened.live
	}
	if r.w.Burst.For > 0 || r.w.Shared.Writers > 0 {
		report.Hot, report.Others, report.BeforeBurst = t.hot.summary(), t.others.summary(), t.beforeBurst.summary()
	}
	if r.Split > 0 {
		report.BeforeSplit, report.AfterSplit = t.beforeSplit.summary(), t.afterSplit.summary()
	}
	if r.w.Burst.For > 0 {
		report.BurstDrained = new(milliseconds(r.burstDrained()))
	}
	return report
}

// samplesFrom returns the samples from a time on, and at least the last.
func (r *run) samplesFrom(at time.Duration) []sample {
	i, _ := slices.BinarySearchFunc(r.samples, at, func(s sample, at time.Duration) int { return cmp.Compare(s.at, at) })
	return r.samples[min(i, len(r.samples)-1):]
}

func (r *run) burstDrained() time.Duration {
	end := r.zero + r.w.Burst.At + r.w.Burst.For
	for _, s := range r.samplesFrom(end) {
		if float64(s.emitted-s.acked) < r.w.Rate/float64(r.Part.Count())/10 {
			return s.at - end
		}
	}
	return r.closed.at - end
}

func (r *run) series(times [][]time.Duration) []Second {
	series, from := make([]Second, len(times)), r.opened
	for i, took := range times {
		to := r.samplesFrom(r.opened.at + time.Duration(i+1)*time.Second - sampleEvery/2)[0]
		series[i], from = newSecond(to.emitted-from.emitted, to.acked-from.acked, took, r.player != nil || r.Part.Of > 0), to
	}
	return series
}

func (v *Verdicts) add(o Verdicts) {
	v.Expected += o.Expected
	v.Violations += o.Violations
	v.Received += o.Received
	v.Wrong += o.Wrong
	v.Missing += o.Missing
	v.Doubled += o.Doubled
	v.Inconclusive += o.Inconclusive
	v.Examples = append(v.Examples, o.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxExamples)]
}

func (a *ArrivalOrder) add(o ArrivalOrder) {
	a.Releases += o.Releases
	a.FalseAlarms += o.FalseAlarms
	a.Missed += o.Missed
}

// Merge adds the report of another part of the same run to r, which may be
// empty. Counts add up and latencies merge exactly. The stall and the time to drain
// become the worst part's.
func (r *Report) Merge(o *Report) error {
	if o.Parts < 1 {
		return errors.New("this is not a load report")
	}
	if r.Parts > 0 && (r.Via != o.Via || r.FullSpeed != o.FullSpeed || len(r.Series) != len(o.Series)) {
		return errors.New("the reports are not parts of one run")
	}
	r.Via, r.FullSpeed, r.Seconds = o.Via, o.FullSpeed, max(r.Seconds, o.Seconds)
	r.OpenedAt = cmp.Or(r.OpenedAt, o.OpenedAt)
	r.Parts += o.Parts
	r.Events += o.Events
	r.Rate += o.Rate
	r.Live += o.Live
	r.Unacknowledged += o.Unacknowledged
	r.Resent += o.Resent
	r.StreamBreaks += o.StreamBreaks
	r.PeakBacklog += o.PeakBacklog
	r.LongestStall = max(r.LongestStall, o.LongestStall)
	r.Verdicts.add(o.Verdicts)
	r.ArrivalOrder.add(o.ArrivalOrder)
	r.BurstDrained, r.ClockError = worse(r.BurstDrained, o.BurstDrained), worse(r.ClockError, o.ClockError)
	r.Series = append(r.Series, make([]Second, len(o.Series)-len(r.Series))...)
	for i, s := range o.Series {
		r.Series[i].merge(s)
	}
	return errors.Join(
		mergeLatency(&r.ToVerdict, o.ToVerdict), mergeLatency(&r.ToAck, o.ToAck), mergeLatency(&r.Pacing, o.Pacing),
		mergeLatency(&r.Hot, o.Hot), mergeLatency(&r.Others, o.Others), mergeLatency(&r.BeforeBurst, o.BeforeBurst),
		mergeLatency(&r.BeforeSplit, o.BeforeSplit), mergeLatency(&r.AfterSplit, o.AfterSplit))
}

func worse(a, b *float64) *float64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}
