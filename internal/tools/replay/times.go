package replay

import (
	"strings"
	"time"
)

// moment is a log's time, read with the day first and with the month first, since 01/02/2026 does not say which
// is meant. Each is in Unix microseconds, or 0 if the text can't be read that way.
type moment [2]int64

func (m moment) known() bool { return m != moment{} }

// before reports whether m is the earlier one, in whichever way both can be read.
func (m moment) before(other moment) (sure bool) {
	for i := range m {
		if m[i] != 0 && other[i] != 0 {
			if sure = m[i] < other[i]; !sure {
				break
			}
		}
	}
	return sure
}

var (
	dateMarks = strings.NewReplacer("/", "-", ".", "-")
	// clockLayouts also take fractions of a second.
	clockLayouts = []string{
		"15:04:05Z07:00", "15:04:05", "15:04", "15:04:05Z07", "15:04:05Z0700", "15:04:05 Z07:00", "15:04:05 Z0700", "15:04:05 UTC",
		"3:04:05 PM", "3:04 PM",
	}
)

// momentReader reads dates in digits, each with or without a time of day.
type momentReader struct {
	layout int // of clockLayouts, the one that fitted last
}

func (r *momentReader) read(text string) (m moment) {
	date, sinceMidnight := text, time.Duration(0)
	if i := strings.IndexAny(text, "T "); i >= 0 {
		var ok bool
		if sinceMidnight, ok = r.readClock(text[i+1:]); !ok {
			return m
		}
		date = text[:i]
	}
	date = dateMarks.Replace(date)
	at := func(layout string) int64 {
		day, err := time.Parse(layout, date)
		if err != nil {
			return 0
		}
		return day.Add(sinceMidnight).UnixMicro()
	}
	switch strings.IndexByte(date, '-') {
	case 1, 2:
		m = moment{at("2-1-2006"), at("1-2-2006")}
	case 4:
		m[0] = at("2006-1-2")
		m[1] = m[0]
	}
	return m
}

func (r *momentReader) readClock(text string) (sinceMidnight time.Duration, ok bool) {
	for range clockLayouts {
		if at, err := time.Parse(clockLayouts[r.layout], text); err == nil {
			return at.Sub(time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)), true
		}
		r.layout = (r.layout + 1) % len(clockLayouts)
	}
	return 0, false
}
