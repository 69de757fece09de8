package replay

import (
	"errors"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

func TestAnHourUnderAnUnknownNameIsNotIgnored(t *testing.T) {
	got, err := read(CSV{}, "case,activity,date,stunde\n1,a,2026-01-31,9\n1,b,2026-01-31,17", "")
	var broken error
	if err == nil && strings.Contains(got, "T00:00") {
		broken = errors.New("eight hours are read as none")
	}
	known.Bug(t, broken)
}

func TestTheDayOfAnExportIsNotTakenForTheDate(t *testing.T) {
	got, err := read(CSV{}, "case,activity,day,time\n1,a,2026-01-05,2026-02-01T09:00:00Z\n1,b,2026-01-20,2026-02-01T09:30:00Z", "")
	var broken error
	if err == nil && !strings.Contains(got, "2026-01-20T") {
		broken = errors.New("fifteen days are read as half an hour")
	}
	known.Bug(t, broken)
}
