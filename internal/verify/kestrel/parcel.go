package kestrel

import (
	"math/rand/v2"
	"time"
)

// Parcel is one key's whole history.
type Parcel struct {
	Number int64
	Key    string
	Steps  []Step // each after all that it follows
	Flaw   Flaw
	Class  Class

	imported     bool
	duty, amount int32
}

// Class says what kind of load a parcel is.
type Class uint8

// The classes.
const (
	Ordinary Class = iota
	Busy           // has thousands of events
	Drawn          // is drawn to the hub by the burst
	Common         // is the key that many machines write
)

// NoStep fills unused places in Step.After.
const NoStep = -1

// Step is one event of a parcel.
type Step struct {
	At          time.Duration // when its process emits it
	Incarnation int32
	Process     uint16 // an index into Workload.Fleet
	Seq         uint16
	// After holds the steps of other sources that it directly follows.
	After [2]int16
	Type  Type
	// Followed says that the step is in another's After.
	Followed bool
}

func (s *Step) sameSource(o *Step) bool {
	return s.Process == o.Process && s.Incarnation == o.Incarnation
}

// Due returns when a step is due at its machine's node.
func (w *Workload) Due(s *Step) time.Duration { return s.At + w.Fleet[s.Process].Lag }

const (
	heldShare     = 0.2
	screenedShare = 0.5
	loadedShare   = 0.25
	reroutedShare = 0.2 // of those loaded
	importShare   = 0.3
	// meanOtherSteps counts all but scans: created, cleared, paid, released, delivered, and the optional ones.
	meanOtherSteps = 5 + heldShare + screenedShare + loadedShare*(1+reroutedShare)
	// meanDecidingSteps is the same for the Deciding shape, which has no holds or loadings, without its checkpoints.
	meanDecidingSteps = 5 + screenedShare

	busyRuns, busyRunLength = 50, 50 // before customs, and again after
	maxBurstScans           = 2000
	sharedEvents            = 9000
)

// Builder works out parcels. It is for one goroutine.
type Builder struct {
	w        *Workload
	source   rand.PCG
	random   *rand.Rand
	p        *Parcel
	gaps     []gap    // before each step
	latest   []uint16 // for each process, 1 + its latest step, while numbering
	machines []int    // for lastMachines
}

// gap is the time before a step: a fixed part, and a weight in sharing out the rest of the parcel's life.
type gap struct {
	fixed  time.Duration
	weight float64
}

// NewBuilder returns a builder for the workload's parcels.
func (w *Workload) NewBuilder() *Builder {
	b := &Builder{w: w, latest: make([]uint16, len(w.Fleet))}
	b.random = rand.New(&b.source)
	return b
}

// Build makes p parcel n, and reuses p's memory.
func (b *Builder) Build(n int64, p *Parcel) {
	b.source.Seed(mix(b.w.Seed), mix(uint64(n)))
	*p = Parcel{Number: n, Key: b.w.Key(n), Steps: p.Steps[:0]}
	b.p, b.gaps = p, b.gaps[:0]
	if n < 0 {
		b.sharedKey()
	} else {
		b.journey()
		b.spreadOverLife()
		b.drawToHub()
	}
	b.number()
}

// mix spreads a number's bits, so that neighbours give unrelated seeds.
func mix(x uint64) uint64 {
	x = (x ^ x>>30 + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (b *Builder) chance(share float64) bool { return b.random.Float64() < share }

// add appends a step that follows one other, and returns its index.
func (b *Builder) add(t Type, process uint16, after int16) int16 {
	return b.join(t, process, after, NoStep)
}

func (b *Builder) join(t Type, process uint16, left, right int16) int16 {
	b.p.Steps = append(b.p.Steps, Step{Type: t, Process: process, After: [2]int16{left, right}})
	b.gaps = append(b.gaps, gap{fixed: time.Microsecond, weight: b.random.ExpFloat64()})
	return int16(len(b.p.Steps) - 1)
}

// number gives each step its incarnation and seq, and leaves in After only the
// latest step of each other source.
func (b *Builder) number() {
	steps := b.p.Steps
	for i := range steps {
		s := &steps[i]
		s.Incarnation, s.Seq = int32(b.w.Incarnation(int(s.Process), s.At)), 1
		if last := b.latest[s.Process]; last > 0 && steps[last-1].sameSource(s) {
			s.Seq = steps[last-1].Seq + 1
		}
		b.latest[s.Process] = uint16(i + 1)
		if l, r := s.After[0], s.After[1]; l != NoStep && r != NoStep && steps[l].sameSource(&steps[r]) {
			s.After = [2]int16{max(l, r), NoStep}
		}
		for j, a := range s.After {
			if a != NoStep && steps[a].sameSource(s) {
				s.After[j] = NoStep
			} else if a != NoStep {
				steps[a].Followed = true
			}
		}
	}
	for i := range steps {
		b.latest[steps[i].Process] = 0
	}
}
