package audit

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	testTimeout = 10 * time.Second
	testEnd     = time.Minute
)

var (
	cleared  = event.ID{Source: "customs", Seq: 1}
	paid     = event.ID{Source: "pay", Seq: 1}
	released = event.ID{Source: "depot", Seq: 1}
)

// story is a run with one parcel. A test doctors it before it is played into a record.
type story struct {
	tolerance Tolerance
	events    []send
	// responses holds each reader's responses. A zero verdict is a cursor.
	responses [readers][][]verdict.Verdict
	seenAt    time.Duration
	lackedAt  time.Duration // when the last complete read before the responses was asked for
	lookup    lookup
	history   func(*History)
}

func decided(outcome verdict.Outcome, reason verdict.Reason) verdict.Verdict {
	return verdict.Verdict{Key: "P", Instance: verdict.Instance{Rule: kestrel.ReleaseOrder, Trigger: released}, Outcome: outcome, Reason: reason}
}

func mark(reason verdict.Reason) verdict.Verdict {
	return verdict.Verdict{Key: "P", Instance: markInstance, Outcome: verdict.Inconclusive, Reason: reason}
}

var satisfied, cursor = decided(verdict.Satisfied, verdict.Match), verdict.Verdict{}

// goodStory is a good parcel whose release arrives first, so that it looks wrong in arrival order.
func goodStory() *story {
	s := &story{seenAt: 30 * time.Second}
	for i, e := range []event.Event{
		{Type: "released", ID: released, After: []event.ID{paid}, Attrs: []byte(`{"route":"domestic"}`)},
		{Type: "paid", ID: paid, After: []event.ID{cleared}},
		{Type: "cleared", ID: cleared},
	} {
		e.Entity, e.Key = DefaultEntity, "P"
		s.events = append(s.events, send{e, time.Duration(i) * time.Second, time.Duration(i+1) * time.Second})
	}
	s.lookup = lookup{askedAt: 40 * time.Second, answeredAt: 41 * time.Second, found: true, Monitor: schema.Monitor{Events: 3}}
	s.publish(satisfied)
	return s
}

// publish makes these the verdicts that everyone gets.
func (s *story) publish(verdicts ...verdict.Verdict) {
	s.lookup.Verdicts, s.lookup.Status = verdicts, request.Live
	if slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Instance == markInstance }) {
		s.lookup.Status = request.Inconclusive
	}
	for who := range reader(readers) {
		wanted := slices.DeleteFunc(slices.Clone(verdicts), func(v verdict.Verdict) bool { return !who.outcomes().Has(v.Outcome) })
		s.responses[who] = [][]verdict.Verdict{append(wanted, cursor)}
	}
}

func (s *story) timeOut() {
	s.publish(decided(verdict.Inconclusive, verdict.MissingEvent), mark(verdict.MissingEvent))
}

// timeOutLate has a timeout that is due at 11 s and may be 2 s late, and that a complete read still lacks at a time.
func (s *story) timeOutLate(lackedAt time.Duration) {
	s.events[2].ackAt, s.seenAt, s.lackedAt = testTimeout, lackedAt+time.Second, lackedAt
	s.events[2].sentAt = testTimeout - time.Second
	s.history = func(h *History) { h.BoundLateness(2 * time.Second) }
	s.timeOut()
}

// hold has the release answer a hold that was sent so long before it.
func (s *story) hold(before time.Duration) {
	held := event.Event{Entity: DefaultEntity, Key: "P", Type: "held", ID: event.ID{Source: "border", Seq: 1}}
	s.events[0].event.After = []event.ID{held.ID, paid}
	s.events, s.lookup.Events = append(s.events, send{held, -before, time.Second - before}), 4
	s.publish(satisfied, verdict.Verdict{Key: "P", Instance: verdict.Instance{Rule: kestrel.HoldResolved, Trigger: held.ID}, Outcome: verdict.Satisfied, Reason: verdict.Match})
}

func (s *story) play(t *testing.T) *Report {
	book, err := newRuleBook(Rules(DefaultEntity))
	if err != nil {
		t.Fatal(err)
	}
	record := newRecord(book, testTimeout, s.tolerance)
	h := record.History("P")
	for _, e := range s.events {
		if index := h.Send(e.event, e.sentAt); e.ackAt != never {
			h.Ack(index, e.ackAt)
		}
	}
	if s.history != nil {
		s.history(h)
	}
	for who, responses := range s.responses {
		subscriber := &subscriber{record: record, who: reader(who), completeAt: s.lackedAt}
		for _, response := range responses {
			subscriber.begin()
			for _, v := range response {
				if v == cursor {
					subscriber.takeCursor("c")
				} else {
					subscriber.take(&v, s.seenAt)
				}
			}
			subscriber.completeAt = s.seenAt + time.Second
		}
	}
	_, s.lookup.ackedBefore = h.Progress()
	h.checkLookup(s.lookup, 0)
	return record.check(ending{rereadAt: testEnd, at: testEnd})
}

