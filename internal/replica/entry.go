package replica

import "rove.example/rove/internal/codec"

// Op is what a log entry does.
type Op uint8

// The operations. Their numbers are stored.
const (
	Barrier Op = iota // nothing: committing it proves that the home is still the home
	Write
	Expire // deletes a monitor, and the batches whose indexes Data lists
)

// Entry is one step of a shard's log.
type Entry struct {
	Epoch  uint64 // in which it was made; with its index, this names the whole log up to it
	Op     Op
	Key    string
	Header []byte
	Keep   int // the new state is this much of the old one, then Data
	Data   []byte
	// Verdicts are new with this entry, and Previous is the index of the monitor's batch before.
	Verdicts []byte
	Previous uint64

	value []byte // the monitor's stored value after this entry, where that is known
}

// Append encodes the entry.
func (e *Entry) Append(b []byte) []byte {
	b = append(codec.Uint(b, e.Epoch), byte(e.Op))
	if e.Op == Barrier {
		return b
	}
	b = codec.Bytes(codec.Uint(codec.Bytes(codec.Bytes(b, e.Key), e.Header), e.Keep), e.Data)
	if b = codec.Bytes(b, e.Verdicts); len(e.Verdicts) > 0 {
		b = codec.Uint(b, e.Previous)
	}
	return b
}

// AppendWhole encodes the entry with the whole state, for a member that may lack
// the old one. The entry is one of a home's Tail.
func (e *Entry) AppendWhole(b []byte) []byte {
	whole := *e
	if e.Op == Write {
		whole.Keep = 0
		_, whole.Data = splitValue(e.value)
	}
	return whole.Append(b)
}

func (e *Entry) read(r *codec.Reader) {
	if e.Epoch, e.Op = r.Uint(), Op(r.Below(int(Expire)+1)); e.Op == Barrier {
		return
	}
	e.Key, e.Header, e.Keep, e.Data = r.View(), r.Bytes(), r.Below(1<<30), r.Bytes()
	if e.Verdicts = r.Bytes(); len(e.Verdicts) > 0 {
		e.Previous = r.Uint()
	}
}

// after returns the monitor's value once the entry is applied to the old one.
// Without the old state that it builds on, the result has no state.
func (e *Entry) after(old []byte) []byte {
	if e.Op == Expire {
		return nil
	}
	_, state := splitValue(old)
	if e.Keep > len(state) {
		return joinValue(e.Header, nil, nil)
	}
	return joinValue(e.Header, state[:e.Keep], e.Data)
}

func (e *Entry) version() uint64 {
	r := codec.NewReader(e.Header)
	return r.Fixed64()
}

// Batch returns the entry's verdicts, given its index.
func (e *Entry) Batch(index uint64) Batch { return Batch{index, e.Key, e.Previous, e.Verdicts} }
