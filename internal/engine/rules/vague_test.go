package rules

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

// Each of these says that y is related to x and a limit of some hours. A is the time between them.
var waysToMeasure = []string{
	`A OP duration("Nh")`, `A OP duration(attrs.limit)`, `Y OP X + duration("Nh")`, `Y - duration(attrs.limit) OP X`,
	`A.getHours() OP N`, `N OP A.getHours()`, `A.getHours() OP attrs.hours`, `A.getHours() * 60 OP N * 60`, `getMinutes(A) / 60 OP N`,
	`double(A.getHours()) / 24.0 OP N / 24`, `A.getSeconds() OP 7200 * N / 2`, `A.getMilliseconds() - N * 3600000 OP 0`,
	`-A OP duration("-Nh")`, `-2 * A.getHours() OP -2 * N`, `int(Y) - int(X) OP N * 3600`, `timestamp(int(Y) - N * 3600) OP X`,
	`[duration("Nh")].all(d, A OP d)`, `A OP {"a": duration("Nh")}["a"]`, `A.getHours() in [N]`, `N in [A.getHours()]`, `[A.getHours()] != [N]`,
	`[attrs.y].exists(t, timestamp(t) - X OP duration("Nh"))`, `["y"].all(k, timestamp(attrs[k]) - X OP duration("Nh"))`,
	`(attrs.hours >= 0 ? A : duration("0s")) OP duration("Nh")`,
}

// These need the hours, whatever the limit.
var waysToReadAClock = []string{
	`Y.getHours() OP N`, `Y.getMinutes("Asia/Kolkata") OP N`, `int(Y) % 86400 OP N * 60`, `A.getHours() % 24 OP N`, `A.getMinutes() % 7 OP N`,
	`Y.getDayOfWeek("+09:00") OP N % 7`, `100 / A.getHours() OP N`, `A.getHours() * A.getHours() OP N`, `string(Y.getHours()) OP "N"`,
	`Y.getHours() in {N: 1}`, `{0: 1}[Y.getHours()] OP N`, `N in {Y.getHours(): 1}`, `Y - timestamp("2026-02-02T16:00:00Z") OP duration("Nh")`,
	`Y OP timestamp("2026-02-03T09:00:00Z")`,
}

func TestADateDecidesOnlyByWholeDaysOrForAllItsHours(t *testing.T) {
	random, first := rand.New(rand.NewPCG(1, 2)), time.Date(2026, 2, 1, 0, 0, 0, 0, time.UTC)
	decided := 0
	for range 3000 {
		ways, hours := waysToMeasure, random.IntN(19)*4
		byDays := hours%24 == 0
		if random.IntN(3) == 0 {
			ways, byDays = waysToReadAClock, false
		}
		text := strings.NewReplacer("Asia", "Asia", "A", "(timestamp(attrs.y) - timestamp(attrs.x))", "X", "timestamp(attrs.x)", "Y", "timestamp(attrs.y)",
			"N", fmt.Sprint(hours), "OP", []string{"<", "<=", ">", ">=", "==", "!="}[random.IntN(6)]).Replace(ways[random.IntN(len(ways))])
		conditions, mistakes := compileCEL(text, scope{allowance: new(allowance), names: []string{ownName}})
		if mistakes != nil {
			t.Fatal(text, mistakes)
		}
		judge := func(x, y string) Truth {
			return new(Evaluator).testOn(conditions, func(string) []byte {
				return fmt.Appendf(nil, `{"x":"%s","y":"%s","hours":%d,"limit":"%[3]dh"}`, x, y, hours)
			})
		}
		x, y := first.AddDate(0, 0, random.IntN(3)), first.AddDate(0, 0, random.IntN(6))
		got := judge(withDateMark(x.Format(time.RFC3339)), withDateMark(y.Format(time.RFC3339)))
		asksForAnHour := regexp.MustCompile(`==|!=| in `).MatchString(text) && regexp.MustCompile(`get|^int`).MatchString(text)
		if byDays && (!asksForAnHour || strings.Contains(text, "/ 24.0")) {
			if want := judge(x.Format(time.RFC3339), y.Format(time.RFC3339)); got != want || got == Unknown {
				t.Fatalf("%s is %v for %v and %v, and %v by the calendar", text, got, x, y, want)
			}
			continue
		}
		sometime := func(start time.Time) string {
			return start.Add([]time.Duration{0, day - 1, time.Duration(random.Int64N(int64(day)))}[random.IntN(3)]).Format(time.RFC3339Nano)
		}
		for i := 0; i < 30 && got != Unknown; i++ {
			if x, y := sometime(x), sometime(y); judge(x, y) != got {
				t.Fatalf("%s is %v for the dates of %s and %s, but not for those times", text, got, x, y)
			}
		}
		if got != Unknown {
			decided++
		}
	}
	if decided < 1000 {
		t.Errorf("only %d comparisons of hours are decided", decided)
	}
}

func TestADateIsTheSameStringWithItsMark(t *testing.T) {
	e := event.Event{Replayed: true, Time: []byte(`"2026-02-03"`), Attrs: []byte(`{"time":"2026-02-03T00:00:00Z"}`)}
	for _, path := range []Path{{}, {Keys: []string{"time"}}} {
		plain, marked := ParseValue(path.Extract(e.Attrs)), ParseValue(path.Extract(AttrsOf(&e)))
		if same, _ := equal(&plain, &marked); !same || plain.Hash() != marked.Hash() || plain.holdsDate() || !marked.holdsDate() {
			t.Errorf("%v became %v", plain, marked)
		}
	}
}
