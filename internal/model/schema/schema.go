// Package schema defines the JSON bodies of the HTTP interface, for the server and its clients.
package schema

import (
	"encoding/json"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Code is the stable name of an error.
type Code string

// The error codes.
const (
	BadRequest          Code = "bad_request"
	BadEvent            Code = "bad_event"
	UnknownEntity       Code = "unknown_entity"
	BadRules            Code = "bad_rules"
	BadCursor           Code = "bad_cursor"
	Unauthorized        Code = "unauthorized"
	Forbidden           Code = "forbidden"
	NotFound            Code = "not_found"
	MethodNotAllowed    Code = "method_not_allowed"
	CursorGone          Code = "cursor_gone"
	PreconditionFailed  Code = "precondition_failed"
	TooLarge            Code = "too_large"
	UnsupportedEncoding Code = "unsupported_encoding"
	Busy                Code = "busy"
	NotReady            Code = "not_ready"
	Unavailable         Code = "unavailable"
)

// Error is the body of every answer with a status of 400 or more, except 409.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"error"`
	// Line is the first bad line of the request's body, from 1.
	Line int `json:"line,omitempty"`
	// Cursor, with CursorGone, resumes past the loss.
	Cursor string `json:"cursor,omitempty"`
	// Mistakes lists everything that is wrong with a rules file.
	Mistakes []Mistake `json:"mistakes,omitempty"`
}

// Mistake is one error in a rules file.
type Mistake struct {
	Line    int    `json:"line"`
	Column  int    `json:"column"`
	Rule    string `json:"rule,omitempty"`
	Message string `json:"message"`
	Hint    string `json:"hint,omitempty"`
}

// ResumesHeader, with the value Ordered, says for POST /v1/events that each event with "resumes" comes after its earlier generations.
const (
	ResumesHeader = "Rove-Resumes"
	Ordered       = "ordered"
)

// AgeHeader states for POST /v1/events how many seconds ago the body's youngest event was emitted.
const AgeHeader = "Rove-Age"

// Acked answers POST /v1/events. The count leaves out the conflicts.
type Acked struct {
	Acked     int        `json:"acked"`
	Conflicts []Conflict `json:"conflicts,omitempty"`
}

// Conflict is an event that was refused because its identity was used with other content.
type Conflict struct {
	Line   int    `json:"line"`
	Entity string `json:"entity"`
	Key    string `json:"key"`
	event.ID
}

// ErrorTrailer is the HTTP trailer that holds the Code for which a verdict stream ended early.
const ErrorTrailer = "Rove-Error"

// VerdictsType is the content type of a verdict stream.
const VerdictsType = "application/x-ndjson"

// Monitor answers GET /v1/monitors/{entity}/{key}.
type Monitor struct {
	Entity       string            `json:"entity"`
	Key          string            `json:"key"`
	Status       request.Status    `json:"status"`
	Host         string            `json:"host"`
	Holders      []string          `json:"holders"`
	Witnesses    []string          `json:"witnesses"`
	Spares       []string          `json:"spares"`
	Hops         uint64            `json:"hops"`
	Events       uint64            `json:"events"`
	RulesVersion uint64            `json:"rules_version"`
	WaitingFor   []event.ID        `json:"waiting_for"`
	Verdicts     []verdict.Verdict `json:"verdicts"`
	// VerdictsTruncated says that the oldest were left out, for their size.
	VerdictsTruncated bool `json:"verdicts_truncated,omitempty"`
}

// Trace answers GET /v1/monitors/{entity}/{key}/events.
type Trace struct {
	// Events has one entry for each arrival, so a repeated event shows more than once.
	Events []Arrival `json:"events"`
	// Unreachable names the nodes whose trace logs could not be read.
	Unreachable []string `json:"unreachable"`
	// Truncated names the nodes that have more arrivals than one answer holds.
	Truncated []string `json:"truncated,omitempty"`
}

// Arrival is one event as a node's trace log has it.
type Arrival struct {
	Node  string          `json:"node"`
	At    time.Time       `json:"at"` // by that node's clock
	Event json.RawMessage `json:"event"`
	// Resolved is the event with what its references stood for in their place, if a trace log has that.
	Resolved json.RawMessage `json:"resolved,omitempty"`
}

