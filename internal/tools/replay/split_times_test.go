package replay

import (
	"fmt"
	"strings"
	"testing"
)

// wholeDays stands for the note that times count as whole days.
const wholeDays = "WHOLE DAYS"

func TestATimeInSeveralColumnsIsReadWholeOrRefused(t *testing.T) {
	for _, c := range []struct{ header, row, time, want, unwanted string }{
		{"date,time", "2026-01-05,", "date time", wholeDays, "T12:00"},
		{"date,time", "2026-01-05,NULL", "date time", "", "line 2"},
		{"date,time", "2026-01-05,09:30", "date time", "T09:30", "line 2"},
		{"date,entry_time", "2026-01-05,170000", "", wholeDays, "line 2"},
		{"date,entry_time", "2026-01-05,0930", "", wholeDays, "line 2"},
		{"date,lead_time", "2026-01-05,120", "", "T00:00", "line 2"},
		{"date,amount", "2026-01-05,170000", "", "T00:00", "line 2"},
		{"date,time,AM/PM", "2026-01-05,09:30,PM", "", "line 2", "T09:30"},
		{"date,time,Meridiem", "2026-01-05,09:30,p.m.", "date time", "line 2", "T09:30"},
		{"date,time,AM/PM", "2026-01-05,09:30,PM", "date time AM/PM", "T21:30", "line 2"},
		{"date,time,AM/PM", "2026-01-05,12:30,AM", "", "line 2", "T12:30"},
		{"timestamp,period", "2026-01-05 9:30:15,PM", "", "line 2", "T09:30"},
		{"timestamp,period", "2026-01-05 09:30:00,AM", "", "T09:30", "line 2"},
		{"timestamp,period", "2026-01-05 21:05:00,PM", "", "T21:05", "line 2"},
		{"timestamp,period", "2026-01-05T09:30:00Z,PM", "", "T09:30", "line 2"},
		{"date,time,AM/PM", "2026-01-05,21:30,", "date time AM/PM", "T21:30", "line 2"},
		{"date,time,AM/PM", "2026-01-05,,PM", "date time AM/PM", wholeDays, "T12:00"},
		{"date,time,region", "2026-01-05,,+01:00", "date time region", "", "line 2"},
		{"date,time,role", "2026-01-05,09:30,PM", "", "column \"role\"", "line 3"},
		{"date,time,role", "2026-01-05,09:30,PM", "date time", "T09:30", "line 2"},
		{"date,time,role", "2026-01-05,09:30,PM\n1,b,2026-01-05,14:00,PM", "", "T09:30", "line 2"},
		{"date,time,ampm", "2026-01-05,09:30,P", "", "line 2", "T09:30"},
		{"date,time,ampm", "2026-01-05,9.30,PM", "date time", "line 2", "T09:30"},
		{"timestamp,ampm", "05-JAN-2026 09.30.00,PM", "", "line 2", "T09:30"},
		{"timestamp,ampm", "05-JAN-2026 09.30.00 PM,PM", "", "T21:30", "line 2"},
		{"date,hour", "2026-01-05,9", "", "hour\"], and", "T00:00"},
		{"date,hour", "2026-01-05,9", "date", "T00:00", "line 2"},
		{"date,Hour of day", "2026-01-05,5 PM", "", "day\"], and", "T00:00"},
		{"date,start_time", "2026-01-05,930", "", "start_time\"], and", "T00:00"},
		{"year,month,day,hour", "2026,1,5,9", "", "hour\"], and", "T00:00"},
		{"date,hours,rate_per_hour,hr", "2026-01-05,8,12,72", "", "T00:00", "line 2"},
		{"timestamp,hour", "2026-01-05 09:30,9", "", "T09:30", "line 2"},
		{"date,hour", "2026-01-05 09:00,9\n1,b,2026-01-05 10:00,10", "", "T09:00", "line 2"},
		{"date,hour", "2026-01-04T23:00:00Z,9", "", "hour\"], and", "line 3"},
		{"date,hour", "2026-01-05T08:00:00Z,9\n1,b,2026-01-05T08:30:00Z,9", "", "T08:30", "line 2"},
		{"date,hour", "2026-01-05 09:30,9", "", "T09:30", "line 2"},
		{"date,hour", "2026-01-05 00:00,0\n1,b,2026-01-05 09:30,9", "", "T09:30", "line 2"},
		{"date,hour", "2026-01-05 00:00,0\n1,b,2026-01-05 01:00,1", "", "T01:00", "line 2"},
		{"date,hour", strings.Repeat("2026-01-05 00:00,0\n1,b,", timeSample) + "2026-01-05 00:00,1", "", "hour\"], and", "line 3"},
		{"date,hour", "2026-01-05 00:00,9\n1,b,2026-01-05 00:00,17", "", "hour\"], and", "line 3"},
		{"timestamp,time", "2026-01-05 00:00:00,09:30", "", "time\"], and", "line 3"},
		{"timestamp,time", "1/25/2026 12:00 AM,09:30", "", "time\"], and", "line 3"},
		{"timestamp,exported_at", "2026-01-05 00:00,2026-03-01 10:00\n1,b,2026-01-05 09:30,2026-03-01 10:00", "", "T09:30", "line 2"},
		{"timestamp,due_at", "2026-01-05 00:00,2026-03-01 00:00", "", "T00:00", "line 2"},
		{"timestamp,created", "2026-01-31,1769853900", "", wholeDays, "line 2"},
		{"timestamp,unix", "31/01/2026,1769853900123", "", wholeDays, "line 2"},
		{"timestamp,unix", "2026-01-31,1769817600", "", "T00:00", "line 2"},
		{"timestamp,invoice", "2026-01-31,1234567890", "", "T00:00", "line 2"},
		{"timestamp,time", ",\n1,b,2026-01-05,09:30", "", "line 3", "T00:00"},
	} {
		events, err := read(CSV{Time: strings.Fields(c.time)}, "case,activity,"+c.header+"\n1,a,"+c.row, "")
		events = strings.Replace(events, "no time of day, first on line", wholeDays, 1)
		if got := fmt.Sprint(events, err); !strings.Contains(got, c.want) || strings.Contains(got, c.unwanted) {
			t.Errorf("%v: got %s", c, got)
		}
	}
}

