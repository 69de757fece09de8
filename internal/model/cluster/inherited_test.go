package cluster

import (
	"reflect"
	"testing"

	"rove.example/rove/internal/base/protostruct"
)

func TestBothMeaningsOfField70AreRead(t *testing.T) {
	type third struct {
		RefoundedIn uint64 `proto:"70"`
	}
	type fourth struct {
		Amendments []Amendment `proto:"70"`
	}
	amended := fourth{[]Amendment{{Entity: "parcel", Version: 3}}}
	settings, err := protostruct.Read[Settings](protostruct.Append(protostruct.Append(nil, third{1 << 32}), amended))
	if want := (Settings{RefoundedIn: 1 << 32, Amendments: amended.Amendments}); err != nil || !reflect.DeepEqual(settings, want) {
		t.Fatalf("got %+v (%v)", settings, err)
	}
	if got, err := protostruct.Read[fourth](protostruct.Append(nil, settings)); err != nil || !reflect.DeepEqual(got, amended) {
		t.Errorf("the fourth release reads that as %+v (%v)", got, err)
	}
	view := View{Settings: settings}
	if !view.OwesReset(&Shard{ResetEpoch: 9}) || view.OwesReset(&Shard{ResetEpoch: 1<<32 + 1}) {
		t.Error("a recovery that the third release began does not reset exactly the shards that it had yet to reset")
	}
}
