package replay

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"rove.example/rove/internal/model/event"
)

// read returns one line for each event and note.
func read(format Format, log, encoding string) (string, error) {
	in, err := Decode(strings.NewReader(log), encoding)
	if err != nil {
		return "", err
	}
	var lines []string
	err = format.Read(in, &Sink{
		Entity: "e",
		Event: func(e *event.Event) error {
			lines = append(lines, strings.TrimSpace(fmt.Sprintf("%s %s %v%v %s", e.Key, e.Type, e.ID, e.After, e.Attrs)))
			return nil
		},
		Note: func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) },
	})
	return strings.Join(lines, "\n"), err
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
		"utf-16":         {log: wide},
		"windows-1252":   {log: strings.ReplaceAll(clean, "é", "\xe9"), encoding: "windows-1252"},
		"title":          {log: "Fines \"2026\n\nsep=;\n" + semicolons},
		"blank rows":     {log: strings.ReplaceAll(clean, "\n", ",,\n\n,,,,\n")},
		"no-break space": {log: strings.ReplaceAll(clean, " ", "\u00a0")},
		"spaces":         {log: strings.ReplaceAll(clean, ",", " , ")},
		"spreadsheet":    {log: strings.NewReplacer("case_id", `"Case ID"`, "true", "TRUE").Replace(clean)},
		"named columns":  {format: CSV{Case: "nr", Activity: "what"}, log: strings.Replace(clean, "case_id,activity", "Nr,what", 1)},
		"decimal comma":  {format: CSV{Decimal: "comma"}, log: strings.Replace(semicolons, "1234.5", "1.234,5", 1)},
		"thousands":      {format: CSV{Decimal: "point"}, log: strings.Replace(clean, "1234.5", `"1,234.5"`, 1)},
	} {
		if got, err := read(c.format, c.log, c.encoding); err != nil || got != want {
			t.Errorf("%s: got %v\n%s", name, err, got)
		}
	}
}

func TestCSVWhoseTimesContradictItsOrderIsRefused(t *testing.T) {
	for _, c := range [][2]string{
		{"2026-01-31", "2026-02-01"},
		{"2026-01-31T10:00:00+02:00", "2026-01-31T09:00:00.5Z"},
		{"2026-01-31 10:00:00+02", "2026-01-31 09:00:00 +0000"},
		{"2026-01-31 09:59", "2026-01-31 10:00"},
		{"2026/01/31 10:00:00.100", "2026/01/31 10:00:00.200"},
		{"31.01.2026 9:00", "01.02.2026 8:00"},
		{"1/31/2026 11:00:00 AM", "1/31/2026 1:00:00 PM"},
		{"01/02/2026", "01/03/2026"},
	} {
		const rows = "case,activity,time\nA,a,%s\nB,a,1999-01-01\nA,b,%s\n"
		if got, err := read(CSV{}, fmt.Sprintf(rows, c[0], c[1]), ""); err != nil || strings.Count(got, "\n") != 2 {
			t.Errorf("%s, then %s: %v\n%s", c[0], c[1], err, got)
		}
		if _, err := read(CSV{}, fmt.Sprintf(rows, c[1], c[0]), ""); err == nil || !strings.Contains(err.Error(), "line 4 has an earlier time than line 2") {
			t.Errorf("%s, then %s: %v", c[1], c[0], err)
		}
	}
	for _, c := range [][2]string{{"01/02/2026", "02/01/2026"}, {"2026-01-31", "2026-01-31"}, {"noon", "dawn"}} { // either may be first
		for _, log := range []string{"A,a," + c[0] + "\nA,b," + c[1], "A,a," + c[1] + "\nA,b," + c[0]} {
			if _, err := read(CSV{}, "case,activity,time\n"+log, ""); err != nil {
				t.Errorf("%q: %v", log, err)
			}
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

func TestTroubleIsNamed(t *testing.T) {
	const header = "Title\ncase;activity;sum;time\n"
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
		{CSV{FileOrder: true}, header + "A;a;;2026-02-01\nA;b;;2026-01-31 10:00:00\n", "time goes backwards within a case at 1 events, first on line 4"},
		{CSV{}, header + "A;a;9400111899223197428490\nA;b;-9223372036854775808\nA;c;18446744073709551615\n",
			`{"sum":"9400111899223197428490"}` + "\n" + `A b {log 2}[] {"sum":-9223372036854775808}` + "\n" + `A c {log 3}[] {"sum":18446744073709551615}`},
		{CSV{}, header + "A;a;$35.0\n", `"$35.0" on line 3 has a unit`},
		{CSV{}, "case,activity,a,a\n", `two columns are named "a"`},
		{CSV{Text: []string{"zip"}}, header, `no column "zip"`},
		{XES{}, strings.TrimSuffix(xesLog, "</log>"), "unexpected EOF"},
		{XES{}, "<html></html>", "not an XES file"},
		{XES{Activity: "task"}, xesLog, `line 4: the event has no "task"`},
		{XES{Case: "id"}, xesLog, `line 3: the trace has no "id"`},
		{ShiViz{}, "hello\n", "--pattern"},
		{ShiViz{Pattern: "(?<host>.)"}, twoRuns, "no group (?<clock>"},
		{ShiViz{Key: "("}, twoRuns, "--key: error parsing"},
		{ShiViz{}, twoRuns, "lines 1 and 4 are both event 1"},
		{ShiViz{Runs: "^==$"}, twoRuns, "run-2 y {a 1}"},
		{ShiViz{Runs: "^==$", Key: "z"}, twoRuns, "--key matches none"},
		{ShiViz{Runs: "^==$", Types: []string{"zed=z"}}, twoRuns, "--type zed was given to no event"},
		{ShiViz{}, "a {\"b\":1}\nx\n", "no count for its own host"},
		{ShiViz{}, "a {\"a\":1,\"b\":1}\nx\nb {\"a\":1,\"b\":1}\ny\n", "each come after the other"},
		{ShiViz{}, "a {\"a\":1,\"b\":1}\nx\na {\"a\":2}\ny\n", `line 3 comes after line 1, but its clock has 0 for host "b"`},
	} {
		if got, err := read(c.format, c.log, ""); !strings.Contains(fmt.Sprint(got, err), c.want) {
			t.Errorf("%q: got %q, %v; want %q", c.log, got, err, c.want)
		}
	}
}
