package replica

import (
	"encoding/binary"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// Header is what every member, the witness too, stores about a monitor.
type Header struct {
	Version     uint64 // 0 if there is no such monitor
	Rules       uint64
	Host        cluster.NodeID
	Hops        uint64
	Flags       peerproto.Flags
	Deadline    time.Duration
	Touched     time.Duration // when its last event or verdict was committed
	LastVerdict uint64        // log index of its newest verdicts, or 0
	// RulesDigest tells which text the version Rules was, since a recover can give its number to another. It is 0 if an earlier release gave birth to the monitor.
	RulesDigest uint32
	// Term is the control group's, and none of the monitor's deadlines is by the time of a later one. It is stored only with a Deadline.
	Term uint64
	// ResetEpoch was its shard's when the monitor was born, or was last marked for a lost state.
	ResetEpoch uint64
	// Eras is 0 until the monitor's first cut. Then it is 1, and 1 more for each of its "*" verdicts that has expired.
	Eras uint64
	// Triggers has those whose deadlines would be lost with the state.
	Triggers event.IDFilter
}

// MarkEra is the Expiry of the monitor's present "*" verdict, or of its next.
func (h *Header) MarkEra() uint64 { return max(h.Eras, 1) - 1 }

// HasParts reports whether the monitor may need pieces or rows beside its state.
func (h *Header) HasParts() bool { return h.Flags&peerproto.Pieced != 0 || h.Eras > 0 }

// MaxHeaderBytes is room for any encoded header.
const MaxHeaderBytes = 112

// Append encodes the header.
func (h *Header) Append(b []byte) []byte {
	b = codec.Uint(codec.Uint(codec.Uint(codec.Fixed64(b, h.Version), h.Rules), h.Host), h.Hops)
	b = peerproto.AppendTime(peerproto.AppendTime(append(b, byte(h.Flags)), h.Deadline), h.Touched)
	b = codec.Uint(b, h.LastVerdict)
	withEras := h.Eras != 0 || h.Triggers != 0
	if h.RulesDigest != 0 || h.Deadline != 0 || h.ResetEpoch != 0 || withEras {
		b = codec.Uint(b, h.RulesDigest)
	}
	if h.Deadline != 0 {
		b = codec.Uint(b, h.Term)
	}
	if h.ResetEpoch != 0 || withEras {
		b = codec.Uint(b, h.ResetEpoch)
	}
	if withEras {
		b = codec.Uint(b, h.Eras)
	}
	if h.Triggers != 0 {
		b = codec.Fixed64(b, uint64(h.Triggers))
	}
	return b
}

// Record is a stored monitor. On a witness it has no State. On a holder that has
// everything, a missing State is a lost one.
type Record struct {
	Header
	State []byte
	// Listed is the Listing that Latest found, whatever becomes of the Header.
	Listed Listing
}

// A stored value is the state, then the encoded header and its length in one
// byte. So a commit changes only the end of a value.
func appendValue(b, state, header []byte) []byte {
	return append(append(append(b, state...), header...), byte(len(header)))
}

func splitValue(value []byte) (header, state []byte) {
	last := len(value) - 1
	if last < 0 || int(value[last]) > last {
		return nil, nil
	}
	at := last - int(value[last])
	return value[at:last], value[:at:at]
}

func readRecord(value []byte) Record {
	if len(value) == 0 {
		return Record{}
	}
	header, state := splitValue(value)
	return Record{Header: readHeader(header), State: state}
}

func readHeader(encoded []byte) (h Header) {
	h.read(encoded)
	return h
}

// read fills a header that is empty.
func (h *Header) read(encoded []byte) {
	r := codec.NewReader(encoded)
	h.Version, h.Rules, h.Host, h.Hops = r.Fixed64(), r.Uint(), cluster.NodeID(r.Uint()), r.Uint()
	h.Flags, h.Deadline, h.Touched = peerproto.Flags(r.Byte()), peerproto.ReadTime(&r), peerproto.ReadTime(&r)
	h.LastVerdict = r.Uint()
	if r.Len() > 0 {
		h.RulesDigest = uint32(r.Uint())
	}
	if r.Len() > 0 && h.Deadline != 0 {
		h.Term = r.Uint()
	}
	if r.Len() > 0 {
		h.ResetEpoch = r.Uint()
	}
	if r.Len() > 0 {
		h.Eras = r.Uint()
	}
	if r.Len() > 0 {
		h.Triggers = event.IDFilter(r.Fixed64())
	}
}

// Batch is the verdicts of one commit. A monitor's batches form a chain, newest first.
type Batch struct {
	Index    uint64
	Key      string
	Previous uint64
	Verdicts []byte
}

func readBatch(index uint64, value []byte) Batch {
	r := codec.NewReader(value)
	return Batch{Index: index, Key: r.View(), Previous: r.Uint(), Verdicts: r.Rest()}
}

func batchKey(buffer *[8]byte, index uint64) string {
	binary.BigEndian.PutUint64(buffer[:], index)
	return codec.View(buffer[:])
}
