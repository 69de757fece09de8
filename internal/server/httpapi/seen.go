package httpapi

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// seenInterval is the least time between two of a node's reports.
const seenInterval = 250 * time.Millisecond

// seenName is how the view's Seen set spells an event type. It names the type
// and not the rule, so a rule that is edited into a typing error shows as unseen again.
func seenName(entity, eventType string) string { return strconv.Quote(entity) + eventType }

// unseen returns those of the types that are not in the view's Seen set.
func unseen(view *cluster.View, entity string, types []string) []string {
	return slices.DeleteFunc(slices.Clone(types), func(eventType string) bool { return view.HasSeen(seenName(entity, eventType)) })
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
func triggerSeen(view *cluster.View, entity string, triggers []string) bool {
	return slices.Contains(triggers, anyTrigger) || len(unseen(view, entity, triggers)) < len(triggers)
}

// seenTypes notices the first event of each type that the rules name, and tells the cluster.
type seenTypes struct {
	watch atomic.Pointer[watchList]
	wake  chan struct{}

	mu       sync.Mutex
	unposted []string
}

// watchList has a flag for each type of one standing's rules, which says that an event of it has come since.
// It is made on the way of events that no home knows of yet, so it must take no work for each type: deadlines would fire meanwhile.
type watchList struct {
	rules *rules.Set
	seen  int
	first []int // by entity, where its types begin in came
	came  []atomic.Bool
}

func newSeenTypes() *seenTypes { return &seenTypes{wake: make(chan struct{}, 1)} }

func newWatchList(standing *Standing) *watchList {
	list := &watchList{rules: standing.Rules, seen: len(standing.View.Seen)}
	types := 0
	for _, entity := range standing.Rules.Entities() {
		list.first, types = append(list.first, types), types+len(entity.Types)
	}
	list.came = make([]atomic.Bool, types)
	return list
}

func (s *seenTypes) notice(standing *Standing, events []event.Event) {
	list := s.watch.Load()
	if list == nil || list.rules != standing.Rules || list.seen != len(standing.View.Seen) {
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
			if name := seenName(entity.Name, t.Name); !standing.View.HasSeen(name) {
				s.add(name)
			}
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

func (s *seenTypes) add(names ...string) {
	s.mu.Lock()
	s.unposted = append(s.unposted, names...)
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// publish reports what was noticed, until it succeeds or another node has reported the same.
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
		names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return backend.Standing().View.HasSeen(name) })
		if len(names) == 0 {
			continue
		}
		if err := backend.AddSeen(ctx, names); err != nil {
			log.Debug("new event types not reported yet", "error", err)
			s.add(names...)
		}
		select {
		case <-time.After(seenInterval):
		case <-ctx.Done():
		}
	}
}
