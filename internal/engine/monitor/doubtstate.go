package monitor

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/model/verdict"
)

// The records of a doubtState, which format 6 added.
const (
	tagDoubtStatus  = 0xe8 + iota // see doubtStatus
	tagDoubtCause                 // its text
	tagRaiser                     // source, seq, time, cause: that waiter raises a doubt once it is ready
	tagRoot                       // fact: it has raised one
	tagRootsSettled               // nothing: all such facts so far are settled
	tagRoots                      // the set of those that are not, and the set of those that are
	tagRuleDoubt                  // rule, the ruleDoubtFlags to add, the set of anchors to add
	tagHold                       // rule, fact, seq, source unless that is 0, since, giveUpAt, record
	tagFill                       // hold, holdContent, outcome, reason, message
	tagRelease                    // whether the first hold has settled and its trigger is an anchor
	tagDebt                       // see debt. Format 7 added it
)

// doubtState is what a monitor keeps so that doubt can end. See settling.go.
type doubtState struct {
	doubtStatus
	cause string // of the earliest doubt that has not settled, if known. It aliases the log
	// The facts that have raised a doubt are its roots.
	pending, settled bitset.Set
	raisers          map[int]raiser // by waiter
	rules            []ruleDoubt    // by rule, as far as any has one
	debt             debt

	holds    []hold
	released int             // how many of them have been
	unfilled map[holdKey]int // those whose instances may yet give a verdict
	// heldBytes is about the size of the open holds' records, and liveHolds counts those that may give a live rule's verdict.
	heldBytes, liveHolds int
}

type doubtStatus struct {
	flags doubtFlags
	// The pending doubts were raised between from and raised, which is 0 if there are none. wait is their "settle" time.
	from, raised, wait time.Duration
	// retryAt is when to look again whether everyone has been heard.
	retryAt time.Duration
	// All events from before heard have arrived. Those that are not ready yet have no later deadline than barrier.
	heard, barrier time.Duration
}

type doubtFlags uint8

const (
	tracked   doubtFlags = 1 << iota // each unsure event follows a root, unless the doubt is lasting
	lasting                          // some doubt can never settle, so none does
	connected                        // some root is one only because it may follow a connector's event
)

// raiser is a doubt of an event that is not ready yet.
type raiser struct {
	at    time.Duration
	cause string
}

type ruleDoubt struct {
	flags ruleDoubtFlags
	// anchors has triggers whose verdicts have settled.
	anchors bitset.Set
}

type ruleDoubtFlags uint8

const (
	// knotted says that an unsure event may follow another in a way that matters to the rule.
	knotted ruleDoubtFlags = 1 << iota
	// watchful says that the rule has no trigger to show that it may miss a match, unless the doubt settles.
	watchful
	// reliant says that a verdict has relied on the settled roots.
	reliant
)

type holdKey struct {
	rule    int
	trigger place // the zero value for the match of a never rule
}

// hold is an instance that waits for a doubt to settle, with what the recorded order says of it.
type hold struct {
	holdKey
	// fact is in an event's past just if the trigger is.
	fact int
	// since is when the latest doubt before it was raised.
	since, giveUpAt time.Duration
	record          string // what its rule records of the trigger

	content holdContent
	outcome verdict.Outcome
	reason  verdict.Reason
	message string
}

type holdContent uint8

const (
	noVerdict holdContent = iota // the trigger has no instance, or that is still open
	asRecorded
	spoiled // a missing edge could change the verdict
	void    // it has had its verdict some other way
)

func (d *doubtState) reset() {
	if d.flags != 0 {
		*d = doubtState{}
	}
}

// isLasting takes whether the key has an unsure event. Earlier formats did not track those.
func (d *doubtState) isLasting(anyUnsure bool) bool {
	return d.flags&lasting != 0 || anyUnsure && d.flags&tracked == 0
}

func (d *doubtState) hasRoots() bool { return len(d.pending)+len(d.settled) > 0 }

func (d *doubtState) open() []hold { return d.holds[d.released:] }

// holdsMatchOf is for a never rule.
func (d *doubtState) holdsMatchOf(rule int) bool {
	return slices.ContainsFunc(d.open(), func(h hold) bool { return h.holdKey == holdKey{rule: rule} && h.content != void })
}

func (d *doubtState) of(rule int) ruleDoubt {
	if rule < len(d.rules) {
		return d.rules[rule]
	}
	return ruleDoubt{}
}

