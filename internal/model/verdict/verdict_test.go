package verdict

import (
	"encoding/json"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

var sample = Verdict{
	Entity: "parcel", Key: "P\"1\n", Instance: Instance{Rule: "release-order", Trigger: event.ID{Source: "depot", Seq: 2}},
	Outcome: Violated, Reason: NoMatch, Message: "no paid → here",
}

func TestEncodingsRoundTrip(t *testing.T) {
	marked := Verdict{Entity: "e", Key: "k", Instance: Instance{Rule: Monitor}, Outcome: Inconclusive, Reason: Limit}
	for _, want := range []Verdict{sample, marked} {
		text, err := json.Marshal(want)
		var got Verdict
		var fields map[string]any
		if err != nil || json.Unmarshal(text, &got) != nil || json.Unmarshal(text, &fields) != nil || got != want {
			t.Errorf("%s read back as %+v (%v)", text, got, err)
		}
		if _, has := fields["trigger"]; has != (want.Trigger.Seq != 0) || fields["id"] != want.ID() {
			t.Errorf("wrong trigger or id in %s", text)
		}
		r := codec.NewReader(AppendBinary(nil, &want))
		if got := ReadBinary(&r, want.Entity, want.Key); r.Err() != nil || got != want {
			t.Errorf("binary read back as %+v", got)
		}
	}
}

func TestIDFollowsTheInstanceAlone(t *testing.T) {
	const stable = "156520baebd289c50be6d742c58b23d4"
	same := sample
	same.Outcome, same.Reason, same.Message = Inconclusive, Dropped, ""
	if sample.ID() != stable || same.ID() != stable {
		t.Errorf("ids are %s and %s", sample.ID(), same.ID())
	}
	for i, change := range []func(*Verdict){
		func(v *Verdict) { v.Rule = "other" },
		func(v *Verdict) { v.Entity, v.Key = "parcelP", "\"1\n" },
		func(v *Verdict) { v.Trigger.Source = "pay" },
		func(v *Verdict) { v.Trigger.Seq++ },
	} {
		other := sample
		if change(&other); other.ID() == stable {
			t.Errorf("change %d kept the id", i)
		}
	}
}

func TestParseOutcomes(t *testing.T) {
	for list, want := range map[string]string{
		"": "satisfied,violated,inconclusive", "inconclusive, violated": "violated,inconclusive",
	} {
		if got, err := ParseOutcomes(list); err != nil || got.String() != want {
			t.Errorf("%q: got %v, %v", list, got, err)
		}
	}
	if _, err := ParseOutcomes("violated,pending"); err == nil {
		t.Error("pending is no outcome")
	}
}

func TestAnUnknownReasonIsPassedOn(t *testing.T) {
	var v Verdict
	if err := v.UnmarshalJSON([]byte(`{"outcome":"inconclusive","reason":"new \"one\""}`)); err != nil {
		t.Fatal(err)
	}
	var again Verdict
	if err := again.UnmarshalJSON(AppendJSON(nil, &v)); err != nil || again.Reason != Unknown || again.ReasonCode() != `new "one"` {
		t.Errorf("got reason %d, %q (%v)", again.Reason, again.ReasonCode(), err)
	}
}

func TestEachExpiryHasAnIDOfItsOwn(t *testing.T) {
	ids := map[string]bool{}
	for _, expiry := range []uint64{0, 1, 2, 1 << 40} {
		v := Verdict{Entity: "e", Key: "k", Instance: Instance{Rule: Monitor, Expiry: expiry}, Outcome: Inconclusive, Reason: Expired}
		r := codec.NewReader(AppendBinary(nil, &v))
		var parsed Verdict
		if err := parsed.UnmarshalJSON(AppendJSON(nil, &v)); err != nil || parsed != v || ReadBinary(&r, "e", "k") != v || r.Len() > 0 {
			t.Errorf("%+v does not come back from its encodings (%v)", v, err)
		}
		if ids[v.ID()] {
			t.Errorf("expiry %d has the id of another", expiry)
		}
		ids[v.ID()] = true
	}
}
