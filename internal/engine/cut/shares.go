package cut

import (
	"iter"
	"math/bits"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// shareSet has a bit for each share. If an entity has over shareBits, some have the same.
type shareSet uint64

const shareBits = 64

func shareAt(index int) shareSet { return 1 << (index % shareBits) }

func shareOf(rule *rules.Rule) shareSet { return shareAt(rule.Share) }

func (s shareSet) has(rule *rules.Rule) bool { return s&shareOf(rule) != 0 }

// each yields sets of one.
func (s shareSet) each() iter.Seq[shareSet] {
	return func(yield func(shareSet) bool) {
		for left := s; left != 0 && yield(left&-left); {
			left &= left - 1
		}
	}
}

func (p *Past) allShares() shareSet { return 1<<max(len(p.rules.Shares), 1) - 1 }

// shadowShares returns those that yield to the live ones, if there are any of both.
func (p *Past) shadowShares() shareSet {
	var live shareSet
	for i, share := range p.rules.Shares {
		if !share.Shadow {
			live |= shareAt(i)
		}
	}
	if live == 0 {
		return 0
	}
	return p.allShares() &^ live
}

// owners has for each share the facts that concern it: those that may match its terms, and the witnesses of its losses.
type owners struct {
	facts []bitset.Set
	any   shareSet // those that have some
	seen  int      // it has all below this
}

// ownersOfFacts returns those of at least so many.
func (p *Past) ownersOfFacts(limit int) *owners {
	o := &p.owners
	if o.facts == nil {
		o.facts = make([]bitset.Set, bits.Len64(uint64(p.allShares())))
		for subject, losses := range p.losses[:min(len(p.losses), 2*len(p.rules.Rules))] {
			for _, l := range losses {
				if o.add(p.rules.Rules[subject/2], l.fact); l.marker > 0 {
					o.add(p.rules.Rules[subject/2], l.marker-1)
				}
			}
		}
	}
	for ; o.seen < limit; o.seen++ {
		roles := p.key.Roles(o.seen)
		for _, role := range roles {
			if p.key.Mark(o.seen, role).Truth(search.Guard) != rules.False {
				o.add(role.Rule, o.seen)
			}
		}
		p.work.Visit(len(roles))
		if p.work.Stopped() {
			break
		}
	}
	return o
}

func (o *owners) add(rule *rules.Rule, f int) {
	o.facts[rule.Share%shareBits].Add(f)
	o.any |= shareOf(rule)
}

func (o *owners) factsOf(share shareSet) bitset.Set {
	return o.facts[bits.TrailingZeros64(uint64(share))]
}

func (o *owners) of(f int) (shares shareSet) {
	for share := range o.any.each() {
		if o.factsOf(share).Has(f) {
			shares |= share
		}
	}
	return shares
}

// ofAny returns those of some shares that own one of some facts of a band.
func (o *owners) ofAny(facts *bitset.Row, band int, among shareSet) (shares shareSet) {
	for share := range (among & o.any).each() {
		if own := o.factsOf(share).Row(band); bitset.Set(own[:]).Meets(facts[:]) {
			shares |= share
		}
	}
	return shares
}
