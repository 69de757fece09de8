package host

import (
	"strconv"
	"testing"
)

func visitOnce(t *stays, key string, stateBytes int) {
	s := t.open(name{key, hashKey(key)})
	t.makeBusy(s, &visit{}, 0)
	s.setState(0, make([]byte, stateBytes))
	t.makeIdle(s, 0)
	t.makeRoom(s)
}

func TestIdleStaysFitTheirBudgetAndAge(t *testing.T) {
	var all stays
	for i := range 100_000 {
		visitOnce(&all, "often", 100)
		if visitOnce(&all, strconv.Itoa(i), 200); all.idleBytes > residentBytes {
			t.Fatalf("%d bytes stay after %d monitors", all.idleBytes, i)
		}
	}
	if all.find("0") != nil || all.find("99999") == nil || all.find("often") == nil {
		t.Fatal("the oldest must go, and the newest and the busy one stay")
	}
	if visitOnce(&all, "huge", 2*residentBytes); all.idle != 1 || all.find("huge") == nil {
		t.Fatalf("%d stay beside a monitor that is over the budget alone", all.idle)
	}
	for range all.places() {
		all.forgetAged(residentFor)
	}
	if all.idle != 0 || all.idleBytes != 0 {
		t.Fatalf("%d stays and %d bytes outlived their time", all.idle, all.idleBytes)
	}
}
