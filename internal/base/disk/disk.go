// Package disk is the storage that the state machines see. The store package
// implements it on files, and the simulator in memory.
package disk

// Position counts WAL records since the disk was opened. The first is 1.
type Position uint64

// Read names a read in the background.
type Read uint64

// Space is one ordered table of keys. The numbers in use are sparse.
type Space uint32

// The spaces lie below EndOfNarrowSpaces, and from FirstWideSpace to EndOfSpaces. The numbers between are the store's own.
const (
	EndOfNarrowSpaces = 1 << 16
	FirstWideSpace    = 2 << 16
	EndOfSpaces       = 255 << 16
)

// Valid reports whether the number is that of a space.
func (s Space) Valid() bool { return s < EndOfNarrowSpaces || s >= FirstWideSpace && s < EndOfSpaces }

// Key is a key in one table.
type Key struct {
	Space Space
	Name  string
}

// Disk is a WAL and a set of tables, used from one goroutine.
//
// Only the WAL makes anything durable. Tables are saved as a whole, and
// atomically, at a checkpoint. After a crash they are as at the last finished
// checkpoint, and the WAL records written since that checkpoint began are
// replayed: all that were reported as synced, and perhaps some that follow.
//
// No method returns an error: a disk that fails stops the node. A read that fails finds no row,
// and from then on nothing is logged, saved, sent or answered.
type Disk interface {
	Transfers
	// AppendWAL appends a copy of one record. It does not block.
	AppendWAL(record []byte) Position
	// Get returns the value or nil. The value is valid until the next change to any table.
	Get(space Space, key string) []byte
	// Put copies the key and the value, which is not empty.
	Put(space Space, key string, value []byte)
	// Splice keeps the first bytes of a value, which has that many, and copies rest behind them.
	Splice(space Space, key string, keep int, rest []byte)
	// Retire is Splice, and a hint that the key will probably not be used again.
	Retire(space Space, key string, keep int, rest []byte)
	Delete(space Space, key string)
	// Fetch returns 0 if Get would answer without waiting for the disk. If not, it names
	// the read of the key, which goes on in the background. It changes no table.
	Fetch(space Space, key string) Read
	// FetchKeys begins to read up to so many keys, from `from` on. It is done at once, or during a later call of Fetched.
	FetchKeys(space Space, from string, most int) *Keys
	// Fetched returns the reads that have ended since its last call. A change may have overtaken one, so Fetch has the last word.
	Fetched() []Read
	// Prefetch is a hint that these keys are about to be used. Memory is slow, and many reads of it at once take as long as one.
	Prefetch(keys []Key)
	// Clear deletes a whole table, in a time that does not depend on its size.
	Clear(space Space)
	// SizeOf is about how many bytes of the disk some tables take.
	SizeOf(spaces ...Space) uint64
	// Checkpoints counts those that have finished since the disk was opened.
	Checkpoints() uint64
	// Scan visits the keys from `from` on, in order, until visit returns false.
	// Key and value are valid only during the call, which must not write to the disk.
	Scan(space Space, from string, visit func(key string, value []byte) bool)
}
