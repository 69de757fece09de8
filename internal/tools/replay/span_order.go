package replay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// point is an event of a span: its start, its end or a mark.
type point struct {
	stamped
	span   *span
	name   string
	at     time.Time
	attrs  values // a mark's own
	before []*point
	// visiting says that the point's predecessors are being stamped.
	visiting bool
	// unsure says that the clock leaves open whether the point, or one in its past, follows some other.
	unsure bool
	flaw   *flaw // of its trace, or of one in its past
	// mayFollow has the starts of the spans that its own links to, but perhaps not from its start. Points inherit those.
	mayFollow []*point
	listedBy  *point // the last one in whose mayFollow it was found
	doubted   bool   // an event of its key is behind one of them
}

func (p *point) follow(earlier *point) { p.before = append(p.before, earlier) }

// spanNode is a span in its trace's tree.
type spanNode struct {
	*span
	up          *spanNode
	children    []*spanNode
	first, last *point // last is nil if the span has no end
	marked      []*point
	linkedLater []*point // the linked starts that are after its own, by its own clock
	// outlasts is the call that this span answered, if it took longer than that call.
	outlasts *spanNode
}

// spanGraph is the order that spans record. Times are compared only within one span and its children in the same process.
type spanGraph struct {
	Spans
	keyAttr string // "" if each trace is a key

	nodes  []*spanNode
	byID   map[spanID][]*spanNode
	points []*point
	flaws  map[string]*flaw // by trace
	// crossTrace counts references to other traces.
	crossTrace int
	// unknownCalls has the remote children that may or may not be waited for, in traces with no flaw.
	unknownCalls []*spanNode
	// doubtedCalls says that some span's end is unsure for lack of --calls.
	doubtedCalls bool
}

func newSpanGraph(spans []*span, o Spans, keyAttr string) (*spanGraph, error) {
	g := &spanGraph{Spans: o, keyAttr: keyAttr, byID: map[spanID][]*spanNode{}, flaws: map[string]*flaw{}}
	unifyIDs(spans)
	for _, s := range spans {
		if err := g.add(s); err != nil {
			return nil, err
		}
	}
	findCutStarts(g.nodes)
	// The same spans give the same events, in whatever order they were exported.
	slices.SortFunc(g.nodes, func(a, b *spanNode) int {
		return cmp.Or(cmp.Compare(a.id.trace, b.id.trace), a.start.Compare(b.start), cmp.Compare(a.id.span, b.id.span), cmp.Compare(a.kind, b.kind))
	})
	for _, n := range g.nodes {
		name := cmp.Or(n.name, "unknown")
		n.first = g.addPoint(n, name, n.start)
		if !n.end.IsZero() {
			n.last = g.addPoint(n, name+endSuffix, n.end)
			n.last.follow(n.first)
		}
		if n.lostParts || n.attrs.reportLoss() || slices.ContainsFunc(n.marks, func(m mark) bool { return m.attrs.reportLoss() }) {
			g.lacks(n, "some of its events, links or attributes, which its SDK dropped")
		}
	}
	for _, n := range g.nodes {
		g.attach(n)
	}
	for _, n := range g.nodes {
		g.followLinks(n)
		g.orderWithin(n)
	}
	for _, n := range g.nodes {
		for _, start := range n.linkedLater {
			n.openAfter(start, n)
		}
		if n.outlasts != nil {
			g.weighEarlyWork(n)
		}
	}
	g.unknownCalls = slices.DeleteFunc(g.unknownCalls, func(n *spanNode) bool { return g.flaws[n.id.trace] != nil })
	return g, nil
}

func (g *spanGraph) add(s *span) error {
	if s.id.trace == "" || s.id.span == "" {
		return fmt.Errorf("line %d: the span %.80q has no id, or no trace id", s.line, s.name)
	}
	if i := slices.IndexFunc(g.byID[s.id], func(known *spanNode) bool { return known.repeats(s) }); i >= 0 {
		g.byID[s.id][i].merge(s)
		return nil
	}
	for _, known := range g.byID[s.id] {
		// A message that is delivered twice has two receivers with its id.
		if known.inProcessOf(s) && known.kind != kindServer && s.kind != kindServer {
			g.unordered(s, "another span has its id")
		}
	}
	n := &spanNode{span: s}
	g.nodes, g.byID[s.id] = append(g.nodes, n), append(g.byID[s.id], n)
	return nil
}

