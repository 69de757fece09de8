package kestrel

import "slices"

// Shape says how parcels travel. The shapes besides Returning keep a gain from being tuned to one workload.
type Shape string

// The shapes.
const (
	// Returning, the default, comes back to its hub to be released. One event in twelve decides something.
	Returning Shape = "returning"
	// Onward has the same events, but each hop goes to a machine that the parcel has not been on.
	// With too few machines for that, it goes to one of those that it left longest ago.
	Onward Shape = "onward"
	// Deciding has a release at another depot in place of each scan, so most events decide something.
	Deciding Shape = "deciding"
)

// draws bounds the search for a process, since a small fleet may have none that will do.
const draws = 200

// stepsPerParcel is the mean for an ordinary parcel.
func (c *Config) stepsPerParcel() float64 {
	if c.Shape == Deciding {
		return meanDecidingSteps + 2*float64(c.RunLength)
	}
	return meanOtherSteps + 2*float64(c.RunLength)
}

// pick draws a process for the next step.
func (b *Builder) pick(r role) uint16 {
	process := b.draw(r)
	if b.w.Shape != Onward || b.p.Class == Busy {
		return process
	}
	// Leaving two machines to choose from keeps the route from being a cycle, which could be learnt.
	avoided := b.lastMachines(max(b.w.Machines-2, 1))
	for range draws {
		if !slices.Contains(avoided, b.w.Fleet[process].Machine) {
			break
		}
		process = b.draw(r)
	}
	return process
}

func (b *Builder) draw(r role) uint16 { return b.w.picks[r][b.random.IntN(len(b.w.picks[r]))] }

// lastMachines lists up to n machines that the parcel has been on, the latest first.
func (b *Builder) lastMachines(n int) []int {
	b.machines = b.machines[:0]
	for _, s := range slices.Backward(b.p.Steps) {
		machine := b.w.Fleet[s.Process].Machine
		if len(b.machines) < n && !slices.Contains(b.machines, machine) {
			b.machines = append(b.machines, machine)
		}
	}
	return b.machines
}

// backTo returns where the next step at the hub happens: there, unless the parcel must go onward.
func (b *Builder) backTo(hub uint16) uint16 {
	if b.w.Shape == Onward && b.p.Steps[len(b.p.Steps)-1].Process != hub {
		return b.pick(depot)
	}
	return hub
}

// checkpoints adds as many releases as two runs would have scans. No process releases a parcel twice,
// so that a verdict's trigger is known by its process alone, as it must be with the client library.
func (b *Builder) checkpoints(last int16) int16 {
	for range 2 + b.random.IntN(2*b.w.RunLength-1) + b.random.IntN(2*b.w.RunLength-1) {
		step, process := Scanned, uint16(0)
		for try := 0; try < draws && step == Scanned; try++ {
			process = b.draw(depot)
			if !slices.ContainsFunc(b.p.Steps, func(s Step) bool { return s.Process == process }) {
				step = Released
			}
		}
		last = b.add(step, process, last)
	}
	return last
}
