package monitor

// A band is the facts of one cache line. The steps' sets are worked out a band at a time.
const (
	bandBlocks = 8
	bandSize   = bandBlocks * blockSize
)

// row is a set of one band's facts.
type row [bandBlocks]uint64

func (s set) row(band int) (r row) {
	if first := band * bandBlocks; first < len(s) {
		copy(r[:], s[first:])
	}
	return r
}

// flip adds or removes fact f, if it lies in the band. f may be none.
func (r *row) flip(band, f int) {
	if i := uint(f - band*bandSize); i < bandSize {
		r[i>>6] ^= 1 << (i & 63)
	}
}

// The compiler does not unroll loops, and these are the innermost ones.

func (r *row) include(o *row) {
	r[0], r[1], r[2], r[3] = r[0]|o[0], r[1]|o[1], r[2]|o[2], r[3]|o[3]
	r[4], r[5], r[6], r[7] = r[4]|o[4], r[5]|o[5], r[6]|o[6], r[7]|o[7]
}

func (r *row) exclude(o *row) {
	r[0], r[1], r[2], r[3] = r[0]&^o[0], r[1]&^o[1], r[2]&^o[2], r[3]&^o[3]
	r[4], r[5], r[6], r[7] = r[4]&^o[4], r[5]&^o[5], r[6]&^o[6], r[7]&^o[7]
}

func (r *row) covers(o *row) bool {
	return o[0]&^r[0]|o[1]&^r[1]|o[2]&^r[2]|o[3]&^r[3]|o[4]&^r[4]|o[5]&^r[5]|o[6]&^r[6]|o[7]&^r[7] == 0
}

func (r *row) full() bool { return r[0]&r[1]&r[2]&r[3]&r[4]&r[5]&r[6]&r[7] == ^uint64(0) }

// rowPool holds the rows of all columns, which share them: in an old band, most steps have the row
// of a step before them.
type rowPool []row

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
		for i := range bandBlocks {
			(*p)[fullRow][i] = ^uint64(0)
		}
	}
	*p = (*p)[:fullRow+1]
}

func (p *rowPool) add(r row) rowID {
	if r.full() {
		return fullRow
	}
	if last := len(*p) - 1; (*p)[last] != r {
		*p = append(*p, r)
	}
	return rowID(len(*p) - 1)
}

// flipped returns a row with fact f added or removed, if it lies in the band. f may be none.
func (p *rowPool) flipped(id rowID, band, f int) rowID {
	if uint(f-band*bandSize) >= bandSize {
		return id
	}
	*p = append(*p, (*p)[id])
	(*p)[len(*p)-1].flip(band, f)
	return rowID(len(*p) - 1)
}

func (p *rowPool) union(a, b rowID) rowID {
	switch rows, older, newer := *p, min(a, b), max(a, b); {
	case a == b || older == emptyRow:
		return newer
	case older == fullRow:
		return fullRow
	case rows[newer].covers(&rows[older]):
		return newer
	case rows[older].covers(&rows[newer]):
		return older
	}
	r := (*p)[a]
	r.include(&(*p)[b])
	return p.add(r)
}

// column has a row of one band's facts for each step. A row is worked out when a question needs it,
// so a key pays only for the part of its history between a question and the facts that it is about.
type column struct {
	band int
	// If by is nil, a row has the facts at or before its step. Otherwise it has those that happened
	// before a member of by at or before its step, and pasts is the band's column of the first kind.
	by    *selection
	pasts *column

	first int32 // the step of the band's first fact, and of rows[0]
	rows  []rowID
}

// table holds a column for each band. It keeps their memory when it is emptied.
type table []*column

func (t table) empty() {
	for _, c := range t {
		c.rows = c.rows[:0]
	}
}

// column returns a band's column for by, which may be nil, with room for every step.
func (h *history) column(band int, by *selection) *column {
	t := &h.reach
	if by != nil {
		t = &by.shadows
	}
	for len(*t) <= band {
		*t = append(*t, &column{band: len(*t), by: by})
	}
	c := (*t)[band]
	c.first = h.facts[band*bandSize].step
	if n := len(h.steps) - int(c.first) - len(c.rows); n > 0 {
		c.rows = append(c.rows, make([]rowID, n)...)
	}
	if by != nil {
		c.pasts = h.column(band, nil)
	}
	return c
}
