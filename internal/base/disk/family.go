package disk

// Family says how a table is used. Each has files of its own, so a table's family must never change.
type Family uint8

// The families. Their numbers are stored.
const (
	// Named tables are often asked for keys that they lack, and so have filters.
	Named Family = iota
	// Hashed tables are too, but hold nothing that is worth erasing.
	Hashed
	// Ordered tables are scanned, or asked for keys that they have.
	Ordered
	// Families is their number.
	Families
)
