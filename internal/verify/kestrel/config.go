package kestrel

import (
	"fmt"
	"regexp"
	"slices"
	"time"
)

// Config describes a workload. Start from Default.
type Config struct {
	Seed   uint64
	Prefix string // goes before every key
	Shape  Shape  // Returning if empty

	Rate       float64       // events a second, apart from Burst and Shared
	Live       int           // parcels between created and delivered at any moment
	EventBytes int           // mean size of an event as a JSON line; about 150 at least
	RunLength  int           // mean number of scans in a run at one depot
	ScanGap    time.Duration // between the scans of a run; 0 spreads them like other events
	BusyKeys   int           // live parcels with about 5,000 events each; at most one parcel in 10,000

	Machines  int
	Services  int
	Processes int           // running at any moment
	Lifetime  time.Duration // of a process, before a new one takes its place; 0 is for ever
	Skew      float64       // the exponent of Zipf's law by which depots are busy; 0 makes them even

	Violations float64       // share of parcels that break release-order
	Late       float64       // share of good parcels that look wrong in arrival order
	Lag        time.Duration // how late their one late event is

	Burst  Burst
	Shared Shared
}

// Burst draws live parcels to a hub on machine 0.
type Burst struct {
	At, For time.Duration // For is 0 for no burst
	Factor  float64       // the machine's rate, as a multiple of the mean machine's
	Parcels int           // how many are drawn, if that many are born in For
}

// Shared is one key that many machines write at once. A new key takes over before it has 10,000 events.
type Shared struct {
	Writers int     // each on its own machine, while there are enough; 0 for no such key
	Rate    float64 // events a second from all writers
}

// Default returns the workload at its peak of two million events a minute, on five machines.
func Default() Config {
	return Config{
		Seed: 1, Rate: 33000, Live: 80000, EventBytes: 600, RunLength: 3, BusyKeys: 4,
		Machines: 5, Services: 600, Processes: 1000, Lifetime: 10 * time.Minute, Skew: 0.8,
		Violations: 0.01, Late: 0.01, Lag: 80 * time.Millisecond,
	}
}

var plainPrefix = regexp.MustCompile(`^[A-Za-z0-9._:-]{0,64}$`)

func (c *Config) validate() error {
	for _, limit := range []struct {
		name           string
		value, low, up float64
	}{
		{"the rate", c.Rate, 1, 1e8},
		{"live parcels", float64(c.Live), 1, 1e8},
		{"the event size", float64(c.EventBytes), 0, 60000},
		{"the run length", float64(c.RunLength), 1, 1000},
		{"the scan gap in seconds", c.ScanGap.Seconds(), 0, 1},
		{"busy keys", float64(c.BusyKeys), 0, 1e4},
		{"machines", float64(c.Machines), 1, 1e4},
		{"services", float64(c.Services), roleCount, 1e4},
		{"processes", float64(c.Processes), roleCount + remotes, 1e4},
		{"the process lifetime in hours", c.Lifetime.Hours(), 0, 1e4},
		{"the skew", c.Skew, 0, 4},
		{"the share of violations", c.Violations, 0, 1},
		{"the share of late parcels", c.Late, 0, 1},
		{"the lag in seconds", c.Lag.Seconds(), 0, 10},
		{"the burst's length in seconds", c.Burst.For.Seconds(), 0, 3600},
		{"the shared key's writers", float64(c.Shared.Writers), 0, 1000},
	} {
		if !(limit.value >= limit.low && limit.value <= limit.up) {
			return fmt.Errorf("%s must be from %.0f to %.0f, not %v", limit.name, limit.low, limit.up, limit.value)
		}
	}
	switch {
	case !plainPrefix.MatchString(c.Prefix):
		return fmt.Errorf("the key prefix %q must be at most 64 letters, digits and any of . _ : -", c.Prefix)
	case !slices.Contains([]Shape{"", Returning, Onward, Deciding}, c.Shape):
		return fmt.Errorf("the shape must be %s, %s or %s, not %q", Returning, Onward, Deciding, c.Shape)
	case float64(c.Live)/c.Rate > 1e5:
		return fmt.Errorf("%d live parcels at %v events a second would each live for weeks", c.Live, c.Rate)
	case c.Burst.For > 0 && !(c.Burst.Factor >= 1 && c.Burst.Parcels > 0):
		return fmt.Errorf("a burst needs a factor of 1 or more and some parcels, not %v and %d", c.Burst.Factor, c.Burst.Parcels)
	case c.Shared.Writers > 0 && !(c.Shared.Rate >= 1 && c.Shared.Rate <= 1e6):
		return fmt.Errorf("the shared key's rate must be from 1 to 1000000, not %v", c.Shared.Rate)
	}
	return nil
}
