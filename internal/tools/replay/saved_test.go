package replay

import (
	"fmt"
	"strings"
	"testing"
)

func TestADayOrAMinuteIsNotSortedAsItsStart(t *testing.T) {
	for _, c := range []struct {
		times string
		order Order
		want  string // the rows, or "" if the log is refused
	}{
		{"05 09:00,05", Order{}, "01"}, {"05 09:00,05", Order{Sort: true}, "01"}, {"05 09:00:10,05 09:00", Order{Sort: true}, "01"},
		{"05 09:00,05,05 08:00", Order{}, ""}, {"05 09:00,04 08:00,05", Order{Sort: true}, ""}, {"05,04 08:00,05 09:00", Order{Sort: true}, ""},
		{"05 09:00,04 08:00,05", Order{Sort: true, File: true}, "102"}, {"06 00:00,05", Order{Sort: true}, "10"},
	} {
		log, got := "case,activity,timestamp\n", ""
		for i, at := range strings.Split(c.times, ",") {
			log += fmt.Sprintf("A,%d,2026-01-%s\n", i, at)
		}
		events, _, err := readEvents(CSV{Order: c.order}, log, "")
		for i := 0; i < len(events) && err == nil; i++ {
			got += events[i].Type
		}
		if got != c.want {
			t.Errorf("%+v: got %q (%v)", c, got, err)
		}
	}
}

func TestADateBesideAnEmptyTimeIsItsDay(t *testing.T) {
	for _, format := range []CSV{{}, {Time: []string{"date", "time"}}} {
		events, _, err := readEvents(format, "case,activity,date,time\nA,a,2026-02-02,09:00\nA,b,2026-04-20,\n", "")
		if err != nil || string(events[1].Time) != `"2026-04-20T00:00:00Z/P1D"` {
			t.Errorf("%v: got %v (%v)", format.Time, events, err)
		}
	}
}

func TestADateAndItsTimeMayBeJoinedInManyWays(t *testing.T) {
	for _, written := range []string{"Feb 3, 2026 @ 10:00:00.000", "Feb 3, 2026 - 10:00", "2026-02-03_10:00:00", "2026-02-03@10:00"} {
		events, _, err := readEvents(CSV{}, "case,activity,@timestamp\nA,a,\""+written+`"`, "")
		if err != nil || string(events[0].Time) != `"2026-02-03T10:00:00Z"` {
			t.Errorf("%s: got %v (%v)", written, events, err)
		}
	}
}

func TestColumnsWithOneNameMakeAList(t *testing.T) {
	got, err := read(CSV{Lists: true}, "case,activity,tag,n,tag,tag\nA,a,x,1,,2\nA,b,,,y\nA,c\n", "")
	if want := `A a {log 1}[] {"tag":["x",2],"n":1}` + "\n" + `A b {log 2}[] {"tag":["y"]}` + "\n" + `A c {log 3}[] {"tag":[]}`; !strings.HasPrefix(got, want) {
		t.Errorf("got %s (%v)", got, err)
	}
	if got, err := read(CSV{}, "case,activity,status,status\nA,a,x,y\n", ""); err == nil || !strings.Contains(err.Error(), "--lists") {
		t.Errorf("the columns of a join give %s (%v)", got, err)
	}
	if got, err := read(CSV{Case: "id", Lists: true}, "id,activity,id\nA,a,B\n", ""); err == nil {
		t.Errorf("two columns of cases give %s", got)
	}
}

func TestAWordForNoValueIsNoCase(t *testing.T) {
	for _, none := range []string{"NULL", `\N`, "NA"} {
		log := "case,activity\n" + none + ",a\n"
		if _, err := read(CSV{}, log, ""); err == nil || !strings.Contains(err.Error(), "--text") {
			t.Errorf("%s: got %v", none, err)
		}
		if _, err := read(CSV{Text: []string{"case"}}, log, ""); err != nil {
			t.Error(err)
		}
	}
}

func TestAnotherColumnsDateStandsInOnlyBesideTimesOfDay(t *testing.T) {
	const head, timed, untimed = "case,activity,timestamp,date\n", "A,a,2026-01-05 10:00:20,2026-01-01\n", "A,b,,2026-01-01\n"
	for _, log := range []string{timed + untimed, untimed + timed} {
		if got, err := read(CSV{Order: Order{Sort: true}}, head+log, ""); err == nil {
			t.Errorf("a row with no time was sorted: %s", got)
		}
	}
	if _, err := read(CSV{}, head+timed+untimed, ""); err != nil {
		t.Error(err)
	}
}

func TestADayHasTheTimesOfEveryZone(t *testing.T) {
	format := CSV{Order: Order{Sort: true, File: true}, Times: Times{Zone: "Europe/Berlin"}}
	if got, err := read(format, "case,activity,time\nA,a,2026-01-05T10:00:01Z\nA,b,2026-01-05\n", ""); !strings.HasPrefix(got, "A a {log 1}") {
		t.Errorf("got %s (%v)", got, err)
	}
}
