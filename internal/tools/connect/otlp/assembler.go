package otlp

import (
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/replay"
)

const (
	// keptBytes bounds the traces in memory, of which each span counts spanBytes and its links and keys.
	keptBytes = 256 << 20
	spanBytes = 512
	// maxSpans bounds one trace, whose siblings may have edges in all pairs.
	maxSpans = 2000
	// keptEdges bounds the orders that are kept for further questions.
	keptEdges = 1 << 18
	// replyBytes bounds a reply's token.
	replyBytes = 64 << 10
)

// assembler gathers the skeletons of traces, and tells nodes what their events follow.
// It stores nothing: whatever it lacks, forgets or gets too late costs only edges.
type assembler struct {
	peers peers
	wait  time.Duration
	limit int

	mu     sync.Mutex
	names  []string // those of the peers that it has turned out to be
	traces map[string]*trace
	oldest []string
	bytes  int
	orders map[*trace]map[replay.Moment][]replay.Moment
	edges  int
}

type trace struct {
	spans  map[uint64]*slot // by the call of their starts
	grewAt time.Time
	bytes  int
}

// slot is a span that has come, or that a node has asked about.
type slot struct {
	*skeleton
	since time.Time
}

func newAssembler(all peers, wait time.Duration) *assembler {
	return &assembler{peers: all, wait: wait, limit: keptBytes, traces: map[string]*trace{}, orders: map[*trace]map[replay.Moment][]replay.Moment{}}
}

// Names implements delivery.Writer.
func (a *assembler) Names() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.names
}

// add takes skeletons that were sent to the peer with a name.
func (a *assembler) add(name string, skeletons []*skeleton) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Contains(a.names, name) && len(a.names) < clientproto.MaxWriters {
		a.names = append(a.names, name)
	}
	now := time.Now()
	for _, k := range skeletons {
		if t, s := a.find(k.Trace, callOf(k.Moment), now); s != nil && s.skeleton == nil {
			s.skeleton, t.grewAt = k, now
			delete(a.orders, t)
			a.charge(t, k.size())
		}
	}
}

// size is about the memory of the parts that spanBytes leaves out.
func (k *skeleton) size() int {
	const partBytes = 100
	n := partBytes*(len(k.Links)+len(k.Events)) + len(k.Parent) + len(k.Kind) + len(k.Service)
	for _, p := range k.Events {
		n += len(p.Entity) + len(p.Key)
	}
	return n
}

// find returns a span's trace and slot, which it makes if there is room.
func (a *assembler) find(id string, call uint64, now time.Time) (*trace, *slot) {
	for ; a.bytes > a.limit; a.oldest = a.oldest[1:] {
		old := a.traces[a.oldest[0]]
		a.bytes -= old.bytes
		delete(a.orders, old)
		delete(a.traces, a.oldest[0])
	}
	t := a.traces[id]
	if t == nil {
		id, t = strings.Clone(id), &trace{spans: map[uint64]*slot{}}
		a.traces[id], a.oldest = t, append(a.oldest, id)
	}
	if t.spans[call] == nil && len(t.spans) < maxSpans {
		t.spans[call] = &slot{since: now}
		a.charge(t, spanBytes)
	}
	return t, t.spans[call]
}

func (a *assembler) charge(t *trace, bytes int) {
	t.bytes += bytes
	a.bytes += bytes
}

// Reply implements delivery.Writer.
func (a *assembler) Reply(q *clientproto.Question) (clientproto.Reply, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	reply, now := clientproto.Reply{ID: q.ID, State: clientproto.SoFar}, time.Now()
	_, id, _ := strings.Cut(q.Writer, "/")
	t, s := a.find(id, q.Call&^endBit, now)
	if s != nil && !a.hasWaited(t, s, now) {
		return reply, false
	}
	if s == nil || s.skeleton == nil {
		return reply, true
	}
	at := replay.Moment{Trace: id, Span: s.Span, End: q.Call&endBit != 0}
	if latest := a.latest(t, at, q.Entity, q.Key, q.Mark == markThrough); len(latest) > 0 {
		text, _ := causal.Token{Clocks: []causal.Clock{{Entity: q.Entity, Key: q.Key, Latest: latest}}}.Fit(replyBytes)
		reply.Parts = []clientproto.Part{{Mark: q.Mark, Token: text}}
	}
	return reply, true
}

// hasWaited reports whether the spans around one have had their time to come. A trace that still grows gets twice as long.
func (a *assembler) hasWaited(t *trace, s *slot, now time.Time) bool {
	waited := now.Sub(s.since)
	return waited >= a.wait && now.Sub(t.grewAt) >= a.wait || waited >= 2*a.wait
}

// latest returns a key's nearest events before a moment, or at it too, and references for the links to other traces on the way.
func (a *assembler) latest(t *trace, at replay.Moment, entity, key string, inclusive bool) (found []event.ID) {
	before, seen := a.order(t), map[replay.Moment]bool{at: true}
	for work := []replay.Moment{at}; len(work) > 0; work = work[1:] {
		m := work[0]
		if m.Trace != at.Trace {
			found = append(found, a.peers.reference(m, markThrough))
			continue
		}
		if s := t.spans[callOf(m)&^endBit]; s != nil && s.skeleton != nil && (inclusive || m != at) {
			if n := s.count(placed{entity, key, m.End}); n > 0 {
				found = append(found, event.ID{Source: s.source(m.End), Seq: n})
				continue
			}
		}
		for _, earlier := range before[m] {
			if !seen[earlier] {
				seen[earlier], work = true, append(work, earlier)
			}
		}
	}
	return event.JoinIDs(nil, found)
}

func (a *assembler) order(t *trace) map[replay.Moment][]replay.Moment {
	if before, ok := a.orders[t]; ok {
		return before
	}
	if a.edges > keptEdges {
		clear(a.orders)
		a.edges = 0
	}
	var skeletons []*replay.Skeleton
	for _, s := range t.spans {
		if s.skeleton != nil {
			skeletons = append(skeletons, &s.Skeleton)
		}
	}
	before := replay.LiveOrder(skeletons)
	for _, earlier := range before {
		a.edges += 1 + len(earlier)
	}
	a.orders[t] = before
	return before
}
