package replay

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"rove.example/rove/internal/model/event"
)

func readEvents(format Format, log, encoding string) (events []event.Event, notes []string, err error) {
	in, err := Decode(strings.NewReader(log), encoding)
	if err != nil {
		return nil, nil, err
	}
	err = format.Read(in, &Sink{
		Entity: "e",
		Event: func(e *event.Event) error {
			events = append(events, *e)
			events[len(events)-1].Attrs = slices.Clone(e.Attrs)
			return nil
		},
		Note: func(format string, args ...any) { notes = append(notes, fmt.Sprintf(format, args...)) },
	})
	return events, notes, err
}

// read returns one line for each event and note, but for the note that a log has no times.
func read(format Format, log, encoding string) (string, error) {
	events, notes, err := readEvents(format, log, encoding)
	var lines []string
	for _, e := range events {
		lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s %v%v %s", e.Key, e.Type, e.ID, e.After, e.Attrs)))
	}
	notes = slices.DeleteFunc(notes, func(note string) bool { return strings.HasPrefix(note, "the events have no times") })
	return strings.Join(append(lines, notes...), "\n"), err
}

func TestCSVReadsTheSameHoweverItWasSaved(t *testing.T) {
	const clean = "case_id,activity,sum,rush,zip\nA,Créé,1234.5,true,007\nB,Créé,,,\nA,Send fine,2,false,x\n"
	const want = `A Créé {log 1}[] {"sum":1234.5,"rush":true,"zip":"007"}` + "\nB Créé {log 1}[]\n" +
		`A Send fine {log 2}[] {"sum":2,"rush":false,"zip":"x"}`
	semicolons := strings.ReplaceAll(clean, ",", ";")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	for name, c := range map[string]struct {
		format        CSV
		log, encoding string
	}{
		"clean":          {log: clean},
		"windows":        {log: "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n")},
		"old mac":        {log: strings.ReplaceAll(clean, "\n", "\r")},
		"joined":         {log: strings.Replace(clean, "\nB", "\n\ufeffcase_id,activity,sum,rush,zip\nB", 1)},
		"utf-16":         {log: wide},
		"windows-1252":   {log: strings.ReplaceAll(clean, "é", "\xe9"), encoding: "windows-1252"},
		"title":          {log: "Fines \"2026\n\nsep=;\n" + semicolons},
		"blank rows":     {log: strings.ReplaceAll(clean, "\n", ",,\n\n,,,,\n")},
		"no-break space": {log: strings.ReplaceAll(clean, " ", "\u00a0")},
		"spaces":         {log: strings.ReplaceAll(clean, ",", " , ")},
		"spreadsheet":    {log: strings.NewReplacer("case_id", `"Case ID"`, "true", "TRUE").Replace(clean)},
		"named columns":  {format: CSV{Case: "nr", Activity: "what"}, log: strings.Replace(clean, "case_id,activity", "Nr,what", 1)},
		"decimal comma":  {format: CSV{Decimal: "comma"}, log: strings.Replace(semicolons, "1234.5", "1.234,5", 1)},
		"evident comma":  {log: strings.Replace(semicolons, "1234.5", "1234,5", 1)},
		"evident point":  {log: strings.Replace(clean, "1234.5", `"1,234.5"`, 1)},
		"thousands":      {format: CSV{Decimal: "point"}, log: strings.Replace(clean, "1234.5", `"1,234.5"`, 1)},
	} {
		if got, err := read(c.format, c.log, c.encoding); err != nil || got != want {
			t.Errorf("%s: got %v\n%s", name, err, got)
		}
	}
}