func TestDoctoredRecords(t *testing.T) {
	type responses = [][]verdict.Verdict
	const holds Promise = ""
	for name, c := range map[string]struct {
		doctor func(*story)
		broken Promise
	}{
		"untouched":                {func(*story) {}, holds},
		"verdict by arrival order": {func(s *story) { s.publish(decided(verdict.Violated, verdict.NoMatch)) }, Order},
		"violation passed":         {func(s *story) { s.events[1].event.After = nil }, Order},
		"no verdict":               {func(s *story) { s.publish() }, Checked},
		"invented verdict": {func(s *story) {
			s.publish(satisfied, verdict.Verdict{Key: "P", Instance: verdict.Instance{Rule: kestrel.NoRerouteRace}, Outcome: verdict.Violated})
		}, Once},
		"twice in a response": {func(s *story) { s.responses[0] = responses{{satisfied, cursor, satisfied}} }, Once},
		"another message":     {func(s *story) { s.responses[1][0][0].Message = "other" }, Once},
		"second verdict":      {func(s *story) { s.responses[1][0][0] = decided(verdict.Inconclusive, verdict.StateLost) }, Once},

		"repeat of what followed the cursor": {func(s *story) { s.responses[1] = responses{{cursor, satisfied}, {satisfied, cursor}} }, holds},
		"repeat of what preceded the cursor": {func(s *story) { s.responses[1] = responses{{satisfied, cursor}, {satisfied, cursor}} }, Resumes},
		"cursor skips a verdict":             {func(s *story) { s.responses[1] = responses{{cursor, satisfied}, {cursor}} }, Resumes},
		"filter ignored":                     {func(s *story) { s.responses[alarms] = responses{{satisfied, cursor}} }, Resumes},
		"complete too early":                 {func(s *story) { s.responses[poller] = responses{{cursor}, {satisfied, cursor}} }, Complete},
		"verdict gone from the stream":       {func(s *story) { s.responses[lastReader] = responses{{cursor}} }, Published},
		"verdict gone from the monitor":      {func(s *story) { s.lookup.Verdicts = nil }, Published},

		"monitor gone":          {func(s *story) { s.lookup.found = false }, Kept},
		"event gone":            {func(s *story) { s.lookup.Events = 2 }, Kept},
		"event counted twice":   {func(s *story) { s.lookup.Events = 4 }, Answers},
		"acknowledged, awaited": {func(s *story) { s.lookup.WaitingFor = []event.ID{paid} }, Kept},
		"never acknowledged":    {func(s *story) { s.events[2].ackAt = never }, Recovers},

		"timeout with no gap":   {(*story).timeOut, Caused},
		"timeout after a gap":   {func(s *story) { s.events[2].ackAt = 20 * time.Second; s.timeOut() }, holds},
		"timeout fired early":   {func(s *story) { s.events[2].ackAt, s.seenAt = 20*time.Second, 5*time.Second; s.timeOut() }, Caused},
		"timeout in time":       {func(s *story) { s.timeOutLate(13 * time.Second) }, holds},
		"timeout fired late":    {func(s *story) { s.timeOutLate(15 * time.Second) }, Prompt},
		"gap silently passed":   {func(s *story) { s.events, s.lookup.Events = s.events[:2], 2 }, Order},
		"gap left pending":      {func(s *story) { s.events, s.lookup.Events = s.events[:2], 2; s.publish(mark(verdict.MissingEvent)) }, Checked},
		"drop not marked":       {func(s *story) { s.history = func(h *History) { h.dropped++ } }, Marked},
		"drop that never was":   {func(s *story) { s.publish(satisfied, mark(verdict.Dropped)) }, Caused},
		"conflict never was":    {func(s *story) { s.publish(satisfied, mark(verdict.Conflict)) }, Caused},
		"limit never passed":    {func(s *story) { s.publish(satisfied, mark(verdict.Limit)) }, Caused},
		"state lost by one":     {func(s *story) { s.publish(mark(verdict.StateLost), satisfied) }, Caused},
		"state lost by two":     {func(s *story) { s.tolerance.StateLost = true; s.publish(mark(verdict.StateLost)) }, holds},
		"state lost in silence": {func(s *story) { s.tolerance.StateLost = true; s.publish() }, Checked},
		"state lost with a holder left": {func(s *story) {
			s.tolerance.StateLost, s.history = true, (*History).Spare
			s.publish(satisfied, mark(verdict.StateLost))
		}, Caused},
		"timely answer passed": {func(s *story) { s.hold(24 * time.Hour) }, holds},
		"late answer passed":   {func(s *story) { s.hold(24*time.Hour + 3*time.Second) }, Timely},
		"gap not marked": {func(s *story) {
			s.events[2].ackAt = 20 * time.Second
			s.publish(decided(verdict.Inconclusive, verdict.MissingEvent))
		}, Marked},
	} {
		t.Run(name, func(t *testing.T) {
			s := goodStory()
			c.doctor(s)
			report := s.play(t)
			caught := slices.ContainsFunc(report.Findings, func(f Finding) bool { return f.Promise == c.broken && f.Broken > 0 && len(f.Examples) > 0 })
			if c.broken == holds && !report.Held() || c.broken != holds && (!caught || report.Held()) {
				t.Errorf("want %q broken, got %+v", c.broken, report.Findings)
			}
		})
	}
}

func TestAnEmptyRecordDoesNotPass(t *testing.T) {
	if report := newRecord(&ruleBook{}, testTimeout, Tolerance{}).check(ending{}); report.Held() {
		t.Error("an audit that checked nothing passed")
	}
}
