package verdict

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// ID is 32 hex digits that depend only on the entity, the key and the instance.
func (v *Verdict) ID() string {
	var room [32]byte
	return string(v.appendID(room[:0]))
}

func (v *Verdict) appendID(b []byte) []byte {
	id := v.BinaryID()
	return hex.AppendEncode(b, id[:])
}

// BinaryID hashes the instance twice, behind two different first bytes. Users
// store ids as idempotency keys, so the function must never change.
func (v *Verdict) BinaryID() (id [16]byte) {
	var room [256]byte
	name := room[:1]
	for _, part := range [...]string{v.Rule, v.Entity, v.Key, v.Trigger.Source} {
		name = codec.Bytes(name, part)
	}
	name = codec.Uint(name, v.Trigger.Seq)
	if v.Expiry != 0 {
		name = codec.Uint(name, v.Expiry)
	}
	binary.BigEndian.PutUint64(id[:8], xxhash.Sum64(name))
	name[0] = 1
	binary.BigEndian.PutUint64(id[8:], xxhash.Sum64(name))
	return id
}

// AppendJSON appends v as one JSON object, with no line break after it.
func AppendJSON(b []byte, v *Verdict) []byte {
	b = v.appendID(append(b, `{"id":"`...))
	b = event.AppendString(append(b, `","rule":`...), v.Rule)
	b = event.AppendString(append(b, `,"entity":`...), v.Entity)
	b = event.AppendString(append(b, `,"key":`...), v.Key)
	if v.Trigger.Seq != 0 {
		b = event.AppendString(append(b, `,"trigger":{"source":`...), v.Trigger.Source)
		b = append(strconv.AppendUint(append(b, `,"seq":`...), v.Trigger.Seq, 10), '}')
	}
	if v.Expiry != 0 {
		b = strconv.AppendUint(append(b, `,"expiry":`...), v.Expiry, 10)
	}
	b = append(append(b, `,"outcome":"`...), v.Outcome.String()...)
	b = event.AppendString(append(b, `","reason":`...), v.ReasonCode())
	if v.Settled {
		b = append(b, `,"settled":true`...)
	}
	b = event.AppendString(append(b, `,"message":`...), v.Message)
	if v.Finding != "" {
		b = new(v.Finding.Unpack()).appendJSON(b)
	}
	if v.Labels != "" {
		b = append(append(b, `,"labels":`...), v.Labels...)
	}
	if v.Annotations != "" {
		b = append(append(b, `,"annotations":`...), v.Annotations...)
	}
	if v.Set != "" {
		b = event.AppendString(append(b, `,"set":`...), v.Set)
	}
	if v.Shadow {
		b = append(b, `,"shadow":true`...)
	}
	if v.RulesVersion != 0 {
		b = strconv.AppendUint(append(b, `,"rules_version":`...), v.RulesVersion, 10)
	}
	if v.UnixMilli != 0 {
		b = append(AppendTime(append(b, `,"time":"`...), v.UnixMilli), '"')
	}
	if v.Resolved() {
		b = v.Resolution.appendJSON(append(b, `,"resolution":`...))
	} else if v.Reopened() {
		b = v.Resolution.appendJSON(append(b, `,"reopened":`...))
	}
	return append(b, '}')
}

// AppendTime writes RFC 3339 with milliseconds. The standard library is much quicker without them.
func AppendTime(b []byte, unixMilli int64) []byte {
	at := time.UnixMilli(unixMilli).UTC()
	b = at.AppendFormat(b, time.RFC3339)
	ms := at.Nanosecond() / int(time.Millisecond)
	return append(b[:len(b)-1], '.', '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10), 'Z')
}

// MarshalJSON gives what AppendJSON does.
func (v Verdict) MarshalJSON() ([]byte, error) { return AppendJSON(nil, &v), nil }

// JSON has the fields of a verdict's JSON, with no type that would slow the decoding of most.
type JSON struct {
	Rule    string   `json:"rule"`
	Entity  string   `json:"entity"`
	Key     string   `json:"key"`
	Trigger event.ID `json:"trigger"`
	Expiry  uint64   `json:"expiry"`
	Outcome string   `json:"outcome"`
	Reason  string   `json:"reason"`
	Settled bool     `json:"settled"`
	Message string   `json:"message"`
	FindingJSON
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	Set          string            `json:"set"`
	Shadow       bool              `json:"shadow"`
	RulesVersion uint64            `json:"rules_version"`
	Time         string            `json:"time"`
	Resolution   PackedResolution  `json:"resolution"`
	Reopened     PackedResolution  `json:"reopened"`
}

// Into replaces a verdict. Only the outcome must be there.
func (in *JSON) Into(v *Verdict) (err error) {
	if in.Outcome == "" {
		return errors.New(`a verdict needs an "outcome"`)
	}
	*v = Verdict{
		Entity: in.Entity, Key: in.Key, Instance: Instance{Rule: in.Rule, Trigger: in.Trigger, Expiry: in.Expiry},
		Message: in.Message, Finding: in.Pack(), Labels: LabelsOf(in.Labels), RulesVersion: in.RulesVersion,
		Annotations: LabelsOf(in.Annotations), Set: in.Set, Shadow: in.Shadow, Settled: in.Settled, Resolution: cmp.Or(in.Resolution, in.Reopened),
	}
	if in.Reason != "" {
		v.SetReasonCode(in.Reason)
	}
	if v.Outcome, err = ParseOutcome(in.Outcome); err != nil || in.Time == "" {
		return err
	}
	at, err := time.Parse(time.RFC3339, in.Time)
	v.UnixMilli = at.UnixMilli()
	return err
}

// UnmarshalJSON reads what AppendJSON wrote.
func (v *Verdict) UnmarshalJSON(data []byte) error {
	var in JSON
	if err := json.Unmarshal(data, &in); err != nil {
		return err
	}
	return in.Into(v)
}
