package kestrel

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/event"
)

// Forever is a time after every event.
const Forever = time.Duration(math.MaxInt64)

// Slice picks the parcels whose number, or for a shared key its magnitude, is Index modulo Of.
type Slice struct {
	Index, Of int
	// Keep, if set, picks among those by key. It must keep some.
	Keep func(key string) bool
}

// Whole is the slice with every parcel.
var Whole = Slice{Of: 1}

// Split returns the i-th of n equal parts of s.
func (s Slice) Split(i, n int) Slice { return Slice{s.Index + i*s.Of, s.Of * n, s.Keep} }

// Has reports whether parcel n is in a slice.
func (w *Workload) Has(s Slice, n int64) bool {
	return int(max(n, -n)%int64(s.Of)) == s.Index && (s.Keep == nil || s.Keep(w.Key(n)))
}

// next returns the number after n, in its direction, that is Index modulo Of.
func (s Slice) next(n int64) int64 {
	if n < 0 {
		return n - int64(s.Of)
	}
	return n + int64(s.Of)
}

// first returns the slice's first parcel and first shared key.
func (s Slice) first() (parcel, shared int64) { return int64(s.Index), -int64(cmp.Or(s.Index, s.Of)) }

// Numbers yields the slice's parcels, then its shared keys, that may have an event before end.
func (w *Workload) Numbers(s Slice, end time.Duration) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		parcel, shared := s.first()
		for _, n := range []int64{parcel, shared} {
			for ; (n >= 0 || w.Shared.Writers > 0) && w.Born(n) < end; n = s.next(n) {
				if w.Has(s, n) && !yield(n) {
					return
				}
			}
		}
	}
}

// Plan says which steps a schedule holds, and in what order.
type Plan struct {
	Slice Slice
	// LastBirth and End cut the workload short: no parcel is born from LastBirth
	// on, and no step is emitted from End on. Neither leaves a gap in a history.
	LastBirth, End time.Duration
	// ByEmission orders steps by Step.At, which keeps to causal order. Otherwise they come as they are due.
	ByEmission bool
}

// Item is one step in a schedule. Parcel is valid until the next call of Next.
type Item struct {
	At     time.Duration
	Parcel *Parcel
	Step   int
	// Slot is a small number that no other unfinished parcel of this schedule has.
	Slot int
}

// Schedule merges parcels' steps in order of time. It holds only the live parcels, and is for one goroutine.
type Schedule struct {
	plan    Plan
	builder *Builder
	slots   Slots[slot]
	made    int // slots
	free    []int32
	queue   queue
}

// slot holds a live parcel. It is nearly always cold, so a parcel of the usual length lies all in it.
type slot struct {
	Parcel
	order []int16 // the steps to give, in order
	next  int

	fewOrder [UsualSteps]int16
	fewSteps [UsualSteps]Step
}

// UsualSteps is a number of steps that few parcels pass.
const UsualSteps = 16

// NewSchedule starts a schedule at Workload.Start.
func (w *Workload) NewSchedule(plan Plan) *Schedule {
	s := &Schedule{plan: plan, builder: w.NewBuilder()}
	parcel, shared := plan.Slice.first()
	s.expect(parcel)
	if w.Shared.Writers > 0 {
		s.expect(shared)
	}
	return s
}

// expect queues the birth of the slice's first parcel from n on. It is built when that time comes.
func (s *Schedule) expect(n int64) {
	for !s.builder.w.Has(s.plan.Slice, n) {
		n = s.plan.Slice.next(n)
	}
	at := s.builder.w.Born(n)
	if at >= min(s.plan.LastBirth, s.plan.End) {
		return
	}
	if len(s.free) == 0 {
		p := s.slots.At(s.made)
		p.Steps, p.order = p.fewSteps[:0], p.fewOrder[:0]
		s.free, s.made = append(s.free, int32(s.made)), s.made+1
	}
	i := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	s.slots.At(int(i)).Number = n
	s.queue.push(entry{at: at, slot: i, unborn: true})
}

func (s *Schedule) time(step *Step) time.Duration {
	if s.plan.ByEmission {
		return step.At
	}
	return s.builder.w.Due(step)
}

// Peek returns the time of the next step, or Forever. It leaves the last Item valid no longer.
func (s *Schedule) Peek() time.Duration {
	for len(s.queue) > 0 {
		if !s.queue[0].unborn {
			return s.queue[0].at
		}
		p := s.slots.At(int(s.queue[0].slot))
		n := p.Number
		s.builder.Build(n, &p.Parcel)
		p.order, p.next = p.order[:0], 0
		for i := range p.Steps {
			if p.Steps[i].At < s.plan.End {
				p.order = append(p.order, int16(i))
			}
		}
		slices.SortStableFunc(p.order, func(a, b int16) int { return cmp.Compare(s.time(&p.Steps[a]), s.time(&p.Steps[b])) })
		s.advance(p)
		s.expect(s.plan.Slice.next(n))
	}
	return Forever
}

// Next returns the next step. Peek must just have returned a time other than Forever.
func (s *Schedule) Next() Item {
	first := s.queue[0]
	p := s.slots.At(int(first.slot))
	item := Item{At: first.at, Parcel: &p.Parcel, Step: int(p.order[p.next]), Slot: int(first.slot)}
	p.next++
	s.advance(p)
	s.fetchAhead()
	return item
}

// fetchAhead has the processor fetch the next step's key and the parcel of the one after.
func (s *Schedule) fetchAhead() {
	if len(s.queue) == 0 {
		return
	}
	second := s.slots.At(int(s.queue.second().slot))
	prefetch.Value(second)
	prefetch.Slice(second.fewSteps[UsualSteps/2:])
	prefetch.Slice(codec.Unview(s.slots.At(int(s.queue[0].slot)).Key))
}

// advance requeues the parcel at the head of the queue for its next step, or frees its slot.
func (s *Schedule) advance(p *slot) {
	if p.next < len(p.order) {
		s.queue.replaceFirst(entry{at: s.time(&p.Steps[p.order[p.next]]), slot: s.queue[0].slot})
		return
	}
	s.free = append(s.free, s.queue[0].slot)
	s.queue.pop()
}

// Arrival is an event, with when and where it is due.
type Arrival struct {
	event.Event
	At      time.Duration // since Workload.Start
	Machine int
}

// Arrivals yields all the events of the first so many parcels, in arrival order, and unsealed.
// It reuses the Arrival and its slices: keep a Clone.
func (w *Workload) Arrivals(parcels int) iter.Seq[*Arrival] {
	return func(yield func(*Arrival) bool) {
		var a Arrival
		s := w.NewSchedule(Plan{Slice: Whole, LastBirth: w.Born(int64(parcels)), End: Forever})
		for s.Peek() != Forever {
			item := s.Next()
			w.Event(item.Parcel, item.Step, &a.Event)
			a.At, a.Machine = item.At-w.Start(), w.Fleet[item.Parcel.Steps[item.Step].Process].Machine
			if !yield(&a) {
				return
			}
		}
	}
}

// Clone returns a copy that shares no slices with a.
func (a *Arrival) Clone() Arrival {
	c := *a
	c.After, c.Attrs = slices.Clone(a.After), slices.Clone(a.Attrs)
	return c
}
