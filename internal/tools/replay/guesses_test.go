package replay

import (
	"errors"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

func TestARefusalUnderAnUnknownTagGivesNoSureOrder(t *testing.T) {
	readWith := func(tag string) (events []event.Event, marked bool) {
		log := checkout("CLIENT", "error=true "+tag) + tagged(testSpan{"pay", "call", "bank", "SERVER", 9001, 9051, false}, tag)
		events, _, err := readEvents(Traces{}, log, "")
		if err != nil {
			t.Fatal(err)
		}
		_, marked = judged(events, "T")
		return events, marked
	}
	refused, marked := readWith("thrift.reply=DECLINED")
	gaveUp, _ := readWith("")
	follows := func(events []event.Event) (n int) {
		for _, e := range events {
			n += len(e.After)
		}
		return n
	}
	var broken error
	if !marked && follows(refused) == follows(gaveUp) {
		broken = errors.New("the caller is taken to have given up, with no mark")
	}
	known.Bug(t, broken)
}

func TestAPlainNumberOfMinutesCalledOffsetIsNotIgnored(t *testing.T) {
	got, err := read(CSV{}, "case,activity,time,offset\n1,a,2026-01-31 14:00:00,120\n1,b,2026-01-31 14:30:00,0", "")
	var broken error
	if err == nil && strings.Contains(got, "T14:00") {
		broken = errors.New("two and a half hours are read as half an hour")
	}
	known.Bug(t, broken)
}
