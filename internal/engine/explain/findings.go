package explain

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// maxWork bounds one explanation, in units of a few nanoseconds. Findings past it keep their verdict's message.
const maxWork = 500_000_000

const tooLong = "Looking into this finding as well would take too long."

// inquiry finds the causes of one key's findings.
type inquiry struct {
	*graph
	// whole means that the graph has every event of the key.
	whole     bool
	evaluator rules.Evaluator
	cut       bool // the budget ran out within an evaluation, whose result means nothing
	terms     map[*rules.Term]*termEvents
	prefixes  map[*rules.Term]func(*vertex) bool
	messages  map[*rules.Rule]*regexp.Regexp
	starts    []string

	// The finding in hand.
	finding *schema.Finding
	rule    *rules.Rule
	trigger *vertex
	picks   []pick
	sight   sight
	totals  []rules.Value
}

// pick is the event that comes nearest to matching a term.
type pick struct {
	term *rules.Term
	*vertex
}

func newInquiry(g *graph, whole bool) *inquiry {
	q := &inquiry{
		graph: g, whole: whole,
		terms: map[*rules.Term]*termEvents{}, prefixes: map[*rules.Term]func(*vertex) bool{}, messages: map[*rules.Rule]*regexp.Regexp{},
	}
	q.evaluator.Stopped = func() bool { q.cut = q.spent(); return q.cut }
	return q
}

func (q *inquiry) findings(in *Input) []schema.Finding {
	list := []schema.Finding{}
	decided, former := map[verdict.Instance]bool{}, map[verdict.Instance]*rules.Rule{}
	for _, v := range in.Monitor.Verdicts {
		if decided[v.Instance] = true; v.Shadow && !in.Shadow {
			continue
		}
		if in.Former != nil && v.RulesVersion != 0 && v.RulesVersion != in.Monitor.RulesVersion {
			former[v.Instance] = in.Former[v.RulesVersion].Rule(v.Rule)
		}
		list = append(list, schema.Finding{
			Rule: v.Rule, Trigger: v.Trigger, Outcome: v.Outcome.String(), VerdictID: v.ID(), Reason: v.ReasonCode(), Message: v.Message,
			Settled: v.Settled, Resolution: v.Standing(), Shadow: v.Shadow, Annotations: v.Annotations.Map(),
		})
	}
	byName, definitions := map[string]*rules.Rule{}, map[string]string{}
	judged := !slices.ContainsFunc(in.Monitor.Verdicts, func(v verdict.Verdict) bool { return v.Reason == verdict.Expired })
	if in.Rules != nil && judged {
		q.starts = in.Rules.Starts
		undecided := in.Reach.Undecided()
		lacksVerdicts := in.Former != nil || in.Monitor.VerdictsTruncated || in.Reach.HasCut()
		for _, rule := range in.Rules.Rules {
			byName[rule.Name], definitions[rule.Name] = rule, clip(rule.Definition(), maxQuoted)
			if in.Rules.Withdrawn(rule) || rule.Shadow && !in.Shadow {
				continue
			}
			for _, v := range q.open(rule, decided) {
				if (rule.Given != nil || lacksVerdicts) && !v.stuck && !undecided(rule, v.ID) {
					continue // its past gave it no instance, it came before the rule, or its verdict is no longer listed
				}
				list = append(list, schema.Finding{Rule: rule.Name, Trigger: v.ID, Outcome: schema.Pending, Shadow: rule.Shadow})
			}
		}
	}
	slices.SortStableFunc(list, byUrgency)
	for _, f := range newestFirst(list) {
		f.Definition = definitions[f.Rule]
		q.finding, q.rule, q.trigger = f, byName[f.Rule], q.byID[f.Trigger]
		if rule, ok := former[verdict.Instance{Rule: f.Rule, Trigger: f.Trigger}]; ok {
			if q.rule, f.Definition = rule, ""; rule != nil {
				f.Definition = clip(rule.Definition(), maxQuoted)
			}
		}
		if q.rule != nil && strings.HasPrefix(f.Message, monitor.UnknownGiven) {
			q.rule = q.rule.Given
		}
		q.investigate()
		if q.cut {
			q.investigate() // which now finds the budget spent
		}
	}
	return list
}

// newestFirst orders findings by their claim on work and room: by urgency, and then the latest first.
func newestFirst(list []schema.Finding) []*schema.Finding {
	order := make([]*schema.Finding, len(list))
	for i := range list {
		order[len(list)-1-i] = &list[i]
	}
	slices.SortStableFunc(order, func(a, b *schema.Finding) int { return byUrgency(*a, *b) })
	return order
}

// open lists the triggers of a rule that have no verdict.
func (q *inquiry) open(rule *rules.Rule, decided map[verdict.Instance]bool) []*vertex {
	if rule.When == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(q.eventsOf(rule.When).possible), func(v *vertex) bool {
		return decided[verdict.Instance{Rule: rule.Name, Trigger: v.ID}]
	})
}

