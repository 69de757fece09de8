package host

import (
	"strconv"
	"testing"

	"rove.example/rove/internal/engine/monitor"
)

func operationOnce(t *residents, key string, stateBytes int) {
	s := t.open(name{key, hashKey(key)})
	t.makeBusy(s, &operation{}, 0)
	s.setState(0, make([]byte, stateBytes))
	t.makeIdle(s, 0)
	t.makeRoom(s)
}

func TestIdleResidentsFitTheirBudgetAndAge(t *testing.T) {
	var all residents
	for i := range 100_000 {
		operationOnce(&all, "often", 100)
		if operationOnce(&all, strconv.Itoa(i), 200); all.idleBytes > residentBytes {
			t.Fatalf("%d bytes resident after %d monitors", all.idleBytes, i)
		}
	}
	if all.find("0") != nil || all.find("99999") == nil || all.find("often") == nil {
		t.Fatal("the oldest must go, and the newest and the busy one resident")
	}
	before := all.idle
	if operationOnce(&all, "huge", 2*residentBytes); all.idle != before+1 || all.find("huge") == nil {
		t.Fatalf("%d of %d resident beside a monitor that is over the budget alone", all.idle-1, before)
	}
	for range all.places() {
		all.forgetAged(residentFor)
	}
	if all.idle != 0 || all.idleBytes != 0 {
		t.Fatalf("%d residents and %d bytes outlived their time", all.idle, all.idleBytes)
	}
}

func TestHugeResidentsHaveRoomOfTheirOwn(t *testing.T) {
	var all residents
	for i := range 40 {
		if operationOnce(&all, strconv.Itoa(i), residentBytes); weigh(all.huge) > hugeBytes {
			t.Fatalf("%d bytes resident after %d monitors", weigh(all.huge), i)
		}
	}
	for i := range 100_000 {
		operationOnce(&all, "small"+strconv.Itoa(i), 200)
	}
	if all.find("0") != nil || all.find("38") == nil || all.find("39") == nil {
		t.Fatal("the oldest must go, and the newest resident")
	}
	if all.forgetAged(hugeFor); all.find("39") != nil || all.find("small99999") == nil {
		t.Fatal("the huge, and only they, must go early")
	}
}

func TestHugeResidentsAreUnloadedBeforeTheyAreForgotten(t *testing.T) {
	var all residents
	for i := range 6 {
		operationOnce(&all, strconv.Itoa(i), 20<<20)
		all.find(strconv.Itoa(i)).loaded = &monitor.Monitor{}
	}
	if all.makeHugeRoom(); all.idle != 6 || all.find("0").loaded != nil || all.find("5").loaded == nil || weigh(all.huge) > hugeBytes {
		t.Fatalf("%d resident, in %d bytes", all.idle, weigh(all.huge))
	}
}
