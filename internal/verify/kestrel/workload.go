// Package kestrel generates the events of Kestrel Parcel, a made-up parcel carrier.
//
// Every parcel's history is a pure function of the configuration and the
// parcel's number, so any process can work out any slice of the workload, before,
// during or after a run. Time 0 is when the live population is complete: the
// first parcel is born at Workload.Start, which is negative.
package kestrel

import (
	"strconv"
	"strings"
	"time"
)

// Workload is a configured generator. It is safe for concurrent use.
type Workload struct {
	Config
	*fleet
	birthGap  float64       // nanoseconds between parcels
	life      time.Duration // a parcel's mean
	busyEvery int64         // 0 for no busy keys
	burst     struct {
		share float64 // of the parcels that are in mid-life during the burst
		scans float64 // mean for each one drawn
	}
	filler []byte // the attributes that no rule reads
}

// New checks a configuration and prepares its workload.
func New(c Config) (*Workload, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	w := &Workload{Config: c, fleet: newFleet(c)}
	perParcel := c.stepsPerParcel()
	if c.BusyKeys > 0 {
		w.busyEvery = int64(max(c.Live/c.BusyKeys, 10000))
		perParcel += 2 * busyRuns * busyRunLength / float64(w.busyEvery)
	}
	w.birthGap = perParcel / c.Rate * float64(time.Second)
	w.life = time.Duration(float64(c.Live) * w.birthGap)
	if b := c.Burst; b.For > 0 {
		born := float64(b.For) / w.birthGap
		w.burst.share = min(1, float64(b.Parcels)/born)
		extra := (b.Factor - 1) * c.Rate / float64(c.Machines) * b.For.Seconds()
		w.burst.scans = min(max(1, extra/(born*w.burst.share)), maxBurstScans)
	}
	w.filler = filler(c.EventBytes - len(c.Prefix))
	return w, nil
}

// Start is when the first parcel is born: long enough before 0 for the longest life.
func (w *Workload) Start() time.Duration { return -w.life * 5 / 4 }

// Born returns a time at or before the first event of parcel n, and after that of parcel n-2.
// Parcels count from 0. The shared keys are parcels -1, -2 and so on.
func (w *Workload) Born(n int64) time.Duration {
	if n < 0 {
		return time.Duration(float64(-n-1) * sharedEvents / w.Shared.Rate * float64(time.Second))
	}
	return w.Start() + time.Duration(float64(n)*w.birthGap)
}

// Key returns parcel n's key.
func (w *Workload) Key(n int64) string {
	letter := "P"
	if n < 0 {
		letter, n = "S", -n
	}
	var buf [96]byte
	return string(strconv.AppendInt(append(append(buf[:0], w.Prefix...), letter...), n, 10))
}

// Number is the inverse of Key. It reports false for a key that is not this workload's.
func (w *Workload) Number(key string) (int64, bool) {
	rest, ok := strings.CutPrefix(key, w.Prefix)
	if !ok || len(rest) < 2 || rest[0] != 'P' && rest[0] != 'S' {
		return 0, false
	}
	n, err := strconv.ParseUint(rest[1:], 10, 63)
	if rest[0] == 'S' {
		return -int64(n), err == nil && n > 0
	}
	return int64(n), err == nil
}
