// Package streamtest has a stand-in for a node's stream endpoint, for testing senders.
package streamtest

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/agent"
)

// Silence is a policy's result for an event that is never answered.
const Silence clientproto.Result = 255

var errDown = errors.New("the node is down")

// Policy chooses the result of a valid event.
type Policy func(e *event.Event) clientproto.Result

// Node validates and records what it is sent.
type Node struct {
	URL string

	mu           sync.Mutex
	greeting     clientproto.Greeting
	policy       Policy
	down         bool
	conns, lines []*clientproto.Conn
	pumps        *agent.Agent
	senders      map[string]bool
	heard        int
	events       []event.Event
	drops        []dropfilter.Report
	dropped      uint64
	frames       int
	deciding     []string
	notes
}

// New returns a node that acknowledges every valid event, for the caller to serve.
func New(id uint32) *Node {
	return &Node{greeting: clientproto.Greeting{Node: id}, notes: newNotes(), pumps: agent.New(context.Background(), slog.Default()), senders: map[string]bool{}}
}

// Start serves a new node on loopback until the test ends.
func Start(tb testing.TB, id uint32) *Node {
	n := New(id)
	server := httptest.NewServer(n)
	tb.Cleanup(func() {
		n.SetDown(true)
		server.Close()
	})
	n.URL = server.URL
	return n
}

// SetPolicy sets how events are answered. Nil acknowledges them.
func (n *Node) SetPolicy(policy Policy) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.policy = policy
}

// SetRetain sets the retention that new streams are told of.
func (n *Node) SetRetain(retain time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.greeting.Retain = retain
}

// SetRetainIdle sets how long new streams are told that an idle key is kept.
func (n *Node) SetRetainIdle(retain time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.greeting.RetainIdle = retain
}

// SetBrief sets the entities' own retentions that new streams are told of, and that of all others.
func (n *Node) SetBrief(usual time.Duration, brief map[string]time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.greeting.Usual, n.greeting.Brief = usual, brief
}

// SetDeciding sets the deciding types that new streams are told of.
func (n *Node) SetDeciding(types ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.deciding = types
}

// SetSecret sets the cluster's secret that later streams are told.
func (n *Node) SetSecret(secret string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.greeting.Secret = secret
}

// SetDown breaks the open streams, and says whether to refuse new ones.
func (n *Node) SetDown(down bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range slices.Concat(n.conns, n.lines) {
		conn.Close()
	}
	n.down, n.conns, n.lines = down, nil, nil
}

// ShowLife does what an overloaded node does for the streams that wait. No answer may be on its way.
func (n *Node) ShowLife() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		_, _ = conn.Write(clientproto.AppendFrame(nil, clientproto.Answers, nil)) // a broken stream shows in its reads
	}
}

// TellBeat tells the open streams of a beat, which is next due after a wait.
func (n *Node) TellBeat(period, wait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		_, _ = conn.Write(clientproto.AppendBeat(nil, period, wait)) // a broken stream needs none
	}
}

// ServeHTTP serves one stream or line.
func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if clientproto.WantsLine(r) {
		n.serveLine(w)
		return
	}
	conn, err := n.accept(w, r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	n.serve(conn)
}

func (n *Node) serve(conn *clientproto.Conn) {
	defer conn.Close()
	var err error
	var answers clientproto.AnswerWriter
	for number := uint64(0); err == nil; {
		var kind clientproto.Kind
		var payload []byte
		if kind, payload, err = clientproto.ReadFrame(conn.Reader, nil); err != nil {
			return
		}
		err = n.take(conn, kind, payload, func(result clientproto.Result, cause string) {
			if result != Silence {
				answers.Add(number, result, cause)
			}
			number++
		})
		if err == nil && !answers.Empty() {
			_, err = conn.Write(answers.Take(nil))
		}
	}
}

func (n *Node) accept(w http.ResponseWriter, r *http.Request) (*clientproto.Conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.down {
		return nil, errDown
	}
	conn, err := clientproto.Accept(w, r, n.greeting)
	if err == nil {
		n.conns = append(n.conns, conn)
	}
	if err == nil && clientproto.WantsDeciding(r) {
		_, _ = conn.Write(clientproto.AppendDeciding(nil, n.deciding)) // the first read fails too
	}
	return conn, err
}

