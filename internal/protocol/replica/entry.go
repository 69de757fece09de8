package replica

import "rove.example/rove/internal/base/codec"

// Op is what a log entry does.
type Op uint8

// The operations. Their numbers are stored.
const (
	Barrier Op = iota // nothing: committing it proves that the home is still the home
	Write
	Expire      // deletes a monitor, its first Keep pieces, and the batches whose indexes Data lists; Header is its Tombstone
	Prune       // deletes the tombstones whose fingerprints Data lists
	Catalog     // makes the Edits in Data
	Drops       // adds the dropfilter.Report in Data to its filter
	EndDrops    // deletes the filter whose dropfilter.Name is in Data
	Bury        // gives the Tombstone in Header to the instances whose fingerprints Data lists
	ShedBatches // deletes the batches whose indexes Data lists; Header may be a Relink
	ShedRows    // deletes the rows that Data lists
	Retract     // makes state_lost of the passes in the batches after the index in Data
	Resolve     // stores the Resolutions in Data
)

const maxKeep = 1 << 30

// Entry is one step of a shard's log.
type Entry struct {
	Op     Op
	Key    string
	Header []byte
	Keep   int // the new state is this much of the old one, then Data
	Data   []byte
	// Verdicts are new with this entry, and Previous is the index of the monitor's batch before.
	Verdicts []byte
	Previous uint64
	// Was is how the monitor was listed before. Propose looks it up unless it is set.
	Was Listing
	// Edits of the catalog go with the batches that an Expire or a ShedBatches deletes.
	Edits Edits

	ending []byte // once decoded: Data and Header as they end a stored value
}

// Append encodes the entry.
func (e *Entry) Append(b []byte) []byte {
	b = append(b, byte(e.Op))
	if e.Op == Barrier {
		return b
	}
	b = codec.Uint(codec.Uint(codec.Bytes(b, e.Key), e.Keep), len(e.Data)+len(e.Header)+1)
	b = codec.Bytes(appendValue(b, e.Data, e.Header), e.Verdicts)
	if len(e.Verdicts) > 0 {
		b = codec.Uint(b, e.Previous)
	}
	if len(e.Edits) > 0 && e.Was.standing == unknown { // which otherwise takes no byte
		b = append(b, byte(unknown))
	}
	return append(e.Was.append(b), e.Edits...)
}

func (e *Entry) read(r *codec.Reader) {
	e.Op = Op(r.Below(int(Resolve) + 1))
	if e.Op == Barrier {
		return
	}
	e.Key, e.Keep, e.ending = r.View(), r.Below(maxKeep), r.Bytes()
	e.Header, e.Data = splitValue(e.ending)
	if e.Header == nil {
		r.Fail()
	}
	e.Verdicts = r.Bytes()
	if len(e.Verdicts) > 0 {
		e.Previous = r.Uint()
	}
}

// decode reads an entry of the log. An empty one, with which a leader begins, is a Barrier.
func (e *Entry) decode(encoded []byte) {
	if !e.tryDecode(encoded) {
		panic("replica: an entry of the log is malformed")
	}
}

// Readable reports whether Decode takes an entry.
func Readable(encoded []byte) bool {
	var e Entry
	return e.tryDecode(encoded)
}

func (e *Entry) tryDecode(encoded []byte) bool {
	if len(encoded) == 0 {
		return true
	}
	r := codec.NewReader(encoded)
	e.read(&r)
	e.Was.read(&r)
	e.Edits = r.Rest()
	return r.Err() == nil
}

// Decode returns an entry of the log, which aliases encoded.
func Decode(encoded []byte) (e Entry) {
	e.decode(encoded)
	return e
}

// change says how the entry turns the monitor's old value into the new one: so many
// bytes stay, and rest follows. Without the state that it builds on, the result has no state.
func (e *Entry) change(old []byte) (keep int, rest []byte) {
	if _, state := splitValue(old); e.Keep > len(state) {
		return 0, e.withoutState()
	}
	return e.Keep, e.ending
}

func (e *Entry) withoutState() []byte { return e.ending[len(e.Data):] }

// Version is the one that a Write leads to.
func (e *Entry) Version() uint64 {
	r := codec.NewReader(e.Header)
	return r.Fixed64()
}

// Batch returns the entry's verdicts, given its index.
func (e *Entry) Batch(index uint64) Batch { return Batch{index, e.Key, e.Previous, e.Verdicts} }
