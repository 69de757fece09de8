package control

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

type kind uint8

const (
	kindPing     kind = iota // leader to node
	kindStatus               // node to leader, as an answer to a ping; or to anyone, in search of the leader
	kindRefer                // names the leader
	kindBlank                // founder to first founder: "I know of no cluster"
	kindForeign              // "you belong to another cluster or history"
	kindFetch                // asks for what follows the header's index
	kindChanges              // committed changes of the state
	kindRaft                 // voter to voter
	kindAbdicate             // leader to voters
	kindCompare              // asks for a node's log
	kindDisk                 // answers kindCompare
	kindBeat                 // observer to node, and back
	kindReports              // node to leader
	kindRequest              // node to leader
	kindAnswer               // answers kindRequest
	kindClock                // asks for a node's time, or answers that
	kindErrand               // another message, through a third node
	kindTexts                // asks for texts of the rules, or answers that
	kindTwin                 // "we have both gone on, so mark your keys"
	kinds
)

var handlers = [kinds]handler{
	kindPing: withBody((*Control).onPing), kindStatus: withBody((*Control).onStatus), kindRefer: withBody((*Control).onRefer),
	kindBlank: withBody((*Control).onBlank), kindForeign: func(*Control, *message) error { return nil },
	kindFetch: (*Control).onFetch, kindChanges: withBody((*Control).onChanges),
	kindRaft: withBody((*Control).onRaft), kindAbdicate: withBody((*Control).onAbdicate),
	kindCompare: withBody((*Control).onCompare), kindDisk: withBody((*Control).onDisk),
	kindBeat: withBody((*Control).onBeat), kindReports: withBody((*Control).onReports),
	kindRequest: withBody((*Control).onRequest), kindAnswer: withBody((*Control).onAnswer),
	kindClock: withBody((*Control).onClock), kindTexts: withBody((*Control).onTexts), kindTwin: (*Control).noteFork,
}

// An errand's handler calls the others.
func init() { handlers[kindErrand] = withBody((*Control).onErrand) }

type handler func(*Control, *message) error

func withBody[Body any](handle func(*Control, *message, Body) error) handler {
	return func(c *Control, m *message) error {
		body, err := protostruct.Read[Body](m.Body)
		if err != nil {
			return err
		}
		return handle(c, m, body)
	}
}

// message has the sender's index and time, so any message can show a node that it is behind.
type message struct {
	Kind    kind          `proto:"1"`
	Cluster uint64        `proto:"2"`
	Index   uint64        `proto:"3"`
	Time    time.Duration `proto:"4"`
	From    string        `proto:"5"`
	Body    []byte        `proto:"6"`
	Line    line          `proto:"7"`
	// Indexes and times compare only if the views have not forked.
	Branch cluster.Branch `proto:"14"`
	// Led means that the sender hears a leader, and Ruled that its cluster has had rules, and so may have data.
	Led   bool `proto:"8"`
	Ruled bool `proto:"9"`
	// Standing says what Time is worth.
	Standing standing `proto:"11"`
	Stranded bool     `proto:"12"` // see Control.stranded
	Term     uint64   `proto:"13"` // see clock.term
	Seeds    uint64   `proto:"40"` // see cluster.Settings
	// SteadySince is that of cluster.Clock, and 0 from an earlier release.
	SteadySince time.Duration `proto:"200"`
	Saved       *SavedClock   `proto:"210"`

	Ancestor    uint64 `proto:"600"` // see cluster.Settings
	Predecessor uint64 `proto:"601"`
	Unconfirmed bool   `proto:"602"` // the cluster awaits the confirmation of its rules
	// ToFormer means that the receiver is one of the sender's seeds, but no longer a member. Its machine may have another use now.
	ToFormer bool `proto:"750"`
}

// line names a state's last restore. Only nodes of format 5 read it, and take nothing but a whole state from another.
type line struct {
	Restore  uint64 `proto:"1"`
	Apart    bool   `proto:"2"` // the disk is from a backup, and its restore is yet to be declared
	Declared uint64 `proto:"3"`
}

func (c *Control) line() line {
	if c.state.Format >= cluster.SixthFormat {
		return line{}
	}
	return lineOf(c.state)
}

func lineOf(s *state.State) line {
	h := s.RestoredHistory()
	return line{Restore: h.ID, Declared: h.Declared}
}

func openMessage(msg []byte) (message, error) {
	format, content, err := unseal(msg)
	if err != nil {
		return message{}, fmt.Errorf("control message: %w", err)
	}
	m, err := protostruct.Read[message](content)
	if format < cluster.OldestFormat && m.Index > 0 { // a node of the release before sends in its own oldest format until it has a view
		return message{}, errOlderFormat
	}
	if err == nil && m.Kind >= kinds {
		err = fmt.Errorf("control message of unknown kind %d", m.Kind)
	}
	return m, err
}

// newMessage takes the body that the kind's handler does, or nil.
func (c *Control) newMessage(k kind, body any) message {
	m := message{Kind: k, Cluster: c.cluster, Index: c.state.Index, Time: c.agreedTime(c.now), Standing: c.standing(), Stranded: c.stranded(), From: c.cfg.Addr}
	m.Line, m.Led, m.Ruled, m.Term = c.line(), c.led(), len(c.state.Rules) > 0, c.clock.term
	m.Branch, m.SteadySince, m.Ancestor = c.state.Branch(), c.clock.steadySince, c.state.Ancestor
	m.Unconfirmed, m.Saved = c.state.AwaitsConfirmation(), c.savedClock()
	switch {
	case k == kindRefer, k == kindForeign, k == kindTwin: // no others need pass between twins
		m.Seeds, m.Predecessor = c.state.Seeds, c.state.Predecessor
	case k == kindPing, k == kindCompare, k == kindStatus && !m.Led: // these may find a member with an empty disk
		m.Seeds = c.state.Seeds
	}
	if c.marked() || c.cluster == 0 {
		m.Seeds = c.seedsDigest()
	}
	if body != nil {
		m.Body = protostruct.Append(nil, body)
	}
	return m
}

func (c *Control) send(k kind, body any, addrs ...string) {
	c.sendMessage(c.newMessage(k, body), addrs)
}

func (c *Control) sendMessage(m message, addrs []string) {
	if c.disk.synced < c.disk.silentUntil {
		return
	}
	if addrs = c.bulk.admit(m.Body, addrs, c.now); len(addrs) == 0 {
		return
	}
	msg := seal(c.format(), &m)
	for _, addr := range addrs {
		if addr != c.cfg.Addr && addr != "" {
			c.env.Send(addr, msg)
			if m.Kind != kindErrand {
				c.sendByCourier(addr, msg)
			}
		}
	}
}

const checksumSize = 4

// seal encodes a message or the saved state, between the format's number and a checksum.
func seal(format byte, content any) []byte {
	b := protostruct.Append(append(make([]byte, 0, 128), format), content)
	return codec.Fixed32(b, uint32(xxhash.Sum64(b)))
}

func unseal(b []byte) (format byte, content []byte, err error) {
	end := len(b) - checksumSize
	switch {
	case end < 1:
		return 0, nil, codec.ErrMalformed
	case binary.LittleEndian.Uint32(b[end:]) != uint32(xxhash.Sum64(b[:end])):
		return 0, nil, errors.New("damaged: the checksum does not match")
	case b[0] > cluster.Format:
		return 0, nil, newerFormatError(b[0])
	}
	return b[0], b[1:end], nil
}
