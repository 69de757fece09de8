package verdict

import "rove.example/rove/internal/base/codec"

// These are set in the byte of the outcome if labels follow the message, and if the Expiry does.
const labelled, withExpiry = 4, 8

// AppendBinary appends v without its entity and key, which the container holds once.
func AppendBinary(b []byte, v *Verdict) []byte {
	first := byte(v.Outcome)
	if v.Labels != "" {
		first |= labelled
	}
	if v.Expiry != 0 {
		first |= withExpiry
	}
	b = append(b, first, byte(v.Reason))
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
	return b
}

// ReadBinary reads what AppendBinary wrote. The strings alias the input.
func ReadBinary(r *codec.Reader, entity, key string) Verdict {
	v := Verdict{Entity: entity, Key: key}
	first := r.Below(labelled + withExpiry + NumOutcomes)
	v.Outcome = Outcome(first &^ (labelled | withExpiry))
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
	if first&withExpiry != 0 {
		v.Expiry = r.Uint()
	}
	return v
}
