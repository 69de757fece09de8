package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

const (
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
	index  int    // in graph.order
	graph  *graph // nil until the vertex is placed
	// knownPast and knownFuture have a bit for each index, or are nil.
	knownPast, knownFuture bitSet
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

// graph is the recorded order of one key's events.
type graph struct {
	byID  map[event.ID]*vertex
	order []*vertex // each after its past
	// unseen counts the events that the monitor took in and the graph lacks.
	unseen uint64
	// unread means that a trace log may have more.
	unread     bool
	knownBytes int
	work       int64 // that of finding pasts and futures
}

func newGraph(in *Input) *graph {
	g := &graph{byID: map[event.ID]*vertex{}, unread: len(in.Unread) > 0}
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
	g.learnPasts()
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
		if v == nil {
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

// addAnswers works out what each event names. A node logs the answers to its references, and a file has none.
func (g *graph) addAnswers(all []*vertex, in *Input) {
	for _, v := range all {
		if e := v.event; e != nil {
			v.follow(e.After, e.Unsure || in.Monitor.Host == "" && e.HasReferences())
		}
	}
	for i := range in.Arrivals {
		if a, v := &in.Arrivals[i], g.byID[in.Arrivals[i].ID]; a.Type == event.AnswerType && v != nil {
			v.follow(a.After, a.Unsure)
		}
	}
}

// follow adds the entries of a clock to what an event names.
func (v *vertex) follow(after []event.ID, unsure bool) {
	for _, id := range after {
		cause, isCause := id.Cause()
		if unsure = unsure || isCause || id == event.Lost; isCause && v.Doubt == "" {
			v.Doubt = cause
		}
	}
	v.after = slices.DeleteFunc(event.JoinIDs(v.after, after), func(id event.ID) bool { return !id.NamesEvent() })
	v.Unsure = v.Unsure || unsure
}

// addStandIns adds a vertex for each absent event that the monitor or another event names.
func (g *graph) addStandIns(known []*vertex, m *schema.Monitor) (added []*vertex) {
	need := func(id event.ID) {
		if id.Seq != 0 && g.byID[id] == nil {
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
		case len(in.Unread) > 0:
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
	for _, v := range all {
		if v.event == nil {
			continue
		}
		for _, id := range v.after {
			if before := g.byID[id]; before != nil {
				v.direct = append(v.direct, before)
			}
		}
		// Nothing names an earlier generation's events, so absent ones leave no stand-in.
		// The answer to an event's references may be in a log that was not read.
		v.hazy = v.event.Resumes && g.unseen > 0 || g.unread && v.event.HasReferences()
	}
	generations, places := map[string][]string{}, map[string]int{}
	for i, v := range slices.Backward(all) {
		places[v.Source] = i
	}
	for source := range bySource {
		if process(source) != source {
			generations[process(source)] = append(generations[process(source)], source)
		}
	}
	for _, sources := range generations {
		slices.SortFunc(sources, func(a, b string) int {
			return cmp.Or(event.CompareGenerations(a, b), bySource[a][0].At.Compare(bySource[b][0].At), places[a]-places[b])
		})
		var ends []*vertex // of the generations that no later one has resumed
		for _, source := range sources {
			own := bySource[source]
			if i := slices.IndexFunc(own, func(v *vertex) bool { return v.event != nil && v.event.Resumes }); i >= 0 {
				own[i].direct, ends = append(own[i].direct, ends...), nil
			}
			ends = append(ends, own[len(own)-1])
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

// place appends v to the order after its whole past, which may be too deep for recursion.
func (g *graph) place(v *vertex) {
	type visit struct {
		*vertex
		next int // of its direct ones
	}
	if v.visited {
		return
	}
	v.visited = true
	for path := []visit{{v, 0}}; len(path) > 0; {
		top := &path[len(path)-1]
		if top.next == len(top.direct) {
			g.append(top.vertex)
			path = path[:len(path)-1]
			continue
		}
		before := top.direct[top.next]
		if top.next++; !before.visited {
			before.visited, path = true, append(path, visit{before, 0})
		}
	}
}

// append drops the edges that close a cycle.
func (g *graph) append(v *vertex) {
	named := len(v.direct)
	v.direct = slices.DeleteFunc(v.direct, func(before *vertex) bool { return before.graph == nil })
	inCycle := len(v.direct) < named
	v.hazy = v.hazy || v.event == nil || inCycle
	v.stuck = v.State == schema.EventMissing || v.State == schema.EventDropped || inCycle
	for _, before := range v.direct {
		v.hazy, v.stuck = v.hazy || before.hazy, v.stuck || before.stuck
	}
	if v.stuck && v.event != nil {
		v.State = schema.EventWaiting
	}
	v.index, v.graph = len(g.order), g
	g.order = append(g.order, v)
}
