// Package event defines an event and reads and writes it as JSON.
package event

import (
	"strings"
	"time"

	"rove.example/rove/internal/base/limits"
)

// Size limits on input.
const (
	MaxBytes     = limits.EventBytes // one event, as a JSON line or in a stream frame
	MaxBodyBytes = limits.BodyBytes  // one HTTP body or stream frame
)

// MaxAge stands for any greater age.
const MaxAge = 10 * 365 * 24 * time.Hour

// ProcessEntity is built in. Its keys are the names of processes, and get a verdict only if one has vanished.
const ProcessEntity = "rove.process"

// Vanished returns the notice that gives a process its "*" verdict. Its source holds the service and the time, for the message.
func Vanished(process string, lastHeard time.Time) Event {
	service := "with no name"
	if dot := strings.LastIndexByte(process, '.'); dot > 0 {
		service = process[:dot]
	}
	source := service + ", last heard at " + lastHeard.UTC().Format(time.RFC3339)
	return Event{Entity: ProcessEntity, Key: process, ID: ID{Source: source, Seq: 1}, Dropped: true}
}

// JoinType is the type of silent events, which only take a place in the order.
const JoinType = "rove.join"

// ForgottenType is the type of the silent events that stand in for those with their IDs, which were acknowledged
// so long ago that the key may have been forgotten. They change nothing in a monitor that has the real ones.
const ForgottenType = "rove.forgotten"

// IsSilent reports whether `*` in a rule passes over a type.
func IsSilent(eventType string) bool { return eventType == JoinType || eventType == ForgottenType }

// ID names an event within one key.
type ID struct {
	Source string `json:"source"`
	Seq    uint64 `json:"seq"`
}

// Event is one thing that happened to one key.
//
// Its strings and slices may alias the buffer that it was decoded from. Code
// that keeps any of them past the event's acknowledgement must copy it.
type Event struct {
	Entity, Key, Type string
	ID
	// After lists direct predecessors, sorted by source, one entry for each.
	// It may also have Lost and references, which name no event.
	After []ID
	// Attrs is a valid JSON object, or empty.
	Attrs []byte
	// Time is the sender's JSON value for "time", or empty. It is for display only, unless the event is Replayed.
	Time []byte
	// Replayed says that the event comes from a log, so "within" is measured by its Time.
	Replayed bool
	// Dropped makes this a notice that the event with this ID was dropped.
	Dropped bool
	// Resumes says that Source has the form PROCESS#GENERATION, and that this
	// event also follows all the key's events from that process's earlier
	// generations. The sender sets it only once those are acknowledged.
	Resumes bool
	// Begins says that a connector takes the event for its key's first in its log. It is never stored, and is no part of the content.
	Begins bool
	// Unsure says that the event may have more past than is recorded. So does Lost in After.
	Unsure bool
	// Irregular is set with Digest, if Attrs may have an escape, a name twice or a number that no double holds. Only then can its FormerDigests differ.
	Irregular bool
	// Hint is the node where the sender believes that the monitor last ran, or 0.
	Hint uint32
	// Digest hashes the values of Type, After and Attrs, whatever their spelling.
	Digest uint64
	// Told is set by the node that takes the event in, if After has references. Without it they make the event unsure.
	Told *Told
	// Age is how long before this try reached its node the event was emitted, or 0 if its sender does not say.
	Age time.Duration
	// Earlier is how much sooner than its Age or Emitted says it may have been emitted. That counts for a trigger, and not for an answer.
	Earlier time.Duration
	// Emitted is the cluster time by which the event was emitted: its arrival less its age. Its host sets it, and without a cluster it is 0.
	Emitted time.Duration
	// Trimmed, if set, says that Attrs has only what rules read. It never changes.
	Trimmed *Trimmed
}

// Trimmed is what a monitor must know of an event whose other attributes stayed on their node.
type Trimmed struct {
	Former FormerDigests
	// Withdrawn has the places of the entity's rules that were left out of account.
	Withdrawn []int
}
