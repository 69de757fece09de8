package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
)

// formatVersion is the first byte of every message and of the saved blob.
const formatVersion = 1

type kind uint8

const (
	kindPing     kind = iota // leader to node
	kindStatus               // node to leader, as an answer to a ping; or to anyone, in search of the leader
	kindRefer                // names the leader
	kindBlank                // founder to first founder: "I know of no cluster"
	kindForeign              // "you belong to another cluster"
	kindFetch                // asks for what follows the header's index
	kindChanges              // committed changes of the state
	kindRaft                 // voter to voter
	kindAbdicate             // leader to voters
	kindCompare              // asks for a node's log
	kindDisk                 // answers kindCompare
	kindBeat                 // node to its neighbour in the ring
	kindSuspect              // node to leader
	kindReports              // node to leader
	kindRequest              // node to leader
	kindAnswer               // answers kindRequest
	kinds
)

var handlers = [kinds]func(*Control, *message) error{
	kindPing: (*Control).onPing, kindStatus: (*Control).onStatus, kindRefer: (*Control).onRefer,
	kindBlank: (*Control).onBlank, kindForeign: headerOnly,
	kindFetch: (*Control).onFetch, kindChanges: (*Control).onChanges,
	kindRaft: (*Control).onRaft, kindAbdicate: (*Control).onAbdicate,
	kindCompare: (*Control).onCompare, kindDisk: (*Control).onDisk,
	kindBeat: (*Control).onBeat, kindSuspect: (*Control).onSuspect, kindReports: (*Control).onReports,
	kindRequest: (*Control).onRequest, kindAnswer: (*Control).onAnswer,
}

func headerOnly(*Control, *message) error { return nil }

// message is a received header, and a reader of the body. Since every header
// has the sender's index and time, any message can show a node that it is behind.
type message struct {
	kind    kind
	cluster uint64
	index   uint64
	time    time.Duration
	from    string
	body    codec.Reader
}

func openMessage(msg []byte) (message, error) {
	r, err := unseal(msg)
	if err != nil {
		return message{}, fmt.Errorf("control message: %w", err)
	}
	m := message{kind: kind(r.Below(int(kinds))), cluster: r.Fixed64(), index: r.Uint(), time: time.Duration(r.Uint()), from: r.Text()}
	m.body = r
	return m, r.Err()
}

// begin starts a message in the shared buffer. Append the body, then send it.
func (c *Control) begin(k kind) []byte {
	b := codec.Fixed64(append(c.out[:0], formatVersion, byte(k)), c.cluster)
	return codec.Bytes(codec.Uint(codec.Uint(b, c.state.Index), c.Now(c.now)), c.cfg.Addr)
}

func (c *Control) send(msg []byte, addrs ...string) {
	const keptBuffer = 16 << 10
	if msg = seal(msg); cap(msg) <= keptBuffer {
		c.out = msg
	}
	for _, addr := range addrs {
		if addr != c.cfg.Addr && addr != "" {
			c.env.Send(addr, msg)
		}
	}
}

const checksumSize = 4

func seal(b []byte) []byte { return codec.Fixed32(b, uint32(xxhash.Sum64(b))) }

// unseal checks the version and the checksum, and returns a reader of what lies between.
func unseal(b []byte) (codec.Reader, error) {
	end := len(b) - checksumSize
	switch {
	case end < 1:
		return codec.Reader{}, codec.ErrMalformed
	case b[0] != formatVersion:
		return codec.Reader{}, fmt.Errorf("format version %d, but this program reads version %d", b[0], formatVersion)
	case binary.LittleEndian.Uint32(b[end:]) != uint32(xxhash.Sum64(b[:end])):
		return codec.Reader{}, errors.New("damaged: the checksum does not match")
	}
	return codec.NewReader(b[1:end]), nil
}
