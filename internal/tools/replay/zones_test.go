package replay

import (
	"fmt"
	"strings"
	"testing"
)

func TestEveryTableAndXESAskAboutAZoneBesideTheTime(t *testing.T) {
	for _, c := range []struct {
		name, value string
		asks        bool
	}{
		{"timezone", "Europe/Paris", true}, {"timezone_offset_minutes", "-300", true}, {"user_tz", "CET", true}, {"eventTZ", "-5", true},
		{"zone", "EST", true}, {"zone", "US/Eastern", true}, {"local_offset", "UTC+1", true}, {"usertz", "Asia/Tokyo", true},
		{"offset", "+2", true}, {"offset", "-05", true}, {"offset", "-1", false},
		{"timezone", "UTC", false}, {"zone", "WEST", false}, {"offset", "1200", false}, {"Lagerplatz", "A7", false}, {"Umsatz", "12", false},
	} {
		for _, zone := range []string{"", "Z"} {
			at := "2026-01-31T14:00:00" + zone
			for log, format := range map[string]Format{
				"case,activity,time,%s\n1,a,%[3]s,%[2]s":                                 CSV{},
				"trace_id,span_id,parent_id,name,start,end,%s\nT,a,,x,%[3]s,%[3]s,%[2]s": CSV{},
				`<log><trace><event><string key="concept:name" value="a"/><string key=%q value=%q/><date key="time:timestamp" value=%q/></event></trace></log>`: XES{},
				`<log><trace><string key=%q value=%q/><event><string key="concept:name" value="a"/><date key="time:timestamp" value=%q/></event></trace></log>`: XES{},
			} {
				log = fmt.Sprintf(log, c.name, c.value, at)
				if _, err := read(format, log, ""); (err != nil) != (c.asks && zone == "") || err != nil && !strings.Contains(err.Error(), "--time-zone") {
					t.Errorf("%q: got %v", log, err)
				}
			}
		}
	}
}

func TestAnOffsetInMinutesIsNotReadAsHours(t *testing.T) {
	for offset, want := range map[string]string{"-300": "line 2", "+120": "line 2", "-5": "T19:00", "-0500": "T19:00", "-5:00": "T19:00", "US/Eastern": "T19:00"} {
		got, err := read(CSV{Time: []string{"time", "utc_offset"}}, "case,activity,time,utc_offset\n1,a,2026-01-31 14:00:00,"+offset, "")
		if !strings.Contains(fmt.Sprint(got, err), want) {
			t.Errorf("%s: got %s, %v; want %s", offset, got, err, want)
		}
	}
}

func TestAClockLogAsksAboutAZoneBesideTheTime(t *testing.T) {
	format := ShiViz{Pattern: `(?<time>\S+) (?<tz>\S+) (?<host>\w+) (?<clock>\{.*\}) (?<event>.*)`}
	for stamp, asks := range map[string]bool{
		"2026-01-31T14:00:00 Europe/Paris": true, "2026-01-31T14:00:00 -0500": true, "2026-01-31T14:00:00 UTC": false, "2026-01-31T14:00:00Z Europe/Paris": false,
	} {
		if _, err := read(format, stamp+` a {"a":1} sent`, ""); (err != nil) != asks || asks && !strings.Contains(err.Error(), "--time-zone") {
			t.Errorf("%s: got %v", stamp, err)
		}
	}
}

func TestAPlainNumberCalledOffsetIsJudgedByItsWholeColumn(t *testing.T) {
	for values, asks := range map[string]bool{
		"120 0": true, "1 2": true, "1 1 2": true, "5.5 -5": true, "7200 -18000": true, "530 0": true, "-300 NULL -240": true,
		"120 120": false, "120 121": false, "0 1 2 3": false, "0 15 30 31": false, "0 4096": false, "1 left": false,
	} {
		for _, f := range []struct {
			format          Format
			head, row, tail string
		}{
			{CSV{}, "case,activity,time,offset\n", "%d,a,2026-01-31 14:00,%s\n", ""},
			{CSV{}, "trace_id,span_id,parent_id,name,start,end,offset\n", "T%d,a,,x,2026-01-31 14:00,2026-01-31 14:00,%s\n", ""},
			{XES{}, "<log><trace>", `<event><string key="concept:name" value="a%d"/><string key="offset" value=%q/><date key="time:timestamp" value="2026-01-31T14:00:00"/></event>`, "</trace></log>"},
			{ShiViz{Pattern: `(?<time>\S+) (?<host>\w+) (?<clock>\{.*\}) (?<offset>\S+) (?<event>.*)`}, "", "2026-01-31T14:00:00 a {\"a\":%d} %s sent\n", ""},
		} {
			log := f.head
			for i, value := range strings.Fields(values) {
				log += fmt.Sprintf(f.row, i+1, value)
			}
			if _, err := read(f.format, log+f.tail, ""); (err != nil) != asks || asks && !strings.Contains(err.Error(), "--time-zone") {
				t.Errorf("%q: got %v", log, err)
			}
		}
	}
}