// RulesVersions answers GET /v1/rules/versions.
type RulesVersions struct {
	Version uint64         `json:"version"` // the newest
	InUse   []VersionInUse `json:"in_use"`  // newest first
	// ShardsMissing is how many shards the counts leave out, since they did not answer in time.
	ShardsMissing int `json:"shards_missing"`
}

// VersionInUse counts an entity's monitors that run under a version, and have not ended or have an open instance.
type VersionInUse struct {
	Entity  string `json:"entity"`
	Version uint64 `json:"version"`
	// Base, if set, is the version that they have but for the later puts for existing keys.
	Base     uint64 `json:"base,omitempty"`
	Monitors uint64 `json:"monitors"`
}

// RulesVersion answers POST /v1/rules/withdraw, and begins a RulesPut.
type RulesVersion struct {
	Version uint64 `json:"version"`
}

// RulesStatus answers GET /v1/rules/status.
type RulesStatus struct {
	Version uint64       `json:"version"`
	Rules   []RuleStatus `json:"rules"`
	// Others counts the verdicts of "*", and of rules that the newest version lacks.
	Others []RuleCounts `json:"others"`
	// ShardsMissing is how many shards the counts leave out, since they did not answer.
	ShardsMissing int `json:"shards_missing"`
	// Unreachable names the nodes that are down.
	Unreachable []string `json:"unreachable"`
}

// RuleStatus is one rule of the newest version.
type RuleStatus struct {
	Entity   string   `json:"entity"`
	Rule     string   `json:"rule"`
	Set      string   `json:"set"`
	Shadow   bool     `json:"shadow,omitempty"`
	Kind     string   `json:"kind"`
	Triggers []string `json:"triggers"`
	// Seen means that an event with one of the trigger's types has arrived, unless all may have gone to keys that lack the rule.
	Seen bool `json:"seen"`
	// UnseenTypes lists the types, anywhere in the rule, of which no event has arrived.
	UnseenTypes []string          `json:"unseen_types"`
	Labels      map[string]string `json:"labels,omitempty"`
	Withdrawn   bool              `json:"withdrawn,omitempty"`
	// Judged counts the verdicts that are satisfied or violated, and LastJudged is the time of the newest.
	Judged     uint64    `json:"judged"`
	LastJudged time.Time `json:"last_judged,omitzero"`
	// KeysNotCovered counts the live keys that lack the rule as it is now. It is nil if some can't be counted.
	KeysNotCovered *uint64 `json:"keys_not_covered,omitempty"`
	Counts
}

// TriggerArrived reports whether an event with one of the trigger's types has come to any key.
func (r *RuleStatus) TriggerArrived() bool {
	return slices.ContainsFunc(r.Triggers, func(t string) bool { return !slices.Contains(r.UnseenTypes, t) })
}

// Counts are numbers of published verdicts.
type Counts struct {
	Satisfied    uint64 `json:"satisfied"`
	Violated     uint64 `json:"violated"`
	Inconclusive uint64 `json:"inconclusive"`
}

// RuleCounts are the verdicts of one rule.
type RuleCounts struct {
	Entity string `json:"entity"`
	Rule   string `json:"rule"`
	Shadow bool   `json:"shadow,omitempty"`
	Counts
}

// Cluster answers GET /v1/cluster, as one node sees it.
type Cluster struct {
	ID      string   `json:"id"`
	Self    string   `json:"self"`
	Version string   `json:"version"`
	Ready   bool     `json:"ready"`
	Leader  string   `json:"leader"` // empty while the node hears from none
	Voters  []string `json:"voters"`
	Nodes   []Node   `json:"nodes"`

	// Format is the active one.
	Format uint64 `json:"format,omitempty"`
	Shards int    `json:"shards"`
	// UnderReplicated is the number of shards that are not fully copied, plus VotersBehind.
	UnderReplicated int `json:"under_replicated"`
	Unavailable     int `json:"shards_unavailable"`
	Lost            int `json:"shards_lost"`
	VotersBehind    int `json:"voters_behind"`
	// Full is the number of shards that take no events, since a disk is full.
	Full int `json:"shards_full,omitempty"`
	// Marking is the number of shards that mark each new key, since it may be one that they lost.
	Marking int `json:"shards_marking,omitempty"`
	// Unconfirmed lists the rule sets that must be put or confirmed before the cluster takes events again.
	Unconfirmed []string `json:"rules_unconfirmed,omitempty"`
	// Epochs is the sum of the shards' epochs. It grows with every failover or move.
	Epochs uint64 `json:"epochs"`

	RulesVersion uint64 `json:"rules_version"`
	// RetainMS is how long the node recognises a repeated event, in milliseconds.
	RetainMS int64 `json:"retain_ms,omitempty"`
	// RetainMSOf has that for each entity with a shorter retention, if there are any, and under "" for all others.
	RetainMSOf map[string]int64 `json:"retain_ms_of,omitempty"`
	// Problem says in plain words what is wrong. It is empty if all is well.
	Problem string `json:"problem,omitempty"`
}

