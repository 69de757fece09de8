// Package ingest takes events in: it serves the client libraries' binary streams, parses
// posted bodies, and holds each sender to its room in memory and its quota. It knows nothing of HTTP.
package ingest

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/sys/poll"
)

// ErrStopping ends the streams of a node that is stopping.
var ErrStopping = errors.New("the node is stopping")

// NoRules is the cause with which an event of an unknown entity is refused.
func NoRules(entity string) error {
	return fmt.Errorf("there are no rules for the entity %.100q", entity)
}

// Node is where streams' events go. All methods are safe for concurrent use.
type Node interface {
	Notes
	Roster
	// Rules returns at once with the newest rules that the node has, or with why it takes no events.
	Rules() (*rules.Set, error)
	// ConfirmedRules is Rules once it reflects every change made before the call.
	ConfirmedRules(ctx context.Context) (*rules.Set, error)
	// Submit takes valid events, and returns at once.
	Submit(batch request.Batch)
	// NoteWaiting says that events which came so long ago are going back to their sender unsubmitted.
	NoteWaiting(events []event.Event, age time.Duration)
	// Hurry says that a sink has stopped being deferrable, with events unanswered.
	Hurry()
	// AddDropFilter has every monitor marked that a report claims, and returns once their shards have it.
	AddDropFilter(ctx context.Context, report dropfilter.Report) error
	// CountDrops adds to the events that senders say they dropped.
	CountDrops(count clientproto.DropCount)
}

// Server has one budget for all of a node's streams and bodies.
type Server struct {
	ctx    context.Context // bounds the calls to the node
	node   Node
	poller *poll.Poller
	log    *slog.Logger

	budget, bodyQuota    *budget
	unfinished           *budget
	unruled              unruledNames
	stragglers, deferred stragglers
	beat                 beat

	seniority seniority
	skimming  *semaphore.Weighted // by calls of Answers

	lastSender, brokenOff atomic.Uint64
	// The events from streams that the core has not dequeued, and how many any stream may bring that to.
	queued, sharedQuota atomic.Int64
	freshQuota          atomic.Int64
	alive               keepAlive
}

// New returns a server whose streams the poller reads.
func New(ctx context.Context, node Node, poller *poll.Poller, log *slog.Logger) *Server {
	s := &Server{
		ctx: ctx, node: node, poller: poller, log: log, skimming: semaphore.NewWeighted(maxSkimming),
		budget:     &budget{limit: BudgetBytes, heavyLimit: HeavyBytes},
		unfinished: &budget{limit: unfinishedBytes, heavyLimit: unfinishedBytes},
		seniority:  seniority{seed: maphash.MakeSeed()},
		bodyQuota:  &budget{limit: request.FirstSharedQuota + request.FirstSmallQuota, heavyLimit: request.FirstSharedQuota, overdraws: true},
	}
	s.stragglers.gap, s.beat.began = stragglerTime/2, time.Now()
	s.sharedQuota.Store(request.FirstSharedQuota)
	s.freshQuota.Store(request.FirstQuota)
	return s
}

// Serve takes over a connection whose greeting is done, and of which some bytes may have been read already.
// Its Clock frames count from asked, or from before.
func (s *Server) Serve(conn net.Conn, alreadyRead []byte, asked time.Time) (*Stream, error) {
	adopted, err := s.poller.Adopt(conn)
	if err != nil {
		return nil, err
	}
	adopted.Poller().OnTick(s.deferred.flush)
	stream := newStream(s, adopted, asked)
	stream.owesFarewell = true
	s.alive.streams.Store(stream, nil)
	adopted.Serve(stream, alreadyRead)
	return stream, nil
}

// Load is how full a Server is.
type Load struct {
	Bytes   int // of events that are not yet answered
	ForRoom int // senders that wait
}

// Load returns the present load.
func (s *Server) Load() Load {
	load := s.budget.load()
	load.ForRoom += s.unfinished.load().ForRoom
	return load
}

func (b *budget) load() Load {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Load{Bytes: b.used, ForRoom: len(b.light) + len(b.heavy)}
}
