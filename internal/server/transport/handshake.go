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
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/sys/poll"
)

// Both ends begin with a preamble in the clear: the magic, the version, and
// whether they have a key. The version is a program's newest format, and the handshake is the same in all that mix.
// TLS follows if they do, and in it the proof of a key. Then each sends a hello.
const (
	magic            = "rove-peer"
	version          = cluster.Format
	maxHelloBytes    = 1024
	handshakeTimeout = 3 * time.Second
)

// mismatchError says that the other end is there, but is not a peer that this node can talk to.
type mismatchError string

func (e mismatchError) Error() string { return string(e) }

const (
	errWrongKey = mismatchError("its cluster key differs from this node's (ROVE_CLUSTER_KEY)")
	errNotRove  = mismatchError("it does not speak rove's peer protocol")
)

// hello introduces one end of a connection.
type hello struct {
	incarnation uint64
	addr        string // its advertised address
	dialled     string // the address that it dialled, or "" if it accepted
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
	if err := exchangePreambles(s, keys != nil); err != nil {
		return nil, err
	}
	var stream net.Conn = s
	l = &link{t: t, outbound: dialled != ""}
	if keys != nil {
		if stream, l.key, err = keys.secure(s, l.outbound); err != nil {
			return nil, err
		}
	}
	if err := writeHello(stream, hello{t.incarnation, t.Addr(), dialled}); err != nil {
		return nil, err
	}
	if l.remote, err = readHello(stream); err != nil {
		return nil, err
	}
	if l.outbound && l.remote.dialled != "" {
		// A dial to a free port of this machine can be given that very port as its own.
		return nil, errors.New("the connection met itself")
	}
	l.since = time.Now()
	l.conn, err = t.config.Poller.Adopt(stream)
	return l, err
}

// Probe reports whether a node answers at addr, and if this one can't work with it, why.
func (t *Transport) Probe(ctx context.Context, addr string) (answered bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return false, nil //nolint:nilerr // nobody is there
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err = exchangePreambles(conn, t.keys.Load() != nil)
	if errors.As(err, new(mismatchError)) && !errors.Is(err, errNotRove) {
		return true, err
	}
	return err == nil && conn.LocalAddr().String() != conn.RemoteAddr().String(), nil
}

func exchangePreambles(conn io.ReadWriter, keyed bool) error {
	ours := codec.Bool(append([]byte(magic), version), keyed)
	if _, err := conn.Write(ours); err != nil {
		return err
	}
	theirs := make([]byte, len(ours))
	if _, err := io.ReadFull(conn, theirs); err != nil {
		return err
	}
	r := codec.NewReader(theirs)
	if string(r.Take(len(magic))) != magic {
		return fmt.Errorf("%w: it began with %q", errNotRove, theirs)
	}
	if v := r.Byte(); !cluster.Mixes(uint64(v)) {
		return mismatchError(fmt.Sprintf("it speaks version %d of the peer protocol, and this node version %d: stop every node, and start them all with one release", v, version))
	}
	switch theyAreKeyed := r.Bool(); {
	case keyed && !theyAreKeyed:
		return mismatchError("it has no cluster key, and this node has one (ROVE_CLUSTER_KEY)")
	case !keyed && theyAreKeyed:
		return mismatchError("it has a cluster key, and this node has none (ROVE_CLUSTER_KEY)")
	}
	return nil
}

func writeHello(w io.Writer, h hello) error {
	body := codec.Bytes(codec.Bytes(codec.Fixed64(nil, h.incarnation), h.addr), h.dialled)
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
	h := hello{incarnation: r.Fixed64(), addr: r.Text(), dialled: r.Text()}
	if r.Err() != nil || h.addr == "" {
		return hello{}, errMalformed
	}
	return h, nil
}
