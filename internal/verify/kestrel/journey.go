package kestrel

import (
	"math"
	"time"
)

// journey lays out a parcel's steps, from the shop through customs to the door.
func (b *Builder) journey() {
	p := b.p
	if every := b.w.busyEvery; every > 0 && p.Number%every == every/2 {
		p.Class = Busy
	}
	p.imported = b.chance(importShare)
	p.duty = 100 + b.random.Int32N(9000)
	p.amount = p.duty + b.random.Int32N(100)
	switch {
	case b.chance(b.w.Violations):
		p.Flaw = Missing + Flaw(b.random.IntN(3))
	case p.imported && b.chance(b.w.Violations/2):
		p.Flaw, p.amount = Underpaid, p.duty/2
	}

	last := b.add(Created, b.pick(shop), NoStep)
	if b.w.Shape == Deciding && p.Class != Busy {
		last = b.checkpoints(b.release(b.pick(depot), last))
		b.add(Delivered, p.Steps[last].Process, last)
		return
	}
	last = b.scans(last)
	hub := p.Steps[last].Process
	if b.chance(heldShare) {
		last = b.add(Held, hub, last)
	}
	last = b.release(hub, last)
	if b.chance(loadedShare) {
		last = b.load(p.Steps[last].Process, last)
	}
	last = b.scans(last)
	b.add(Delivered, p.Steps[last].Process, last)
}

// scans adds a run of scans at one depot, or many runs for a busy key.
func (b *Builder) scans(last int16) int16 {
	runs, length := 1, 1+b.random.IntN(2*b.w.RunLength-1)
	if b.p.Class == Busy {
		runs, length = busyRuns, busyRunLength
	}
	for range runs {
		at := b.pick(depot)
		for i := range length {
			last = b.add(Scanned, at, last)
			if i > 0 && b.w.ScanGap > 0 {
				b.gaps[last] = gap{fixed: b.w.ScanGap}
			}
		}
	}
	return last
}

// release adds clearance and payment, perhaps with a screening beside them, and the release that joins them.
func (b *Builder) release(hub uint16, last int16) int16 {
	beside := int16(NoStep)
	if b.chance(screenedShare) && b.p.Flaw != Concurrent {
		beside = b.add(Screened, b.pick(security), last)
	}
	office, gateway := b.pick(customs), b.pick(payments)
	release := func(left, right int16) int16 { return b.join(Released, b.backTo(hub), left, right) }
	switch b.p.Flaw {
	case Missing:
		if b.chance(0.5) {
			return release(b.add(Cleared, office, last), beside)
		}
		return release(b.add(Paid, gateway, last), beside)
	case Reversed:
		return release(b.add(Cleared, office, b.add(Paid, gateway, last)), beside)
	case Concurrent:
		return release(b.add(Cleared, office, last), b.add(Paid, gateway, last))
	}

	// A late parcel passes a process behind a slow link, and its next step overtakes that event.
	late, overtaker := b.w.Lag > 0 && b.chance(b.w.Late), int16(len(b.p.Steps)+1)
	if late && b.chance(0.5) {
		office = b.w.remoteCustoms
	} else if late {
		gateway, overtaker = b.w.remotePay, overtaker+1
	}
	cleared := b.add(Cleared, office, last)
	if b.w.Shape == Onward && gateway != b.w.remotePay {
		gateway = b.pick(payments) // again, now that the office's machine is behind it
	}
	released := release(b.add(Paid, gateway, cleared), beside)
	if late {
		b.gaps[overtaker] = gap{fixed: 1 + time.Duration(b.random.Float64()*float64(b.w.Lag/2))}
	}
	return released
}

// load adds the loading, which a reroute comes before or, in a flawed parcel, races with.
func (b *Builder) load(hub uint16, last int16) int16 {
	if !b.chance(reroutedShare) {
		return b.add(Loaded, hub, last)
	}
	rerouted := b.add(Rerouted, b.pick(shop), last)
	if b.p.Flaw != None || !b.chance(2*b.w.Violations) {
		return b.add(Loaded, b.backTo(hub), rerouted)
	}
	b.p.Flaw, hub = Raced, b.backTo(hub)
	return b.join(Scanned, hub, b.add(Loaded, hub, last), rerouted)
}

// spreadOverLife gives the steps their times. A life is within a quarter of the mean.
func (b *Builder) spreadOverLife() {
	rest, weights := float64(b.w.life)*(0.75+b.random.Float64()/2), 0.0
	for _, g := range b.gaps[1:] {
		rest, weights = rest-float64(g.fixed), weights+g.weight
	}
	scale, steps := max(rest, 0)/weights, b.p.Steps
	steps[0].At = b.w.Born(b.p.Number) + time.Duration(b.random.Float64()*b.w.birthGap)
	for i := 1; i < len(steps); i++ {
		steps[i].At = steps[i-1].At + b.gaps[i].fixed + time.Duration(b.gaps[i].weight*scale)
	}
}

// drawToHub may add a run of scans at the hub to a parcel that is in mid-life
// during the burst. They fork from the journey, and the delivery joins them.
func (b *Builder) drawToHub() {
	p, burst := b.p, b.w.Burst
	at, end := p.Steps[0].At+b.w.life/2, burst.At+burst.For
	if at < burst.At || at >= end || !b.chance(b.w.burst.share) {
		return
	}
	p.Class = Drawn
	delivered := p.Steps[len(p.Steps)-1]
	p.Steps = p.Steps[:len(p.Steps)-1]
	last := int16(0)
	for int(last)+1 < len(p.Steps) && p.Steps[last+1].At < at {
		last++
	}
	scans := math.Floor(b.w.burst.scans + b.random.Float64())
	step := float64(min(b.w.life/8, burst.For/10, end-at)) / scans
	scanner := b.w.firstHub + uint16(b.random.IntN(hubProcesses))
	for i := range int(scans) {
		last = b.add(Scanned, scanner, last)
		p.Steps[last].At = at + time.Duration(float64(i)*step)
	}
	delivered.After[1] = last
	p.Steps = append(p.Steps, delivered)
}

// sharedKey lays out a key that many writers use in turn, with no order between
// them. Each clears and pays, then scans, and releases at every tenth event.
func (b *Builder) sharedKey() {
	p, shared := b.p, b.w.Shared
	p.Class = Common
	for i := range sharedEvents {
		t, turn := Scanned, i/shared.Writers
		switch {
		case turn == 0:
			t = Cleared
		case turn == 1:
			t = Paid
		case turn%10 == 2:
			t = Released
		}
		b.add(t, b.w.firstWriter+uint16(i%shared.Writers), NoStep)
		p.Steps[i].At = b.w.Born(p.Number) + time.Duration(float64(i)/shared.Rate*float64(time.Second))
		// A writer that has restarted is a new source, and still has to follow its own payment.
		if i >= shared.Writers {
			p.Steps[i].After[0] = int16(i - shared.Writers)
		}
	}
}