func (g *spanGraph) addPoint(n *spanNode, name string, at time.Time) *point {
	p := &point{stamped: stamped{line: n.line}, span: n.span, name: name, at: at}
	g.points = append(g.points, p)
	return p
}

// lacks marks a trace for something that one of its spans names, and the file does not have.
func (g *spanGraph) lacks(n *spanNode, what string) {
	if !g.Partial && g.flaws[n.id.trace] == nil {
		g.flaws[n.id.trace] = &flaw{missingSpan, fmt.Sprintf("span %s of trace %s is missing %s; --partial judges what there is", n.id.span, n.id.trace, what)}
	}
}

// unordered marks a trace whose spans fit no one order.
func (g *spanGraph) unordered(s *span, why string) {
	if g.flaws[s.id.trace] == nil {
		g.flaws[s.id.trace] = &flaw{unknownOrder, fmt.Sprintf("span %s of trace %s, on line %d, can't be ordered: %s", s.id.span, s.id.trace, s.line, why)}
	}
}

// matters reports whether one span can bear on the key of another.
func (g *spanGraph) matters(a, b spanID) bool { return g.keyAttr != "" || a.trace == b.trace }

// resolve finds the span that n refers to. Where several share the id, that is the one in n's process, or else the server's, or else the one that was running.
func (g *spanGraph) resolve(id spanID, n *spanNode) (best *spanNode) {
	bestScore, tied := -1, false
	for _, other := range g.byID[id] {
		score := 0
		if other.inProcessOf(n.span) {
			score += 4
			if !n.start.Before(other.start) && !n.start.After(other.end) {
				score++
			}
		}
		if other.kind == kindServer {
			score += 2
		}
		if score >= bestScore {
			best, bestScore, tied = other, score, score == bestScore
		}
	}
	if tied && g.matters(id, n.id) {
		g.unordered(n.span, "it names the id "+id.span+", which several spans have")
	}
	return best
}

// attach puts a span's start after its parent's.
func (g *spanGraph) attach(n *spanNode) {
	shared := g.byID[n.id]
	caller := slices.IndexFunc(shared, func(other *spanNode) bool { return other.kind != kindServer })
	hasParent := n.parent.span != "" && n.parent != n.id
	if n.shared && n.kind == kindServer && caller < 0 {
		g.lacks(n, "its client's half")
	}
	switch {
	case n.kind == kindServer && caller >= 0:
		n.up = shared[caller]
	case !hasParent:
		return
	default:
		n.up = g.resolve(n.parent, n)
	}
	if n.up == nil {
		g.lacks(n, "its parent "+n.parent.span)
		return
	}
	n.up.children = append(n.up.children, n)
	n.first.follow(n.up.first)
}

// followLinks puts a span after the starts of the spans that it links to.
func (g *spanGraph) followLinks(n *spanNode) {
	for _, id := range n.links {
		if id.trace != n.id.trace {
			g.crossTrace++
		}
		switch linked := g.resolve(id, n); {
		case linked == nil && g.matters(id, n.id) && id.span != "":
			g.lacks(n, "the span "+id.span+" that it links to")
		case linked == nil, linked.isUnder(n, len(g.nodes)):
		case slices.Contains(linked.links, n.id) && !n.isUnder(linked, len(g.nodes)):
			n.followMutual(linked)
		case g.startsFirst(linked, n):
			n.first.follow(linked.first)
		default:
			n.followLater(linked)
		}
	}
}

// startsFirst reports whether a link counts from its span's start. Only one process's clock can show that, and a coarse one may leave it open.
func (g *spanGraph) startsFirst(linked, n *spanNode) bool {
	if n.start.IsZero() {
		return true
	} else if !n.hasClockOf(linked) && !g.Awaited {
		return false
	}
	tied := linked.slack+n.slack > 0 && n.first.mayPrecede(linked.first)
	return linked.first.mayPrecede(n.first) && (!tied || g.Awaited || n.linkedAtStart())
}

func (n *spanNode) hasClockOf(linked *spanNode) bool {
	return n.sharesClock(linked) && linked.sharesClock(n) || len(n.instance) > 0 && len(linked.instance) > 0 && n.inProcessOf(linked.span)
}

