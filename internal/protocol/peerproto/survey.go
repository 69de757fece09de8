package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Topic is what a Survey asks for.
type Topic uint8

// The topics.
const (
	OfCounts   Topic = iota // of all verdicts that were published
	OfMonitors              // their counts
	OfDrops                 // the drop filters
	OfVerdicts              // the newest that match
	OfSummary               // the counts of those that match, by group
)

// Survey is a question that goes to the home of every shard.
type Survey struct {
	ID      uint64
	Topic   Topic
	Receipt bool // asks for an answer with no shards at once, since the real one waits for a barrier
	Filter  request.Filter

	// OfVerdicts lists up to Limit that follow After, and are no older than Floor. Through is that of an earlier answer, or 0.
	After   request.Rank
	Limit   int
	Floor   int64
	Through uint64

	GroupBy request.Grouping
	Minutes int // in a bucket

	// Unless Newest is 0, OfMonitors includes the ended ones, and the answer promises no birth under an older version of the rules.
	Newest uint64
	// OfDrops first ends the filter with this ID.
	EndDrops string
}

// Append encodes the message.
func (m *Survey) Append(b []byte, to Route) []byte {
	b = m.Filter.Append(codec.Bool(append(codec.Uint(to.Append(b, KindSurvey), m.ID), byte(m.Topic)), m.Receipt))
	b = codec.Uint(codec.Uint(codec.Uint(m.After.Append(b), m.Limit), m.Floor), m.Through)
	return codec.Bytes(codec.Uint(codec.Uint(append(b, byte(m.GroupBy)), m.Minutes), m.Newest), m.EndDrops)
}

// Read decodes the fields, and aliases nothing.
func (m *Survey) Read(r *codec.Reader) {
	m.ID, m.Topic, m.Receipt, m.Filter = r.Uint(), Topic(r.Below(int(OfSummary)+1)), r.Bool(), request.ReadFilter(r)
	m.After, m.Limit, m.Floor, m.Through = request.ReadRank(r), r.Below(maxLength), int64(r.Uint()), r.Uint()
	m.GroupBy, m.Minutes, m.Newest, m.EndDrops = request.Grouping(r.Byte()), r.Below(maxLength), r.Uint(), r.Text()
}

// Surveyed answers a Survey, for one shard or with the sum of the counts of several.
type Surveyed struct {
	ID       uint64
	Shards   []int
	Counts   []Count
	Monitors []MonitorCount
	Filters  []request.DropFilter
	Summary  []byte // an encoded request.Summary

	Listed []Listed // newest first
	// More says that further verdicts may match, of which none is newer than Newest.
	More    bool
	Newest  int64
	Through uint64 // the index of the shard's last verdicts
}

// Count is how many verdicts a rule has given with one outcome.
type Count struct {
	request.RuleOutcome
	N      uint64
	Newest time.Duration // only in a Surveyed
}

// MonitorCount is how many unfinished monitors have one version of an entity's rules.
type MonitorCount struct {
	request.EntityVersion
	N uint64
}

// Listed is a verdict that a search has found.
type Listed struct {
	request.Rank
	Encoded []byte
}

// Set copies a verdict of the monitor with a name into l's own memory.
func (l *Listed) Set(rank request.Rank, name string, v *verdict.Verdict) {
	l.Rank, l.Encoded = rank, verdict.AppendBinary(codec.Uint(codec.Bytes(l.Encoded[:0], name), v.RulesVersion), v)
}

// Verdict aliases l.
func (l *Listed) Verdict() verdict.Verdict {
	r := codec.NewReader(l.Encoded)
	entity, key := cluster.SplitKey(r.View())
	version, v := r.Uint(), verdict.ReadBinary(&r, entity, key)
	v.RulesVersion, v.UnixMilli = version, l.Time
	return v
}

// Append encodes the count.
func (c Count) Append(b []byte) []byte { return codec.Uint(AppendRuleOutcome(b, c.RuleOutcome), c.N) }

// ReadCount reads what Count.Append wrote. It does not alias the input.
func ReadCount(r *codec.Reader) Count { return Count{RuleOutcome: ReadRuleOutcome(r), N: r.Uint()} }

// AppendRuleOutcome encodes the key of a count.
func AppendRuleOutcome(b []byte, k request.RuleOutcome) []byte {
	return codec.Uint(codec.Bytes(codec.Bytes(b, k.Entity), k.Rule), k.Class())
}

// ReadRuleOutcome reads what AppendRuleOutcome wrote. It does not alias the input.
func ReadRuleOutcome(r *codec.Reader) request.RuleOutcome {
	entity, rule, class := r.Text(), r.Text(), r.Below(2*verdict.NumOutcomes)
	return request.RuleOutcome{Entity: entity, Rule: rule, Outcome: verdict.Outcome(class % verdict.NumOutcomes), Shadow: class >= verdict.NumOutcomes}
}

// Append encodes the message.
func (m *Surveyed) Append(b []byte) []byte {
	b = codec.AppendList(codec.Uint(append(b, KindSurveyed), m.ID), m.Shards, codec.Uint)
	b = codec.AppendList(b, m.Counts, func(b []byte, c Count) []byte { return AppendTime(c.Append(b), c.Newest) })
	b = codec.AppendList(b, m.Listed, func(b []byte, l Listed) []byte { return codec.Bytes(l.Append(b), l.Encoded) })
	b = codec.Bytes(codec.Uint(codec.Uint(codec.Bool(b, m.More), m.Newest), m.Through), m.Summary)
	b = codec.AppendList(b, m.Filters, appendFilterCount)
	return codec.AppendList(b, m.Monitors, func(b []byte, c MonitorCount) []byte {
		return codec.Uint(codec.Uint(codec.Bytes(b, c.Entity), c.Version), c.N)
	})
}

// Read decodes the fields.
func (m *Surveyed) Read(r *codec.Reader) {
	m.ID = r.Uint()
	m.Shards = codec.ReadList(r, func(r *codec.Reader) int { return r.Below(cluster.MaxShards) })
	m.Counts = codec.ReadList(r, func(r *codec.Reader) Count { return Count{ReadRuleOutcome(r), r.Uint(), ReadTime(r)} })
	m.Listed = codec.ReadList(r, func(r *codec.Reader) Listed { return Listed{request.ReadRank(r), r.Bytes()} })
	m.More, m.Newest, m.Through, m.Summary = r.Bool(), int64(r.Uint()), r.Uint(), r.Bytes()
	m.Filters = codec.ReadList(r, readFilterCount)
	m.Monitors = codec.ReadList(r, func(r *codec.Reader) MonitorCount {
		return MonitorCount{request.EntityVersion{Entity: r.Text(), Version: r.Uint()}, r.Uint()}
	})
}

// Fitting returns how many of a list it takes to reach some bytes and go one further, or else limit.
func Fitting(list []Listed, bytes, limit int) int {
	for i := range list {
		if bytes -= len(list[i].Encoded); bytes <= 0 {
			return min(i+2, limit)
		}
	}
	return limit
}