func (q *inquiry) investigate() {
	f := q.finding
	f.Causes, f.Marks, q.picks, q.cut = []schema.Cause{}, []schema.Mark{}, q.picks[:0], false
	if q.trigger != nil {
		q.mark(q.trigger, schema.AsTrigger)
	}
	if f.Outcome != verdict.Satisfied.String() {
		defer q.narrow()()
	}
	is := func(r verdict.Reason) bool { return f.Reason == r.String() }
	switch {
	case q.trigger == nil && (is(verdict.Unsure) || is(verdict.MissingEvent) && strings.Contains(f.Message, monitor.MayHaveMorePast)):
		q.showDoubt()
	case q.rule == nil:
	case is(verdict.Unordered) && q.work > maxWork:
		q.blame(schema.Undetermined, tooLong)
	case is(verdict.Unordered) && q.trigger != nil && strings.Contains(f.Message, monitor.MayHaveMorePast):
		q.showStray()
	case is(verdict.Unordered) && q.rule.Unlinked:
		q.showMissingLinks()
	case is(verdict.Unordered):
		q.showUnordered()
	case is(verdict.Match) && q.rule.Kind == rules.Until:
		q.showCompletion()
	case is(verdict.Match) && q.rule.Kind != rules.Assert:
		q.showMatch()
	case q.trigger == nil || f.Outcome == verdict.Satisfied.String():
	case q.spent():
		q.blame(schema.Undetermined, tooLong)
	case is(verdict.NoStart):
		q.showNoStart()
	case is(verdict.Unsure), is(verdict.MissingEvent) && strings.Contains(f.Message, monitor.MayHaveMorePast): // the reason before format 6
		q.showDoubt()
	case is(verdict.MissingEvent) || is(verdict.Dropped) || f.Outcome == schema.Pending && q.trigger.stuck:
		q.showWait()
	case is(verdict.Limit) || is(verdict.StateLost) || is(verdict.Conflict):
	case f.Outcome == schema.Pending && !q.rule.Waits() && q.firstUnsure() != nil:
		q.blame(schema.Awaiting, "%v waits until its doubt has settled.", q.trigger)
		q.showDoubt()
	case f.Outcome == schema.Pending && !q.rule.Waits():
		q.blame(schema.Awaiting, "%v has reached a node, but the monitor has not decided it yet.", q.trigger)
	case is(verdict.RuleError) && q.trigger.event != nil && q.rule.Stated != nil && strings.HasPrefix(f.Message, monitor.NoWithin):
		q.blameWithin()
	case q.trigger.hazy:
		q.seekInPart()
		q.admitAbsence()
	case is(verdict.RuleError) && q.blameUnknownSight():
	case is(verdict.RuleError):
		q.showUnknown()
	case q.rule.Kind == rules.Expect:
		q.seekAnswer()
		q.admitAbsence()
	case q.rule.Kind == rules.Until:
		q.showProgress()
		q.admitAbsence()
	case q.rule.Kind == rules.Assert:
		q.showTotals()
	case f.Outcome == schema.Pending:
		q.blame(schema.Awaiting, "%v is not decided yet. With no match in its past, it waits %s for events that only lack a link.", q.trigger, q.withinText())
	default:
		q.seekMatch()
		q.admitAbsence()
	}
}

// admitAbsence follows causes that were chosen among the events at hand. An absent one may have come nearer to a match.
func (q *inquiry) admitAbsence() {
	admitted := slices.ContainsFunc(q.finding.Causes, func(c schema.Cause) bool { return c.Kind == schema.Undetermined })
	if !admitted && (q.unseen > 0 || q.unread) {
		q.blame(schema.Undetermined, "That goes only by the events that were read. Others, which have expired or are unreachable, may count too.")
	}
}

// seekInPart is for a trigger whose past is partly absent, as that of any late one in an endless key is.
// It gives only causes that the events at hand prove.
func (q *inquiry) seekInPart() {
	f := q.finding
	switch {
	case q.trigger.event == nil || f.Reason == verdict.RuleError.String():
	case q.rule.Kind == rules.Expect:
		q.seekAnswer()
	case q.rule.Kind == rules.Require && f.Outcome != schema.Pending:
		q.seekMatch()
	}
	unproven := func(c schema.Cause) bool {
		if c.Kind == schema.WhereFailed { // that is by elimination, and an absent event may have come between
			return q.rule.Scoped() || len(q.rule.Demanded()) > len(q.rule.Plans[0].Levels)
		}
		return !slices.Contains([]schema.CauseKind{schema.Intervened, schema.OutOfSight, schema.Late, schema.Awaiting}, c.Kind)
	}
	if len(f.Causes) == 0 || slices.ContainsFunc(f.Causes, unproven) {
		f.Causes, f.Marks = f.Causes[:0], f.Marks[:0]
		q.mark(q.trigger, schema.AsTrigger)
		q.blame(schema.Undetermined, "%v or part of its past has expired or is unreachable, so only the monitor's message is known.", q.trigger)
	}
}

func (q *inquiry) spent() bool { return q.evaluator.Work+q.evaluator.Read+q.work > maxWork }