// followLater is for a linked span that may have started after this one. Either the link was added on the way, or their clocks differ.
func (n *spanNode) followLater(linked *spanNode) {
	if n.last != nil {
		n.last.follow(linked.first)
	}
	switch {
	case n.hasClockOf(linked):
		n.linkedLater = append(n.linkedLater, linked.first)
	case n.linkedAtStart():
		n.first.follow(linked.first)
	default:
		n.first.mayFollow = append(n.first.mayFollow, linked.first)
	}
}

// openAfter is for a start that top links to, on its own clock. The link may have come before any point under top that is not surely earlier.
func (n *spanNode) openAfter(start *point, top *spanNode) {
	for _, p := range append([]*point{n.first, n.last}, n.marked...) {
		if p != nil && start.mayPrecede(p) {
			p.mayFollow = append(p.mayFollow, start)
		}
	}
	for _, child := range n.children {
		switch {
		case child == top: // the parents form a circle
		case n.sharesClock(child):
			child.openAfter(start, top)
		default:
			child.first.mayFollow = append(child.first.mayFollow, start)
		}
	}
}

// linkedAtStart reports whether OpenTelemetry's conventions have the span start with its messages in hand.
func (s *span) linkedAtStart() bool {
	return s.attrs.text("messaging.operation.type") == "process" || s.attrs.text("messaging.operation") == "process"
}

// followMutual is for two spans that link to each other. One of the links was added on the way, and only a common clock can say which.
func (n *spanNode) followMutual(linked *spanNode) {
	if n.last != nil {
		n.last.follow(linked.first)
	}
	timed := n.process != "" && n.inProcessOf(linked.span) && !n.start.IsZero() && !linked.start.IsZero()
	switch {
	case timed && !n.first.mayPrecede(linked.first):
		n.first.follow(linked.first)
	case !timed || linked.first.mayPrecede(n.first):
		n.first.mayFollow = append(n.first.mayFollow, linked.first)
	default:
		n.linkedLater = append(n.linkedLater, linked.first)
	}
}

// sharesClock reports whether another span ran in this one's process. A server or consumer may be another replica of the same service.
func (n *spanNode) sharesClock(other *spanNode) bool {
	return n.process != "" && n.inProcessOf(other.span) && !other.isCalled()
}

func (s *span) isCalled() bool { return s.kind == kindServer || s.kind == kindConsumer }

// isUnder reports whether n is top or one of its descendants. The limit ends the search among parents that form a circle.
func (n *spanNode) isUnder(top *spanNode, limit int) bool {
	for ; n != nil && limit > 0; n, limit = n.up, limit-1 {
		if n == top {
			return true
		}
	}
	return false
}

// orderWithin orders a span's marks and local children by its own clock, and puts its end after what it waited for.
func (g *spanGraph) orderWithin(n *spanNode) {
	var local []interval
	for _, m := range n.marks {
		p := g.addPoint(n, cmp.Or(m.name, "unknown"), m.at)
		p.attrs = m.attrs
		p.follow(n.first)
		n.marked, local = append(n.marked, p), append(local, interval{p, p})
	}
	known := instance{} // all that the local children say of the process
	for _, child := range n.children {
		if n.sharesClock(child) {
			if _, differ := known.compare(child.instance); differ {
				g.unordered(child.span, "it names another instance than a sibling, and their parent does not say which is its own")
			}
			maps.Copy(known, child.instance)
			local = append(local, interval{child.first, child.last})
			continue
		}
		// Where neither names an instance and the child has no kind, --calls settles it.
		if _, open := n.compareProcess(child.span); open && !child.isCalled() && (child.kind != "" || len(n.instance)+len(child.instance) > 0) {
			g.unordered(child.span, "its parent's resource differs from its own, and their service.instance.id and host.name leave open whether they share a clock")
		}
		g.orderCall(n, child)
	}
	g.orderByClock(n, local)
}

// orderCall puts the end of a call after the work of its server, if it got an answer.
func (g *spanGraph) orderCall(caller, callee *spanNode) {
	isCall := caller.kind == kindClient && callee.kind == kindServer
	if !isCall && caller.kind != kindProducer && callee.kind != kindConsumer { // as between a proxy's spans, or those made by hand
		isCall = g.Calls == "sync"
		if g.Calls == "" && caller.process != "" {
			g.doubtCall(caller, callee)
		}
	}
	if !isCall || caller.last == nil || callee.mayAnswerEarly {
		return
	}
	// Durations need no common clock. A server that took longer than its caller went on after the answer.
	longer, tick := callee.end.Sub(callee.start)-caller.end.Sub(caller.start), caller.tick()+callee.tick()
	switch answerTo(caller, callee) {
	case gaveUp:
		return
	case otherwiseAnswered:
		caller.last.unsure = caller.last.unsure || callee.last == nil || longer <= tick
		return
	case perhapsAnswered:
		if !g.Awaited {
			caller.last.unsure = true
			return
		}
	case answered:
	}
	caller.last.follow(callee.first)
	switch {
	case callee.last == nil:
	case longer <= 0:
		caller.last.follow(callee.last)
	case longer < tick:
		g.followIfAwaited(caller.last, callee.last)
	default:
		callee.outlasts = caller
	}
}