func TestLogWhoseTimesContradictItsOrderIsRefusedOrSorted(t *testing.T) {
	for _, c := range [][2]string{
		{"2026-01-31", "2026-02-01"},
		{"2026-01-31T10:00:00+02:00", "2026-01-31T09:00:00.5Z"},
		{"2026-01-31 10:00:00+02", "2026-01-31 09:00:00 +0000"},
		{"2026-01-31 09:59", "2026-01-31 10:00"},
		{"2026/01/31 10:00:00.100", "2026/01/31 10:00:00.200"},
		{"31.01.2026 9:00", "01.02.2026 8:00"},
		{"1/31/2026 11:00:00 AM", "1/31/2026 1:00:00 PM"},
		{"01/02/2026", "13/02/2026"},
		{"31 Jan 2026", "1 February 2026"},
		{"1770000000", "1770000001"},
		{"1770000000000000001", "1770000000000000002"},
	} {
		const rows = "case,activity,time\nA,a,%s\nB,a,%[1]s\nA,b,%s\n"
		if events, _, err := readEvents(CSV{}, fmt.Sprintf(rows, c[0], c[1]), ""); err != nil || len(events) != 3 {
			t.Errorf("%s, then %s: %v, %v", c[0], c[1], events, err)
		}
		backwards := fmt.Sprintf(rows, c[1], c[0])
		if _, err := read(CSV{}, backwards, ""); err == nil || !strings.Contains(err.Error(), "line 4 has an earlier time than line 2") {
			t.Errorf("%s, then %s: %v", c[1], c[0], err)
		}
		if got, err := read(CSV{Order: Order{Sort: true}}, backwards, ""); err != nil || !strings.HasPrefix(got, "A b {log 1}") {
			t.Errorf("%s, then %s, sorted: %v\n%s", c[1], c[0], err, got)
		}
	}
}

func TestTimesReachDeadlinesAndRules(t *testing.T) {
	const want = "2026-02-01T13:05:00Z"
	for _, c := range []struct {
		times Times
		cells string
	}{
		{cells: "2026-02-01T14:05:00+01:00"},
		{cells: "2026-02-01 08:05 -0500"},
		{cells: "2026-02-01 18:35:00,000+05:30"},
		{cells: "2026-02-01 13:05:00 UTC"},
		{cells: "20260201T130500Z"},
		{cells: "20260201130500"},
		{cells: "Sun, 1 Feb 2026 13:05:00 GMT"},
		{cells: "February 1st, 2026 1:05 pm"},
		{cells: "1769951100"},
		{cells: "1769951100000"},
		{cells: "01/02/2026 13:05\nB;b;13/02/2026"},
		{cells: "02/01/2026 13:05\nB;b;02/13/2026"},
		{Times{Format: "dmy"}, "01-Feb-26 13:05"},
		{Times{Format: "ymd"}, "26/02/01 13:05"},
		{Times{Format: "excel"}, "46054,545138889"},
		{Times{Zone: "Europe/Amsterdam"}, "2026-02-01 14:05\nB;b;2026-02-01T00:00:00Z"},
	} {
		events, _, err := readEvents(CSV{Times: c.times}, "case;activity;Time\nA;a;"+c.cells, "")
		if err != nil || !events[0].Replayed || timeText(events[0].Instant()) != want || string(events[0].Attrs) != `{"Time":"`+want+`","time":"`+want+`"}` {
			t.Errorf("%q: got %+v, %v", c.cells, events, err)
		}
	}
	for header, format := range map[string]CSV{"date,time": {}, "day,hour": {Time: []string{"day", "hour"}}} {
		events, _, err := readEvents(format, "case,activity,"+header+"\nA,a,2026-02-01,13:05", "")
		if err != nil || timeText(events[0].Instant()) != want {
			t.Errorf("%s: got %+v, %v", header, events, err)
		}
	}
}

