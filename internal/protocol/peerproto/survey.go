package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Survey asks a home for its counts of the verdicts that match a filter or, with a Limit, for the newest of them.
type Survey struct {
	ID     uint64
	Filter request.Filter
	Limit  int
	Before uint64        // a log index
	Since  time.Duration // older verdicts are of no use
	Census bool          // asks only for the counts of monitors
	// Unless Newest is 0, those include ended monitors, and the answer promises no birth under an older version of the rules.
	Newest uint64
	// Drops asks only for the drop filters, after the one with the ID in EndDrops has ended.
	Drops    bool
	EndDrops string

	Receipt bool          // asks for an answer with no shards at once, since the real one waits for a barrier
	Linger  time.Duration // how long the home may go on reading for a list, to spare a distant node further rounds
}

// Append encodes the message.
func (m *Survey) Append(b []byte, to Route) []byte {
	b = codec.Bytes(codec.Bytes(codec.Uint(to.Append(b, KindSurvey), m.ID), m.Filter.Entity), m.Filter.Rule)
	b = codec.Bool(AppendTime(codec.Uint(codec.Uint(append(b, byte(m.Filter.Outcomes)), m.Limit), m.Before), m.Since), m.Census)
	b = AppendTime(codec.Bool(codec.Uint(b, m.Newest), m.Receipt), m.Linger)
	return codec.Bool(codec.Bytes(codec.Bool(b, m.Drops), m.EndDrops), m.Filter.Shadow)
}

// Read decodes the fields.
func (m *Survey) Read(r *codec.Reader) {
	m.ID, m.Filter = r.Uint(), request.Filter{Entity: r.View(), Rule: r.View(), Outcomes: verdict.Outcomes(r.Byte())}
	m.Limit, m.Before, m.Since, m.Census, m.Newest = r.Below(maxLength), r.Uint(), ReadTime(r), r.Bool(), r.Uint()
	m.Receipt, m.Linger, m.Drops, m.EndDrops, m.Filter.Shadow = r.Bool(), ReadTime(r), r.Bool(), r.Text(), r.Bool()
}

// Surveyed answers a Survey, for one shard or with the sum of the counts of several.
type Surveyed struct {
	ID       uint64
	Shards   []Rest
	Counts   []Count
	Monitors []MonitorCount
	Batches  []Listed // newest first
	Filters  []request.DropFilter
}

// Rest says that a shard's remaining matches lie below the log index Before, and are no newer than Newest. If Before is 0, none remain.
type Rest struct {
	Shard  int
	Before uint64
	Newest time.Duration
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

// Listed is the matching verdicts of one commit.
type Listed struct {
	At       time.Duration
	Key      string
	Verdicts []byte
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
	b = codec.AppendList(codec.Uint(append(b, KindSurveyed), m.ID), m.Shards, func(b []byte, r Rest) []byte {
		return AppendTime(codec.Uint(codec.Uint(b, r.Shard), r.Before), r.Newest)
	})
	b = codec.AppendList(b, m.Counts, func(b []byte, c Count) []byte { return AppendTime(c.Append(b), c.Newest) })
	b = codec.AppendList(b, m.Batches, func(b []byte, l Listed) []byte {
		return codec.Bytes(codec.Bytes(AppendTime(b, l.At), l.Key), l.Verdicts)
	})
	b = codec.AppendList(b, m.Filters, appendFilterCount)
	return codec.AppendList(b, m.Monitors, func(b []byte, c MonitorCount) []byte {
		return codec.Uint(codec.Uint(codec.Bytes(b, c.Entity), c.Version), c.N)
	})
}

// Read decodes the fields.
func (m *Surveyed) Read(r *codec.Reader) {
	m.ID = r.Uint()
	m.Shards = codec.ReadList(r, func(r *codec.Reader) Rest { return Rest{r.Below(cluster.MaxShards), r.Uint(), ReadTime(r)} })
	m.Counts = codec.ReadList(r, func(r *codec.Reader) Count { return Count{ReadRuleOutcome(r), r.Uint(), ReadTime(r)} })
	m.Batches = codec.ReadList(r, func(r *codec.Reader) Listed { return Listed{ReadTime(r), r.View(), r.Bytes()} })
	m.Filters = codec.ReadList(r, readFilterCount)
	m.Monitors = codec.ReadList(r, func(r *codec.Reader) MonitorCount {
		return MonitorCount{request.EntityVersion{Entity: r.Text(), Version: r.Uint()}, r.Uint()}
	})
}
