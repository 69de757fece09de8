package event

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
)

// timeLayouts are RFC 3339, the same with a shorter offset or with none, and a date alone, which is a whole day.
var timeLayouts = []string{
	time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07",
	"2006-01-02T15:04Z07:00", "2006-01-02T15:04", time.DateOnly,
}

// WholeDay follows a time that stands for the 24 hours from then on, as in ISO 8601.
const WholeDay = "/P1D"

// lastNanosecond ends the instant of a whole day, and no other.
const lastNanosecond = int(time.Second - 1)

// Earliest returns the first moment that an instant may stand for.
func Earliest(instant time.Time) time.Time {
	if instant.Nanosecond() == lastNanosecond {
		return instant.Add(1 - 24*time.Hour)
	}
	return instant
}

// Instant returns what the event's Time stands for, or the zero time if it has none that can be read.
// A text with no offset is in UTC. For a whole day it is the last moment, and Earliest gives the first.
func (e *Event) Instant() time.Time {
	t, day, _ := e.readTime()
	switch {
	case day:
		return t.Truncate(time.Second).Add(24*time.Hour - 1)
	case t.Nanosecond() == lastNanosecond:
		return t.Add(-1)
	}
	return t
}

// Day returns the start of the event's day, if its Time is only that.
func (e *Event) Day() (time.Time, bool) {
	if text := codec.View(e.Time); text == "" || strings.Contains(text, ":") && !strings.ContainsAny(text, `Pp\`) {
		return time.Time{}, false
	}
	t, day, _ := e.readTime()
	return t, day
}

// UnknownTime is that of a backdated event which may have happened at any time before it was sent.
var UnknownTime = time.Unix(0, 0).UTC()

// Backdate makes the event one that happened at a time, and has waited until another. Its Time is then that interval, as in ISO 8601.
func (e *Event) Backdate(happened, sent time.Time) {
	e.NoteWait(happened, sent)
	e.Replayed = true
}

// NoteWait is Backdate for an event that is still judged by its arrival.
func (e *Event) NoteWait(happened, sent time.Time) {
	const lastYear = 9999
	if happened = happened.UTC(); happened.Unix() < 0 || happened.Year() > lastYear {
		happened = UnknownTime
	}
	text := happened.AppendFormat(append(make([]byte, 0, 2*len(time.RFC3339Nano)), '"'), time.RFC3339Nano)
	e.Time = append(sent.UTC().Truncate(time.Millisecond).AppendFormat(append(text, '/'), time.RFC3339Nano), '"')
}

// Prolong moves the end of such an interval.
func (e *Event) Prolong(by time.Duration) {
	if sent := e.Sent(); !sent.IsZero() {
		if happened, day, ok := e.readTime(); ok && !day {
			e.NoteWait(happened, sent.Add(by))
		}
	}
}

// Waited returns the length of such an interval, or 0.
func (e *Event) Waited() time.Duration {
	sent := e.Sent()
	if sent.IsZero() {
		return 0
	}
	happened, _, ok := e.readTime()
	if !ok {
		return 0
	}
	return max(sent.Sub(happened), 0)
}

// Sent returns the end of such an interval, or the zero time.
func (e *Event) Sent() time.Time {
	_, sent := cutSent(strings.Trim(codec.View(e.Time), `"`))
	return sent
}

func cutSent(text string) (string, time.Time) {
	if start, end, found := strings.Cut(text, "/"); found {
		if sent, err := time.Parse(time.RFC3339, end); err == nil {
			return start, sent
		}
	}
	return text, time.Time{}
}

// checkTime refuses a replayed event whose time would silently count as none.
func (e *Event) checkTime() error {
	text := strings.TrimSpace(codec.View(e.Time))
	if _, _, ok := e.readTime(); ok || text == "" || text == "null" {
		return nil
	}
	return fmt.Errorf(`a replayed event's "time" must be like "2026-02-02T09:00:00Z" or a number of seconds since 1970, not %.40q`, strings.Trim(text, `"`))
}

func (e *Event) readTime() (_ time.Time, day, ok bool) {
	text := strings.TrimSpace(codec.View(e.Time))
	if !strings.HasPrefix(text, `"`) {
		t := sinceEpoch(text)
		return t, false, !t.IsZero()
	}
	text, _ = Unquote(codec.Unview(text))
	text, _ = cutSent(text)
	text, day = strings.CutSuffix(strings.ToUpper(strings.Replace(text, " ", "T", 1)), WholeDay)
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t.UTC(), day || layout == time.DateOnly, true
		}
	}
	// Protobuf's JSON puts a count of 64 bits in quotes. Digits that give no recent year are more likely a date.
	if strings.Trim(text, "0123456789.") == "" && !day {
		if t := sinceEpoch(text); t.Year() >= 1990 && t.Year() < 2100 {
			return t, false, true
		}
	}
	return time.Time{}, false, false
}

// sinceEpoch reads a number of seconds since 1970. From 10^11 on, which would be after the year 5000,
// it takes milliseconds, then microseconds, and then nanoseconds.
func sinceEpoch(text string) time.Time {
	const longest, tooMany = 64, 1e11
	size, _ := Double(text)
	size = max(size, -size)
	if len(text) > longest || size < 1e-9 && strings.Trim(text, "0.") != "" || size >= tooMany*1e9 {
		return time.Time{}
	}
	count, ok := new(big.Rat).SetString(text)
	if !ok {
		return time.Time{}
	}
	unit := time.Second
	for ; size >= tooMany; size /= 1000 {
		unit /= 1000
	}
	nanos := new(big.Int).Mul(count.Num(), big.NewInt(int64(unit)))
	seconds, rest := new(big.Int).DivMod(nanos.Quo(nanos, count.Denom()), big.NewInt(int64(time.Second)), new(big.Int))
	return time.Unix(seconds.Int64(), rest.Int64()).UTC()
}
