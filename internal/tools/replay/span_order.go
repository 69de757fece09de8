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
}

func (p *point) follow(earlier *point) { p.before = append(p.before, earlier) }

// spanNode is a span in its trace's tree.
type spanNode struct {
	*span
	up          *spanNode
	children    []*spanNode
	first, last *point // last is nil if the span has no end
}

// spanGraph is the order that spans record. Times are compared only within one span and its children in the same process.
type spanGraph struct {
	nodes  []*spanNode
	byID   map[spanID][]*spanNode
	points []*point
	// missing has, for each trace that lacks spans, the id of one.
	missing map[string]string
	// crossTrace counts references to other traces, and unknownCalls the remote children that may or may not be waited for.
	crossTrace, unknownCalls int
	syncCalls                bool
}

func newSpanGraph(spans []*span, o Spans) (*spanGraph, error) {
	g := &spanGraph{byID: map[spanID][]*spanNode{}, missing: map[string]string{}, syncCalls: o.Calls == "sync"}
	for _, s := range spans {
		if err := g.add(s); err != nil {
			return nil, err
		}
	}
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
	}
	for _, n := range g.nodes {
		g.attach(n)
	}
	for _, n := range g.nodes {
		g.followLinks(n)
		g.orderWithin(n)
	}
	return g, nil
}

func (g *spanGraph) add(s *span) error {
	if s.id.trace == "" || s.id.span == "" {
		return fmt.Errorf("line %d: the span %.80q has no id, or no trace id", s.line, s.name)
	}
	for _, known := range g.byID[s.id] {
		callAndAnswer := (known.kind == kindServer) != (s.kind == kindServer) && known.kind != "" && s.kind != ""
		if known.process == s.process && !callAndAnswer {
			return known.merge(s)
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

// resolve finds the span that n refers to. Where several share the id, that is the one in n's process, or else the server's.
func (g *spanGraph) resolve(id spanID, n *spanNode) (best *spanNode) {
	bestScore := -1
	for _, other := range g.byID[id] {
		score := 0
		if other.process == n.process {
			score += 2
		}
		if other.kind == kindServer {
			score++
		}
		if score > bestScore {
			best, bestScore = other, score
		}
	}
	return best
}

// attach puts a span's start after its parent's.
func (g *spanGraph) attach(n *spanNode) {
	shared := g.byID[n.id]
	caller := slices.IndexFunc(shared, func(other *spanNode) bool { return other.kind != kindServer })
	switch {
	case n.kind == kindServer && caller >= 0:
		n.up = shared[caller]
	case n.parent.span == "" || n.parent == n.id:
		return
	default:
		n.up = g.resolve(n.parent, n)
	}
	if n.up == nil {
		g.missing[n.id.trace] = n.parent.span
		return
	}
	n.up.children = append(n.up.children, n)
	n.first.follow(n.up.first)
}

// followLinks puts a span's start after the starts of the spans that it links to.
func (g *spanGraph) followLinks(n *spanNode) {
	for _, id := range n.links {
		if id.trace != n.id.trace {
			g.crossTrace++
		}
		switch linked := g.resolve(id, n); {
		case linked == nil && id.trace == n.id.trace && id.span != "":
			g.missing[id.trace] = id.span
		case linked != nil && !linked.isUnder(n, len(g.nodes)):
			n.first.follow(linked.first)
		}
	}
}

// isUnder reports whether n is top or one of its descendants. The limit ends the search among parents that form a circle.
func (n *spanNode) isUnder(top *spanNode, limit int) bool {
	for ; n != nil && limit > 0; n, limit = n.up, limit-1 {
		if n == top {
			return true
		}
	}
	return false
}

// interval is a child in the same process, or a mark, which is first and last at once.
type interval struct{ first, last *point }

// orderWithin orders a span's marks and local children by its own clock, and puts its end after what it waited for.
func (g *spanGraph) orderWithin(n *spanNode) {
	var local []interval
	for _, m := range n.marks {
		p := g.addPoint(n, cmp.Or(m.name, "unknown"), m.at)
		p.attrs = m.attrs
		p.follow(n.first)
		local = append(local, interval{p, p})
	}
	for _, child := range n.children {
		// A server or consumer may be another replica of the same service, with another clock.
		if n.process != "" && child.process == n.process && child.kind != kindServer && child.kind != kindConsumer {
			local = append(local, interval{child.first, child.last})
		} else {
			g.orderCall(n, child)
		}
	}
	local = slices.DeleteFunc(local, func(s interval) bool { return s.first.at.IsZero() })
	endOf := func(s interval) time.Time { return cmp.Or(s.last, s.first).at }
	slices.SortStableFunc(local, func(a, b interval) int { return cmp.Or(a.first.at.Compare(b.first.at), endOf(a).Compare(endOf(b))) })
	var open []interval // those so far that the next to start might directly follow
	for _, next := range local {
		var latest *interval // of those that ended, the last to start
		for _, s := range open {
			if s.precedes(next) {
				next.first.follow(s.last)
				latest = &s
			}
		}
		if latest != nil {
			open = slices.DeleteFunc(open, func(s interval) bool { return s.last.at.Before(latest.first.at) })
		}
		if next.last == nil {
			continue
		}
		open = append(open, next)
		if n.last != nil && !next.last.at.After(n.end) {
			n.last.follow(next.last)
		}
	}
}

// precedes reports whether s ended before an interval that is sorted after it began.
// Within one tick of the clock, only the list of marks gives an order.
func (s interval) precedes(next interval) bool {
	if s.first.at.Equal(next.first.at) {
		return s.first == s.last && next.first == next.last
	}
	return !s.last.at.After(next.first.at)
}

// orderCall puts the end of a call after the work of its server, if it got an answer.
func (g *spanGraph) orderCall(caller, callee *spanNode) {
	unknown := callee.kind == "" && (caller.kind == "" || caller.kind == kindClient) || callee.kind == kindServer && caller.kind == ""
	isCall := caller.kind == kindClient && callee.kind == kindServer || unknown && g.syncCalls
	if unknown && !isCall && caller.process != "" {
		g.unknownCalls++
	}
	// A call that failed may have given up. So may all but one of several attempts.
	if !isCall || caller.last == nil || caller.failed || caller.kind == kindClient && len(caller.servers()) > 1 {
		return
	}
	// Durations need no common clock. A server that took longer than its caller went on after the answer.
	if callee.last != nil && callee.end.Sub(callee.start) <= caller.end.Sub(caller.start) {
		caller.last.follow(callee.last)
	} else {
		caller.last.follow(callee.first)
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
func (g *spanGraph) stamp() (sorted []*point, err error) {
	tails, named := map[string]*point{}, map[string]int{}
	var visit func(p *point) error
	visit = func(p *point) error {
		if p.visiting {
			return fmt.Errorf("line %d: the parents and links of span %s in trace %s lead back to it", p.line, p.span.id.span, p.span.id.trace)
		}
		if p.clock != nil {
			return nil
		}
		p.visiting = true
		clock := map[string]uint64{}
		for _, earlier := range p.before {
			if err := visit(earlier); err != nil {
				return err
			}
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
		return nil
	}
	for _, p := range g.points {
		if err := visit(p); err != nil {
			return nil, err
		}
	}
	return sorted, nil
}
