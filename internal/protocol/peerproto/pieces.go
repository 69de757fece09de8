package peerproto

import "rove.example/rove/internal/base/codec"

// maxPieces is far above the number of pieces that a monitor makes.
const maxPieces = 1 << 22

// Piece is bytes that a large monitor keeps apart from its state. They never change.
type Piece struct {
	Number int
	Bytes  []byte
}

func piecesBytes(pieces []Piece) (n int) {
	for _, p := range pieces {
		n += len(p.Bytes)
	}
	return n
}

func appendPieces(b []byte, pieces []Piece) []byte {
	b = codec.Uint(b, len(pieces))
	for _, p := range pieces {
		b = codec.Bytes(codec.Uint(b, p.Number), p.Bytes)
	}
	return b
}

func readPieces(r *codec.Reader) (pieces []Piece) {
	for range r.Count() {
		pieces = append(pieces, Piece{r.Below(maxPieces), r.Bytes()})
	}
	return pieces
}

// AskPieces asks the home for pieces that a version of a monitor names. It also holds the host's lease.
// The answer is Pieces, or a Grant if the home lacks one.
type AskPieces struct {
	Key     string
	Version uint64
	Wanted  []WantedPiece
}

// WantedPiece names a piece.
type WantedPiece struct {
	Number int
	Hash   uint64
}

// Append encodes the message.
func (m *AskPieces) Append(b []byte, to Route) []byte {
	b = codec.Uint(codec.Fixed64(codec.Bytes(to.Append(b, KindAskPieces), m.Key), m.Version), len(m.Wanted))
	for _, w := range m.Wanted {
		b = codec.Fixed64(codec.Uint(b, w.Number), w.Hash)
	}
	return b
}

// Read decodes the fields.
func (m *AskPieces) Read(r *codec.Reader) {
	m.Key, m.Version = r.View(), r.Fixed64()
	for range r.Count() {
		m.Wanted = append(m.Wanted, WantedPiece{r.Below(maxPieces), r.Fixed64()})
	}
}

// Pieces answers AskPieces, in the order of the question.
type Pieces struct {
	Key    string
	Pieces []Piece
}

// Bytes is about the size of the message.
func (m *Pieces) Bytes() int { return piecesBytes(m.Pieces) }

// Append encodes the message.
func (m *Pieces) Append(b []byte) []byte {
	return appendPieces(codec.Bytes(append(b, KindPieces), m.Key), m.Pieces)
}

// Read decodes the fields.
func (m *Pieces) Read(r *codec.Reader) { m.Key, m.Pieces = r.View(), readPieces(r) }
