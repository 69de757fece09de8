package verdict

import "rove.example/rove/internal/base/codec"

// These are set in the byte of the outcome for what follows the message, and for Shadow.
const (
	labelled = 4 << iota
	withExpiry
	withSet
	annotated
	shadow
	allFlags = 4<<iota - 4
)

// These are set in the byte of the reason: for a finding and a resolution, which come last, and for Settled.
const withFinding, settled, resolved = 0x80, 0x40, 0x20

// AppendBinary appends v without its entity and key, which the container holds once.
func AppendBinary(b []byte, v *Verdict) []byte {
	first := byte(v.Outcome)
	if v.Labels != "" {
		first |= labelled
	}
	if v.Expiry != 0 {
		first |= withExpiry
	}
	if v.Set != "" {
		first |= withSet
	}
	if v.Annotations != "" {
		first |= annotated
	}
	if v.Shadow {
		first |= shadow
	}
	second := byte(v.Reason)
	if v.Finding != "" {
		second |= withFinding
	}
	if v.Settled {
		second |= settled
	}
	if v.Resolution != "" {
		second |= resolved
	}
	b = append(b, first, second)
	b = codec.Bytes(b, v.Rule)
	b = codec.Bytes(b, v.Trigger.Source)
	b = codec.Uint(b, v.Trigger.Seq)
	b = codec.Bytes(b, v.Message)
	if v.Labels != "" {
		b = codec.Bytes(b, string(v.Labels))
	}
	if v.Expiry != 0 {
		b = codec.Uint(b, v.Expiry)
	}
	if v.Set != "" {
		b = codec.Bytes(b, v.Set)
	}
	if v.Annotations != "" {
		b = codec.Bytes(b, string(v.Annotations))
	}
	if v.Finding != "" {
		b = codec.Bytes(b, v.Finding)
	}
	if v.Resolution != "" {
		b = codec.Bytes(b, v.Resolution)
	}
	return b
}

// ReadBinary reads what AppendBinary wrote. The strings alias the input.
func ReadBinary(r *codec.Reader, entity, key string) Verdict {
	v := Verdict{Entity: entity, Key: key}
	first := r.Below(allFlags + NumOutcomes)
	v.Outcome, v.Shadow = Outcome(first&^allFlags), first&shadow != 0
	if v.Outcome > Inconclusive {
		r.Fail()
		v.Outcome = Inconclusive
	}
	second := r.Byte()
	v.Settled = second&settled != 0
	if v.Reason = Reason(second &^ (withFinding | settled | resolved)); int(v.Reason) >= NumReasons {
		r.Fail()
		v.Reason = Match
	}
	v.Rule = r.View()
	v.Trigger.Source = r.View()
	v.Trigger.Seq = r.Uint()
	v.Message = r.View()
	if first&labelled != 0 {
		v.Labels = Labels(r.View())
	}
	if first&withExpiry != 0 {
		v.Expiry = r.Uint()
	}
	if first&withSet != 0 {
		v.Set = r.View()
	}
	if first&annotated != 0 {
		v.Annotations = Labels(r.View())
	}
	if second&withFinding != 0 {
		v.Finding = PackedFinding(r.View())
	}
	if second&resolved != 0 {
		v.Resolution = PackedResolution(r.View())
	}
	return v
}
