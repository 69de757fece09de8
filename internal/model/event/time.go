package event

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
)

// timeLayouts are RFC 3339, the same with a shorter offset or with none, and a date alone.
var timeLayouts = []string{
	time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07",
	"2006-01-02T15:04Z07:00", "2006-01-02T15:04", time.DateOnly,
}

// Instant returns what the event's Time stands for, or the zero time if it has none that can be read.
// A text with no offset is in UTC.
func (e *Event) Instant() time.Time {
	t, _ := e.readTime()
	return t
}

// checkTime refuses a replayed event whose time would silently count as none.
func (e *Event) checkTime() error {
	text := strings.TrimSpace(codec.View(e.Time))
	if _, ok := e.readTime(); ok || text == "" || text == "null" {
		return nil
	}
	return fmt.Errorf(`a replayed event's "time" must be like "2026-02-02T09:00:00Z" or a number of seconds since 1970, not %.40q`, strings.Trim(text, `"`))
}

func (e *Event) readTime() (_ time.Time, ok bool) {
	text := strings.TrimSpace(codec.View(e.Time))
	if !strings.HasPrefix(text, `"`) {
		t := sinceEpoch(text)
		return t, !t.IsZero()
	}
	text, _ = Unquote(codec.Unview(text))
	text = strings.ToUpper(strings.Replace(text, " ", "T", 1))
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t.UTC(), true
		}
	}
	return time.Time{}, false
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
