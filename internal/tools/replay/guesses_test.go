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

func TestAnHourUnderAnUnknownNameIsNotIgnored(t *testing.T) {
	got, err := read(CSV{}, "case,activity,date,stunde\n1,a,2026-01-31,9\n1,b,2026-01-31,17", "")
	var broken error
	if err == nil && strings.Contains(got, "T00:00") {
		broken = errors.New("eight hours are read as none")
	}
	known.Bug(t, broken)
}
