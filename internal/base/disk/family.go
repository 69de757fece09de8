package disk

// Family says how a table is used. Each has files of its own, so a table's family must never change.
type Family uint8

// The families. Their numbers are stored, but see cold.storedFamilies.
const (
	// Named tables are often asked for keys that they lack, and so have filters.
	Named Family = iota
	// Hashed tables are too, but hold nothing that is worth erasing.
	Hashed
	// Ordered tables are scanned, or asked for keys that they have.
	Ordered
	// Passing tables get rows that are seldom read and soon deleted, in any amount. They lie apart so that they make no others be rewritten.
	Passing
	// Families is their number.
	Families
)
