package schema

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

// The calls of `rove archive`.
const (
	ArchivePath       = "/v1/archive/"
	ArchiveNodesPath  = ArchivePath + "nodes"
	ArchiveEventsPath = ArchivePath + "events"
	ArchiveRulesPath  = ArchivePath + "rules"
)

// Roster lists the nodes that may have events.
type Roster struct {
	// Family is the identity of the first cluster. Cluster differs after a restore or a recovery.
	Family   uint64           `json:"family,string"`
	Cluster  uint64           `json:"cluster,string"`
	Timeouts cluster.Timeouts `json:"timeouts"`
	// Retentions has the timeouts of each entity that has its own, and under "" those of the others. Format 6 has none.
	Retentions map[string]cluster.Timeouts `json:"retentions,omitempty"`
	Rules      uint64                      `json:"rules_version"`
	// RulesTag is that of cluster.Settings. It also shows a restore that kept the identity.
	RulesTag uint64 `json:"rules_tag,string"`
	// LastNode is the highest id that has been given. They count from 1.
	LastNode cluster.NodeID `json:"last_node"`
	Nodes    []RosterNode   `json:"nodes"`
	// Logs is by the names of the connectors that have cursors.
	Logs map[string]RosterLog `json:"logs,omitempty"`
}

// RosterLog is what a connector's cursors say.
type RosterLog struct {
	// Version rises with each that is stored.
	Version uint64 `json:"version,string"`
	// Broken and Proofs are those of cluster.View.ProofsOf.
	Broken bool     `json:"broken,omitempty"`
	Proofs []string `json:"proofs,omitempty"`
}

// RosterNode has some of the fields of a cluster.Node.
type RosterNode struct {
	ID          cluster.NodeID `json:"id"`
	Name        string         `json:"name"`
	Working     bool           `json:"working"`
	Incarnation uint64         `json:"incarnation,string"`
	Displaced   uint64         `json:"displaced,string"`
}

// TraceCall asks for the next events in one node's trace log.
type TraceCall struct {
	Reader uint64         `json:"reader,string"` // drawn by each archiver
	Node   cluster.NodeID `json:"node"`
	Cursor TraceCursor    `json:"cursor"`
	Entity string         `json:"entity,omitempty"`
	Part   cluster.Part   `json:"part"`
	// Ended repeats that of the last page.
	Ended uint64 `json:"ended,omitempty,string"`
}

// TraceCursor has a place in each part of a trace log. The zero value lies before all events.
type TraceCursor [2]TracePlace

// TracePlace lies after the event with a number. Later events are no older than its time.
type TracePlace struct {
	Segment  int    `json:"segment"`
	Offset   int64  `json:"offset"`
	Number   uint32 `json:"number"`
	UnixNano int64  `json:"unix_nano"`
}

// TracePage answers a TraceCall. Its times are by that node's clock.
type TracePage struct {
	// Failure, if set, says why the node could not be read.
	Failure string      `json:"failure,omitempty"`
	Cursor  TraceCursor `json:"cursor"`
	// More says that the log has further events already.
	More bool `json:"more,omitempty"`
	// Ended is the incarnation of the process, if that is stopping and these were its last events.
	Ended uint64 `json:"ended,omitempty,string"`
	// The log has lost events between these times, unless LostTo is 0.
	LostFrom int64 `json:"lost_from,omitempty"`
	LostTo   int64 `json:"lost_to,omitempty"`
	UnixNano int64 `json:"unix_nano"`
	// WaitsSince, unless 0, is the arrival of the oldest event that the log may yet get.
	WaitsSince int64 `json:"waits_since,omitempty"`
	// Punctual has the latest spans in which the node knew that deadlines waited for no longer than UsualHold.
	Punctual [][2]int64 `json:"punctual,omitempty"`
	// Clock is as of UnixNano, unless it is doubtful.
	Clock ClockReading `json:"clock,omitzero"`
	// Events has for each its length, its time in 8 bytes of Unix nanoseconds, the event as package clientproto encodes it, and its Stamp.
	Events []byte `json:"-"`
}

// Lose adds a span to the page's loss. A clock may have gone back within it.
func (p *TracePage) Lose(from, to int64) {
	if p.LostTo == 0 {
		p.LostFrom = from
	}
	p.LostFrom, p.LostTo = min(p.LostFrom, from, to), max(p.LostTo, from, to)
}

// Encode returns a line of JSON, and then the compressed events.
func (p *TracePage) Encode() []byte {
	head, _ := json.Marshal(p) // which has only strings and numbers
	return append(append(head, '\n'), s2.Encode(nil, p.Events)...)
}

// Decode undoes Encode.
func (p *TracePage) Decode(body []byte) (err error) {
	head, events, _ := bytes.Cut(body, []byte{'\n'})
	if err = json.Unmarshal(head, p); err == nil {
		p.Events, err = s2.Decode(nil, events)
	}
	return err
}

// RulesLog has the changes of the rules after some version, oldest first, and the rules that they have led to.
type RulesLog struct {
	Changes []LoggedChange `json:"changes"`
	InForce RulesInForce   `json:"in_force"`
}

// LoggedChange is one version of the rules.
type LoggedChange struct {
	Version uint64    `json:"version"`
	Time    time.Time `json:"time,omitzero"`
	// Change is put, delete or withdraw. It is other for a connector's news, and for a change that the cluster no longer remembers.
	Change string `json:"change"`
	By     string `json:"by,omitempty"`
	Set    string `json:"set,omitempty"`
	Entity string `json:"entity,omitempty"`
	Rule   string `json:"rule,omitempty"`
	Text   string `json:"text,omitempty"` // of a put, unless the cluster has freed it
}

// RulesInForce is all that a new key is judged by.
type RulesInForce struct {
	Version    uint64               `json:"version"`
	Sets       map[string]string    `json:"sets"`
	Withdrawn  map[string][]string  `json:"withdrawn,omitempty"` // by entity
	Connectors []rulebook.Connector `json:"connectors,omitempty"`
}
