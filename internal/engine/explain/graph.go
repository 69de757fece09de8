package explain

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

const (
	// maxEvents and maxVertices bound the pasts, which take a bit for each pair of vertices.
	maxEvents   = 20_000
	maxVertices = 30_000
	// An explanation's sentences repeat maxName bytes of a name or a value, and maxQuoted of attributes or a rule.
	maxName   = 120
	maxQuoted = 600
	// listedInFull is how many of a source's missing events a monitor lists before it skips to the last.
	listedInFull = 63
)

// vertex is an event, or a stand-in for absent ones that something refers to.
type vertex struct {
	schema.GraphEvent
	event  *event.Event // nil for a stand-in
	after  []event.ID   // the events that it names, and those that notes told of
	direct []*vertex
	index  int      // in graph.order
	past   *big.Int // a bit for each index. It is nil until the vertex is placed
	// hazy means that its past may hold more than the graph shows, and stuck that the past has not all arrived.
	hazy, stuck bool
	visited     bool
}

func (v *vertex) String() string {
	switch {
	case v.event != nil:
		return fmt.Sprintf("%s (%s:%d)", clip(v.Type, maxName), v.source(), v.Seq)
	case v.Run > 1:
		return fmt.Sprintf("%s:%d..%d", v.source(), v.Seq-v.Run+1, v.Seq)
	}
	return fmt.Sprintf("%s:%d", v.source(), v.Seq)
}

func (v *vertex) source() string { return clip(v.Source, maxName) }

func (v *vertex) before(w *vertex) bool { return w.past.Bit(v.index) == 1 }

// graph is the recorded order of one key's events.
type graph struct {
	byID  map[event.ID]*vertex
	order []*vertex // each after its past
	// unseen counts the events that the monitor took in and the graph lacks.
	unseen uint64
	cut    bool // a limit was passed
}

func newGraph(in *Input) *graph {
	g := &graph{byID: map[event.ID]*vertex{}}
	all := g.addArrivals(in.Arrivals)
	g.addAnswers(all, in)
	all = append(all, g.addStandIns(all, &in.Monitor)...)
	bySource := map[string][]*vertex{}
	for _, v := range all {
		bySource[v.Source] = append(bySource[v.Source], v)
	}
	for _, ofSource := range bySource {
		linkSource(ofSource)
	}
	g.classify(all, in)
	g.linkSources(all, bySource)
	for _, v := range all {
		g.place(v)
	}
	return g
}

func (g *graph) add(id event.ID) *vertex {
	v := &vertex{GraphEvent: schema.GraphEvent{ID: id, Follows: []int{}}}
	g.byID[id] = v
	return v
}

// addArrivals makes one vertex of an event's repeats.
func (g *graph) addArrivals(arrivals []Arrival) (added []*vertex) {
	for i := range arrivals {
		a := &arrivals[i]
		if a.Type == event.AnswerType {
			continue
		}
		v := g.byID[a.ID]
		if v == nil && len(added) == maxEvents {
			g.cut = true
			continue
		} else if v == nil {
			v = g.add(a.ID)
			v.State, added = schema.EventDropped, append(added, v)
		}
		switch {
		case a.Dropped:
			continue
		case v.event == nil:
			v.event, v.State, v.At = &a.Event, schema.EventReady, a.At
			v.Type, v.Attrs = a.Type, clip(string(a.Attrs), maxQuoted)
		case v.event.Digest != a.Digest:
			v.Conflict = true
		}
		if a.Node != "" && !slices.Contains(v.Nodes, a.Node) {
			v.Nodes = append(v.Nodes, a.Node)
		}
	}
	return added
}

// addAnswers works out what each event names. A node logs an answer to its references only if that says something, and a file has none.
func (g *graph) addAnswers(all []*vertex, in *Input) {
	for _, v := range all {
		if e := v.event; e != nil {
			v.after = slices.DeleteFunc(slices.Clone(e.After), func(id event.ID) bool { return !id.NamesEvent() })
			v.Unsure = e.Unsure || event.Covers(e.After, event.Lost) || in.Monitor.Host == "" && e.HasReferences()
		}
	}
	for i := range in.Arrivals {
		if a, v := &in.Arrivals[i], g.byID[in.Arrivals[i].ID]; a.Type == event.AnswerType && v != nil {
			v.after, v.Unsure = event.JoinIDs(v.after, a.After), v.Unsure || a.Unsure
		}
	}
}

