package replay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"rove.example/rove/internal/model/event"
)

// These stand for what a trace leaves open. Each is sent as a dropped event, so whatever follows it is inconclusive.
var (
	missingSpan  = event.ID{Source: "missing span", Seq: 1}
	unknownOrder = event.ID{Source: "order that the trace does not show", Seq: 1}
)

// flaw is a reason to judge nothing of a trace.
type flaw struct {
	standIn event.ID
	cause   string
}

// spanKey is what is known of one key's events.
type spanKey struct {
	trace  string
	flaw   *flaw
	unsure bool
	marked bool // its dropped event has been sent
}

// spanEvents gives each key the order that the spans record.
type spanEvents struct {
	*spanGraph
	to     *Sink
	keys   map[string]*spanKey
	placed keyTimelines

	keyless, spread, oversized tally
	flawed, unsure             tally // these count keys
	firstCause                 string
}

// emit sends the events of all spans. The key is the value of an attribute, or else the trace's id.
func (g *spanGraph) emit(to *Sink) error {
	points := g.stamp()
	s := &spanEvents{spanGraph: g, to: to, keys: map[string]*spanKey{}, placed: keyTimelines{}}
	for _, p := range points {
		s.add(p)
	}
	switch {
	case len(points) == 0:
		return errors.New("the file has no spans")
	case s.keyless.count == len(points):
		return fmt.Errorf("--case: no span has the attribute %q", g.keyAttr)
	}
	s.placed.sort()
	for _, p := range points {
		if err := s.send(p); err != nil {
			return err
		}
	}
	s.note(len(points))
	return nil
}

func (s *spanEvents) keyOf(p *point) string {
	if s.keyAttr == "" {
		return p.span.id.trace
	}
	return cmp.Or(p.attrs.text(s.keyAttr), p.span.attrs.text(s.keyAttr))
}

// add takes the points with their causes first, so that each inherits what is open in its past.
func (s *spanEvents) add(p *point) {
	p.flaw = s.flaws[p.span.id.trace]
	for _, earlier := range p.before {
		if s.matters(p.span.id, earlier.span.id) {
			p.flaw, p.unsure = cmp.Or(p.flaw, earlier.flaw), p.unsure || earlier.unsure
			p.mayFollow = append(p.mayFollow, earlier.mayFollow...)
		}
	}
	p.trimMayFollow()
	name := s.keyOf(p)
	if name == "" {
		s.keyless.add(p.line)
		return
	}
	s.placed.add(name, &p.stamped)
	p.doubted = len(p.mayFollow) > 0 && s.mayFollowKey(p, name)
	key := s.keys[name]
	if key == nil {
		key = &spanKey{trace: p.span.id.trace}
		s.keys[name] = key
	}
	if key.trace != p.span.id.trace {
		s.spread.add(p.line)
	}
	key.flaw, key.unsure = cmp.Or(key.flaw, p.flaw), key.unsure || p.unsure || p.doubted
}

// trimMayFollow leaves each start that the point may follow once, and none that it surely follows.
func (p *point) trimMayFollow() {
	p.mayFollow = slices.Clone(slices.DeleteFunc(p.mayFollow, func(q *point) bool {
		repeated := q.listedBy == p
		q.listedBy = p
		return repeated || p.follows(q)
	}))
}

// mayFollowKey reports whether a point may or may not follow some event of a key. A past that is open may hide one.
func (s *spanEvents) mayFollowKey(p *point, key string) bool {
	seen := map[*point]bool{}
	for work := slices.Clone(p.mayFollow); len(work) > 0; work = work[1:] {
		if q := work[0]; !seen[q] && !p.follows(q) {
			open := s.matters(p.span.id, q.span.id) && (q.unsure || s.flaws[q.span.id.trace] != nil)
			if seen[q] = true; open || s.keyOf(q) == key {
				return true
			}
			work = append(append(work, q.before...), q.mayFollow...)
		}
	}
	return false
}

func (p *point) follows(q *point) bool { return p.clock[q.host] >= q.count }

func (s *spanEvents) send(p *point) error {
	e := event.Event{Key: s.keyOf(p), Type: p.name}
	if e.Key == "" {
		return nil
	}
	key, standIn := s.keys[e.Key], unknownOrder
	if key.flaw != nil {
		standIn = key.flaw.standIn
	}
	if err := s.mark(e.Key, standIn, p.line); err != nil {
		return err
	}
	e.Attrs = p.attrsJSON()
	e.ID, e.After = s.placed[e.Key].place(&p.stamped)
	if key.flaw != nil && e.Seq == 1 || p.unsure || p.doubted {
		e.After = append(e.After, standIn)
	}
	const timeBytes = 256 // what the sink adds, beside the entity
	if len(event.AppendJSON(nil, &e))+len(s.to.Entity)+timeBytes > event.MaxBytes {
		s.oversized.add(p.line)
		return s.to.emit(p.line, &event.Event{Key: e.Key, ID: e.ID, Dropped: true}, time.Time{})
	}
	return s.to.emit(p.line, &e, p.at)
}

// mark sends a key's dropped event, if it needs one, ahead of its others.
func (s *spanEvents) mark(name string, standIn event.ID, line int) error {
	switch key := s.keys[name]; {
	case key.marked:
		return nil
	case key.flaw != nil:
		s.flawed.add(line)
		s.firstCause = cmp.Or(s.firstCause, key.flaw.cause)
	case key.unsure:
		s.unsure.add(line)
	default:
		return nil
	}
	s.keys[name].marked = true
	return s.to.emit(line, &event.Event{Key: name, ID: standIn, Dropped: true}, time.Time{})
}

// note says where the spans record less than users may expect.
func (s *spanEvents) note(points int) {
	if s.keyless.count > 0 {
		s.to.Note("%d of %d events have no %q; they were left out, and the order through them was kept", s.keyless.count, points, s.keyAttr)
	}
	if s.spread.count > 0 {
		s.to.Note("some keys are in several traces, first on line %d; only links order one trace before another", s.spread.line)
	}
	if s.flawed.count > 0 {
		s.to.Note("%d keys are inconclusive, the first because %s", s.flawed.count, s.firstCause)
	}
	if s.unsure.count > 0 {
		advice := "; --awaited takes such spans to have followed each other"
		if s.Awaited {
			advice = ", and either may have come first"
		}
		if s.doubtedCalls {
			advice += ". It may also be a span with a child in another process: pass --calls sync if it waited for that, or else --calls async"
		}
		s.to.Note("%d keys are inconclusive from where two spans are too close for their clock to order them, a link may have been added late, or a server outlasts its call or may not have answered it, first on line %d%s", s.unsure.count, s.unsure.line, advice)
	}
	if s.oversized.count > 0 {
		s.to.Note("%d events have too many attributes or causes for the limit of %d bytes, first on line %d; their keys are inconclusive", s.oversized.count, event.MaxBytes, s.oversized.line)
	}
	if s.crossTrace > 0 && s.keyAttr == "" {
		s.to.Note("%d links lead to other traces, which are other keys; --case names an attribute to take the key from", s.crossTrace)
	}
	if s.hasUnplacedSiblings() {
		s.to.Note("some spans name no service or host, so they are not ordered among their siblings")
	}
}

func (p *point) attrsJSON() []byte {
	s := p.span
	all := joinValues(s.attrs, p.attrs, values{"span.id": textValue(s.id.span), "span.kind": textValue(string(s.kind))})
	all["span.error"] = strconv.AppendBool(nil, s.failed)
	if s.service != "" {
		all["service.name"] = textValue(s.service)
	}
	return all.json()
}
