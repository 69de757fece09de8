// Package peerproto defines the messages that nodes exchange about monitors and shards.
//
// A message is a Kind byte and its fields. A frame is a header and messages,
// each behind its length. Decoded messages alias the frame. Append, Copy,
// States, Assume and Drop are also the journal's records, so a change to them
// changes the disk format.
//
// A node refuses and counts an unknown kind, but ignores what follows the fields that it knows. So the fields
// that are called optional come last, and are left out when empty.
package peerproto

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// Channel is the first byte of a frame. It says which part of a node reads the rest.
type Channel = byte

// The channels.
const (
	Data    Channel = 1 + iota // the messages of this package
	Control                    // the control group
	Ask                        // questions between HTTP interfaces
)

// Kind is the first byte of a message.
type Kind = byte

// The kinds that go to a shard, and begin with a Route.
const (
	KindSummon Kind = 1 + iota
	KindCommit
	KindAppend
	KindAck
	KindCopy
	KindCopied
	KindProbe
	KindPosition
	KindFetch
	KindStates
	KindLookup
	KindFence
	KindRead
	KindAssume // journal only
	KindDrop   // journal only
	KindAskPieces
	KindSurvey
)

// The kinds that go to a host, to a reader, only to the journal, and to several shards.
const (
	KindCall Kind = 32 + iota
	KindGrant
	KindMoved
	KindDone
	KindFound
	KindFenced
	KindPage
	KindControlState
	KindClock
	KindRelay
	KindBundle // see replica.Bundle
	KindBundleAck
	KindHurry // has no fields: a home's patient commits are awaited after all
	KindPieces
	KindSurveyed
)

// Route names a shard, and the epoch in which the sender believes it to be.
type Route struct {
	Shard int
	Epoch uint64
}

// Append starts a message of this kind. Probe and Drop have no other fields.
func (t Route) Append(b []byte, kind Kind) []byte {
	return codec.Uint(codec.Uint(append(b, kind), t.Shard), t.Epoch)
}

// ReadRoute reads what follows the kind of a routed message.
func ReadRoute(r *codec.Reader) Route {
	return Route{Shard: r.Below(cluster.MaxShards), Epoch: r.Uint()}
}

// maxLength bounds the lengths and offsets in messages.
const maxLength = 1 << 30

func readNode(r *codec.Reader) cluster.NodeID { return cluster.NodeID(r.Below(maxLength)) }

func readLevel(r *codec.Reader) cluster.Level { return cluster.Level(r.Below(int(cluster.States) + 1)) }