func (q *inquiry) blame(kind schema.CauseKind, format string, args ...any) *schema.Cause {
	q.finding.Causes = append(q.finding.Causes, schema.Cause{Kind: kind, Text: fmt.Sprintf(format, args...)})
	return &q.finding.Causes[len(q.finding.Causes)-1]
}

// mark gives an event a role, in place of any that it has.
func (q *inquiry) mark(v *vertex, role schema.Role) {
	marks := slices.DeleteFunc(q.finding.Marks, func(m schema.Mark) bool { return m.Event == v.index })
	marks = append(marks, schema.Mark{Event: v.index, Role: role})
	q.finding.Marks = marks
}

// showMatch marks the events that the verdict's message names. Searching again might find
// another match than the one that was published.
func (q *inquiry) showMatch() {
	role := schema.AsStep
	if q.finding.Outcome == verdict.Violated.String() {
		role = schema.AsOffender
	}
	names, matched := q.readEvents(q.matchMessage(), q.finding.Message)
	for _, v := range matched {
		q.mark(v, role)
	}
	switch {
	case role != schema.AsOffender || names == nil:
	case q.rule.Pattern.Concurrent && len(matched) == 2:
		q.blame(schema.Matched, "%v and %v raced: no context passed either way between %s and %s.",
			matched[0], matched[1], matched[0].source(), matched[1].source())
	case q.trigger != nil:
		q.blame(schema.Matched, "The past of %v has what the rule forbids: %s.", q.trigger, strings.Join(names, ", "))
	default:
		q.blame(schema.Matched, "The key has what the rule forbids: %s.", strings.Join(names, ", "))
	}
}

// eventInMessage is how a monitor's message names an event: by its type, source and seq.
const eventInMessage = `(.+?) \((.+?):(\d+)\)`

// readEvents returns the names of the events in a message of some form, and those of them that the graph has.
func (q *inquiry) readEvents(form *regexp.Regexp, message string) (names []string, known []*vertex) {
	found := form.FindStringSubmatch(message)
	for i := 1; i < len(found); i += 3 {
		names = append(names, fmt.Sprintf("%s (%s:%s)", found[i], found[i+1], found[i+2]))
		seq, _ := strconv.ParseUint(found[i+2], 10, 64) // the form allows only digits
		if v := q.byID[event.ID{Source: found[i+1], Seq: seq}]; v != nil {
			known = append(known, v)
		}
	}
	return names, known
}

// matchMessage reads the monitor's message for a match: a type, a source and a seq for each step.
func (q *inquiry) matchMessage() *regexp.Regexp {
	if q.messages[q.rule] == nil {
		var steps []string
		for _, step := range slices.Concat(q.rule.Pattern.Chains...) {
			text := eventInMessage
			if step.Not != nil {
				text += ` -> not .+?`
			}
			steps = append(steps, text)
		}
		q.messages[q.rule] = regexp.MustCompile(`(?s)^matched ` + strings.Join(steps, `(?: -> |, | \|\| )`) + `$`)
	}
	return q.messages[q.rule]
}

// showWait names what keeps, or kept, the trigger from being ready.
func (q *inquiry) showWait() {
	const most = 10
	var names []string
	q.evaluator.Work += int64(q.trigger.index)
	for _, v := range q.order[:q.trigger.index] {
		if v.stuck && v.event == nil && len(names) < most && v.before(q.trigger) {
			q.mark(v, schema.AsAwaited)
			names = append(names, fmt.Sprintf("%v (%s)", v, v.State))
		}
	}
	switch {
	case len(names) > 0:
		q.blame(schema.Awaiting, "%v can't be checked without %s.", q.trigger, strings.Join(names, ", "))
	case q.trigger.stuck:
		q.blame(schema.Awaiting, "%v can never be checked: the after entries in its past form a cycle.", q.trigger)
	case strings.HasSuffix(q.finding.Message, monitor.MayFollowLost):
		q.blame(schema.Awaiting, "%v can never be checked: its past may hold events that a client sent before it forgot this key, and the monitor may have lost those.", q.trigger)
	case !q.trigger.hazy:
		q.blame(schema.Late, "The past of %v has all arrived by now, but the verdict was given before that, and stands.", q.trigger)
	}
}

// showUnknown points at a guard or a where that could not be evaluated.
func (q *inquiry) showUnknown() {
	unknown := func(term *rules.Term, counts func(*vertex) bool) bool {
		v := q.latest(q.eventsOf(term).unknown, counts)
		if v != nil {
			q.mark(v, schema.AsOffender)
			q.blame(schema.GuardFailed, "%s can't be evaluated for %v: %s.", term.Label, v, guardValues(term, v))
		}
		return v != nil
	}
	if unknown(q.rule.When, func(v *vertex) bool { return v == q.trigger }) {
		return
	}
	if q.rule.Kind == rules.Assert {
		q.showTotals()
		return
	}
	for _, step := range slices.Concat(q.rule.Pattern.Chains...) {
		if unknown(step.Term, q.inTriggersPast) || step.Not != nil && unknown(step.Not, q.inTriggersPast) {
			return
		}
	}
	q.seekMatch()
}
