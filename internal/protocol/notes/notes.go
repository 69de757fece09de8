// Package notes finds out what the references in an event's After stand for. It asks each reference's writer, or else
// the stored notes, and it serves the writers that have a stream to this node. See journal/references-in-the-nodes.md.
//
// A host asks only once it has the event, so a reply covers all that can have come before it, and no clock is needed. The events
// that the reader surely follows become edges. Any other in the note makes it unsure, unless its edges already cover that one.
// After limits.AskBeforeCommit with no answer, the event is committed, and waits in its monitor with an open question.
// The host may die, so the home asks too, and only the home gives up. An answer has its event's digest, so it fits no other
// event with that identity. It is no event itself, so it never begins, revives or moves a monitor.
//
// Notes are stored in the monitors of a built-in entity with no rules, so they are copied, moved and expired like any key.
//
// Nothing here is durable but the stored notes. Whatever is lost is asked again, and no answer at all makes an event unsure.
package notes

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// Host is where answers and notes go to be committed.
type Host interface {
	// Told gives the answer for an event whose Ask has returned Pending, or that its home has asked about. Only a home is sure to get one.
	Told(about event.Subject, told *event.Told)
	Submit(request.Batch)
}

// Notes is one node's part. It is a state machine without I/O.
type Notes struct {
	env  *env.Env
	host Host

	inquiries  inquiries
	asking     asking
	hindrances hindrances
	cache      cache
	writers    writers
	desk       desk
}

// New returns a node's part. Only Tick and ViewChanged may be called before the node has a view.
func New(env *env.Env, host Host) *Notes {
	return &Notes{env: env, host: host, inquiries: inquiries{forHomes: map[event.Subject]*inquiry{}, spare: map[string]int{}}}
}

// Receive handles a claim, a question, a reply or an inquiry.
func (n *Notes) Receive(from cluster.NodeID, message []byte) error {
	r := codec.NewReader(message[1:])
	switch message[0] {
	case peerproto.KindClaim:
		var m peerproto.Claim
		if m.Read(&r); r.Err() == nil {
			n.heardClaim(from, &m)
		}
	case peerproto.KindQuestion:
		var m peerproto.Question
		if m.Read(&r); r.Err() == nil {
			n.heardQuestion(&m)
		}
	case peerproto.KindReply:
		var m peerproto.Reply
		if m.Read(&r); r.Err() == nil {
			n.heardReply(from, &m)
		}
	case peerproto.KindInquiry:
		var m peerproto.Inquiry
		r = codec.NewReader(slices.Clone(message[1:])) // the inquiry keeps its names
		if m.Read(&r); r.Err() == nil {
			n.inherit(&m)
		}
	}
	return r.Err()
}

// Tick repeats questions and claims, and gives up on old questions.
func (n *Notes) Tick() {
	n.cache.tick(n.env.Now, n.env.RetainIdle)
	n.noteHindrances()
	n.resumeInquiries()
	n.repeatQuestions()
	n.renewClaims()
	n.desk.tick(n.env.Now)
}