func TestGuessThatCouldChangeAVerdictIsRefusedWithItsFlag(t *testing.T) {
	const timed = "case,activity,time\n"
	for _, c := range []struct {
		log, flag string
		settled   CSV
	}{
		{timed + "A,a,01/02/2026\nA,b,01/03/2026", "--time-format dmy or mdy", CSV{Times: Times{Format: "mdy"}}},
		{timed + "A,a,13/01/26", "--time-format dmy or ymd", CSV{Times: Times{Format: "dmy"}}},
		{timed + "A,a,13/01/2026\nB,a,01/13/2026", "--no-time", CSV{Times: Times{None: true}}},
		{timed + "A,a,5\nA,b,12", "--time-format unix", CSV{Times: Times{Format: "unix"}}},
		{timed + "A,a,noon", "--no-time", CSV{Times: Times{None: true}}},
		{timed + "A,a,2026-01-31 10:00 CET", "--no-time", CSV{Times: Times{None: true}}},
		{timed + "A,a,2026-01-31 10:00\nA,b,2026-01-31T10:30:00+01:00", "--time-zone", CSV{Times: Times{Zone: "Europe/Paris"}}},
		{"case,activity,start_time,end_time\nA,a,2026-01-31,2026-02-01", `"end_time"]`, CSV{Time: []string{"end_time"}}},
		{"case,activity,Zeitpunkt\nA,a,31.01.2026", "--time", CSV{Time: []string{"zeitpunkt"}}},
		{"case,activity,timestamp,event_time\nA,a,2026-01-31,2026-01-30", "--time", CSV{Time: []string{"event_time"}}},
		{"case,activity,date,hour\nA,a,2026-01-31,10:00", `["hour"]`, CSV{Time: []string{"date", "hour"}}},
		{"case,case_id,activity\nx,1,a", "--case", CSV{Case: "case_id"}},
		{"case,activity,activity_name\nA,7,a", "--activity", CSV{Activity: "activity_name"}},
		{"case;activity;sum\nA;a;1.234", "--decimal", CSV{Decimal: "comma"}},
	} {
		if _, err := read(CSV{}, c.log, ""); err == nil || !strings.Contains(err.Error(), c.flag) {
			t.Errorf("%q: got %v, want %q", c.log, err, c.flag)
		}
		if _, err := read(c.settled, c.log, ""); err != nil {
			t.Errorf("%q with %+v: %v", c.log, c.settled, err)
		}
	}
}

const xesLog = `<?xml version="1.0" encoding="ISO-8859-1"?>
<log><global scope="event"><string key="concept:name" value="?"/></global>
<trace>
 <event><string key="concept:name" value="A &amp; B"/><int key="n" value="+3"><int key="nested" value="1"/></int></event>
 <event><boolean key="ok" value="1"/><float key="x" value="NaN"/><string key="concept:name" value="C"/></event>
 <string key="concept:name" value="t1"/><string key="sum" value="20"/>
</trace>
</log>`

func TestXES(t *testing.T) {
	const want = `t1 A & B {log 1}[] {"n":3,"case:sum":"20"}` + "\n" + `t1 C {log 2}[] {"ok":true,"x":"NaN","case:sum":"20"}`
	if got, err := read(XES{}, xesLog, ""); err != nil || got != want {
		t.Errorf("got %v\n%s", err, got)
	}
}

func TestXESAsToolsWriteIt(t *testing.T) {
	const trace = `<trace><event><string key="concept:name" value="reçu"/></event></trace>`
	const latin = `<?xml version="1.0" encoding="ISO-8859-1"?><log><trace/>` + trace + trace + `</log>`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(latin)
	for name, c := range map[string]struct{ log, encoding string }{
		"declared":       {log: strings.ReplaceAll(latin, "ç", "\xe7")},
		"overruled":      {log: latin, encoding: "utf-8"},
		"marked":         {log: "\ufeff" + latin},
		"marked UTF-16":  {log: wide},
		"falsely UTF-16": {log: strings.Replace(latin, "ISO-8859-1", "utf-16", 1)},
	} {
		if got, err := read(XES{}, c.log, c.encoding); err != nil || !strings.HasPrefix(got, "trace-2 reçu {log 1}[]\ntrace-3 reçu {log 1}[]\n") {
			t.Errorf("%s: got %v\n%s", name, err, got)
		}
	}
}

