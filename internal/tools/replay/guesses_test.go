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