// ShardsBehind is the number of shards that are not fully copied.
func (c *Cluster) ShardsBehind() int { return c.UnderReplicated - c.VotersBehind }

// Node is one member of the cluster.
type Node struct {
	ID          string `json:"id"`
	State       string `json:"state"` // up, leaving, down or left
	Addr        string `json:"addr"`
	Voter       bool   `json:"voter"`
	HoldsShards bool   `json:"holds_shards"`
	Homes       int    `json:"homes"`
	Seats       int    `json:"seats"`
	Zone        string `json:"zone,omitempty"`
	Slow        string `json:"slow,omitempty"` // disk, process or network
	Restarting  bool   `json:"restarting,omitempty"`
	Room        string `json:"room,omitempty"` // on its disk: low or full
	// Format is the newest that its release can work in.
	Format uint64 `json:"format,omitempty"`
	// Reserve means that the cluster has enough nodes with shards without it.
	Reserve bool `json:"reserve,omitempty"`
	// Cramped means that its seats move to nodes with larger disks.
	Cramped bool `json:"cramped,omitempty"`
	// Removed means that an operator has said that it is not coming back.
	Removed bool `json:"removed,omitempty"`
	// Awaited means that it is down and expected back.
	Awaited bool `json:"awaited,omitempty"`
	// DiskNeeded means that its disk may not be thrown away.
	DiskNeeded bool `json:"disk_needed,omitempty"`
	// Strays means that its disk has monitors and verdicts which the cluster went on without.
	Strays bool `json:"strays,omitempty"`
}

// RoomAdvice says what to do about a disk that is short of room.
const RoomAdvice = "Shorten the retention, add a node, or free or enlarge the disks."

// ClusterStats answers GET /v1/cluster/stats.
type ClusterStats struct {
	Nodes []NodeStats `json:"nodes"`
	// ReadAtMs is when the counters were read, in Unix time by the answering node's clock. A node keeps a reading for a second.
	ReadAtMs int64 `json:"read_at_ms"`
}

// NodeStats is one node's counters. Stats is nil if the node did not answer.
type NodeStats struct {
	ID        string `json:"id"`
	State     string `json:"state"`
	Reachable bool   `json:"reachable"`
	Stats     *Stats `json:"stats,omitempty"`
}

// Stats is request.Stats with names for ids.
type Stats struct {
	EventsAcked       uint64            `json:"events_acked"`
	EventsRetried     uint64            `json:"events_retried"`
	EventsDropped     uint64            `json:"events_dropped"`
	BrokenOff         uint64            `json:"streams_broken_off"` // with no farewell
	Conflicts         uint64            `json:"conflicts"`
	EventsWaiting     uint64            `json:"events_waiting"`
	KeysInFlight      uint64            `json:"keys_in_flight"`
	Resident          uint64            `json:"resident"`
	Births            uint64            `json:"births"`
	Hops              uint64            `json:"hops"`
	HopsFrom          map[string]uint64 `json:"hops_from"`
	Refolds           uint64            `json:"refolds"`
	Commits           uint64            `json:"commits"`
	Homes             uint64            `json:"homes"`
	Seats             uint64            `json:"seats"`
	Subscribers       uint64            `json:"subscribers"`
	VerdictsPublished uint64            `json:"verdicts_published"`
	BadMessages       uint64            `json:"bad_messages"`
	PeerSentBytes     uint64            `json:"peer_sent_bytes"`
	Peers             uint64            `json:"peers"`
	Syncs             uint64            `json:"syncs"`
	SyncSeconds       float64           `json:"sync_seconds"`
	Disk              *Disk             `json:"disk,omitempty"`
}
