package cut

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"rove.example/rove/internal/base/lists"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// Plan is a cut that is worked out. It numbers anew the steps and facts that stay.
type Plan struct {
	c                *cutter
	kept             bitset.Set // the old facts that stay
	old              []OldStep
	linked           bool
	newStep, newFact []int32 // or none
	anchors          anchoring
}

// OldStep is a step of the new cut.
type OldStep struct {
	Was int32
	// A Vague one stands for a source's steps from Was to through, none of which is a border. It follows only the borders before Was.
	Vague, Detached bool
	through         int32
	parents         []int32 // by their new numbers
}

func newPlan(c *cutter) *Plan {
	n := &Plan{c: c, kept: make(bitset.Set, bitset.BlocksFor(c.facts)), anchors: c.beginAnchoring()}
	for _, kept := range c.kept {
		n.kept.Include(kept)
	}
	for _, z := range c.cohorts {
		n.kept.Add(z.witness)
	}
	for f := range n.kept.Members() {
		c.stays.Add(int(c.Steps[c.g.StepOf(f)].Source))
	}
	n.old = n.layOut(n.kept)
	n.linked = n.link(n.old)
	return n
}

// Fits reports whether the cut can be made. One that needs too many links is put off.
func (n *Plan) Fits() bool { return n.linked }

// Thins reports whether it is the first that has no room for all facts of a rule which needs them.
func (n *Plan) Thins(rule *rules.Rule) bool { return n.c.past.isWhole(rule) && !n.c.keepsWhole(rule) }

// Words is about how much memory its sets of borders and facts have taken.
func (n *Plan) Words() int {
	leaves, forks := n.c.forest.Size()
	return len(n.c.futures) + forks + bitset.BandBlocks*leaves
}

// Stays reports whether a source is not to be retired.
func (n *Plan) Stays(source int) bool { return n.c.stays.Has(source) }

// Kept yields the old facts that stay.
func (n *Plan) Kept() iter.Seq[int] { return n.kept.Members() }

// Keeps reports whether one of those goes on matching a term.
func (n *Plan) Keeps(term *rules.Term, f int) bool { return n.c.kept[term.Index].Has(f) }

// Old returns the steps that take the place of the old ones, from step 1 on. The recent ones follow them.
func (n *Plan) Old() []OldStep { return n.old }

// NewFact returns a fact's new number, or -1.
func (n *Plan) NewFact(f int) int { return int(n.newFact[f]) }

// NewStandIn returns the same, or else the number of a fact that lies in the same pasts.
func (n *Plan) NewStandIn(f int) int {
	if f = min(f, len(n.newFact)-1); n.newFact[f] == none {
		return int(n.witnessOf(n.c.cohortOf[f]))
	}
	return int(n.newFact[f])
}

// NewLinks returns a recent step's new number, and what it then follows besides its source's previous one. It appends steps to some memory.
func (n *Plan) NewLinks(step int32, memory []int32) (number int32, l order.Links) {
	l.Steps = memory
	if spelled := n.c.g.LinksOf(step).Spelled; spelled != nil {
		l.Spelled = make(bitset.Set, bitset.BlocksFor(n.keptBelow(n.c.g.FactsBelow(int(step)))))
		for f := range spelled.Members() {
			if n.newFact[f] != none {
				l.Spelled.Add(int(n.newFact[f]))
			}
		}
		return n.newStep[step], l
	}
	for _, p := range n.c.parents[step] {
		if p != n.c.Steps[step].Previous {
			l.Steps = append(l.Steps, n.newStep[p])
		}
	}
	return n.newStep[step], l
}

// Apply gives the past the new numbers, and leaves in the graph only the old steps' links.
// Both are then good only for being encoded, until they are reset.
func (n *Plan) Apply() {
	c, p := n.c, n.c.past
	uncertainties := make([]Uncertainty, 1, len(c.Steps))
	for _, s := range n.old {
		uncertainties = append(uncertainties, n.uncertaintyOfOld(s))
	}
	for step := c.Old; step < len(c.Steps); step++ {
		uncertainties = append(uncertainties, n.newUncertainty(int32(step)))
	}
	p.uncertainties, p.uncertaintyIndex = nil, nil
	for step, z := range uncertainties {
		p.SetUncertainty(int32(step), z)
	}
	n.renumberLosses()
	p.steps, p.facts, p.anchors, p.anchored = 1+len(n.old), n.kept.Count(), n.keptAnchors(), n.anchors.count

	c.g.Reset(c.work)
	for _, s := range n.old {
		c.g.AddStep()
		for _, parent := range s.parents {
			c.g.AddParent(parent)
		}
	}
}

func (n *Plan) uncertaintyOfOld(s OldStep) (z Uncertainty) {
	if !s.Vague {
		return n.newUncertainty(s.Was)
	}
	for _, c := range n.c.covers[s.through] {
		z = append(z, blur{cover: n.witnessOf(c.cohort), shares: c.shares})
	}
	return z
}

func (n *Plan) newUncertainty(step int32) (z Uncertainty) {
	for _, b := range n.c.past.UncertaintyOf(step) {
		z = z.with(blur{n.witnessOf(n.c.cohortOfCover(b.cover)), b.door, b.shares})
	}
	return z
}