func (d *doubtState) edit(rule int) *ruleDoubt {
	d.rules = append(d.rules, make([]ruleDoubt, max(0, rule+1-len(d.rules)))...)
	return &d.rules[rule]
}

// oldest returns when the doubt was raised that must settle next, or 0.
func (d *doubtState) oldest() time.Duration {
	if open := d.open(); len(open) > 0 {
		return open[0].since
	}
	return d.raised
}

// deadline returns when that may be, or 0.
func (d *doubtState) deadline() time.Duration {
	if d.oldest() == 0 {
		return 0
	}
	return max(instance.Later(d.oldest(), d.wait), d.retryAt, atOnce+1)
}

// rewind moves all times back. A compaction must follow.
func (d *doubtState) rewind(by time.Duration) {
	times := []*time.Duration{&d.from, &d.raised, &d.retryAt, &d.heard, &d.barrier}
	for i := range d.holds {
		times = append(times, &d.holds[i].since, &d.holds[i].giveUpAt)
	}
	for _, t := range times {
		if *t != 0 {
			*t = instance.Later(*t, -by)
		}
	}
	for i, r := range d.raisers {
		d.raisers[i] = raiser{instance.Later(r.at, -by), r.cause}
	}
}

// renumber follows a cut. A compaction must follow.
func (d *doubtState) renumber(fact func(int) int, trigger func(place) place) {
	facts := func(old bitset.Set) (renumbered bitset.Set) {
		for f := range old.Members() {
			renumbered.Add(fact(f))
		}
		return renumbered
	}
	d.pending, d.settled, d.debt.facts = facts(d.pending), facts(d.settled), facts(d.debt.facts)
	for i := range d.rules {
		d.rules[i].anchors = facts(d.rules[i].anchors)
	}
	for i := range d.open() {
		h := &d.open()[i]
		if h.fact = fact(h.fact); h.trigger.seq > 0 {
			h.trigger = trigger(h.trigger)
		}
	}
}

func (s doubtStatus) appendStatus(b []byte) []byte {
	b = append(b, byte(s.flags))
	for _, t := range [...]time.Duration{s.from, s.raised, s.wait, s.retryAt, s.heard, s.barrier} {
		b = codec.Uint(b, t)
	}
	return b
}

func (h *hold) append(b []byte) []byte {
	if b = codec.Uint(codec.Uint(codec.Uint(b, h.rule), h.fact), h.trigger.seq); h.trigger.seq > 0 {
		b = codec.Uint(b, h.trigger.source)
	}
	return codec.Bytes(codec.Uint(codec.Uint(b, h.since), h.giveUpAt), h.record)
}

func (h *hold) appendContent(b []byte, number int) []byte {
	return codec.Bytes(append(codec.Uint(b, number), byte(h.content), byte(h.outcome), byte(h.reason)), h.message)
}

func (r raiser) append(b []byte, at place) []byte {
	return codec.Bytes(codec.Uint(appendPlace(b, at), r.at), r.cause)
}

func (r ruleDoubt) append(b []byte, rule int) []byte {
	return appendFacts(append(codec.Uint(b, rule), byte(r.flags)), r.anchors)
}

func appendFacts(b []byte, facts bitset.Set) []byte {
	return codec.AppendList(b, facts.Trimmed(), codec.Uint)
}

// holdOverhead is about the size of a hold's records without their texts.
const holdOverhead = 32

func (h *hold) size() int { return holdOverhead + len(h.record) + len(h.message) }

// decode reads one of the records above.
func (s settler) decode(r *codec.Reader, tag byte) {
	d, start := &s.doubts, s.offset(r)-1
	if d.flags == 0 && tag != tagDoubtStatus {
		r.Fail()
		return
	}
	switch tag {
	case tagDoubtStatus:
		again, flags := d.flags != 0, doubtFlags(r.Byte())|tracked
		d.doubtStatus = doubtStatus{flags, instance.ReadDeadline(r), instance.ReadDeadline(r), instance.ReadDeadline(r), instance.ReadDeadline(r), instance.ReadDeadline(r), instance.ReadDeadline(r)}
		if again {
			s.garbage += int(s.offset(r) - start)
		}
	case tagDoubtCause:
		s.garbage += len(d.cause)
		d.cause = r.View()
	case tagRaiser:
		if d.raisers == nil {
			d.raisers = map[int]raiser{}
		}
		d.raisers[s.decodeWaiter(r)] = raiser{instance.ReadDeadline(r), r.View()}
		s.garbage += int(s.offset(r) - start)
	case tagRoot:
		if f := index(r, len(s.history.facts)); f != none {
			d.pending.Add(f)
			s.garbage += int(s.offset(r) - start)
		}
	case tagRootsSettled:
		d.settled, d.pending = bitset.Union(d.settled, d.pending), nil
		s.garbage++
	case tagRoots:
		d.pending, d.settled = s.readFacts(r), s.readFacts(r)
	case tagRuleDoubt:
		if rule := index(r, len(s.rules.Rules)); rule != none {
			x := d.edit(rule)
			x.flags |= ruleDoubtFlags(r.Byte())
			x.anchors = bitset.Union(x.anchors, s.readFacts(r))
		}
	case tagHold:
		s.decodeHold(r)
	case tagFill:
		s.decodeFill(r)
	case tagRelease:
		s.decodeRelease(r)
	case tagDebt:
		d.debt = s.readDebt(r)
	}
}

