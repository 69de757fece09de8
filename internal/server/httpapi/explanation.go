package httpapi

import (
	"context"
	"fmt"
	"slices"

	"rove.example/rove/internal/engine/explain"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
)

// explanation reads the monitor before the trace logs, so that they have whatever it has taken in.
func (s *Server) explanation(ctx context.Context, entity, key string, shadow bool) (any, error) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	if err := s.explanations.take(ctx, 2*turnWait); err != nil {
		return nil, err
	}
	m, err := s.backend.Monitor(ctx, entity, key)
	if err != nil {
		return nil, err
	}
	trace, err := s.trace(ctx, entity, key)
	if err != nil {
		return nil, err
	}
	in := explain.Input{Monitor: s.describeMonitor(entity, key, &m, shadow), Reach: m.Reach, Arrivals: make([]explain.Arrival, len(trace.Events))}
	set, err := s.rulesOfVersion(ctx, m.Edition)
	if err != nil {
		return nil, err
	}
	in.Rules, in.Shadow = set.Entity(entity), shadow
	if s.backend.Standing().View.AmendedIn(entity) != 0 {
		in.Former = s.formerRules(ctx, entity, m.Edition, in.Monitor.Verdicts)
	}
	// A node that has left is not coming back. If it took events along, the monitor's count shows it.
	for _, node := range s.backend.Standing().View.Nodes {
		if node.State != cluster.Left && slices.Contains(trace.Unreachable, node.Name) || slices.Contains(trace.Truncated, node.Name) {
			in.Unread = append(in.Unread, node.Name)
		}
	}
	var parser event.Parser
	for i, arrival := range trace.Events {
		a := &in.Arrivals[i]
		a.Node, a.At = arrival.Node, arrival.At
		if err := parser.Parse(arrival.Event, &a.Event); err != nil {
			return nil, fmt.Errorf("the trace log of %s has a bad event: %w", arrival.Node, err)
		}
	}
	return explain.Explain(&in), nil
}

// formerRules returns, by version, the last few under which a monitor gave verdicts before it took its present ones.
func (s *Server) formerRules(ctx context.Context, entity string, edition uint64, verdicts []verdict.Verdict) map[uint64]*rules.Entity {
	const most = 8
	former := map[uint64]*rules.Entity{}
	for _, v := range slices.Backward(verdicts) {
		if _, known := former[v.RulesVersion]; known || v.RulesVersion == rulebook.Latest(edition) || len(former) == most {
			continue
		}
		then := v.RulesVersion
		if base := rulebook.Base(edition); base < then {
			then = rulebook.Edition(base, then)
		} else if base > then { // the key has had another base, which is not known
			then = 0
		}
		set, _ := s.rulesOfVersion(ctx, then) // without them, a verdict has only its message
		former[v.RulesVersion] = set.Entity(entity)
	}
	return former
}

// rulesOfVersion returns nil for version 0, which a monitor shows while its state is out of reach, and for a freed one.
func (s *Server) rulesOfVersion(ctx context.Context, version uint64) (*rules.Set, error) {
	if rulebook.Latest(version) > uint64(len(s.backend.Standing().View.Rules)) {
		if err := s.backend.Confirm(ctx); err != nil {
			return nil, err
		}
	}
	view := s.backend.Standing().View
	if version == 0 || rulebook.Latest(version) > uint64(len(view.Rules)) || view.RulesFreed(version) {
		return nil, nil
	}
	text, err := view.RulesText(version)
	if err != nil {
		return nil, err
	}
	set, err := s.compile(text)
	return env.RulesInForce(set, view, version), err
}
