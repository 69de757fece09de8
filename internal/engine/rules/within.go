package rules

import (
	"fmt"
	"math"
	"math/big"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
	"github.com/goccy/go-yaml/ast"

	"rove.example/rove/internal/model/event"
)

const day = 24 * time.Hour

// defaultMaxWithin bounds a "within" that the trigger states. A cluster must know how long any deadline can keep a monitor.
const defaultMaxWithin = 366 * day

// Stated is a "within" that each trigger states for itself.
type Stated struct {
	Source string
	// Check's arguments are attributes of the trigger.
	Check
}

const withinHint = "write within: 10m, or within: {expr: t.seconds} for a trigger named t"

func (r *reader) within(f field, rule *Rule, trigger bindings) {
	if _, isMapping := f.value.(*ast.MappingNode); !isMapping {
		rule.Within = r.duration(f)
		return
	}
	fields := r.mapping(f, withinHint, []string{"expr"}, "max")
	rule.Within, rule.Stated = defaultMaxWithin, &Stated{}
	if expr, ok := fields["expr"]; ok {
		rule.Stated.Source, rule.Stated.Condition = r.value(expr, trigger)
	}
	if most, ok := fields["max"]; ok {
		rule.Within = r.duration(most)
	}
}

func (s *Stated) plan(trigger *Term) {
	for _, in := range s.Condition.inputs {
		s.Args = append(s.Args, Arg{Trigger, Operand{Path: addPath(&trigger.Paths, in.path)}})
	}
}

// Within evaluates a rule's Stated on ev.Args. It reports false unless that gives a positive time of at most r.Within.
func (ev *Evaluator) Within(r *Rule) (time.Duration, bool) {
	v := ev.evaluate(r.Stated.Condition)
	if x, ok := v.other().(*vague); ok { // the deadline is counted from the day's start too
		v = valueOf(x.start)
	}
	within, _ := v.seconds()
	if d, ok := v.other().(types.Duration); ok {
		within = d.Duration
	}
	return within, within > 0 && within <= r.Within
}

// seconds reads a number of seconds, rounded up to nanoseconds.
func (v *Value) seconds() (time.Duration, bool) {
	const most = math.MaxInt64 / int64(time.Second)
	if n := int64(v.bits); v.kind == kindInt && -most <= n && n <= most {
		return time.Duration(n) * time.Second, true
	}
	r := v.rat()
	if r == nil {
		return 0, false
	}
	n := new(big.Int).Mul(r.Num(), big.NewInt(-int64(time.Second)))
	if n.Neg(n.Div(n, r.Denom())); !n.IsInt64() {
		return 0, false
	}
	return time.Duration(n.Int64()), true
}

// WithinText writes the time that the rule allows.
func (r *Rule) WithinText() string {
	if r.Stated != nil {
		return r.Stated.Source
	}
	return FormatDuration(r.Within)
}

// FormatDuration writes more than three whole days as such, and any other time as Go does.
func FormatDuration(d time.Duration) string {
	if d > 3*day && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

// OutOfTime reports whether an answer's own time is more than within after its trigger's, or before it for a rule
// in any order. A zero time is not known.
func (r *Rule) OutOfTime(triggered, answered time.Time, within time.Duration) bool {
	beyond := func(from, to time.Time) bool { return to.After(event.Earliest(from).Add(within)) }
	return !triggered.IsZero() && !answered.IsZero() && (beyond(triggered, answered) || r.AnyOrder && beyond(answered, triggered))
}

func (r *reader) duration(f field) time.Duration {
	text, ok := r.text(f)
	d := parseDuration(text)
	if ok && d <= 0 {
		hint := "write, for example, 500ms, 30s, 10m, 72h or 2d"
		if f.name == "within" {
			hint += ", or {expr: t.seconds} to read a trigger named t"
		}
		r.report(startOf(f.value), fmt.Sprintf("%s must be a positive duration, not %.40q", f.name, text), hint)
	}
	return d
}

// parseDuration reads a duration of Go, which may start with days of 24 hours. It returns 0 if it can't.
func parseDuration(text string) time.Duration {
	count, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		d, _ := time.ParseDuration(text)
		return d
	}
	hours, err := time.ParseDuration(count + "h")
	more, errOfRest := time.ParseDuration("0s" + rest)
	if err != nil || errOfRest != nil || strings.Trim(count, "0123456789.") != "" || hours > (math.MaxInt64-more)/24 {
		return 0
	}
	return 24*hours + more
}