func (n *Node) take(conn *clientproto.Conn, kind clientproto.Kind, payload []byte, answer func(clientproto.Result, string)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch kind {
	case clientproto.Deferral, clientproto.Awaited, clientproto.Clock: // answering at once is always allowed
		return nil
	case clientproto.Sender, clientproto.Finished:
		n.senders[string(payload)] = kind == clientproto.Finished
		return nil
	case clientproto.Heard:
		n.heard++
		return nil
	case clientproto.Writer, clientproto.Replies, clientproto.Notes, clientproto.Farewell:
		return n.takeNotes(conn, kind, payload, answer)
	case clientproto.SplitFilter, clientproto.Filter:
		report, err := clientproto.ReadFilter(kind, payload)
		n.drops = append(n.drops, report)
		answer(clientproto.Acked, "")
		return err
	case clientproto.Drops:
		count, err := clientproto.ReadDrops(payload)
		n.dropped += count.New
		answer(clientproto.Acked, "")
		return err
	}
	var batch clientproto.Batch
	if err := batch.Decode(payload); err != nil {
		return err
	}
	n.frames++
	for _, e := range batch.Events {
		result, cause := clientproto.Acked, "the policy says so"
		if err := e.Seal(); err != nil {
			result, cause = clientproto.Refused, err.Error()
		} else if n.policy != nil {
			result = n.policy(&e)
		}
		if result == clientproto.Refused && e.Dropped {
			n.drops = append(n.drops, dropfilter.SplitReport(e.Entity, dropfilter.Of(e.Entity, e.Key)))
		}
		if result == clientproto.Acked {
			n.events = append(n.events, e)
			n.startResolving(e)
		}
		answer(result, cause)
	}
	return nil
}

// Events lists the acknowledged events and notices in the order of arrival, with any repeats.
func (n *Node) Events() []event.Event {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.events)
}

// Frames counts the batches of events.
func (n *Node) Frames() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.frames
}

// Drops returns the sum of the counts of drops, and whether the filters so far claim a key.
func (n *Node) Drops() (count uint64, suspects func(entity, key string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	reports := slices.Clone(n.drops)
	return n.dropped, func(entity, key string) bool {
		return slices.ContainsFunc(reports, func(r dropfilter.Report) bool {
			return r.Covers(entity) && (r.All || r.Parts.Has(dropfilter.MarkOf(entity, key)))
		})
	}
}

// Past lists, sorted, the types of the events that happened before the key's
// first event of a type. An event that has not arrived shows as "missing", and so does the mark of an unsure one.
// It does not join generations.
func (n *Node) Past(key, eventType string) []string {
	byID, start := map[event.ID]event.Event{}, event.ID{}
	for _, e := range slices.Backward(n.Events()) {
		if e.Key == key && !e.Dropped {
			byID[e.ID] = e
			if e.Type == eventType {
				start = e.ID
			}
		}
	}
	var past []string
	seen := map[event.ID]bool{start: true}
	for todo := []event.ID{start}; len(todo) > 0; todo = todo[1:] {
		e, arrived := byID[todo[0]]
		if _, isCause := todo[0].Cause(); isCause {
			continue
		}
		if !arrived {
			past = append(past, "missing")
			continue
		}
		if e.ID != start {
			past = append(past, e.Type)
		}
		for _, id := range append(n.predecessors(&e), event.ID{Source: e.Source, Seq: e.Seq - 1}) {
			if id.Seq > 0 && !seen[id] {
				seen[id], todo = true, append(todo, id)
			}
		}
	}
	slices.Sort(past)
	return past
}

// Causes lists those that a key's events give for their doubts.
func (n *Node) Causes(key string) (causes []string) {
	for _, e := range n.Events() {
		for _, id := range e.After {
			if cause, ok := id.Cause(); ok && e.Key == key {
				causes = append(causes, cause)
			}
		}
	}
	return causes
}
