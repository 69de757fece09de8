package client

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/halfclose"
)

const (
	// maxMessageBytes bounds how much of a message is unpacked and searched for tokens.
	maxMessageBytes = 64 << 20
	// searchBytes bounds the buffer of that search.
	searchBytes = 32 << 10
)

// unpackerFor returns nil for an encoding that the middleware can't read.
func unpackerFor(encoding string) halfclose.Unpacker {
	if encoding == "gzip" {
		return func(from io.Reader) (io.Reader, error) { return gzip.NewReader(from) }
	}
	return halfclose.FindUnpacker(encoding)
}

// tokenSearch finds the tokens of a gRPC message as its bytes pass. It keeps no others, since the handler may be discarding a message that is too large.
type tokenSearch struct {
	pipe *io.PipeWriter
	done chan struct{}

	texts []string
	err   error
}

// newTokenSearch begins a search that lasts until end is called or ctx ends. unpack is nil for a plain message.
func newTokenSearch(ctx context.Context, size int64, unpack halfclose.Unpacker) *tokenSearch {
	from, to := io.Pipe()
	s := &tokenSearch{pipe: to, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		defer from.Close()
		defer context.AfterFunc(ctx, func() { from.Close() })()
		var message io.Reader = from
		if unpack != nil {
			if message, s.err = unpack(from); s.err != nil {
				return
			}
			if closer, ok := message.(io.Closer); ok {
				defer closer.Close()
				defer from.Close() // first, since a decoder may wait for a read of its own
			}
			size = searchBytes
		}
		limited := &io.LimitedReader{R: message, N: maxMessageBytes + 1}
		if s.texts, s.err = tokenFields(bufio.NewReaderSize(limited, int(min(size, searchBytes)))); limited.N == 0 {
			s.err = errUnreadableMessage
		}
	}()
	return s
}

// write fails only once the search has, which end reports.
func (s *tokenSearch) write(data []byte) {
	if len(data) > 0 {
		_, _ = s.pipe.Write(data)
	}
}

func (s *tokenSearch) end() ([]string, error) {
	s.pipe.Close()
	<-s.done
	return s.texts, s.err
}

// Protobuf's wire types. A group's start and end have no value.
const (
	wireVarint = iota
	wireFixed64
	wireBytes
	wireGroupStart
	wireGroupEnd
	wireFixed32
)

// tokenFields returns the tokens in a protobuf message. It walks the fields itself, since this module has no dependencies.
func tokenFields(message *bufio.Reader) (texts []string, _ error) {
	for room := uint64(causal.MaxText); ; {
		tag, err := binary.ReadUvarint(message)
		if errors.Is(err, io.EOF) {
			return texts, nil
		} else if err != nil {
			return nil, err
		}
		size, err := valueSize(message, tag)
		switch isToken := tag == causal.MessageField<<3|wireBytes; {
		case err != nil || size > maxMessageBytes || isToken && size >= room:
			err = errUnreadableMessage
		case isToken:
			var text strings.Builder
			_, err = io.CopyN(&text, message, int64(size))
			texts, room = append(texts, text.String()), room-size-1
		default:
			_, err = message.Discard(int(size))
		}
		if err != nil {
			return nil, err
		}
	}
}

// valueSize reads what follows a field's tag, up to the bytes that it counts.
func valueSize(message io.ByteReader, tag uint64) (uint64, error) {
	switch tag & 7 {
	case wireVarint:
		_, err := binary.ReadUvarint(message)
		return 0, err
	case wireFixed64:
		return 8, nil
	case wireBytes:
		return binary.ReadUvarint(message)
	case wireFixed32:
		return 4, nil
	case wireGroupStart, wireGroupEnd:
		return 0, nil
	}
	return 0, errUnreadableMessage
}
