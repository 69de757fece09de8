// Package ring is the file in which a process's events outlive it. docs/reference/ring.md has the format.
//
// A [Writer] appends records, and a [Cursor] reads them, trusting nothing in the file.
//
// # A writer with a drainer of its own
//
// Go's library is such a writer, and sets the flag 2 in its header. Before it renames its file, it takes a write lock with F_OFD_SETLK,
// whose end shows its death if the socket is missing. It gets no hello on a local line. If it has no address, it may ask there
// for a stream, which the other end passes on to a node. Otherwise it may lend its ring:
//
//   - The empty frame Borrow offers to drain the ring.
//   - Lend answers with the SHA-256 of "rove cluster " and the secret in the writer's own greeting.
//   - A drainer whose node has another secret ends the line, and offers no more. Any other goes on from the stored progress,
//     asks for prompt answers to deciding events, and stores each new progress at once. The loan ends with the line.
package ring

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
)

// HeaderBytes is the size of a file's header.
const HeaderBytes = 4096

const (
	magic = "rovring1"

	saltAt, flagsAt, asleepAt, inMemoryAt = 8, 12, 16, 17
	drainedAt, pumpedAt                   = 64, 192
	identityAt, unreportedAt              = 320, 2048

	flagWantsAcks, flagOwnDrainer = 1, 2

	// A header's options are held to these.
	maxBuffer, maxWindow = 1 << 40, 1 << 20
)

// ErrNoRing means that a file is of another kind, or of a later version.
var ErrNoRing = errors.New("it does not begin as a ring of version 1 does")

// Identity is the part of a header that never changes.
type Identity struct {
	Salt                   uint32
	WantsAcks, OwnDrainer  bool
	Process, Address, Boot string
	Proof                  []byte
	Buffer, Window         int
	GiveUp                 time.Duration
}

// Header is what a file says of itself at one moment.
type Header struct {
	Identity
	// Progress is the furthest that any drainer has stored.
	Progress Progress
	// Drained says that some drainer has had a node, and may have sent any record.
	Drained bool
	// InMemory says that some records are not in the file.
	InMemory bool
	// Unreported has the entities with dropped keys that are in no record. The empty name stands for any.
	Unreported []string
}

// Prove returns what shows that a process has a bearer token. It is empty for no token.
func Prove(token, process string) []byte {
	if token == "" {
		return nil
	}
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("rove ring " + process))
	return mac.Sum(nil)
}

// Proves reports whether the ring's writer had a token.
func (id *Identity) Proves(token string) bool { return hmac.Equal(id.Proof, Prove(token, id.Process)) }

// header returns that of a new file.
func (id *Identity) header() ([]byte, error) {
	b := make([]byte, HeaderBytes)
	copy(b, magic)
	binary.LittleEndian.PutUint32(b[saltAt:], id.Salt)
	if id.WantsAcks {
		b[flagsAt] |= flagWantsAcks
	}
	if id.OwnDrainer {
		b[flagsAt] |= flagOwnDrainer
	}
	texts := codec.Bytes(codec.Bytes(codec.Bytes(codec.Bytes(nil, id.Process), id.Address), id.Boot), id.Proof)
	texts = codec.Uint(codec.Uint(codec.Uint(texts, id.Buffer), id.GiveUp.Milliseconds()), id.Window)
	if copy(b[identityAt:unreportedAt], texts) < len(texts) {
		return nil, fmt.Errorf("the address %.40q is too long for a ring's header", id.Address)
	}
	return b, nil
}

// ParseHeader reads the start of a file. The result does not alias it.
func ParseHeader(b []byte) (Header, error) {
	if len(b) < HeaderBytes || !bytes.HasPrefix(b, []byte(magic)) {
		return Header{}, ErrNoRing
	}
	h := Header{InMemory: b[inMemoryAt] != 0, Unreported: readUnreported(b[unreportedAt:HeaderBytes])}
	h.Salt = binary.LittleEndian.Uint32(b[saltAt:])
	h.WantsAcks, h.OwnDrainer = b[flagsAt]&flagWantsAcks != 0, b[flagsAt]&flagOwnDrainer != 0
	r := codec.NewReader(b[identityAt:unreportedAt])
	h.Process, h.Address, h.Boot, h.Proof = r.Text(), r.Text(), r.Text(), bytes.Clone(r.Bytes())
	h.Buffer = int(min(r.Uint(), maxBuffer, math.MaxInt))
	h.GiveUp = time.Duration(min(r.Uint(), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
	h.Window = int(min(max(r.Uint(), 1), maxWindow))
	if err := errors.Join(r.Err(), clientproto.CheckWriter(h.Process)); err != nil {
		return Header{}, fmt.Errorf("its header is damaged: %w", err)
	}
	for _, at := range [...]int{drainedAt, pumpedAt} {
		if p, ok := ParseProgress(b[at : at+ProgressBytes]); ok && (!h.Drained || p.after(&h.Progress)) {
			h.Progress, h.Drained = p, true
		}
	}
	return h, nil
}

// appendUnreported encodes a list of entities, or the one that stands for any if they don't fit.
func appendUnreported(b []byte, entities []string) []byte {
	list := codec.Uint(b, len(entities))
	for _, entity := range entities {
		list = codec.Bytes(list, entity)
	}
	if len(list)-len(b) > HeaderBytes-unreportedAt {
		return appendUnreported(b, []string{""})
	}
	return list
}

// readUnreported takes a list that a kill has torn for one of any entity.
func readUnreported(b []byte) (entities []string) {
	r := codec.NewReader(b)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		entities = append(entities, r.Text())
	}
	if r.Err() != nil {
		return []string{""}
	}
	return entities
}
