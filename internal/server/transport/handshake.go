package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/sys/poll"
)

// Both ends begin with a preamble in the clear: the magic, the version, and
// whether they have a key. The handshake is the same in all releases that mix.
// TLS follows if they do, and in it the proof of a key. Then each sends a hello.
const (
	magic            = "rove-peer"
	probeName        = "/probe" // is dialled for a handshake that makes no link
	maxHelloBytes    = 1024
	handshakeTimeout = 3 * time.Second
)

const (
	errWrongKey = mismatchError("its cluster key differs from this node's (ROVE_CLUSTER_KEY)")
	errNotRove  = mismatchError("it does not speak rove's peer protocol")
)

// hello introduces one end of a connection.
type hello struct {
	incarnation uint64
	addr        string  // its advertised address
	dialled     string  // the address that it dialled, or "" if it accepted
	about       []byte  // see Config
	formats     formats // from the preamble
}

// Greeting is what a peer has said of itself, after proving that it has a cluster key.
type Greeting struct {
	Addr  string
	About []byte
}

// handshake makes a link of conn, or closes it. dialled is "" for a connection that was accepted.
func (t *Transport) handshake(conn net.Conn, dialled string) (l *link, err error) {
	defer context.AfterFunc(t.ctx, func() { _ = conn.Close() })()
	defer func() {
		if err != nil {
			_ = conn.Close()
		}
	}()
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	s := &poll.Socket{TCPConn: conn.(*net.TCPConn), Ceiling: t.config.Ceiling}
	raw, err := s.SyscallConn()
	if err != nil {
		return nil, err
	}
	if err := raw.Control(func(fd uintptr) { setAckTimeout(fd, t.config.ackTimeout) }); err != nil {
		return nil, err
	}
	keys := t.keys.Load()
	theirs, err := exchangePreambles(s, t.formats(), keys != nil)
	if err != nil {
		return nil, err
	}
	var stream net.Conn = s
	l = &link{t: t, outbound: dialled != ""}
	if keys != nil {
		if stream, l.key, err = keys.secure(s, l.outbound); err != nil {
			return nil, err
		}
	}
	ours := hello{incarnation: t.incarnation, addr: t.Addr(), dialled: dialled}
	if t.config.About != nil {
		ours.about = t.config.About()
	}
	if err := writeHello(stream, ours); err != nil {
		return nil, err
	}
	if l.remote, err = readHello(stream); err != nil {
		return nil, err
	}
	if l.outbound && l.remote.dialled != "" {
		// A dial to a free port of this machine can be given that very port as its own.
		return nil, errors.New("the connection met itself")
	}
	if t.config.Greeted != nil && l.remote.incarnation != t.incarnation {
		t.config.Greeted(Greeting{l.remote.addr, l.remote.about})
	}
	if dialled == probeName || l.remote.dialled == probeName {
		return nil, io.EOF
	}
	l.since, l.remote.formats = time.Now(), theirs
	l.conn, err = t.config.Poller.Adopt(stream)
	return l, err
}

// Probe shakes hands with any node at addr, for what Config.Greeted, Mismatch and Refuses learn from that.
func (t *Transport) Probe(ctx context.Context, addr string) {
	conn, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", addr)
	if err == nil {
		_, err = t.handshake(conn, probeName)
	}
	if isRefusal(err) {
		t.noteRefusal(addr, err)
	}
}

func exchangePreambles(conn io.ReadWriter, own formats, keyed bool) (theirs formats, _ error) {
	if _, err := conn.Write(codec.Bool(append([]byte(magic), own.version()), keyed)); err != nil {
		return theirs, err
	}
	got := make([]byte, len(magic)+2)
	if _, err := io.ReadFull(conn, got); err != nil {
		return theirs, err
	}
	r := codec.NewReader(got)
	if string(r.Take(len(magic))) != magic {
		return theirs, fmt.Errorf("%w: it began with %q", errNotRove, got)
	}
	theirs = formatsOf(r.Byte())
	switch theyAreKeyed, err := r.Bool(), own.check(theirs); {
	case err != nil:
		return theirs, err
	case keyed && !theyAreKeyed:
		return theirs, mismatchError("it has no cluster key, and this node has one (ROVE_CLUSTER_KEY)")
	case !keyed && theyAreKeyed:
		return theirs, mismatchError("it has a cluster key, and this node has none (ROVE_CLUSTER_KEY)")
	}
	return theirs, nil
}

func writeHello(w io.Writer, h hello) error {
	body := codec.Bytes(codec.Bytes(codec.Fixed64(nil, h.incarnation), h.addr), h.dialled)
	if len(body)+len(h.about) <= maxHelloBytes {
		body = append(body, h.about...)
	}
	_, err := w.Write(append(appendHeader(nil, len(body)), body...))
	return err
}

func readHello(stream io.Reader) (hello, error) {
	const errMalformed = mismatchError("its hello is malformed")
	var header [headerBytes]byte
	if _, err := io.ReadFull(stream, header[:]); err != nil {
		return hello{}, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxHelloBytes {
		return hello{}, errMalformed
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(stream, body); err != nil {
		return hello{}, err
	}
	r := codec.NewReader(body)
	h := hello{incarnation: r.Fixed64(), addr: r.Text(), dialled: r.Text(), about: r.Rest()}
	if r.Err() != nil || h.addr == "" {
		return hello{}, errMalformed
	}
	return h, nil
}
