package bitset

// A band is the facts of one cache line. The steps' sets are worked out a band at a time.
const (
	// BandBlocks is the size of a band in blocks, and BandSize in facts.
	BandBlocks = 8
	BandSize   = BandBlocks * BlockSize
)

// Row is a set of one band's facts.
type Row [BandBlocks]uint64

// Row returns the members in a band.
func (s Set) Row(band int) (r Row) {
	if first := band * BandBlocks; first < len(s) {
		copy(r[:], s[first:])
	}
	return r
}

// Flip adds or removes fact f, if it lies in the band. f may be none.
func (r *Row) Flip(band, f int) {
	if i := uint(f - band*BandSize); i < BandSize {
		r[i>>6] ^= 1 << (i & 63)
	}
}

// The compiler does not unroll loops, and these are the innermost ones.

// Include adds the members of o.
func (r *Row) Include(o *Row) {
	r[0], r[1], r[2], r[3] = r[0]|o[0], r[1]|o[1], r[2]|o[2], r[3]|o[3]
	r[4], r[5], r[6], r[7] = r[4]|o[4], r[5]|o[5], r[6]|o[6], r[7]|o[7]
}

// Exclude removes the members of o.
func (r *Row) Exclude(o *Row) {
	r[0], r[1], r[2], r[3] = r[0]&^o[0], r[1]&^o[1], r[2]&^o[2], r[3]&^o[3]
	r[4], r[5], r[6], r[7] = r[4]&^o[4], r[5]&^o[5], r[6]&^o[6], r[7]&^o[7]
}

// Covers reports whether r has every member of o.
func (r *Row) Covers(o *Row) bool {
	return o[0]&^r[0]|o[1]&^r[1]|o[2]&^r[2]|o[3]&^r[3]|o[4]&^r[4]|o[5]&^r[5]|o[6]&^r[6]|o[7]&^r[7] == 0
}

// Full reports whether r has its whole band.
func (r *Row) Full() bool { return r[0]&r[1]&r[2]&r[3]&r[4]&r[5]&r[6]&r[7] == ^uint64(0) }