func TestATimeThatLacksItsRealDateOrClockIsRefused(t *testing.T) {
	for _, c := range []struct{ header, row, time, want string }{
		{"Date,Time", "1/31/2026,12/30/1899 10:05:00", "", "line 2"},
		{"date,time", "2026-01-31,1899-12-31T10:05:00Z", "", "line 2"},
		{"date,time", "2026-01-31,1900-01-01 10:05:00", "", "line 2"},
		{"event_date,event_time", "2026-01-31,1970-01-01T10:05:00.000Z", "", "line 2"},
		{"date,time", "2026-01-31,Jan  1 1900 10:05AM", "", "line 2"},
		{"date,time", "2026-01-31,30-Dec-1899 10:05", "", "line 2"},
		{"timestamp,time", "2026-01-31,10:05:00", "", "line 2"},
		{"timestamp,ts", "2026-01-31,1769853900", "", "line 2"},
		{"date,created_at", "2026-01-31,9:5", "", "line 2"},
		{"date,created_at", "2026-01-31,2026-01-31t09:00", "", "line 2"},
		{"date,created_at", "2026-01-31,20260131T023000Z", "", "line 2"},
		{"timestamp,created_at", "2026-01-31,31.1.2026 02.30", "", "line 2"},
		{"timestamp,order", "2026-01-31,202601310012", "", "2026-01-31T00:00"},
		{"timestamp,phone,runtime,timezone", "2026-01-31,2125551234,python:3.12,+00:00", "", "2026-01-31T00:00"},
		{"timestamp", "639054651000000000", "", "line 2"},
		{"due_date,time", "2026-01-31,1970-01-01T10:05:00Z", "time", "1970-01-01T10:05"},
		{"date,time", "2000-01-01,2000-01-01 10:05:00", "", "2000-01-01T10:05"},
		{"date,timestamp", "1985-03-04,2026-01-31 10:05:00", "", "2026-01-31T10:05"},
		{"timestamp,due_date", "2026-01-31,2026-02-07", "", "2026-01-31T00:00"},
		{"timestamp,time", "2026-01-31,10:05:00", "timestamp time", "2026-01-31T10:05"},
		{"timestamp", "1769853900000000000", "", "2026-01-31T10:05"},
	} {
		events, err := read(CSV{Time: strings.Fields(c.time)}, "case,activity,"+c.header+"\n1,a,"+c.row, "")
		if got := fmt.Sprint(events, err); !strings.Contains(got, c.want) || (err != nil) != (c.want == "line 2") {
			t.Errorf("%v: got %s", c, got)
		}
	}
}
