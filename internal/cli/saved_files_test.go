package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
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

// lastVerdict checks a file, and returns the outcome, reason and message of its last verdict.
func lastVerdict(t *testing.T, rule, events string) (v struct{ Outcome, Reason, Message string }) {
	t.Helper()
	_, said := checkUnder(t, rule, events)
	if err := json.NewDecoder(strings.NewReader(said[max(0, strings.LastIndex(said, `{"id"`)):])).Decode(&v); err != nil {
		t.Fatalf("%s gives no verdict: %s", rule, said)
	}
	return v
}

// needsHours is a rule error that only the dates cause, so the rule is decided once they are midnights.
const needsHours = "rule_error"

// wantLastVerdict takes an outcome, or needsHours.
func wantLastVerdict(t *testing.T, rule, events, want string) {
	t.Helper()
	if v := lastVerdict(t, rule, events); v.Outcome != want && v.Reason != want {
		t.Errorf("%s is not %s: %v", rule, want, v)
	}
	if want != needsHours {
		return
	}
	if v := lastVerdict(t, rule, strings.ReplaceAll(events, event.WholeDay, "")); v.Outcome == "inconclusive" {
		t.Errorf("%s is not decided by times of day either: %v", rule, v)
	}
}

func TestAWindowTakesNoDateForItsMidnight(t *testing.T) {
	const by = ", by: timestamp(attrs.time)"
	for _, c := range []struct{ first, second, window, want string }{
		{"02-03", "02-03", "1h" + by, needsHours},
		{"02-03", "02-03", "1h, by: int(timestamp(attrs.time))", needsHours},
		{"02-03", "02-04", "1h" + by, needsHours},
		{"02-03", "02-05", "1h" + by, "satisfied"},
		{"02-03", "02-03", "36h, by: timestamp(attrs.date)", "violated"},
		{"02-03", "02-04", "36h, by: timestamp(attrs.date)", needsHours},
		{"02-03", "02-05", "36h" + by, needsHours},
		{"02-03", "02-03", "2d" + by, "violated"},
		{"02-03", "02-05", "2d" + by, "violated"},
		{"02-03", "02-06", "2d" + by, "satisfied"},
		{"10-24T00:00:00+02:00", "10-26T00:00:00+01:00", "2d" + by, "violated"},
		{"02-03", "02-03", "1h, by: attrs.n", "violated"},
	} {
		events := replayedCSV(t, "case,activity,date,n\nk,a,2026-"+c.first+",1\nk,a,2026-"+c.second+",2\n")
		for _, demand := range []string{`assert: count("a") <= 1`, "forbid: a"} {
			wantLastVerdict(t, "when: a, "+demand+", window: {last: "+c.window+"}", events, c.want)
		}
	}
}

func TestSummerTimeAddsNothingToTheDaysBetweenTwoDates(t *testing.T) {
	events := replayedCSV(t, "case,activity,date\nk,a,2026-10-24T00:00:00+02:00\nk,b,2026-10-26T00:00:00+01:00\n")
	for limit, want := range map[string]string{"48h": "satisfied", "24h": "violated", "50h": needsHours, "1h": "violated"} {
		wantLastVerdict(t, `when: b as y, require: a as x, where: timestamp(y.time) - timestamp(x.time) <= duration("`+limit+`")`, events, want)
	}
}

