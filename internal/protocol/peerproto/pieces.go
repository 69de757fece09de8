package peerproto

import "rove.example/rove/internal/base/codec"

// maxPieces bounds the numbers of a monitor's pieces.
const maxPieces = 1<<31 - 1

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

// RowKey is a monitor.RowKey.
type RowKey = [16]byte

// Row is a monitor.Row. In an answer, it is empty if there is none.
type Row struct {
	Key   RowKey
	Bytes []byte
}

func rowsBytes(rows []Row) (n int) {
	for _, row := range rows {
		n += len(row.Key) + len(row.Bytes)
	}
	return n
}

func appendRowKey(b []byte, key RowKey) []byte { return append(b, key[:]...) }

func readRowKey(r *codec.Reader) (key RowKey) {
	copy(key[:], r.Take(len(key)))
	return key
}

func appendRow(b []byte, row Row) []byte { return codec.Bytes(appendRowKey(b, row.Key), row.Bytes) }

func readRow(r *codec.Reader) Row { return Row{readRowKey(r), r.Bytes()} }

// AskPieces asks the home for pieces that a version of a monitor names, or for its rows. It also holds the host's lease.
// The answer is Pieces, or a Grant if the home lacks one.
type AskPieces struct {
	Key     string
	Version uint64
	Wanted  []WantedPiece
	Rows    []RowKey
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
	return codec.AppendList(b, m.Rows, appendRowKey)
}

// Read decodes the fields.
func (m *AskPieces) Read(r *codec.Reader) {
	m.Key, m.Version = r.View(), r.Fixed64()
	for range r.Count() {
		m.Wanted = append(m.Wanted, WantedPiece{r.Below(maxPieces), r.Fixed64()})
	}
	m.Rows = codec.ReadList(r, readRowKey)
}

// Pieces answers AskPieces, in the order of the question.
type Pieces struct {
	Key     string
	Pieces  []Piece
	Version uint64 // of the monitor whose Rows these are
	Rows    []Row
}

// Bytes is about the size of the message.
func (m *Pieces) Bytes() int { return piecesBytes(m.Pieces) + rowsBytes(m.Rows) }

// Append encodes the message.
func (m *Pieces) Append(b []byte) []byte {
	b = appendPieces(codec.Bytes(append(b, KindPieces), m.Key), m.Pieces)
	return codec.AppendList(codec.Fixed64(b, m.Version), m.Rows, appendRow)
}

// Read decodes the fields.
func (m *Pieces) Read(r *codec.Reader) {
	m.Key, m.Pieces, m.Version, m.Rows = r.View(), readPieces(r), r.Fixed64(), codec.ReadList(r, readRow)
}
