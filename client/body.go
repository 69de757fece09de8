package client

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
)

const (
	// HeaderName is the HTTP header that carries a token, in requests and in responses.
	HeaderName = "Rove-Context"
	// noteHeader says which of the token's references stands for this very body. It has a checksum, since the token may be sealed.
	noteHeader = "Rove-Note"
	// libraryHeader is "keeps" in a client library's request, whose response need not repeat its token, and "whole" in that response.
	libraryHeader = "Rove-Stream"
	// messagesHeader has the reference of a gRPC upload, whose messages have their own tokens.
	messagesHeader = "Rove-Stream-Id"
)

func checksum(reference ID) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(reference.Source)))
}

// nameCall says in which call a body is written, if in any. A nil client, which has no calls, passes a copied name on.
func (c *Client) nameCall(header http.Header, k *call) {
	if k != nil {
		header.Set(noteHeader, checksum(k.reference()))
	} else if c != nil {
		delete(header, noteHeader)
	}
}

// countedBody tells a flow how much of a body it has read. Only one that has read as much as was written surely follows the writer's note.
type countedBody struct {
	io.ReadCloser
	client  *Client
	flow    *flow
	reading *reading
	counts  bool  // the reading has just the body's own reference
	length  int64 // as stated, or -1
	atEnd   bool
}

// countBody returns nil unless the header, with its token, left before the body was written.
func (c *Client) countBody(f *flow, header http.Header, t Token, body io.ReadCloser, length int64) *countedBody {
	note, references := header.Get(noteHeader), t.references()
	if note == "" || len(references) == 0 || body == nil || body == http.NoBody {
		return nil
	}
	own := slices.IndexFunc(references, func(id ID) bool { return checksum(id) == note })
	if own >= 0 { // or else a note has it
		references = references[own : own+1]
	}
	b := &countedBody{ReadCloser: body, client: c, flow: f, reading: &reading{unread: references}, counts: own >= 0, length: length}
	if f != nil {
		f.hold(heldReading{b.reading, true})
	}
	return b
}

// Read gives the last bytes and the end apart. A buffer that reads ahead of its program then sees the end only once those are taken.
func (b *countedBody) Read(p []byte) (n int, err error) {
	if err = io.EOF; !b.atEnd {
		n, err = b.ReadCloser.Read(p)
	}
	count := b.reading.count.Add(uint64(n))
	if b.atEnd = err == io.EOF; b.counts && (b.atEnd || int64(count) == b.length) {
		b.reading.whole.Store(true)
	}
	switch {
	case b.atEnd && n > 0:
		return n, nil
	case b.atEnd && b.counts:
		b.end(b.reading.counted(count))
	case b.atEnd:
		b.end(b.reading.unread)
	}
	return n, err
}

func (b *countedBody) Close() error {
	b.end(b.reading.unread)
	return b.ReadCloser.Close()
}

func (b *countedBody) end(references []ID) {
	if b.reading.final.Load() != nil {
		return
	}
	if b.reading.end(references); b.flow == nil {
		b.client.absorb(nil, refer(references...), nil)
	} else {
		b.flow.settle()
	}
}

// countedSource counts the bytes that a copy takes for a call's body.
type countedSource struct {
	io.Reader
	call *call
	// endTells says that the other side sees the end only after this reader's.
	endTells bool
}

func (s *countedSource) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if n > 0 || s.endTells && errors.Is(err, io.EOF) {
		s.call.wrote(n)
	}
	return n, err
}