func TestTroubleIsNamed(t *testing.T) {
	const header, timed = "Title\ncase;activity;sum\n", "Title\ncase;activity;sum;time\n"
	const dated = `<log><trace><event><string key="concept:name" value="a"/><date key="%[1]s" value="2026-02-01T00:00:00Z"/></event>
<event><string key="concept:name" value="b"/><date key="%[1]s" value="2026-01-01T00:00:00Z"/></event></trace></log>`
	const twoRuns = "a {\"a\":1}\nx\n==\na {\"a\":1}\ny\n"
	for _, c := range []struct {
		format    Format
		log, want string
	}{
		{CSV{}, "id,what\n1,a\n", "--case and --activity"},
		{CSV{}, header + "A;a;1,234\n", `line 3: "1,234" in column "sum" can be read in more than one way`},
		{CSV{}, header + "A;a\n;b\n", `line 4 has no value for "case"`},
		{CSV{}, header + "A;a;1;2;3\n", "line 3 has 5 values"},
		{CSV{}, header + "A;\xe9\n", "line 3 is not UTF-8"},
		{CSV{}, header + "A;\"a\nB;b\n", "line 3"},
		{CSV{}, header + "A;a;1\nA;b;n/a\n", `has numbers and also text, first "n/a" on line 4`},
		{CSV{Order: Order{File: true}}, timed + "A;a;;2026-02-01\nA;b;;2026-01-31 10:00:00\n", "time goes backwards within a case at 1 events, first on line 4"},
		{CSV{}, header + "A;a;9400111899223197428490\nA;b;-9223372036854775808\nA;c;18446744073709551615\n",
			`{"sum":"9400111899223197428490"}` + "\n" + `A b {log 2}[] {"sum":-9223372036854775808}` + "\n" + `A c {log 3}[] {"sum":18446744073709551615}`},
		{CSV{}, header + "A;a;$35.0\n", `"$35.0" on line 3 has a unit`},
		{CSV{}, "case,activity,case\n", `two columns are named "case"`},
		{CSV{Text: []string{"zip"}}, header, `no column "zip"`},
		{XES{}, strings.TrimSuffix(xesLog, "</log>"), "unexpected EOF"},
		{CSV{}, "case,activity,sum,note\nA,a,1,\nA,b,1,5,\n", "line 3 has 5 values"},
		{CSV{}, timed + "A;a;1;2026-02-01\nA;b;2026-02-02\n", `line 4 ends before the column "time"`},
		{CSV{}, header + "A;a;1\nactivity;case;sum\n", "line 4 is a header with other columns"},
		{CSV{}, header + "1.23457E+15;a\n", "a spreadsheet has rounded the id"},
		{CSV{}, header + "A;a;1.234\nA;b;0.5\nA;b;0,5", `line 3: "1.234" in column "sum" can be read in more than one way`},
		{CSV{}, "case,activity,timestamp,time\nA,a,2026-02-01,long", `{"time":"long","timestamp":"2026-02-01T00:00:00Z"}`},
		{CSV{}, header + "A;a;1.234\nA;b;0.5\n", `{"sum":1.234}`},
		{CSV{}, timed + "A;a;;2026-02-01\nA;b;;\n", "1 events have no time, first on line 4"},
		{CSV{Order: Order{Sort: true}}, timed + "A;a;;2026-02-02\nA;b;;2026-02-01\nA;c;;2026-02-01\n", "lines 4 and 5 have the same case and time"},
		{CSV{Order: Order{Sort: true, File: true}}, timed + "A;a;;2026-02-02\nA;b;;2026-02-01\nA;c;;2026-02-01\n", "A c {log 2}"},
		{CSV{Times: Times{Zone: "Europe/Paris"}}, timed + "A;a;;2026-10-25 02:30\nB;b;;2026-10-26 02:30\n", "A  {log 1}[]\nB b {log 1}"},
		{CSV{Times: Times{Zone: "Europe/Paris"}}, timed + "A;a;;2026-03-29 02:30\n", "inconclusive from there on; first on line 3: the clocks of Europe/Paris skipped"},
		{CSV{Times: Times{Zone: "Europe/Paris"}}, timed + "A;a;;2026-10-25 03:00\nA;b;;2026-10-25 02:30\n", "line 4 has an earlier time than line 3"},
		{CSV{Times: Times{Zone: "Europe/Paris", RepeatedHour: "first"}}, timed + "A;a;;2026-10-25 02:30\n", "2026-10-25T00:30:00Z"},
		{CSV{Times: Times{Zone: "Europe/Paris", RepeatedHour: "second"}}, timed + "A;a;;2026-10-25 02:30\n", "2026-10-25T01:30:00Z"},
		{CSV{}, "case,activity,timestamp,began\nA,a,2026-04-07 10:00:00+02:00,2026-04-07 09:00:00+02:00", `"began":"2026-04-07T07:00:00Z"`},
		{CSV{Text: []string{"began"}}, "case,activity,timestamp,began\nA,a,2026-04-07 10:00,2026-04-07 09:00", `"began":"2026-04-07 09:00"`},
		{CSV{}, "case,activity,timestamp,began\nA,a,13/04/2026 10:00,07/04/2026 09:00", `"began":"2026-04-07T09:00:00Z"`},
		{CSV{}, "case,activity,timestamp,began\nA,a,2026-04-07 10:00,07/04/2026 09:00", `column "began" has times that stay text`},
		{CSV{}, "case,activity,timestamp,began\nA,a,2026-04-07 10:00+02:00,2026-04-07 09:00", `column "began" has times that stay text`},
		{XES{}, fmt.Sprintf(dated, "time:timestamp"), "line 2 has an earlier time than line 1"},
		{XES{}, fmt.Sprintf(dated, "done"), `"done" may be the time`},
		{XES{Time: "at"}, fmt.Sprintf(dated, "done"), `no event has "at"`},
		{XES{}, "<log>\n<a>\n</b>", "line 3: element <a> closed by </b>"},
		{XES{}, "<log>\n\n<a value=\"\xe9\"/>", "line 3 is not UTF-8"},
		{XES{}, "<html></html>", "not an XES file"},
		{XES{Activity: "task"}, xesLog, `line 4: the event has no "task"`},
		{XES{Case: "id"}, xesLog, `line 3: the trace has no "id"`},
		{ShiViz{}, "hello\n", "--pattern"},
		{ShiViz{Pattern: "(?<host>.)"}, twoRuns, "no group (?<clock>"},
		{ShiViz{Key: "("}, twoRuns, "--key: error parsing"},
		{ShiViz{Pattern: clockFirst}, twoRuns, "lines 1 and 4 are both event 1"},
		{ShiViz{Runs: "^==$"}, twoRuns, "run-2 y {a 1}"},
		{ShiViz{Runs: "^==$", Key: "z"}, twoRuns, "--key matches none"},
		{ShiViz{Runs: "^==$", Types: []string{"zed=z"}}, twoRuns, "--type zed was given to no event"},
		{ShiViz{Pattern: clockFirst}, "a {\"b\":1}\nx\n", "no count for its own host"},
		{ShiViz{}, "a {\"a\":1,\"b\":1}\nx\nb {\"a\":1,\"b\":1}\ny\n", "each come after the other"},
		{ShiViz{}, "a {\"a\":1,\"b\":1}\nx\na {\"a\":2}\ny\n", `line 3 comes after line 1, but its clock has 0 for host "b"`},
	} {
		if got, err := read(c.format, c.log, ""); !strings.Contains(fmt.Sprint(got, err), c.want) {
			t.Errorf("%q: got %q, %v; want %q", c.log, got, err, c.want)
		}
	}
}
