package order

import "rove.example/rove/internal/engine/bitset"

// rowPool holds the rows of all columns, which share them: in an old band, most steps have the row
// of a step before them.
type rowPool []bitset.Row

type rowID int32

// Every pool starts with these rows.
const (
	unknownRow rowID = iota // not worked out yet
	emptyRow
	fullRow
)

func (p *rowPool) reset() {
	if len(*p) == 0 {
		*p = make(rowPool, fullRow+1)
		for i := range bitset.BandBlocks {
			(*p)[fullRow][i] = ^uint64(0)
		}
	}
	*p = (*p)[:fullRow+1]
}

func (p *rowPool) add(r bitset.Row) rowID {
	if r.Full() {
		return fullRow
	}
	if last := len(*p) - 1; (*p)[last] != r {
		*p = append(*p, r)
	}
	return rowID(len(*p) - 1)
}

// flipped returns a row with fact f added or removed, if it lies in the band. f may be none.
func (p *rowPool) flipped(id rowID, band, f int) rowID {
	if uint(f-band*bitset.BandSize) >= bitset.BandSize {
		return id
	}
	*p = append(*p, (*p)[id])
	(*p)[len(*p)-1].Flip(band, f)
	return rowID(len(*p) - 1)
}

func (p *rowPool) union(a, b rowID) rowID {
	switch rows, older, newer := *p, min(a, b), max(a, b); {
	case a == b || older == emptyRow:
		return newer
	case older == fullRow:
		return fullRow
	case rows[newer].Covers(&rows[older]):
		return newer
	case rows[older].Covers(&rows[newer]):
		return older
	}
	r := (*p)[a]
	r.Include(&(*p)[b])
	return p.add(r)
}

// column has a row of one band's facts for each step. A row is worked out when a question needs it,
// so a key pays only for the part of its graph between a question and the facts that it is about.
type column struct {
	band int
	// If by is nil, a row has the facts at or before its step. Otherwise it has those that happened
	// before a member of by at or before its step, and pasts is the band's column of the first kind.
	by    *Selection
	pasts *column

	first int32 // the step of the band's first fact, and of rows[0]
	rows  []rowID
	steps int // that it has room for
}

// table holds a column for each band. It keeps their memory when it is emptied.
type table []*column

func (t table) empty() {
	for _, c := range t {
		c.rows, c.steps = c.rows[:0], 0
	}
}

// pasts is column for no selection. That is mostly ready.
func (g *Graph) pasts(band int) *column {
	if band < len(g.reach) && g.reach[band].steps == len(g.steps) {
		return g.reach[band]
	}
	return g.column(band, nil)
}

// column returns a band's column for by, which may be nil, with room for every step.
func (g *Graph) column(band int, by *Selection) *column {
	t := &g.reach
	if by != nil {
		t = &by.shadows
	}
	for len(*t) <= band {
		*t = append(*t, &column{band: len(*t), by: by})
	}
	c := (*t)[band]
	c.first, c.steps = g.stepOf[band*bitset.BandSize], len(g.steps)
	if n := len(g.steps) - int(c.first) - len(c.rows); n > 0 {
		c.rows = append(c.rows, make([]rowID, n)...)
	}
	if by != nil {
		c.pasts = g.column(band, nil)
	}
	return c
}
