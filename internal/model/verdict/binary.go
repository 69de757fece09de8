package verdict

import "rove.example/rove/internal/base/codec"

// labelled is set in the byte of the outcome if labels follow the message.
const labelled = 4

// AppendBinary appends v without its entity and key, which the container holds once.
func AppendBinary(b []byte, v *Verdict) []byte {
	first := byte(v.Outcome)
	if v.Labels != "" {
		first |= labelled
	}
	b = append(b, first, byte(v.Reason))
	b = codec.Bytes(b, v.Rule)
	b = codec.Bytes(b, v.Trigger.Source)
	b = codec.Uint(b, v.Trigger.Seq)
	b = codec.Bytes(b, v.Message)
	if v.Labels != "" {
		b = codec.Bytes(b, string(v.Labels))
	}
	return b
}

// ReadBinary reads what AppendBinary wrote. The strings alias the input.
func ReadBinary(r *codec.Reader, entity, key string) Verdict {
	v := Verdict{Entity: entity, Key: key}
	first := r.Below(labelled + NumOutcomes)
	v.Outcome = Outcome(first &^ labelled)
	if v.Outcome > Inconclusive {
		r.Fail()
		v.Outcome = Inconclusive
	}
	v.Reason = Reason(r.Below(len(reasonNames)))
	v.Rule = r.View()
	v.Trigger.Source = r.View()
	v.Trigger.Seq = r.Uint()
	v.Message = r.View()
	if first&labelled != 0 {
		v.Labels = Labels(r.View())
	}
	return v
}
