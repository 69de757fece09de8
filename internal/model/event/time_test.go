package event

import (
	"strings"
	"testing"
	"time"
)

func TestInstant(t *testing.T) {
	noon := time.Date(2026, 2, 2, 12, 0, 0, 0, time.UTC)
	for want, texts := range map[time.Time][]string{
		noon: {
			`"2026-02-02T12:00:00Z"`, `"2026-02-02T13:00:00+01:00"`, `"2026-02-02T13:00:00\u002b0100"`, `"2026-02-02 13:00:00+01"`,
			`"2026-02-02 12:00:00"`, `"2026-02-02t12:00z"`, "1770033600", "1770033600000", "1.7700336e15", "1770033600000000000",
		},
		noon.Add(time.Nanosecond):  {`"2026-02-02T12:00:00.000000001Z"`, "1770033600.000000001", "1770033600000000001"},
		noon.Add(12*time.Hour - 1): {`"2026-02-02"`},
		time.Unix(0, 0).UTC():      {"0", "0.0"},
		{}:                         {"", `"noon"`, `"02/03/2026"`, "true", "[1]", "1e999999999", "1e-999999999"},
	} {
		for _, text := range texts {
			if got := (&Event{Time: []byte(text)}).Instant(); !got.Equal(want) {
				t.Errorf("%s: got %v, want %v", text, got, want)
			}
		}
	}
}

func TestReplayedSurvivesJSON(t *testing.T) {
	e := parse(t, head+`,"replayed":true}`)
	if !parse(t, string(AppendJSON(nil, &e))).Replayed || parse(t, head+`,"replayed":"by us"}`).Replayed {
		t.Error("the mark is lost, or taken from a value other than true")
	}
}

func TestReplayedEventWithAnUnreadableTimeIsRefused(t *testing.T) {
	for fields, refused := range map[string]bool{
		`"replayed":true,"time":"02/03/2026"`: true,
		`"time":{},"replayed":true`:           true,
		`"replayed":true,"time":"2026-03-02"`: false,
		`"replayed":true,"time":null`:         false,
		`"replayed":true`:                     false,
		`"time":"02/03/2026"`:                 false,
	} {
		err := new(Parser).Parse([]byte(`{"entity":"e","key":"k","type":"a","source":"s","seq":1,`+fields+`}`), new(Event))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), `"time" must be like`) {
			t.Errorf("%s: %v", fields, err)
		}
	}
}
