package search

import (
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// selection is the facts that surely match a term in one layer, or those that possibly do. Terms and
// layers that must have the same facts share one, so what hangs on it is worked out once for all their rules.
// That is done when a search asks for it, so loading a state costs nothing for rules that the next event does not touch.
type selection struct {
	order.Selection
	epoch  uint64
	unsure bool // the sure and the possible facts differ
}

func (s *selection) renew(epoch uint64) {
	if s.epoch != epoch {
		s.epoch, s.unsure = epoch, false
		s.Reset()
	}
}

// notes is what searches have learned about one term's selection that does not hold for others which share it.
type notes struct {
	epoch      uint64
	kinds      kinds
	precedents precedents
	total      runningTotal
	loose      looseEnds
	timeline   Timeline
	services   services
	doubted    doubtedFacts
}

// byTerm holds a value for each term and layer, for sure matches and for possible ones.
type byTerm[T any] []*T

func (all *byTerm[T]) at(term int, l Layer, sure bool) *T {
	i := (term*int(layers) + int(l)) * 2
	if sure {
		i++
	}
	for len(*all) <= i {
		*all = append(*all, nil)
	}
	if (*all)[i] == nil {
		(*all)[i] = new(T)
	}
	return (*all)[i]
}

func (s *Search) notesOn(term *rules.Term, l Layer, sure bool) *notes {
	n := s.notes.at(term.Index, l, sure)
	if n.epoch != s.epoch {
		n.epoch, n.kinds, n.loose = s.epoch, kinds{}, looseEnds{}
		n.services, n.doubted = services{of: n.services.of[:0]}, doubtedFacts{}
		n.precedents.reset()
		n.total.reset()
		n.timeline.reset()
	}
	return n
}

// Matching returns the facts that surely match a term, or that possibly do.
func (s *Search) Matching(term *rules.Term, l Layer, sure bool) *order.Selection {
	// A layer with no plan has the marks of the one before.
	owner := term.Index
	if l == Whole && term.Whole == nil {
		l = Prefix
	}
	if l == Guard || l == Prefix && term.Prefix == nil {
		if l = Guard; s.facts.TruthIsAlike(term) {
			owner = term.Alike
		}
	}
	among := s.selections.at(owner, l, true)
	s.update(among, term, l, rules.True)
	if among.unsure {
		s.unsure = true
		if !sure {
			among = s.selections.at(owner, l, false)
			s.update(among, term, l, rules.Unknown)
		}
	}
	return &among.Selection
}

// Sure returns the facts that surely pass a term's guard.
func (s *Search) Sure(term *rules.Term) *order.Selection { return s.Matching(term, Guard, true) }

// Possible returns those that possibly do.
func (s *Search) Possible(term *rules.Term) *order.Selection { return s.Matching(term, Guard, false) }

// update gives a selection the new facts whose truth for a term is at least so true.
func (s *Search) update(among *selection, term *rules.Term, l Layer, least rules.Truth) {
	if among.renew(s.epoch); among.Seen() == s.g.Facts() {
		return
	}
	s.Visit(s.g.Facts() - among.Seen())
	for f := among.Seen(); f < s.g.Facts(); f++ {
		truth := s.facts.Truth(term, f, l)
		among.unsure = among.unsure || truth == rules.Unknown
		among.Cover(truth >= least)
	}
}

// NewestBefore returns the newest member of among in an anchor's past that has no member of not after it there, or -1. not may be nil.
func (s *Search) NewestBefore(anchor int, among, not *order.Selection) int {
	s.scratch.Open(s.g, among, anchor, anchor, not)
	return s.scratch.Next()
}

// InPast reports whether there is one.
func (s *Search) InPast(anchor int, among, not *order.Selection) bool {
	return s.NewestBefore(anchor, among, not) != none
}
