package routing

import (
	"math"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A turn is a number of slots since the start of cluster time. It names one carrier in each row.
type turn uint64

// pace says which turns are used: one in two to the power of it. Patient crates use those of the slowest express, but have other carriers.
type pace uint8

const (
	quickestPace, slowestExpress, patientPace pace = 1, 4, 5

	slot = limits.FerryRound >> slowestExpress
)

func (t turn) at() time.Duration { return time.Duration(t) * slot }

func (p pace) turns() turn { return 1 << min(p, slowestExpress) }

func (p pace) round() time.Duration { return p.turns().at() }

// next returns the first of the pace's turns that is not before a time.
func (p pace) next(from time.Duration) turn {
	return turn((max(from, 0)+p.round()-1)/p.round()) * p.turns()
}

// after returns the first of the pace's turns that follows another.
func (p pace) after(t turn) turn { return p.next(t.at() + slot) }

// leg is one of the two that a carrier sends.
type leg uint8

const (
	across leg = iota // from the sender's carrier to the receiver's
	down              // from there to the receiver
	legs
)

// waybill opens the body of a kindFerry record. Crates follow it.
type waybill struct {
	leg    leg // that they are to take next, or legs if they have arrived
	pace   pace
	misses uint8 // how many carriers had left already
	turn   turn
}

func (w waybill) append(b []byte) []byte {
	return codec.Uint(append(b, byte(w.leg), byte(w.pace), w.misses), w.turn)
}

func readWaybill(r *codec.Reader) waybill {
	return waybill{leg(r.Below(int(legs) + 1)), pace(r.Below(int(patientPace) + 1)), r.Byte(), turn(r.Below(int(math.MaxInt64 / 2 / slot)))}
}

// crate is some messages of one node for another. Carriers read only its receiver.
type crate struct {
	to       cluster.NodeID
	whole    []byte
	contents []byte
}

func readCrate(r *codec.Reader) (c crate) {
	rest := r.Rest()
	c.to, c.contents = readNode(r), r.Bytes()
	c.whole = rest[:len(rest)-r.Len()]
	return c
}

// label begins a crate's contents. What follows the header of a Data frame comes next.
type label struct {
	from cluster.NodeID
	// An express crate is sent twice, under one serial. A patient one has none.
	serial uint32
	hub    pace // the sender's, if it is a hub
}

const paceBits = 3

func appendCrate(b []byte, to cluster.NodeID, l label, messages []byte) []byte {
	var room [16]byte
	encoded := codec.Uint(codec.Uint(room[:0], l.from), uint64(l.serial)<<paceBits|uint64(l.hub))
	return append(append(codec.Uint(codec.Uint(b, to), len(encoded)+len(messages)), encoded...), messages...)
}

func readLabel(r *codec.Reader) label {
	from, rest := readNode(r), r.Uint()
	return label{from, uint32(rest >> paceBits), min(pace(rest%(1<<paceBits)), slowestExpress)}
}