// maxOldLinks bounds those of a cut. One that needs more is put off.
const maxOldLinks = 1 << 20

// layOut lists the steps of the new cut, and numbers all steps and facts.
func (n *Plan) layOut(facts bitset.Set) (old []OldStep) {
	n.newStep, n.newFact = make([]int32, len(n.c.Steps)), make([]int32, n.c.g.Facts())
	vague := map[int32]int{} // by source, its latest step if that is vague
	// A share's uncertainty begins at the first step since a border that it can tell apart.
	changed := make([]shareSet, len(n.c.Sources))
	for i := int32(1); int(i) < n.c.Old; i++ {
		s := &n.c.Steps[i]
		n.newStep[i] = none
		switch at, begun := vague[s.Source]; {
		case n.c.borders.Has(int(i)) && !s.Detached:
			delete(vague, s.Source)
			changed[s.Source] = 0
		case s.Detached || !n.c.stays.Has(int(s.Source)):
		case begun && (n.c.changes[i]&^changed[s.Source] == 0 || len(old) > n.c.MostSteps):
			old[at].through = i
		default:
			vague[s.Source], old = len(old), append(old, OldStep{Was: i, Vague: true, through: i})
			changed[s.Source] |= n.c.changes[i]
		}
		if n.c.borders.Has(int(i)) || facts.Has(n.c.g.FactAt(i)) {
			old = append(old, OldStep{Was: i, Detached: s.Detached || !n.c.borders.Has(int(i))})
			n.newStep[i] = int32(len(old))
		}
	}
	for i := n.c.Old; i < len(n.c.Steps); i++ {
		n.newStep[i] = int32(i - n.c.Old + 1 + len(old))
	}
	var next int32
	for f := range n.c.g.Facts() {
		if n.newFact[f] = none; f >= n.c.facts || facts.Has(f) {
			n.newFact[f], next = next, next+1
		}
	}
	return old
}

// link gives the steps of the new cut the fewest parents that keep their order.
func (n *Plan) link(old []OldStep) bool {
	width, links := bitset.BlocksFor(1+len(old)), 0
	pasts, all := make([]bitset.Tree, n.c.Old), bitset.NewForest(1+len(old))
	var borders, left, past bitset.Set
	pastOf := func(step int32) bitset.Set { // it is valid until the next call
		past = past.Emptied(width)
		all.Spell(past, pasts[step])
		return past
	}
	var earlier []bitset.Tree
	var members []int
	for i := int32(1); int(i) < n.c.Old && !n.c.work.Stopped(); i++ {
		earlier, members = earlier[:0], members[:0]
		for _, p := range n.c.parents[i] {
			if earlier = append(earlier, pasts[p]); n.newStep[p] != none {
				members = append(members, int(n.newStep[p]))
			}
			n.c.noteRow()
		}
		pasts[i] = all.Union(earlier, members)
		if n.c.borders.Has(int(i)) && !n.c.Steps[i].Detached {
			borders.Add(int(n.newStep[i]))
		}
	}
	for i := range old {
		s := &old[i]
		if left = append(left[:0], pastOf(s.Was)...); s.Vague {
			left.Retain(borders)
		}
		for left = left.Trimmed(); len(left) > 0; left = left.Trimmed() {
			p := bitset.NewestIn(len(left)-1, left[len(left)-1])
			s.parents = append(s.parents, int32(p))
			left.Drop(p)
			left.Remove(pastOf(old[p-1].Was))
			n.c.noteRow()
		}
		if links += len(s.parents); links > maxOldLinks || n.c.work.Stopped() {
			return false
		}
	}
	return true
}

// witnessOf returns the new number of the fact that stands for a cohort. wholeCut and lostPast stand for themselves.
func (n *Plan) witnessOf(cohort int32) int32 {
	if cohort <= wholeCut {
		return cohort
	}
	return n.newFact[n.c.cohorts[cohort].witness]
}

// keptBelow counts the facts below one that stay.
func (n *Plan) keptBelow(f int) int {
	for _, number := range slices.Backward(n.newFact[:f]) {
		if number != none {
			return int(number) + 1
		}
	}
	return 0
}

func (n *Plan) renumberLosses() {
	p := n.c.past
	p.doubted, p.standIns, p.losses = n.c.doubted, map[member]search.StandIn{}, nil
	for rule, d := range p.doubted {
		p.doubted[rule] = doubts{below: n.keptBelow(d.below)}
		for f := range d.others.Members() {
			if f < len(n.newFact) && n.newFact[f] != none {
				p.doubted[rule].others.Add(int(n.newFact[f]))
			}
		}
	}
	for at, s := range n.c.standIns {
		if n.c.kept[at.term].Has(at.fact) {
			p.standIns[member{int(n.newFact[at.fact]), at.term}] = s
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(n.c.losses), func(a, b lossKey) int {
		return cmp.Or(a.subject-b.subject, a.cohort-b.cohort, a.markerCohort-b.markerCohort)
	}) {
		l := n.c.losses[key]
		if l.marker = 0; key.markerCohort != none {
			l.marker = 1 + int(n.witnessOf(int32(key.markerCohort)))
		}
		l.fact, p.losses = int(n.witnessOf(int32(key.cohort))), lists.Extend(p.losses, key.subject)
		p.losses[key.subject] = append(p.losses[key.subject], l)
	}
}
