package main

import (
	"math/rand/v2"
	"slices"

	"rove.example/rove/internal/base/codec"
)

// vector is a fleet-wide vector clock, with a count for every process that has ever run. It is never changed.
type vector []uint32

func (v vector) join(other vector) vector {
	if len(v) < len(other) {
		v, other = other, v
	}
	joined := slices.Clone(v)
	for i, count := range other {
		joined[i] = max(joined[i], count)
	}
	return joined
}

func (v vector) tick(index int) vector {
	next := v.join(make(vector, index+1))
	next[index]++
	return next
}

// bytes is the size of the counts that are not zero, each behind a 6-byte process name like the client's.
func (v vector) bytes() (size int) {
	var room [10]byte
	for _, count := range v {
		if count > 0 {
			size += 6 + len(codec.Uint(room[:0], count))
		}
	}
	return size
}

// stamp is what each fleet-wide scheme would attach to a message.
type stamp struct {
	vector vector
	// handedOver is the interval tree clock if each process that stops hands its share to its successor.
	handedOver tree
	// crashed is the one if a stopped process's share is lost, and its successor splits a living one's.
	crashed tree
}

// process fills one place in the fleet.
type process struct {
	stamp
	incarnation    int32
	index          int
	inherited, own *share
}

// fleet runs the fleet-wide clocks.
type fleet struct {
	places  []process
	started int
	random  *rand.Rand
}

func newFleet(size int) *fleet {
	shares := []*share{whole}
	for len(shares) < size {
		a, b := shares[0].split()
		shares = append(shares[1:], a, b)
	}
	f := &fleet{places: make([]process, size), started: size, random: rand.New(rand.NewPCG(1, 1))}
	for i, s := range shares {
		f.places[i] = process{index: i, inherited: s, own: s}
	}
	return f
}

// event records that a process received some messages and then emitted an event, and returns that event's stamp.
func (f *fleet) event(place int, incarnation int32, received []stamp) stamp {
	p := &f.places[place]
	if p.incarnation != incarnation {
		donor := &f.places[(place+1+f.random.IntN(len(f.places)-1))%len(f.places)]
		p.incarnation, p.index, p.vector, p.crashed = incarnation, f.started, nil, donor.crashed
		donor.own, p.own = donor.own.split()
		f.started++
	}
	for _, s := range received {
		p.stamp = stamp{p.vector.join(s.vector), p.handedOver.join(s.handedOver), p.crashed.join(s.crashed)}
	}
	p.stamp = stamp{p.vector.tick(p.index), p.handedOver.tick(p.inherited), p.crashed.tick(p.own)}
	return p.stamp
}
