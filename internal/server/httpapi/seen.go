package httpapi

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

const (
	// seenInterval is the least time between two of a node's reports.
	seenInterval = 250 * time.Millisecond
	// seenWait is how long a reader waits for the cluster's types, before it makes do with those that this node knows.
	seenWait = time.Second
)

// seenName is how the cluster spells an event type. It names the type
// and not the rule, so a rule that is edited into a typing error shows as unseen again.
func seenName(entity, eventType string) string { return strconv.Quote(entity) + eventType }

// unseen returns those of the types that this node does not know to have occurred.
func (s *seenTypes) unseen(entity string, types []string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(types), func(eventType string) bool { return s.known[seenName(entity, eventType)] })
}

// typesOf returns the types that trigger a rule, and all the types that it names. Any term triggers a never rule.
func typesOf(rule *rules.Rule) (triggers, all []string) {
	all = []string{}
	for _, term := range rule.Terms() {
		all = append(all, term.Types...)
	}
	slices.Sort(all)
	all = slices.Compact(all)
	switch {
	case rule.When != nil && !rule.When.Any:
		return rule.When.Types, all
	case rule.When == nil && len(all) > 0:
		return all, all
	}
	return []string{anyTrigger}, all
}

// anyTrigger stands for the triggers of a rule that any event sets off.
const anyTrigger = "*"

// triggerSeen reports whether an event of one of the types has come. A trigger that names no type can't be misspelled, so it counts as seen.
func (s *seenTypes) triggerSeen(entity string, triggers []string) bool {
	return slices.Contains(triggers, anyTrigger) || len(s.unseen(entity, triggers)) < len(triggers)
}

// seenTypes notices the first event of each type that the rules name, and tells the cluster.
type seenTypes struct {
	watch atomic.Pointer[watchList]
	wake  chan struct{}

	mu       sync.Mutex
	known    map[string]bool // only grows
	unposted []string
	revision uint64 // of the cluster's types, when they were last read
	read     bool   // they have been
}

// watchList has a flag for each type of one standing's rules, which says that an event of it has come since.
// It is made on the way of events that no home knows of yet, so it must take no work for each type: deadlines would fire meanwhile.
type watchList struct {
	rules *rules.Set
	first []int // by entity, where its types begin in came
	came  []atomic.Bool
}

func newSeenTypes() *seenTypes {
	return &seenTypes{known: map[string]bool{}, wake: make(chan struct{}, 1)}
}

func newWatchList(standing *Standing) *watchList {
	list := &watchList{rules: standing.Rules}
	types := 0
	for _, entity := range standing.Rules.Entities() {
		list.first, types = append(list.first, types), types+len(entity.Types)
	}
	list.came = make([]atomic.Bool, types)
	return list
}

func (s *seenTypes) notice(standing *Standing, events []event.Event) {
	list := s.watch.Load()
	if list == nil || list.rules != standing.Rules {
		list = newWatchList(standing)
		s.watch.Store(list)
	}
	var entity *rules.Entity
	for i := range events {
		e := &events[i]
		if i == 0 || e.Entity != events[i-1].Entity {
			entity = list.rules.Entity(e.Entity)
		}
		if entity == nil || e.Dropped {
			continue
		}
		if t := entity.Type(e.Type); t != nil && list.isFirst(entity, t) && isNamed(t) {
			s.learn(seenName(entity.Name, t.Name))
		}
	}
}

// isFirst reports true once for each type.
func (l *watchList) isFirst(entity *rules.Entity, t *rules.Type) bool {
	came := &l.came[l.first[entity.Index]+t.Index]
	return !came.Load() && !came.Swap(true)
}

// isNamed reports whether some rule spells a type out.
func isNamed(t *rules.Type) bool {
	return slices.ContainsFunc(t.Roles, func(role *rules.Role) bool { return !role.Term.Any || slices.Contains(role.Term.Types, t.Name) })
}

// learn has a name reported, unless it is known.
func (s *seenTypes) learn(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.known[name] {
		s.known[name] = true
		s.post(name)
	}
}

// post is for a caller that holds mu.
func (s *seenTypes) post(names ...string) {
	s.unposted = append(s.unposted, names...)
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// refresh learns the cluster's types, and reports again those that it has lost. It returns false if they have never been read.
func (s *seenTypes) refresh(ctx context.Context, backend Backend) bool {
	ctx, cancel := context.WithTimeout(ctx, seenWait)
	defer cancel()
	s.mu.Lock()
	revision := s.revision
	s.mu.Unlock()
	all, err := backend.Seen(ctx, revision)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && (all.Revision != revision || revision == 0) {
		lost := maps.Clone(s.known)
		for _, name := range all.Names {
			s.known[name] = true
			delete(lost, name)
		}
		s.revision = all.Revision
		s.post(slices.Collect(maps.Keys(lost))...)
	}
	s.read = s.read || err == nil
	return s.read
}

// publish reports what was noticed, until it succeeds.
func (s *seenTypes) publish(ctx context.Context, backend Backend, log *slog.Logger) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		names := s.unposted
		s.unposted = nil
		s.mu.Unlock()
		slices.Sort(names)
		if names = slices.Compact(names); len(names) == 0 {
			continue
		}
		if err := backend.AddSeen(ctx, names); err != nil {
			log.Debug("new event types not reported yet", "error", err)
			s.mu.Lock()
			s.post(names...)
			s.mu.Unlock()
		}
		select {
		case <-time.After(seenInterval):
		case <-ctx.Done():
		}
	}
}
