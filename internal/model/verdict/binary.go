package verdict

import "rove.example/rove/internal/base/codec"

// AppendBinary appends v without its entity and key, which the container holds once.
func AppendBinary(b []byte, v *Verdict) []byte {
	b = append(b, byte(v.Outcome), byte(v.Reason))
	b = codec.Bytes(b, v.Rule)
	b = codec.Bytes(b, v.Trigger.Source)
	b = codec.Uint(b, v.Trigger.Seq)
	return codec.Bytes(b, v.Message)
}

// ReadBinary reads what AppendBinary wrote. The strings alias the input.
func ReadBinary(r *codec.Reader, entity, key string) Verdict {
	v := Verdict{Entity: entity, Key: key}
	v.Outcome = Outcome(r.Below(int(Inconclusive) + 1))
	v.Reason = Reason(r.Below(len(reasonNames)))
	v.Rule = r.View()
	v.Trigger.Source = r.View()
	v.Trigger.Seq = r.Uint()
	v.Message = r.View()
	return v
}
