package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

const (
	tailTopic = "tail/1"
	// A node that stops waits so long for the archivers that have read it within that time.
	archiverPatience = 5 * time.Second
	// maxLoggedChanges bounds one answer, but for the rules in force.
	maxLoggedChanges = 16
)

// archivers are those that have yet to read the end of this node's trace log.
type archivers struct {
	// shut says that the node takes no more events, and ended that its trace log has all that it has stored.
	shut, ended atomic.Bool
	mu          sync.Mutex
	readAt      map[uint64]time.Time
}

// note records a call, and returns how many archivers are left.
func (a *archivers) note(reader uint64, done bool) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.readAt[reader] = time.Now(); done {
		delete(a.readAt, reader)
	}
	maps.DeleteFunc(a.readAt, func(_ uint64, at time.Time) bool { return time.Since(at) > archiverPatience })
	return len(a.readAt)
}

// EndEvents follows Close. Senders then find their connections cut, as at a node that has gone, since no deadline would wait for a refused event.
func (s *Server) EndEvents() { s.archivers.shut.Store(true) }

// AwaitArchivers is due once the node stores no more events. Its disk may go with it, and so would the proof that an archive has all its events.
func (s *Server) AwaitArchivers() {
	s.archivers.ended.Store(true)
	for began := time.Now(); s.archivers.note(0, true) > 0 && time.Since(began) < archiverPatience; {
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *Server) getArchiveNodes(*http.Request) (any, error) {
	standing := s.backend.Standing()
	view := standing.View
	if view == nil || standing.Alone {
		return nil, notReady(standing)
	}
	roster := schema.Roster{Family: view.Family(), Cluster: view.Cluster, Timeouts: view.Timeouts, LastNode: standing.LastNode}
	roster.Rules, roster.RulesTag = uint64(len(view.Rules)), view.RulesTag
	roster.Retentions = map[string]cluster.Timeouts{"": view.Timeouts}
	for _, r := range view.Retentions {
		roster.Retentions[r.Entity] = view.TimeoutsOf(r.Entity)
	}
	for i := range view.Nodes {
		n := &view.Nodes[i]
		roster.Nodes = append(roster.Nodes, schema.RosterNode{ID: n.ID, Name: n.Name, Working: n.Working(), Incarnation: n.Incarnation, Displaced: n.Displaced})
	}
	roster.Logs = map[string]schema.RosterLog{}
	for _, c := range view.Connectors {
		var log schema.RosterLog
		for _, cursor := range view.Cursors {
			if cursor.Connector == c.Name {
				log.Version += cursor.Version
			}
		}
		if log.Proofs, log.Broken = view.ProofsOf(c); log.Version > 0 {
			roster.Logs[c.Name] = log
		}
	}
	return roster, nil
}

// postArchiveEvents passes a call on to its node. That one's failure is an answer, since no other way to it would do better.
func (s *Server) postArchiveEvents(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	var call schema.TraceCall
	body, err := io.ReadAll(io.LimitReader(r.Body, 1<<20))
	if err = cmp.Or(err, json.Unmarshal(body, &call)); err != nil {
		s.refuse(w, r, refusal(schema.BadRequest, "the body does not name a node and a cursor: %.200v", err))
		return
	}
	if standing := s.backend.Standing(); standing.View == nil {
		s.refuse(w, r, notReady(standing))
		return
	}
	page, err := s.backend.Ask(r.Context(), call.Node, tailTopic, body)
	if err != nil {
		page = (&schema.TracePage{Failure: err.Error()}).Encode()
	}
	setType(w, binaryType)
	_, _ = w.Write(page) // the caller may have gone
}

func (s *Server) answerTail(ctx context.Context, question []byte) ([]byte, error) {
	var call schema.TraceCall
	standing := s.backend.Standing()
	if err := json.Unmarshal(question, &call); err != nil {
		return nil, err
	}
	self := standing.View.Node(standing.Self)
	if s.options.Trace == nil || self == nil {
		return nil, errors.New("this node keeps no trace log")
	}
	ended := s.archivers.ended.Load()
	s.archivers.note(call.Reader, call.Ended == self.Incarnation)
	var waitsSince int64
	if s.options.Untraced != nil && !ended {
		asked := time.Now()
		waited, err := s.options.Untraced(ctx)
		if err != nil {
			return nil, err
		}
		waitsSince = asked.Add(-waited).UnixNano()
	}
	var name []byte
	page, err := s.options.Trace.Tail(call.Cursor, func(entity, key string) bool {
		name = cluster.AppendKey(name[:0], entity, key)
		return (call.Entity == "" || entity == call.Entity) && call.Part.Has(standing.View.ShardOf(codec.View(name)))
	})
	if page.WaitsSince = waitsSince; ended && !page.More {
		page.Ended = self.Incarnation
	}
	return page.Encode(), err
}

func (s *Server) getArchiveRules(r *http.Request) (any, error) {
	after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 63)
	if err != nil {
		return nil, refusal(schema.BadRequest, "after must be a version of the rules")
	}
	standing, book, err := s.newestBook(r.Context())
	if err != nil {
		return nil, err
	}
	view := standing.View
	log := schema.RulesLog{Changes: []schema.LoggedChange{}, InForce: schema.RulesInForce{
		Version: uint64(len(view.Rules)), Sets: map[string]string{}, Withdrawn: map[string][]string{}, Connectors: view.Connectors,
	}}
	for version := after + 1; version <= min(log.InForce.Version, after+maxLoggedChanges); version++ {
		log.Changes = append(log.Changes, changeOf(view, book, version))
	}
	for _, set := range book {
		if len(set.Text) > 0 {
			log.InForce.Sets[set.Name] = string(set.Text)
		}
	}
	for _, w := range view.Withdrawals {
		if e := standing.Rules.Entity(w.Entity); e.Rule(w.Rule) != nil && e.Withdrawn(e.Rule(w.Rule)) {
			log.InForce.Withdrawn[w.Entity] = append(log.InForce.Withdrawn[w.Entity], w.Rule)
		}
	}
	return log, nil
}

// changeOf says what made a version. Its own book knows best, and the newest may still know once that is freed.
func changeOf(view *cluster.View, newest rulebook.Book, version uint64) schema.LoggedChange {
	if i := slices.IndexFunc(view.Withdrawals, func(w cluster.Withdrawal) bool { return w.Version == version }); i >= 0 {
		return describeWithdrawal(view.Withdrawals[i])
	}
	own, _ := view.RuleBook(version) // an error leaves no sets
	for _, set := range slices.Concat(own, newest) {
		i := slices.IndexFunc(set.History, func(put rulebook.Revision) bool { return put.Version == version })
		if i < 0 {
			continue
		}
		put := describeRevision(set.History[i])
		change := schema.LoggedChange{Version: version, Time: put.Time, Change: "put", By: put.By, Set: set.Name}
		if i == 0 && len(set.Text) == 0 {
			change.Change = "delete"
		} else if i == 0 {
			change.Text = string(set.Text)
		}
		return change
	}
	return schema.LoggedChange{Version: version, Change: "other"}
}

func describeWithdrawal(w cluster.Withdrawal) schema.LoggedChange {
	return schema.LoggedChange{Version: w.Version, Time: time.UnixMilli(int64(w.UnixMilli)).UTC(), Change: "withdraw", By: w.By, Set: w.Set, Entity: w.Entity, Rule: w.Rule}
}