// doubtCall is for a child in another process that may have been waited for. If their kinds suggest no call,
// it is more likely the parent's own work under another service's name, and the file is still read.
// No clock places it, so anything else that the parent did may follow it.
func (g *spanGraph) doubtCall(caller, callee *spanNode) {
	switch {
	case caller.kind == kindClient, callee.kind == kindServer, caller.kind == "" && callee.kind == "":
		g.unknownCalls = append(g.unknownCalls, callee)
	default:
		g.doubtedCalls = true
		later := append(slices.Clip(caller.marked), caller.last)
		for _, sibling := range caller.children {
			if caller.sharesClock(sibling) {
				later = append(later, sibling.first)
			}
		}
		for _, p := range later {
			if p != nil {
				p.unsure = true
			}
		}
	}
}

// weighEarlyWork is for a server that went on after its answer, if only because it was slow to end its span.
// Nothing records when it answered, so whatever its process did within the call's duration may have come first.
func (g *spanGraph) weighEarlyWork(server *spanNode) {
	call := server.outlasts
	latest := server.start.Add(call.end.Sub(call.start) + call.tick() + server.slack)
	seen := map[*spanNode]bool{server: true} // parents may form a circle
	for work := []*spanNode{server}; len(work) > 0; work = work[1:] {
		points := slices.Clone(work[0].marked)
		for _, child := range work[0].children {
			if work[0].sharesClock(child) && !seen[child] {
				seen[child], work, points = true, append(work, child), append(points, child.first, child.last)
			}
		}
		for _, p := range points {
			if p != nil && !p.at.IsZero() && !p.at.After(latest) {
				g.followIfAwaited(call.last, p)
			}
		}
		for _, start := range work[0].linkedLater {
			if !start.at.After(latest) {
				call.last.mayFollow = append(call.last.mayFollow, start)
			}
		}
	}
}

// hasUnplacedSiblings reports whether some siblings can't be ordered because nothing says which process ran them.
func (g *spanGraph) hasUnplacedSiblings() bool {
	return slices.ContainsFunc(g.nodes, func(n *spanNode) bool { return n.process == "" && len(n.children) > 1 })
}

func (n *spanNode) servers() []*spanNode {
	return slices.DeleteFunc(slices.Clone(n.children), func(child *spanNode) bool { return child.kind != kindServer })
}

// stamp gives every point a vector clock, and returns them with causes first. A point continues the chain of a predecessor
// in its process if that is still free, and the chains are the clocks' hosts, so a long trace has few sources.
func (g *spanGraph) stamp() (sorted []*point) {
	tails, named := map[string]*point{}, map[string]int{}
	var visit func(p *point)
	visit = func(p *point) {
		if p.visiting {
			g.unordered(p.span, "its parents and links lead back to it")
		}
		if p.visiting || p.clock != nil {
			return
		}
		p.visiting = true
		clock := map[string]uint64{}
		for _, earlier := range p.before {
			visit(earlier)
			for host, count := range earlier.clock {
				clock[host] = max(clock[host], count)
			}
		}
		p.visiting = false
		for _, host := range slices.Sorted(maps.Keys(clock)) {
			if tail := tails[host]; tail.count == clock[host] && tail.span.process == p.span.process && tail.span.id.trace == p.span.id.trace {
				p.host = host
				break
			}
		}
		if p.host == "" {
			name := cmp.Or(p.span.service, "span") + "/" + p.span.id.span
			named[name]++
			p.host = name
			if named[name] > 1 { // a span may start several chains, and traces may repeat an id
				p.host += "/" + strconv.Itoa(named[name])
			}
		}
		clock[p.host]++
		p.clock, p.count, tails[p.host] = clock, clock[p.host], p
		sorted = append(sorted, p)
	}
	for _, p := range g.points {
		visit(p)
	}
	return sorted
}
