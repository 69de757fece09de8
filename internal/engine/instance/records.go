package instance

import (
	"bytes"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// The tags of a table's records in a monitor's state, with what follows each.
const (
	TagOpen      = 0x85 // rule, fact+1 or 0, deadline
	TagSettle    = 0x86 // instance
	TagAnswered  = 0x8e // as TagOpen, and the message of its verdict, or none to repeat the last such. Only releases up to 160ee38 wrote it
	TagOpenMany  = 0x91 // fact, start, count, and for each instance how many rules further on its own is
	TagAnswers   = 0x94 // message, count, and for each instance how much further on it is: they are satisfied
	TagLate      = 0xc1 // fact, when it was emitted
	TagWallClock = 0xdc // see Table.WallClock

	// These give a Prefix.
	TagTime     = 0x8f // seconds since 1970, nanoseconds
	TagStated   = 0xc0 // a duration
	TagEarly    = 0xc7 // milliseconds
	TagLead     = 0xcf // milliseconds, from format 7 on
	TagRecorded = 0xd8 // a text
)

// Prefix is what some records say of the one that follows them. A waiter's record may have a Time and an Early too.
type Prefix struct {
	// Time is the trigger's own, and Stated the "within" that it states.
	Time   time.Time
	Stated time.Duration
	// Early is how long before the deadline an answer must have been emitted: the time from the trigger's emit until that was ready.
	Early time.Duration
	// Lead is how much later than Time the trigger's fast clock has dated it.
	Lead time.Duration
	// Record is what the rule records of the trigger.
	Record string
}

// sharesStart reports whether its instances' deadlines lie their rules' "within" after a common start.
func (p *Prefix) sharesStart() bool { return p.Stated == 0 && p.Time.IsZero() }

func (p *Prefix) afterStart(rule *rules.Rule) time.Duration {
	if p.sharesStart() {
		return rule.Within
	}
	return 0
}

// Append writes a record for each field that is set.
func (p *Prefix) Append(b []byte) []byte {
	if !p.Time.IsZero() {
		b = codec.Uint(codec.Uint(append(b, TagTime), uint64(p.Time.Unix())), p.Time.Nanosecond())
	}
	if p.Stated != 0 {
		b = codec.Uint(append(b, TagStated), p.Stated)
	}
	if p.Early >= time.Millisecond {
		b = codec.Uint(append(b, TagEarly), p.Early.Milliseconds())
	}
	if p.Lead >= time.Millisecond {
		b = codec.Uint(append(b, TagLead), p.Lead.Milliseconds())
	}
	if p.Record != "" {
		b = codec.Bytes(append(b, TagRecorded), p.Record)
	}
	return b
}

// Read decodes one of those. Record then aliases the input.
func (p *Prefix) Read(r *codec.Reader, tag byte) {
	switch tag {
	case TagTime:
		p.Time = time.Unix(int64(r.Uint()), int64(r.Below(int(time.Second))))
	case TagStated:
		p.Stated = ReadDeadline(r)
	case TagEarly:
		p.Early = time.Duration(r.Below(int(forever/time.Millisecond))) * time.Millisecond
	case TagLead:
		p.Lead = time.Duration(r.Below(int(forever/time.Millisecond))) * time.Millisecond
	case TagRecorded:
		p.Record = r.View()
	}
}

// ReadDeadline decodes a cluster time or a duration.
func ReadDeadline(r *codec.Reader) time.Duration {
	d := r.Long()
	if d > math.MaxInt64 {
		r.Fail()
	}
	return time.Duration(d)
}

// Opening is an instance that is about to open.
type Opening struct {
	Prefix
	Rule     *rules.Rule
	Trigger  int // or -1
	Deadline time.Duration
}

// AppendOpen appends the records of one trigger's instances, whose rules come in order.
func AppendOpen(b []byte, list []Opening) []byte {
	var room [64]byte
	for len(list) > 0 {
		first := &list[0]
		list = list[1:]
		start, count, last := first.Deadline-first.afterStart(first.Rule), 1, first.Rule.Index
		steps := codec.Uint(room[:0], last)
		for ; len(list) > 0 && start >= 0 && first.Record == ""; list = list[1:] {
			in := &list[0]
			if in.Rule.Index <= last || in.Prefix != first.Prefix || in.Deadline != Later(start, in.afterStart(in.Rule)) {
				break
			}
			steps, count, last = codec.Uint(steps, in.Rule.Index-last), count+1, in.Rule.Index
		}
		if b = first.Append(b); count == 1 {
			b = codec.Uint(codec.Uint(codec.Uint(append(b, TagOpen), first.Rule.Index), first.Trigger+1), first.Deadline)
		} else {
			b = append(codec.Uint(codec.Uint(codec.Uint(append(b, TagOpenMany), first.Trigger), start), count), steps...)
		}
	}
	return b
}

// AppendSettle appends the record that ends one.
func AppendSettle(b []byte, number int) []byte { return codec.Uint(append(b, TagSettle), number) }

// Append appends its record, which replaces any earlier one of the fact.
func (l Late) Append(b []byte) []byte {
	return codec.Uint(codec.Uint(append(b, TagLate), l.Fact), l.Emitted)
}

// AppendWallClock appends the record that sets Table.WallClock.
func AppendWallClock(b []byte, zero time.Duration) []byte {
	return codec.Uint(append(b, TagWallClock), zero)
}

// Compact appends the records of the open instances, which they number anew, and of the late facts that still matter.
func (t *Table) Compact(b []byte, matters func(Late) bool) []byte {
	var open []Opening
	for k := range t.groups {
		g := &t.groups[k]
		open = open[:0]
		for i := g.first; i < g.end(); i++ {
			if in := (Instance{i, t, g}); !t.settled.Has(i) {
				open = append(open, Opening{g.Prefix, in.Rule(), in.Trigger(), in.Deadline()})
			}
		}
		b = AppendOpen(b, open)
	}
	b = t.compactAnswers(b)
	for _, l := range t.late {
		if matters(l) {
			b = l.Append(b)
		}
	}
	if t.wallClock != 0 {
		b = AppendWallClock(b, t.wallClock)
	}
	return b
}

// Facts is those of the table's key so far.
type Facts interface {
	Count() int
	Type(f int) *rules.Type
}

// Read decodes a record that gives no Prefix, and takes the prefix if it is for that. The table then aliases the input.
// It returns about how many bytes a compaction would save by it.
func (t *Table) Read(r *codec.Reader, tag byte, prefix *Prefix, facts Facts) (garbage int) {
	switch tag {
	case TagOpen, TagAnswered:
		if t.readOpen(r, prefix, facts); tag == TagAnswered && r.Err() == nil {
			t.readAnswered(r)
		}
	case TagOpenMany:
		t.readOpenMany(r, prefix, facts)
	case TagSettle:
		if number := r.Below(t.size); r.Err() == nil {
			if t.settle(number); t.recording {
				garbage = len(t.At(number).Record())
			}
			garbage += 6
		}
	case TagAnswers:
		t.readAnswers(r)
	case TagLate:
		l := Late{r.Below(facts.Count()), ReadDeadline(r)}
		if k, found := t.findLate(l.Fact); found {
			t.late[k], t.revised = l, t.revised+1
		} else {
			t.late = slices.Insert(t.late, k, l)
		}
	case TagWallClock:
		t.wallClock = ReadDeadline(r)
	}
	return garbage
}

func (t *Table) readOpen(r *codec.Reader, prefix *Prefix, facts Facts) {
	rule, fact, deadline := r.Below(len(t.rules.Rules)), r.Below(facts.Count()+1)-1, ReadDeadline(r)
	var trigger *rules.Type
	if r.Err() == nil && fact != none {
		trigger = facts.Type(fact)
	}
	if r.Err() != nil || deadline == 0 || !mayOpen(t.rules.Rules[rule], trigger) {
		r.Fail()
		return
	}
	if fact == none {
		t.doubts = append(t.doubts, t.size)
	}
	t.lists = append(t.lists, int32(rule))
	t.addGroup(ruleList{rules: t.lists[len(t.lists)-1:]}, fact, deadline, prefix)
}

// decodedList is the rules of a record of several instances, with the text and the trigger's type that they were read for.
type decodedList struct {
	ruleList
	text []byte
	typ  *rules.Type
}

func (t *Table) readOpenMany(r *codec.Reader, prefix *Prefix, facts Facts) {
	fact, start := r.Below(facts.Count()), ReadDeadline(r)
	if r.Err() != nil {
		return
	}
	if rest, typ := r.Rest(), facts.Type(fact); t.latest.typ == typ && bytes.HasPrefix(rest, t.latest.text) {
		r.Take(len(t.latest.text))
	} else if list := t.readRuleList(r, typ); r.Err() == nil {
		t.latest = decodedList{list, rest[:len(rest)-r.Len()], typ}
	} else {
		return
	}
	t.addGroup(t.latest.ruleList, fact, start, prefix)
}

func (t *Table) readRuleList(r *codec.Reader, trigger *rules.Type) (list ruleList) {
	count, rule, shortest := r.Count(), 0, forever
	if count < 2 {
		r.Fail()
	}
	if cap(t.lists)-len(t.lists) < count { // the groups keep the old memory
		t.lists = make([]int32, 0, count+2*cap(t.lists))
	}
	for k := range count {
		if rule += r.Below(len(t.rules.Rules) - rule); r.Err() != nil || !mayOpen(t.rules.Rules[rule], trigger) {
			r.Fail()
			return list
		}
		if within := t.rules.Rules[rule].Within; within < shortest {
			list.soonest, shortest = k, within
		}
		t.lists = append(t.lists, int32(rule))
	}
	list.rules = t.lists[len(t.lists)-count:]
	return list
}

// mayOpen reports whether a rule can have an instance for a trigger of a type, or for none if that is nil.
func mayOpen(rule *rules.Rule, trigger *rules.Type) bool {
	if trigger == nil {
		return rule.Kind == rules.Never || rule.Unordered
	}
	return rule.Waits() && rule.When.Role(trigger) != nil
}

func (t *Table) addGroup(list ruleList, fact int, start time.Duration, prefix *Prefix) {
	t.groups = append(t.groups, group{ruleList: list, Prefix: *prefix, first: t.size, fact: int32(fact), start: start})
	t.size, t.count, *prefix = t.size+len(list.rules), t.count+len(list.rules), Prefix{}
	g := &t.groups[len(t.groups)-1]
	if t.mostEarly, t.recording = max(t.mostEarly, g.Early), t.recording || g.Record != ""; !g.sharesStart() {
		g.soonest = 0
	}
	t.timers.Push(t.timerOf(g, g.first+g.soonest))
}