// addStandIns adds a vertex for each absent event that the monitor or another event names.
func (g *graph) addStandIns(known []*vertex, m *schema.Monitor) (added []*vertex) {
	need := func(id event.ID) {
		if id.Seq == 0 || g.byID[id] != nil {
			return
		}
		g.cut = g.cut || len(g.byID) >= maxVertices
		if len(g.byID) < maxVertices {
			added = append(added, g.add(id))
		}
	}
	for _, v := range known {
		need(event.ID{Source: v.Source, Seq: v.Seq - 1})
		for _, id := range v.after {
			need(id)
		}
	}
	for i, id := range m.WaitingFor {
		// The ends of each source's list keep missing events apart from expired ones around them.
		if i == 0 || m.WaitingFor[i-1].Source != id.Source {
			need(event.ID{Source: id.Source, Seq: id.Seq - 1})
		}
		if i == len(m.WaitingFor)-1 || m.WaitingFor[i+1].Source != id.Source {
			need(id)
		}
	}
	for _, v := range m.Verdicts {
		need(v.Trigger)
	}
	return added
}

// linkSource chains the vertices of one source.
func linkSource(ofSource []*vertex) {
	slices.SortFunc(ofSource, func(a, b *vertex) int { return cmp.Compare(a.Seq, b.Seq) })
	var last uint64
	for i, v := range ofSource {
		if i > 0 {
			v.direct = append(v.direct, ofSource[i-1])
		}
		if v.State == "" && v.Seq-last > 1 {
			v.Run = v.Seq - last
		}
		last = v.Seq
	}
}

// classify works out why each stand-in's events are absent.
func (g *graph) classify(all []*vertex, in *Input) {
	awaited := map[string][]uint64{}
	for _, id := range in.Monitor.WaitingFor {
		awaited[id.Source] = append(awaited[id.Source], id.Seq)
	}
	var seen, gone uint64
	highest := map[string]uint64{}
	for _, v := range all {
		highest[v.Source] = max(highest[v.Source], v.Seq)
		switch seqs := awaited[v.Source]; {
		case v.event != nil:
			seen++
		case v.State == schema.EventDropped:
		case slices.Contains(seqs, v.Seq) || len(seqs) > listedInFull && v.Seq > seqs[0]:
			v.State = schema.EventMissing
		case len(in.Unread) > 0 || g.cut:
			v.State, gone = schema.EventUnreachable, gone+1
		default:
			v.State, gone = schema.EventExpired, gone+1
		}
	}
	// Events that came after the monitor was read can make up the count, so the ends of the sources are compared too.
	g.unseen = max(gone+in.Reach.Beyond(highest), in.Monitor.Events-min(seen, in.Monitor.Events))
}

// linkSources adds the edges of "after", and those that "resumes" implies.
func (g *graph) linkSources(all []*vertex, bySource map[string][]*vertex) {
	lastOfGenerations := map[string][]*vertex{}
	for _, v := range all {
		if ofSource := bySource[v.Source]; v == ofSource[len(ofSource)-1] && process(v.Source) != v.Source {
			lastOfGenerations[process(v.Source)] = append(lastOfGenerations[process(v.Source)], v)
		}
	}
	for _, v := range all {
		if v.event == nil {
			continue
		}
		for _, id := range v.after {
			if before := g.byID[id]; before != nil {
				v.direct = append(v.direct, before)
			}
		}
		v.hazy = v.Unsure || len(g.byID) >= maxVertices
		if !v.event.Resumes {
			continue
		}
		// Nothing names an earlier generation's events, so absent ones leave no stand-in.
		v.hazy = v.hazy || g.unseen > 0
		for _, last := range lastOfGenerations[process(v.Source)] {
			if cmp.Or(cmp.Compare(len(last.Source), len(v.Source)), cmp.Compare(last.Source, v.Source)) < 0 {
				v.direct = append(v.direct, last)
			}
		}
	}
}

// process drops the generation from a source of the form PROCESS#GENERATION.
func process(source string) string {
	if i := strings.LastIndexByte(source, '#'); i >= 0 {
		return source[:i]
	}
	return source
}

// place appends v to the order after its whole past.
func (g *graph) place(v *vertex) {
	if v.visited {
		return
	}
	v.visited = true
	for _, before := range v.direct {
		g.place(before)
	}
	v.hazy = v.hazy || v.event == nil
	v.stuck = v.State == schema.EventMissing || v.State == schema.EventDropped
	past := new(big.Int)
	slices.SortFunc(v.direct, func(a, b *vertex) int { return b.index - a.index })
	for _, before := range v.direct {
		inCycle := before.past == nil
		v.hazy, v.stuck = v.hazy || before.hazy || inCycle, v.stuck || before.stuck || inCycle
		if !inCycle && past.Bit(before.index) == 0 {
			past.SetBit(past.Or(past, before.past), before.index, 1)
			v.Follows = append(v.Follows, before.index)
		}
	}
	slices.Reverse(v.Follows)
	if v.stuck && v.event != nil {
		v.State = schema.EventWaiting
	}
	v.index, v.past = len(g.order), past
	g.order = append(g.order, v)
}
