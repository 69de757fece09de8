package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// datedLog has 30 cases of six events, three on each of two days, with a number in the column stunde.
func datedLog(number func(c, step int) int) string {
	var log strings.Builder
	log.WriteString("case,activity,date,stunde\n")
	for c := range 30 {
		for step := range 6 {
			fmt.Fprintf(&log, "%d,a%d,2026-01-%d,%d\n", c, step, 20+step/3, number(c, step))
		}
	}
	return log.String()
}

func TestAColumnThatRunsLikeHoursIsRefusedUnderAnyName(t *testing.T) {
	log := datedLog(func(c, step int) int { return 7 + c%3 + 4*(step%3) })
	if _, err := read(CSV{}, log, ""); err == nil || !strings.Contains(err.Error(), `"stunde"`) {
		t.Errorf("the hours gave %v", err)
	}
	if _, err := read(CSV{Time: []string{"date"}}, log, ""); err != nil {
		t.Errorf("with --time: %v", err)
	}
}

func TestHoursAreFoundBesideOtherActivitiesAndWithTheirMinutes(t *testing.T) {
	log := datedLog(func(c, step int) int { return 7 + c%3 + 4*(step%3) })
	header, rows, _ := strings.Cut(log, "\n")
	withMinutes := func(minutes string) string { return header + "\n" + strings.ReplaceAll(rows, "\n", minutes+"\n") }
	for name, log := range map[string]string{
		"rare activities":    log + "x,b1,2026-01-20,3\ny,b2,2026-01-20,4\nz,b3,2026-01-20,5\n",
		"jobs at midnight":   log + "x,b1,2026-01-20,0\ny,b2,2026-01-20,0\nz,b3,2026-01-20,0\n",
		"opened at midnight": datedLog(func(c, step int) int { return min(step, 1) * (16 + c%7 - 9*(step/3)) }),
		"930":                withMinutes("30"),
		"93000":              withMinutes("3000"),
		"9h30":               withMinutes("h30"),
		"9.30":               withMinutes(".30"),
	} {
		if _, err := read(CSV{}, log, ""); err == nil || !strings.Contains(err.Error(), `"stunde"`) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestOtherSmallNumbersBesideBareDatesAreRead(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, number := range map[string]func(c, step int) int{
		"amounts":             func(int, int) int { return random.IntN(20) },
		"a case's priority":   func(c, _ int) int { return c % 5 },
		"a fee of one step":   func(c, step int) int { return (5 + c%9) * (step % 3 / 2) },
		"a counter":           func(_, step int) int { return step },
		"a counter of a day":  func(c, step int) int { return c%2 + step%3 },
		"a running total":     func(c, step int) int { return c%3 + 3*step },
		"an activity's code":  func(_, step int) int { return 5 * (step % 3) },
		"a larger day's load": func(c, step int) int { return c + 4*(step%3) },
	} {
		if _, err := read(CSV{}, datedLog(number), ""); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAColumnOfAMAndPMIsRefusedUnderAnyName(t *testing.T) {
	for rows, refused := range map[string]bool{
		"09:30,AM 09:45,PM":          true,
		"09:30,a.m. 11:00, 11:45,pm": true,
		"09:30,AM 09:45,PM 10:00,QA": false,
		"09:30,PM 09:45,PM":          false,
		"09:30,AM 12:15,PM":          false,
		"09:30,AM 11:30,PM 14:00,PM": false,
	} {
		log := "case,activity,date,time,tageszeit\n1,a,2026-01-31," + strings.ReplaceAll(rows, " ", "\n1,b,2026-01-31,")
		if _, err := read(CSV{}, log, ""); (err != nil) != refused || refused && !strings.Contains(err.Error(), "tageszeit") {
			t.Errorf("%s: got %v", rows, err)
		}
	}
}
