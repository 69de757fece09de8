package cut

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// An event that names an old one which is no border has an uncertain past: it may follow more old facts than is known. So have those that
// follow it, until one is known to have all those facts in its past anyway. Which recent facts it follows is always known.
// Each share of the rules has an uncertainty of its own, which only its own facts cause.

// blur is one cause of an uncertainty.
type blur struct {
	// cover is a fact, wholeCut or lostPast. A past that has it has all that the blur may hide.
	cover int32
	// door is a hash of the old event that was named. It is 0 in the step that stands for such events.
	door uint64
	// shares has those whose facts it may hide.
	shares shareSet
}

// Uncertainty is what an event may follow beyond what is known. It is sorted.
type Uncertainty []blur

const (
	wholeCut = -1
	// lostPast is in no past. It stands for events that a full monitor did not record.
	lostPast = -2
	// Past maxBlurs for one share, one stands for all.
	maxBlurs = 8
)

func (z Uncertainty) with(b blur) Uncertainty {
	i, found := slices.BinarySearchFunc(z, b, func(a, b blur) int { return cmp.Or(cmp.Compare(a.door, b.door), cmp.Compare(a.cover, b.cover)) })
	if found {
		z[i].shares |= b.shares
		return z
	}
	return slices.Insert(z, i, b)
}

// shares returns those for which it is an uncertainty.
func (z Uncertainty) shares() (all shareSet) {
	for _, b := range z {
		all |= b.shares
	}
	return all
}

// of returns a copy that has only what concerns some shares.
func (z Uncertainty) of(shares shareSet) (part Uncertainty) {
	for _, b := range z {
		if b.shares &= shares; b.shares != 0 {
			part = append(part, b)
		}
	}
	return part
}

// differences returns the shares for which another is not the same.
func (z Uncertainty) differences(other Uncertainty) (shares shareSet) {
	for share := range (z.shares() | other.shares()).each() {
		if !slices.Equal(z.of(share), other.of(share)) {
			shares |= share
		}
	}
	return shares
}

// widest returns the lowest cover, or 0.
func (z Uncertainty) widest() (cover int32) {
	for _, b := range z {
		cover = min(cover, b.cover)
	}
	return cover
}

// isVague reports whether it is that of a step which stands for old events.
func (z Uncertainty) isVague() bool { return len(z) > 0 && z[0].door == 0 }

// Append encodes it.
func (z Uncertainty) Append(b []byte) []byte {
	return codec.AppendList(b, z, func(b []byte, x blur) []byte {
		return codec.Uint(codec.Uint(codec.Uint(b, int(x.cover)-lostPast), x.door), x.shares)
	})
}

// ReadUncertainty decodes one.
func (p *Past) ReadUncertainty(r *codec.Reader) (z Uncertainty) {
	for range r.Count() {
		z = append(z, blur{int32(r.Below(p.facts-lostPast) + lostPast), r.Uint(), shareSet(r.Uint())})
	}
	return z
}

func (p *Past) isUncertain(rule *rules.Rule, f int) bool {
	return p.uncertaintyAt(f).shares().has(rule)
}

// SetUncertainty gives a step one.
func (p *Past) SetUncertainty(step int32, z Uncertainty) {
	if len(z) == 0 {
		return
	}
	if n := len(p.uncertainties); n == 0 || !slices.Equal(p.uncertainties[n-1], z) {
		p.uncertainties, p.uncertain = append(p.uncertainties, z), p.uncertain|z.shares()
	}
	p.uncertaintyIndex = append(p.uncertaintyIndex, make([]int32, max(0, int(step)+1-len(p.uncertaintyIndex)))...)
	p.uncertaintyIndex[step] = int32(len(p.uncertainties))
}

func (p *Past) uncertaintyIndexOf(step int32) int32 {
	if int(step) < len(p.uncertaintyIndex) {
		return p.uncertaintyIndex[step]
	}
	return 0
}

// UncertaintyOf returns that of a step.
func (p *Past) UncertaintyOf(step int32) Uncertainty {
	if i := p.uncertaintyIndexOf(step); i > 0 {
		return p.uncertainties[i-1]
	}
	return nil
}

// SameUncertainty reports whether two steps are known to have the same.
func (p *Past) SameUncertainty(a, b int32) bool {
	return p.uncertaintyIndexOf(a) == p.uncertaintyIndexOf(b)
}

// AnyUncertainty reports whether some step has one. If none has, the event being judged has none either, and need not be weighed.
func (p *Past) AnyUncertainty() bool { return len(p.uncertainties) > 0 }

// Unrecorded returns the uncertainty of a step whose past the monitor had no room for.
func (p *Past) Unrecorded() Uncertainty { return Uncertainty{{cover: lostPast, shares: p.allShares()}} }

// Judged returns that of the event being judged.
func (p *Past) Judged() Uncertainty { return p.judged }

func (p *Past) uncertaintyAt(anchor int) Uncertainty {
	if anchor == p.g.Facts() {
		return p.judged
	}
	return p.UncertaintyOf(p.g.StepOf(anchor))
}

// Weigh works out the uncertainty of the event being judged, whose past the graph has. named has the steps that hold for the events
// which it directly follows, and idOf identifies those. The last is of its own source, and Weigh reports whether the uncertainty differs from that one's.
func (p *Past) Weigh(named []int32, idOf func(i int) event.ID, cuts int) (changed bool) {
	p.judged = p.judged[:0]
	for i, step := range named {
		for _, b := range p.UncertaintyOf(step) {
			if b.shares = p.uncovered(b); b.shares == 0 {
				continue
			}
			if b.door == 0 {
				id := idOf(i)
				b.door = doorOf(codec.Uint(codec.Bytes(nil, id.Source), id.Seq))
			}
			p.judged = p.judged.with(b)
		}
	}
	for share := range p.judged.shares().each() {
		if len(p.judged) <= maxBlurs {
			break
		}
		if part := p.judged.of(share); len(part) > maxBlurs {
			p.judged = p.judged.of(^share).with(blur{min(wholeCut, part.widest()), doorOf(codec.Uint(part.Append(nil), cuts)), share})
		}
	}
	return !slices.Equal(p.judged, p.UncertaintyOf(named[len(named)-1]))
}

func doorOf(b []byte) uint64 { return xxhash.Sum64(b)>>8 | 1 }

// uncovered returns the shares of a blur from which it may still hide something, given the judged event's known past.
func (p *Past) uncovered(b blur) (shares shareSet) {
	current := p.g.Facts()
	if b.cover != wholeCut {
		if b.cover != lostPast && p.g.Before(int(b.cover), current) {
			return 0
		}
		return b.shares
	}
	owners := p.ownersOfFacts(p.facts)
	for band := (p.facts - 1) / bitset.BandSize; band >= 0 && shares != b.shares; band-- {
		var unseen bitset.Row
		p.g.PastOf(&unseen, current, band)
		for i, word := range unseen {
			unseen[i] = bitset.BitsBelow(band*bitset.BandBlocks+i, p.facts) &^ word
		}
		if p.key.WasBlind() && unseen != (bitset.Row{}) { // any cohort may follow events that were not recorded
			return b.shares
		}
		shares |= owners.ofAny(&unseen, band, b.shares&^shares)
	}
	return shares
}
