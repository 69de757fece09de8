package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// checkUnder runs rove check with one rule.
func checkUnder(t *testing.T, rule, events string, flags ...string) (code int, said string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rules.yaml")
	if err := os.WriteFile(path, []byte("entity: e\nrules: [{name: r, "+rule+"}]"), 0o600); err != nil {
		t.Fatal(err)
	}
	code, verdicts, notes := runOnFiles(t, events, append([]string{"check", "--rules", path, "-"}, flags...)...)
	return code, verdicts + notes
}

func replayedCSV(t *testing.T, log string) string {
	t.Helper()
	code, events, notes := runOnFiles(t, log, "replay", "--entity", "e", "--format", "csv", "-")
	if code != 0 {
		t.Fatal(notes)
	}
	return events
}

func eventLine(typ, source string, seq int, more string) string {
	return fmt.Sprintf(`{"entity":"e","key":"k","type":%q,"source":%q,"seq":%d%s}`+"\n", typ, source, seq, more)
}

func TestNoSpellingOfATimeLetsALateAnswerPass(t *testing.T) {
	for written, want := range map[string]string{
		"1770086400": "overdue", "1770086400.5": "overdue", "1770086400000": "overdue", "1770086400000000000": "overdue", "2026-02-02": "overdue",
		"1770000060000": `"satisfied"`,
	} {
		events := eventLine("a", "s", 1, `,"time":"2026-02-02T02:40:00Z"`) + eventLine("b", "s", 2, `,"time":"`+written+`"`)
		if _, said := checkUnder(t, "when: a, expect: b, within: 10m", events); !strings.Contains(said, want) {
			t.Errorf("%s: %s", written, said)
		}
	}
}

func TestGenerationsMayBeOnAnyLines(t *testing.T) {
	lines := []string{
		eventLine("x", "p#8", 1, ""), eventLine("a", "p#8", 2, ""), eventLine("x", "p#9", 1, `,"resumes":true`), eventLine("b", "p#9", 2, ""),
		eventLine("c", "p#10", 1, `,"resumes":true`), eventLine("x", "q#1", 1, `,"after":{"p#10":1}`), eventLine("d", "q#2", 1, `,"resumes":true`),
	}
	for seed := range uint64(50) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
		if code, said := checkUnder(t, "when: d, require: a -> b -> c", strings.Join(lines, "")); code != 0 || !strings.Contains(said, `"satisfied"`) {
			t.Fatalf("%s gives %s", lines, said)
		}
	}
}

func TestASourceWithADateIsNoConnectors(t *testing.T) {
	for source, want := range map[string]int{"depot.20270109/4711#1": 0, "orders.20271309/0#1": ExitFailure} {
		if code, said := checkUnder(t, "when: a, forbid: b", eventLine("a", source, 1, "")); code != want {
			t.Errorf("%s: exit %d: %s", source, code, said)
		}
	}
}

func TestAWindowTakesNoDateForItsMidnight(t *testing.T) {
	events := replayedCSV(t, "case,activity,date,n\nk,a,2026-02-03,1\nk,a,2026-02-03,2\n")
	for window, want := range map[string]int{
		"last: 1h, by: timestamp(attrs.time)": ExitFailure, "last: 36h, by: timestamp(attrs.date)": ExitFailure,
		"last: 2d, by: timestamp(attrs.time)": ExitFound, "last: 1h, by: attrs.n": ExitFound,
	} {
		if code, said := checkUnder(t, `when: a, assert: count("a") <= 1, window: {`+window+"}", events); code != want {
			t.Errorf("%s: exit %d: %s", window, code, said)
		}
	}
}