func (s settler) readFacts(r *codec.Reader) (facts bitset.Set) {
	for block := range r.Count() {
		if facts = append(facts, r.Uint()); facts[block]&^bitset.BitsBelow(block, len(s.history.facts)) != 0 {
			r.Fail()
		}
	}
	return facts
}

// decodeHold reads a record that comes just before that of its fact.
func (s settler) decodeHold(r *codec.Reader) {
	d, h := &s.doubts, hold{holdKey: holdKey{rule: index(r, len(s.rules.Rules))}, fact: r.Below(len(s.history.facts) + 1)}
	if h.trigger.seq = r.Uint(); h.trigger.seq > 0 {
		h.trigger.source = index(r, len(s.history.sources))
	}
	if h.since, h.giveUpAt, h.record = instance.ReadDeadline(r), instance.ReadDeadline(r), r.View(); r.Err() != nil || h.since == 0 {
		r.Fail()
		return
	}
	if d.unfilled == nil {
		d.unfilled = map[holdKey]int{}
	}
	d.unfilled[h.holdKey], d.holds = len(d.holds), append(d.holds, h)
	s.tally(&h, 1)
}

// tally adds an open hold to the counts, or takes it off.
func (s settler) tally(h *hold, sign int) {
	s.doubts.heldBytes += sign * h.size()
	if h.content != void && !s.rules.Rules[h.rule].Shadow {
		s.doubts.liveHolds += sign
	}
}

func (s settler) decodeFill(r *codec.Reader) {
	d := &s.doubts
	i := index(r, len(d.holds))
	if i == none {
		return
	}
	h := &d.holds[i]
	s.garbage += len(h.message)
	s.tally(h, -1)
	h.content, h.outcome, h.reason, h.message = holdContent(r.Below(int(void)+1)), verdict.Outcome(r.Below(verdict.NumOutcomes)), readReason(r), r.View()
	if s.tally(h, 1); h.content == asRecorded {
		delete(d.unfilled, h.holdKey)
	}
}

func (s settler) decodeRelease(r *codec.Reader) {
	d := &s.doubts
	if len(d.open()) == 0 {
		r.Fail()
		return
	}
	h := &d.open()[0]
	if r.Bool() && h.fact < len(s.history.facts) {
		d.edit(h.rule).anchors.Add(h.fact)
	}
	delete(d.unfilled, h.holdKey)
	d.released++
	s.garbage += h.size()
	s.tally(h, -1)
}

// compact follows the records of the facts and the waiters.
func (s settler) compact() {
	d := &s.doubts
	if d.flags == 0 {
		return
	}
	s.log = d.appendStatus(s.begin(tagDoubtStatus))
	s.log = codec.Bytes(s.begin(tagDoubtCause), d.cause)
	s.log = appendFacts(appendFacts(s.begin(tagRoots), d.pending), d.settled)
	if len(d.debt.facts) > 0 {
		s.log = d.debt.append(s.begin(tagDebt))
	}
	for _, i := range slices.Sorted(maps.Keys(d.raisers)) {
		if w := &s.waiting.waiters[i]; !w.left {
			s.log = d.raisers[i].append(s.begin(tagRaiser), w.at)
		}
	}
	for rule, x := range d.rules {
		if x.flags != 0 || len(x.anchors) > 0 {
			s.log = x.append(s.begin(tagRuleDoubt), rule)
		}
	}
	for i, h := range d.open() {
		if s.log = h.append(s.begin(tagHold)); h.content != noVerdict {
			s.log = h.appendContent(s.begin(tagFill), i)
		}
	}
}
