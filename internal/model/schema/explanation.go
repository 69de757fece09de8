package schema

import (
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Explanation answers GET /v1/monitors/{entity}/{key}/explanation.
type Explanation struct {
	Entity       string         `json:"entity"`
	Key          string         `json:"key"`
	Status       request.Status `json:"status"`
	RulesVersion uint64         `json:"rules_version,omitempty"`
	Host         string         `json:"host,omitempty"`
	Holders      []string       `json:"holders,omitempty"`
	Hops         uint64         `json:"hops"`
	// Taken counts the distinct events that the monitor has taken in.
	Taken uint64 `json:"events_taken"`
	// Route is where the events arrived, in the order of the nodes' own clocks.
	Route []Stop `json:"route"`
	// Hints point out event types that look like typing errors.
	Hints []string `json:"hints,omitempty"`
	// Gaps says why the key may have events that are not shown. It is empty if all are.
	Gaps []string `json:"gaps"`
	// Events is the causal graph. Each event comes after those that it follows: a cycle lacks one edge.
	Events   []GraphEvent `json:"events"`
	Awaited  []Awaited    `json:"awaited"`
	Findings []Finding    `json:"findings"`
}

// Stop is a run of arrivals at one node.
type Stop struct {
	Node     string `json:"node"`
	Arrivals int    `json:"arrivals"`
}

// EventState says what is known of an event.
type EventState string

// The states of an event. Only the first two have a type and attributes.
const (
	EventReady       EventState = "ready"
	EventWaiting     EventState = "waiting"     // its past is incomplete
	EventMissing     EventState = "missing"     // it has not arrived
	EventDropped     EventState = "dropped"     // its sender gave it up
	EventExpired     EventState = "expired"     // it was checked, and no trace log has it any more
	EventUnreachable EventState = "unreachable" // it was checked, and may lie in a log that could not be read
)

// GraphEvent is one vertex of the causal graph.
type GraphEvent struct {
	event.ID
	// Run, if above 1, makes the vertex stand for that many absent events of the source, up to Seq.
	Run   uint64     `json:"run,omitempty"`
	State EventState `json:"state"`
	Type  string     `json:"type,omitempty"`
	// Unsure says that the event may have more past than is recorded. So may all that follow it.
	Unsure bool `json:"unsure,omitempty"`
	// Doubt says where that doubt began, if its library knew.
	Doubt string `json:"doubt,omitempty"`
	// Follows holds places in Explanation.Events. It leaves out what others imply.
	Follows []int `json:"follows"`
	// Attrs is JSON text, cut short if it is long.
	Attrs string `json:"attrs,omitempty"`
	// Nodes lists where it arrived, and At is its first arrival.
	Nodes []string  `json:"nodes,omitempty"`
	At    time.Time `json:"at,omitzero"`
	// Conflict means that it also arrived with other content.
	Conflict bool `json:"conflict,omitempty"`
}

// Awaited is an event, or a run of them, that the monitor is missing.
type Awaited struct {
	// Event is a place in Explanation.Events.
	Event int `json:"event"`
	// LastNode is where its source last sent an event of this key, if that is known.
	LastNode string `json:"last_node,omitempty"`
	Text     string `json:"text"`
}

// Pending is the outcome of a Finding that has no verdict yet.
const Pending = "pending"

// Finding is one rule instance, and why it stands as it does.
type Finding struct {
	Rule        string            `json:"rule"`
	Shadow      bool              `json:"shadow,omitempty"`
	Annotations map[string]string `json:"annotations,omitempty"`
	// Definition is the rule, as the monitor had it.
	Definition string   `json:"definition,omitempty"`
	Trigger    event.ID `json:"trigger,omitzero"`
	Outcome    string   `json:"outcome"`
	// VerdictID, Reason and Message are the verdict's.
	VerdictID  string                   `json:"verdict_id,omitempty"`
	Reason     string                   `json:"reason,omitempty"`
	Message    string                   `json:"message,omitempty"`
	Settled    bool                     `json:"settled,omitempty"`
	Resolution verdict.PackedResolution `json:"resolution,omitempty"`
	Causes     []Cause                  `json:"causes"`
	Marks      []Mark                   `json:"marks"`
}

// CauseKind is the stable name of a cause.
type CauseKind string

// The kinds of cause.
const (
	NeverHappened CauseKind = "never_happened"
	Afterwards    CauseKind = "afterwards"
	Unlinked      CauseKind = "unlinked"
	WrongOrder    CauseKind = "wrong_order"
	GuardFailed   CauseKind = "guard"
	WhereFailed   CauseKind = "where"
	AssertFailed  CauseKind = "assert"
	Intervened    CauseKind = "intervened"
	OutOfSight    CauseKind = "out_of_sight"
	Matched       CauseKind = "matched"
	Late          CauseKind = "late"
	NoStart       CauseKind = "no_start"
	Awaiting      CauseKind = "awaiting"
	Undetermined  CauseKind = "undetermined" // the events at hand do not show which it was
)

// Cause is one thing that led to a Finding.
type Cause struct {
	Kind CauseKind `json:"kind"`
	Text string    `json:"text"`
	// Link is the causal link that an Unlinked cause lacks, or that a WrongOrder cause has the other way round.
	Link *Link `json:"link,omitempty"`
	// Step is the term of the rule that a NeverHappened cause is about, or that an Awaiting cause expects Within some time.
	Step   string `json:"step,omitempty"`
	Within string `json:"within,omitempty"`
	// The rule wants that step just Before one event, or After one. Both are places in Explanation.Events.
	Before *int `json:"before,omitempty"`
	After  *int `json:"after,omitempty"`
}

// Link names two events by their places in Explanation.Events.
type Link struct {
	From int `json:"from"`
	To   int `json:"to"`
}

// Role is the part that an event has in a Finding.
type Role string

// The roles.
const (
	AsTrigger  Role = "trigger"
	AsStep     Role = "step" // it does what the rule asks
	AsOffender Role = "offender"
	AsAwaited  Role = "awaited"
)

// Mark gives a role to the event at a place in Explanation.Events.
type Mark struct {
	Event int  `json:"event"`
	Role  Role `json:"role"`
}
