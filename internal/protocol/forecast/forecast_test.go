package forecast

import (
	"fmt"
	"testing"
)

func TestATypeIsLeisurelyUnlessItsKeysGoOnSoon(t *testing.T) {
	var l Leisure
	called, answered, rare := TypeOf("parcel", "called"), TypeOf("parcel", "answered"), TypeOf("parcel", "rare")
	for i := range 100 {
		l.Observe(fmt.Sprint(i), called, false)
		l.Observe(fmt.Sprint(i), answered, true)
	}
	if l.Observe("other", rare, false); l.Leisurely(called) || !l.Leisurely(answered) || l.Leisurely(rare) {
		t.Errorf("leisurely: called %v, answered %v, rare %v", l.Leisurely(called), l.Leisurely(answered), l.Leisurely(rare))
	}
	if l.Observe("another", rare, false); !l.Leisurely(rare) {
		t.Error("two commits do not make a type leisurely")
	}
}