func TestSubtractingTwoDatesPassesNoLateStep(t *testing.T) {
	events := replayedCSV(t, "case,activity,date,stunde,limit\nk,a,2026-02-03,9,48h\nk,b,2026-02-03,17,48h\n")
	const pair, apart = "require: a as x, where: ", "(timestamp(y.time) - timestamp(x.time))"
	for rule, want := range map[string]string{
		pair + apart + ` <= duration("1h")`:                                                             needsHours,
		pair + apart + `.getHours() <= (y.stunde > 9 ? 4 : 48)`:                                         needsHours,
		pair + apart + `.getHours() <= 8 || y.stunde > 1200`:                                            needsHours,
		pair + `8 >= ` + apart + `.getMinutes() / 60`:                                                   needsHours,
		pair + `int(timestamp(y.time)) <= int(timestamp(x.time)) + 8 * 3600`:                            needsHours,
		pair + apart + `.getMinutes() < 90`:                                                             needsHours,
		pair + `timestamp(y.date) < timestamp(x.date) + duration("36h")`:                                "satisfied",
		pair + `int(timestamp(y.time)) - int(timestamp(x.time)) < 3600`:                                 needsHours,
		`require: 'a[timestamp(attrs.time).getHours("UTC") < 8]'`:                                       needsHours,
		`assert: 'int(timestamp(y.time)) - max("a", int(timestamp(attrs.time))) < 60'`:                  needsHours,
		`assert: 'count("a", timestamp(attrs.time).getHours() > 8) == 0'`:                               needsHours,
		`given: 'a[timestamp(attrs.time).getHours() < 8]', require: c`:                                  needsHours,
		pair + apart + ` <= duration("2160h") && int(x.stunde) < 10`:                                    "satisfied",
		pair + apart + `.getHours() / 24 <= 90`:                                                         "satisfied",
		pair + apart + `.getSeconds() <= 30 * 24 * 3600`:                                                "satisfied",
		pair + `double(` + apart + `.getHours()) / 24.0 <= 30.0`:                                        "satisfied",
		pair + apart + ` <= duration("36h") + duration("12h")`:                                          "satisfied",
		pair + apart + ` <= duration(x.limit)`:                                                          "satisfied",
		pair + apart + `.getHours() <= 48 || y.stunde < 7`:                                              "satisfied",
		pair + `timestamp(x.time).getDayOfWeek() == 2`:                                                  "satisfied",
		pair + `timestamp(y.date) < timestamp(x.date) + duration("12h")`:                                needsHours,
		pair + apart + `.getHours() <= x.stunde`:                                                        needsHours,
		pair + apart + `.getHours() * 60 <= 90`:                                                         needsHours,
		pair + apart + `.getSeconds() <= 7200 / 2`:                                                      needsHours,
		pair + apart + `.getMinutes() % 60 < 5`:                                                         needsHours,
		pair + apart + `.getHours() <= double(8)`:                                                       needsHours,
		pair + apart + `.getHours() <= 8u`:                                                              needsHours,
		pair + `'` + apart + `.getHours() in [0, 1]'`:                                                   needsHours,
		pair + `'-` + apart + ` >= duration("-1h")'`:                                                    needsHours,
		pair + `'[duration("1h")].all(d, ` + apart + ` <= d)'`:                                          needsHours,
		`assert: 'sum("a", (timestamp(y.time) - timestamp(attrs.time)).getHours()) <= 8'`:               needsHours,
		`assert: 'sum("a", (timestamp(y.time) - timestamp(attrs.time)).getHours() / 24) == 0'`:          "satisfied",
		pair + `'timestamp("2026-02-0" + string(y.stunde - 14) + "T00:00:00Z") in [timestamp(x.time)]'`: "satisfied",
		pair + `'[x.time].all(t, timestamp(t).getHours() < y.stunde)'`:                                  needsHours,
		pair + `int(` + apart + `.getHours() / 24) * 100 == y.stunde - 17`:                              "satisfied",
		pair + `double(` + apart + `.getHours()) / 24.0 * 100.0 < 50.0`:                                 needsHours,
		`assert: 'distinct("*", timestamp(attrs.time)) == 1'`:                                           "satisfied",
		`assert: 'max("*", timestamp(attrs.time)) == min("*", timestamp(attrs.time))'`:                  "satisfied",
	} {
		wantLastVerdict(t, "when: b as y, "+rule, events, want)
	}
}

func TestALimitFromAnAttributeTakesNoDateForItsMidnight(t *testing.T) {
	events := replayedCSV(t, "case,activity,date,limit\nk,a,2026-02-03,1h\nk,b,2026-02-03,1h\n")
	events = strings.ReplaceAll(events, `"limit":`, `"due":"2026-02-03T09:00:00Z","limit":`)
	for _, where := range []string{"timestamp(y.time) - timestamp(x.time) <= duration(x.limit)", "timestamp(y.time) <= timestamp(x.due)"} {
		wantLastVerdict(t, "when: b as y, require: a as x, where: "+where, events, needsHours)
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
