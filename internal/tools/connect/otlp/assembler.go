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
	// keptBytes bounds the traces in memory, of which each span counts spanBytes and its links and keys, and each order its size.
	keptBytes = 256 << 20
	spanBytes = 512
	// maxSpans bounds one trace, whose siblings may have edges in all pairs.
	maxSpans = 2000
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
}

type trace struct {
	spans  map[uint64]*slot // by the call of their starts
	grewAt time.Time
	bytes  int
	order  *order // nil until it is asked for
	// ambiguous says that two spans have one id, so that no parent or link is certain.
	ambiguous bool
}

// slot is a span that has come, or that a node has asked about.
type slot struct {
	*skeleton
	since time.Time
}

func newAssembler(all peers, wait time.Duration) *assembler {
	return &assembler{peers: all, wait: wait, limit: keptBytes, traces: map[string]*trace{}}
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
		switch t, s := a.find(k.Trace, callOf(k.Moment), now); {
		case s == nil:
		case s.skeleton == nil:
			a.charge(t, k.size()-t.order.size())
			s.skeleton, t.grewAt, t.order = k, now, nil
		case s.Kind != k.Kind || s.From != k.From || s.To != k.To || s.Parent != k.Parent:
			t.ambiguous = true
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
	t, s := a.find(id, spanIn(q.Call), now)
	if s != nil && !a.hasWaited(t, s, now) {
		return reply, false
	}
	if s == nil || s.skeleton == nil || t.ambiguous || q.Mark == markBefore && q.Call&fingerprintBits != s.fingerprint() {
		return reply, true
	}
	if t.order == nil {
		t.order = orderOf(t.spans)
		a.charge(t, t.order.size())
	}
	at := replay.Moment{Trace: id, Span: s.Span, End: q.Call&endBit != 0}
	latest, links := t.order.latest(at, q.Entity, q.Key, q.Mark == markThrough)
	for _, m := range links {
		latest = append(latest, a.peers.reference("", m.Trace, callOf(m), markThrough))
	}
	if latest = event.JoinIDs(nil, latest); len(latest) > 0 {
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
