package kestrel

import (
	"slices"
	"testing"
	"time"
)

// hops counts the changes of machine in 2,000 parcels, and those that go to one of the last few machines.
func hops(w *Workload, remembered int) (all, returning float64) {
	builder := w.NewBuilder()
	var p Parcel
	for n := range int64(2000) {
		builder.Build(n, &p)
		var route []int
		for _, s := range p.Steps {
			machine := w.Fleet[s.Process].Machine
			if len(route) > 0 && route[len(route)-1] == machine {
				continue
			}
			all++
			returning += float64(btoi(slices.Contains(route[max(0, len(route)-remembered):], machine)))
			route = append(route, machine)
		}
	}
	return all, returning
}

func TestOnlyOnwardParcelsNeverReturn(t *testing.T) {
	for machines, remembered := range map[int]int{5: 3, 50: 48} {
		shaped := func(shape Shape) *Workload {
			return workload(t, func(c *Config) { c.Shape, c.Machines, c.Late, c.Violations = shape, machines, 0, 0 })
		}
		if all, returning := hops(shaped(Onward), remembered); all == 0 || returning > 0 {
			t.Errorf("on %d machines, %v of %v onward hops return", machines, returning, all)
		}
		if all, returning := hops(shaped(Returning), remembered); returning < all/10 {
			t.Errorf("on %d machines, only %v of %v usual hops return", machines, returning, all)
		}
	}
}

func TestShapesKeepTheRateAndDecideTheirShare(t *testing.T) {
	for shape, share := range map[Shape]float64{Returning: 0.085, Onward: 0.085, Deciding: 0.61} {
		w := workload(t, func(c *Config) { c.Shape, c.BusyKeys = shape, 0 })
		builder, judge := w.NewBuilder(), w.NewJudge(compiled(t))
		const parcels = 3000
		var p Parcel
		var events, deciding float64
		for n := range int64(parcels) {
			builder.Build(n, &p)
			truths, err := judge.Verdicts(&p, Forever)
			if err != nil {
				t.Fatal(err)
			}
			moments := map[time.Duration]bool{}
			for _, truth := range truths {
				moments[truth.Decidable] = true
			}
			events, deciding = events+float64(len(p.Steps)), deciding+float64(len(moments))
		}
		near(t, string(shape)+"'s rate", events/(w.Born(parcels)-w.Born(0)).Seconds(), w.Rate, 0.03)
		near(t, string(shape)+"'s share of deciding events", deciding/events, share, 0.05)
	}
}
