package oracle

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"cel.dev/cel-go/common/types"

	"rove.example/rove/internal/model/event"
)

var days = regexp.MustCompile(`^[0-9.]+d`)

func parseDuration(text string) (time.Duration, error) {
	return time.ParseDuration(days.ReplaceAllStringFunc(text, func(count string) string {
		n, _ := strconv.ParseFloat(count[:len(count)-1], 64)
		return fmt.Sprintf("%fh", 24*n)
	}))
}

// compileWithin reads a duration, or a mapping with an expression.
func (r *rule) compileWithin(value any) (err error) {
	if fields, ok := value.(map[string]any); ok {
		if r.stated, err = compileExpression(fmt.Sprint(fields["expr"]), false); err != nil {
			return err
		}
		if value = fields["max"]; value == nil {
			value = "366d"
		}
	}
	r.within, err = parseDuration(fmt.Sprint(value))
	return err
}

// allowed returns a trigger's "within", or 0 if it has none that is valid.
func (r *rule) allowed(trigger *node) time.Duration {
	if r.stated == nil {
		return r.within
	}
	value, nanos := r.stated.value(map[string]any{r.when.name: trigger.attrs(), "attrs": trigger.attrs()}), 0.0
	if d, ok := value.(types.Duration); ok {
		nanos = float64(d.Duration)
	} else if n := exact(value); n != nil {
		seconds, _ := n.Float64()
		nanos = math.Ceil(seconds * 1e9)
	}
	if nanos <= 0 || nanos > float64(r.within) {
		return 0
	}
	return time.Duration(nanos)
}

// InTime says whether an answer counts for a trigger that allows so long.
type InTime func(trigger, answer event.ID, within time.Duration) bool

// TimeBy has inTime decide in place of the events' own times.
func (r *Rules) TimeBy(inTime InTime) {
	for _, rules := range r.entities {
		for _, rule := range rules {
			rule.inTime = inTime
		}
	}
}

// mayAnswer reports whether a ready event is in the right place and time to count for a trigger.
func (r *rule) mayAnswer(trigger, n *node) bool {
	if n == trigger || !r.anyOrder && !before(trigger, n) {
		return false
	}
	if r.inTime != nil {
		return r.inTime(trigger.ID, n.ID, r.allowed(trigger))
	}
	from, to := trigger.Instant(), n.Instant()
	if !trigger.Replayed || !n.Replayed || from.IsZero() || to.IsZero() {
		return true
	}
	return to.Sub(from) <= r.allowed(trigger) && (!r.anyOrder || from.Sub(to) <= r.allowed(trigger))
}
