package disk

// Filtering says how much memory a table is worth, to spare keys that it lacks a read from the disk.
type Filtering uint8

// The kinds of filtering.
const (
	// GrowingFilter takes one or two bytes for each key.
	GrowingFilter Filtering = iota
	// BoundedFilter does so up to a bound. Past that, each absent key costs a read.
	BoundedFilter
	// NoFilter is for a table that is asked only for keys that it has.
	NoFilter
)
