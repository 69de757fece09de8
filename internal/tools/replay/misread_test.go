package replay

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestQuotesInTabSeparatedValues(t *testing.T) { checkQuotes(t, strings.NewReplacer()) }

func TestQuotesBetweenBars(t *testing.T) {
	checkQuotes(t, strings.NewReplacer("\t", "|", `\u0009`, "|"))
}

// checkQuotes takes what turns tabs into the separator.
func checkQuotes(t *testing.T, separate *strings.Replacer) {
	t.Helper()
	for rows, want := range map[string]string{
		"1\ta\t27\" screen\n":                           `"27\" screen"`,
		"1\ta\t\"Big\" screen\n":                        `"\"Big\" screen"`,
		"1\ta\t\"27\"\" screen\"\n":                     `"27\" screen"`,
		"\"1\"\t\"a\"\t27\" screen\n":                   `"27\" screen"`,
		"1\ta\t\"tab\there\"\n":                         `"tab\u0009here"`,
		"1\ta\t\"two\nlines\"\n1\tb\tx\n":               `"two\u000alines" "x"`,
		"1\ta\t\"rush\n1\ta\tcard\n2\ta\tscreen 27\"\n": `"\"rush" "card" "screen 27\""`,
		"1\ta\t\"rush\n1\ta\n2\ta\tscreen 27\"\n":       "line 2",
		"1\ta\t\"rush\nmore\n":                          "line 2",
	} {
		want = separate.Replace(want)
		events, _, err := readEvents(CSV{}, separate.Replace("case\tactivity\tnote\n"+rows), "")
		var notes []string
		for _, e := range events {
			notes = append(notes, strings.TrimSuffix(strings.TrimPrefix(string(e.Attrs), `{"note":`), "}"))
		}
		if got := strings.Join(notes, " "); err == nil && got != want || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %s, %v; want %s", rows, got, err, want)
		}
	}
}

func TestTextInAnotherEncodingIsRefused(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		for log, format := range map[string]Format{"case,activity\r\n1,Pay\r\n": CSV{}, "a {\"a\":1}\nx\n": ShiViz{}} {
			wide, _ := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(log)
			if got, err := read(format, wide, ""); err == nil || !strings.Contains(err.Error(), "--encoding utf-16") {
				t.Errorf("%T: got %s, %v", format, got, err)
			}
		}
	}
	if got, err := read(CSV{}, "case,activity\n1,Cr\xe9\n", "utf-8"); err == nil || !strings.Contains(err.Error(), "line 2 is not UTF-8") {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAZoneIsUsedOrAskedAbout(t *testing.T) {
	const inNewYork = `"time":"2026-01-31T19:30:00Z"`
	joined := CSV{Time: []string{"date", "time", "tz"}}
	for _, c := range []struct {
		format    CSV
		log, want string
	}{
		{CSV{}, "time\n1,a,2026-01-31T14:30:00[America/New_York]", inNewYork},
		{CSV{Times: Times{Zone: "Asia/Tokyo"}}, "time\n1,a,2026-01-31T14:30:00[America/New_York]", inNewYork},
		{CSV{}, "time\n1,a,2026-01-31T14:30:00-05:00[America/New_York]", inNewYork},
		{CSV{}, "time\n1,a,2026-01-31T14:30:00[Nowhere/Town]", "line 2"},
		{CSV{}, "time\n1,a,2026-03-08T02:30:00[America/New_York]", "line 2"},
		{CSV{}, "date,time,tz\n1,a,2026-01-31,14:30,-05:00", "--time-zone"},
		{CSV{}, "time,zone\n1,a,2026-01-31 14:30,America/New_York", "--time-zone"},
		{joined, "date,time,tz\n1,a,2026-01-31,14:30,-05:00", inNewYork},
		{joined, "date,time,tz\n1,a,2026-01-31,14:30,America/New_York", inNewYork},
		{CSV{Times: Times{Zone: "UTC"}}, "time,timezone\n1,a,2026-01-31 19:30,-05:00", inNewYork},
		{CSV{}, "time,timezone\n1,a,2026-01-31T19:30:00Z,-05:00", inNewYork},
		{CSV{}, "time,timezone,zone,offset\n1,a,2026-01-31 19:30,UTC,north,12", inNewYork},
		{CSV{}, "time\n1,a,2026013114", "--time-format unix"},
		{CSV{}, "time\n1,a,2026013102300000", "--time-format unix"},
		{CSV{}, "time\n1,a,2026013102300000000", "--time-format unix"},
		{CSV{}, "time\n1,a,2026013114.5", "--time-format unix"},
		{CSV{}, "time\n1,a,2601310230000", "--time-format unix"},
		{CSV{}, "time\n1,a,1998013114", "--time-format unix"},
		{CSV{}, "time\n1,a,2026131023000", "--time-format unix"},
		{CSV{}, "time\n1,a,2601311405", "--time-format unix"},
	} {
		if got, err := read(c.format, "case,activity,"+c.log, ""); !strings.Contains(fmt.Sprint(got, err), c.want) {
			t.Errorf("%q: got %s, %v; want %s", c.log, got, err, c.want)
		}
	}
}

func TestAttributesHaveTheirDeclaredTypes(t *testing.T) {
	got, err := read(XES{}, `<log><trace><string key="concept:name" value="1"/><date key="opened" value="2026-01-01T01:00:00.000+01:00"/>
		<event><string key="concept:name" value="bill"/><date key="time:timestamp" value="2026-01-01T10:00:00Z"/>
		<date key="due" value="2026-01-05T00:30:00+01:00"/><int key="code" value="007"/><float key="rate" value="-01.5"/></event></trace></log>`, "")
	if want := `"due":"2026-01-04T23:30:00Z","code":7,"rate":-1.5,"case:opened":"2026-01-01T00:00:00Z"`; err != nil || !strings.Contains(got, want) {
		t.Errorf("got %s, %v", got, err)
	}
	got, err = read(ShiViz{Pattern: `(?<time>\S+) (?<host>\w+) (?<clock>\{.*\}) (?<event>.*)`}, `1770000000000 p {"p":1} sent`, "")
	if err != nil || !strings.Contains(got, `"time":"2026-02-02T02:40:00Z"`) {
		t.Errorf("got %s, %v", got, err)
	}
}
