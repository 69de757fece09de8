package cut

import (
	"math"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
)

// anchor gives a cohort a number that later cuts leave alone, so that rows can name it. Cohorts merge, so one may have several.
type anchor struct{ id, fact int }

// maxAliases bounds the anchors that are not their cohort's oldest. A row that names a dropped one needs the whole cut.
const maxAliases = 4096

// Covers stands for the past of a retired source in its row. Later cuts leave its meaning alone.
type Covers []anchoredCover

// anchoredCover is a cover whose cohort is given by an anchor, unless it is wholeCut or lostPast.
type anchoredCover struct {
	id     int
	shares shareSet
}

// AppendCovers encodes some.
func (p *Past) AppendCovers(b []byte, covers Covers) []byte {
	return codec.AppendList(codec.Uint(b, p.lineup), covers, func(b []byte, c anchoredCover) []byte {
		return codec.Uint(codec.Uint(b, c.id-lostPast), c.shares)
	})
}

// ReadCovers decodes them. If they are from before an adoption that changed the lineup, it takes them to be for all shares.
func (p *Past) ReadCovers(r *codec.Reader) (covers Covers, earlierLineup bool) {
	earlierLineup = r.Below(math.MaxInt) != p.lineup
	for range r.Count() {
		c := anchoredCover{r.Below(math.MaxInt) + lostPast, shareSet(r.Uint())}
		if earlierLineup {
			c.shares = p.allShares()
		}
		covers = append(covers, c)
	}
	return covers, earlierLineup
}

// CoverAll makes some stand for all old facts.
func (p *Past) CoverAll(covers Covers) Covers {
	return append(covers, anchoredCover{wholeCut, p.allShares()})
}

// UncertaintyFrom returns that of the step which stands for a revived source's events.
func (p *Past) UncertaintyFrom(covers Covers) (z Uncertainty) {
	for _, c := range covers {
		b := blur{cover: int32(min(c.id, wholeCut)), shares: c.shares}
		if k, found := slices.BinarySearchFunc(p.anchors, c.id, func(a anchor, id int) int { return a.id - id }); found {
			b.cover = int32(p.anchors[k].fact)
		}
		z = z.with(b)
	}
	return z
}

// anchoring is the anchors while a cut is made.
type anchoring struct {
	list       []anchor
	count      int
	cohortByID map[int]int32
	idByCohort map[int32]int // the oldest
}

func (c *cutter) beginAnchoring() anchoring {
	a := anchoring{slices.Clone(c.past.anchors), c.past.anchored, map[int]int32{lostPast: lostPast}, map[int32]int{wholeCut: wholeCut, lostPast: lostPast}}
	for _, old := range slices.Backward(a.list) {
		a.cohortByID[old.id], a.idByCohort[c.cohortOf[old.fact]] = c.cohortOf[old.fact], old.id
	}
	return a
}

// CoversOf returns those of an old step, for the row of a source that is retired.
func (n *Plan) CoversOf(step int32) Covers { return n.anchor(n.c.covers[step]) }

func (n *Plan) anchor(covers []cover) (anchored Covers) {
	a := &n.anchors
	for _, c := range covers {
		z := c.cohort
		if _, ok := a.idByCohort[z]; !ok {
			a.count++
			a.idByCohort[z], a.cohortByID[a.count] = a.count, z
			a.list = append(a.list, anchor{a.count, n.c.cohorts[z].witness})
		}
		anchored = append(anchored, anchoredCover{a.idByCohort[z], c.shares})
	}
	return anchored
}

// Merge makes fewer covers of some. It leaves out those that a step is known to follow, and reports whether there were any.
func (n *Plan) Merge(all Covers, heir int32) (merged Covers, inherited bool) {
	var covers []cover
	heir = n.c.lastExact(heir)
	for _, c := range all {
		z, ok := n.anchors.cohortByID[c.id]
		if !ok {
			z = wholeCut
		}
		if z >= 0 && n.c.g.Reaches(heir, n.c.cohorts[z].witness) {
			inherited = true
		} else {
			covers = n.c.withCover(covers, cover{z, c.shares})
		}
	}
	return n.anchor(covers), inherited
}

// lastExact returns the latest step of a source, from one back, that is recent or a border, or 0.
func (c *cutter) lastExact(step int32) int32 {
	for step != 0 && int(step) < c.Old && !c.borders.Has(int(step)) {
		step = c.Steps[step].Previous
	}
	return step
}

func (n *Plan) keptAnchors() (kept []anchor) {
	aliases := 0
	for _, old := range slices.Backward(n.anchors.list) {
		z := n.c.cohortOf[old.fact]
		if n.anchors.idByCohort[z] != old.id {
			if n.c.cohorts[z].borders == bitset.EmptyTree || aliases == maxAliases {
				continue
			}
			aliases++
		}
		kept = append(kept, anchor{old.id, int(n.witnessOf(z))})
	}
	slices.Reverse(kept)
	return kept
}
