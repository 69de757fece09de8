package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"sort"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

// A monitor's pieces are entries in the table of monitors, each with its hash for a version and its bytes
// for a state. So they are logged, copied and repaired like monitors, and the witness has their headers.
// They are written in order and deleted only together, so their numbers have no gaps.
const (
	// FirstPiece begins the key of every piece. All monitors sort before it, since no entity's name is that long.
	FirstPiece = "\xff\xff\xff\xff"
	// maxScanBytes bounds the keys and states that one step of a repair reads, and so its question.
	maxScanBytes = 1 << 20
	// pieceTouched and pieceFlags make a sweep of the monitors leave a piece alone.
	pieceTouched = 200 * 365 * 24 * time.Hour
	pieceFlags   = peerproto.Ended | peerproto.Marked
)

// PieceKeys makes the keys of one monitor's pieces. Their size does not follow that of its name.
type PieceKeys [len(FirstPiece) + 16 + 4]byte

// PiecesOf returns them for the monitor with this name.
func PiecesOf(name string) (k PieceKeys) {
	sum := sha256.Sum256(codec.Unview(name))
	copy(k[copy(k[:], FirstPiece):len(k)-4], sum[:])
	return k
}

// SplitPieceKey undoes Key. The first result equals what PiecesOf gives for the piece's monitor.
func SplitPieceKey(key string) (k PieceKeys, number int) {
	at := copy(k[:len(k)-4], key)
	return k, int(binary.BigEndian.Uint32(codec.Unview(key[at:])))
}

// Key returns a piece's key, which is valid until the next call.
func (k *PieceKeys) Key(number int) string {
	binary.BigEndian.PutUint32(k[len(k)-4:], uint32(number))
	return codec.View(k[:])
}

// Entry returns the entry that writes a piece, under the terms of Key.
func (k *PieceKeys) Entry(p peerproto.Piece, hash uint64) Entry {
	header := Header{Version: hash, Flags: pieceFlags, Touched: pieceTouched}
	return Entry{Op: Write, Key: k.Key(p.Number), Header: header.Append(nil), Data: p.Bytes}
}

// CountPieces returns how many pieces a monitor has. Its state may name fewer, after a commit that was cut short or a lost state.
func (r *Replica) CountPieces(name string) int {
	keys, limit := PiecesOf(name), 0
	absent := func(number int) bool { return r.Latest(keys.Key(number)).Version == 0 }
	for !absent(limit) {
		limit = 2*limit + 1
	}
	return sort.Search(limit, absent)
}

func (r *Replica) deletePieces(name string, count int) {
	if count == 0 {
		return
	}
	keys := PiecesOf(name)
	for number := range count {
		r.disk.Delete(r.monitors, keys.Key(number))
	}
}