func TestSubtractingTwoDatesPassesNoLateStep(t *testing.T) {
	events := replayedCSV(t, "case,activity,date,stunde,limit\nk,a,2026-02-03,9,48h\nk,b,2026-02-03,17,48h\n")
	const pair, apart = "require: a as x, where: ", "(timestamp(y.time) - timestamp(x.time))"
	for rule, want := range map[string]int{
		pair + apart + ` <= duration("1h")`:                                            ExitFailure,
		pair + apart + `.getHours() <= (y.stunde > 9 ? 4 : 48)`:                        ExitFailure,
		pair + apart + `.getHours() <= 8 || y.stunde > 1200`:                           ExitFailure,
		pair + `8 >= ` + apart + `.getMinutes() / 60`:                                  ExitFailure,
		pair + `int(timestamp(y.time)) <= int(timestamp(x.time)) + 8 * 3600`:           ExitFailure,
		pair + apart + `.getMinutes() < 90`:                                            ExitFailure,
		pair + `timestamp(y.date) < timestamp(x.date) + duration("36h")`:               ExitFailure,
		pair + `int(timestamp(y.time)) - int(timestamp(x.time)) < 3600`:                ExitFailure,
		`require: 'a[timestamp(attrs.time).getHours("UTC") < 8]'`:                      ExitFailure,
		`assert: 'int(timestamp(y.time)) - max("a", int(timestamp(attrs.time))) < 60'`: ExitFailure,
		`assert: 'count("a", timestamp(attrs.time).getHours() > 8) == 0'`:              ExitFailure,
		`given: 'a[timestamp(attrs.time).getHours() > 8]', require: c`:                 ExitFailure,
		pair + apart + ` <= duration("2160h") && int(x.stunde) < 10`:                   0,
		pair + apart + `.getHours() / 24 <= 90`:                                        0,
		pair + apart + `.getSeconds() <= 30 * 24 * 3600`:                               0,
		pair + `double(` + apart + `.getHours()) / 24.0 <= 30.0`:                       0,
		pair + apart + ` <= duration("36h") + duration("12h")`:                         0,
		pair + apart + ` <= duration(x.limit)`:                                         0,
		pair + apart + `.getHours() <= 48 || y.stunde < 7`:                             0,
		pair + `timestamp(x.time).getDayOfWeek() == 2`:                                 0,
	} {
		if code, said := checkUnder(t, "when: b as y, "+rule, events); code != want || want != 0 && !strings.Contains(said, "no time of day") {
			t.Errorf("%s: exit %d: %s", rule, code, said)
		}
	}
}

func TestALimitFromAnAttributeTakesNoDateForItsMidnight(t *testing.T) {
	events := replayedCSV(t, "case,activity,date,limit\nk,a,2026-02-03,1h\nk,b,2026-02-03,1h\n")
	events = strings.ReplaceAll(events, `"limit":`, `"due":"2026-02-03T09:00:00Z","limit":`)
	for name, where := range map[string]string{
		"duration": "timestamp(y.time) - timestamp(x.time) <= duration(x.limit)",
		"time":     "timestamp(y.time) <= timestamp(x.due)",
	} {
		t.Run(name, func(t *testing.T) {
			var broken error
			if code, _ := checkUnder(t, "when: b as y, require: a as x, where: "+where, events); code == 0 {
				broken = errors.New("a step that may be late passes")
			}
			known.Bug(t, broken, "may be late")
		})
	}
}

func TestASourceWithASerialNumberIsNoConnectors(t *testing.T) {
	const rule = "when: a, forbid: b"
	events := eventLine("a", "depot.00004711/3#1", 1, "")
	if code, said := checkUnder(t, rule, events, "--own-sources"); code != 0 {
		t.Errorf("exit %d: %s", code, said)
	}
	var broken error
	if code, said := checkUnder(t, rule, events); code != 0 {
		broken = errors.New(said)
	}
	known.Bug(t, broken, "pass --own-sources")
}

func TestEmitSendsNoFileWhoseGenerationsAreOutOfOrder(t *testing.T) {
	earlier, later := eventLine("a", "p#9", 1, ""), eventLine("b", "p#10", 1, `,"resumes":true`)
	for events, refused := range map[string]bool{later + earlier: true, earlier + later: false, earlier + later + earlier: false} {
		path := filepath.Join(t.TempDir(), "events.jsonl")
		if err := os.WriteFile(path, []byte(events), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, said := runOnFiles(t, "", "emit", "--url", "nowhere://", path); strings.Contains(said, "before that of line 1") != refused {
			t.Errorf("%sgave %s", events, said)
		}
	}
}

func TestATypesetMinusMakesANumber(t *testing.T) {
	if events := replayedCSV(t, "case;activity;n\nk;a;\u22123,75\n"); !strings.Contains(events, `"n":-3.75`) {
		t.Error(events)
	}
}
