package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

const (
	traceTopic   = "trace/1"
	traceTimeout = 4 * time.Second
	// traceBytes bounds one node's part of a trace.
	traceBytes = 16 << 20
)

// nodeTrace is one node's answer on traceTopic.
type nodeTrace struct {
	Events    []schema.Arrival
	Truncated bool
}

// trace collects a key's raw events from every node, ordered by the nodes' own clocks.
func (s *Server) trace(ctx context.Context, entity, key string) (schema.Trace, error) {
	ctx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	replies, err := askAll[nodeTrace](ctx, s, traceTopic, cluster.AppendKey(nil, entity, key))
	trace := schema.Trace{Events: []schema.Arrival{}, Unreachable: []string{}}
	for _, reply := range replies {
		if reply.answer == nil {
			trace.Unreachable = append(trace.Unreachable, reply.node.Name)
			continue
		}
		if reply.answer.Truncated {
			trace.Truncated = append(trace.Truncated, reply.node.Name)
		}
		for _, arrival := range reply.answer.Events {
			arrival.Node = reply.node.Name
			trace.Events = append(trace.Events, arrival)
		}
	}
	slices.SortStableFunc(trace.Events, func(a, b schema.Arrival) int { return a.At.Compare(b.At) })
	return trace, err
}

// rawEvents is trace for a user. It folds each answer to an event's references into that event's arrivals.
func (s *Server) rawEvents(ctx context.Context, entity, key string) (schema.Trace, error) {
	trace, err := s.trace(ctx, entity, key)
	if err != nil {
		return trace, err
	}
	var parser event.Parser
	events, answers := make([]event.Event, len(trace.Events)), map[event.ID]*event.Event{}
	for i, arrival := range trace.Events {
		if err := parser.Parse(arrival.Event, &events[i]); err != nil {
			return trace, fmt.Errorf("the trace log of %s has a bad event: %w", arrival.Node, err)
		}
		if events[i].Type == event.AnswerType {
			answers[events[i].ID] = &events[i]
		}
	}
	arrivals := trace.Events[:0]
	for i, arrival := range trace.Events {
		e := events[i]
		if answer := answers[e.ID]; answer != nil && e.HasReferences() {
			e.Resolve(answer)
			arrival.Resolved = traceLine(e)
		}
		if e.Type != event.AnswerType {
			arrivals = append(arrivals, arrival)
		}
	}
	trace.Events = arrivals
	return trace, nil
}

func (s *Server) answerTrace(ctx context.Context, question []byte) ([]byte, error) {
	if s.options.Trace == nil {
		return nil, errors.New("this node keeps no trace log")
	}
	ctx, done := context.WithCancel(ctx)
	defer done()
	if err := s.traceSearches.take(ctx, traceTimeout); err != nil {
		return nil, err
	}
	if s.options.TraceSent != nil {
		s.options.TraceSent(ctx, string(question))
	}
	entries, err := s.options.Trace.Find(cluster.SplitKey(string(question)))
	if err != nil {
		return nil, err
	}
	var answer nodeTrace
	size := 0
	for i := range slices.Backward(entries) { // the newest matter most
		line := traceLine(entries[i].Event)
		size += len(line)
		if size > traceBytes {
			answer.Truncated = true
			break
		}
		answer.Events = append(answer.Events, schema.Arrival{At: entries[i].At.UTC(), Event: line})
	}
	slices.Reverse(answer.Events)
	return marshal(answer)
}

// traceLine writes an event for a trace. It leaves out the attributes and the time if they nest too
// deep for encoding/json, which would otherwise refuse the whole answer.
func traceLine(e event.Event) []byte {
	const room, deepest = 8, 10_000 // room is for the answer around the event
	line := event.AppendJSON(nil, &e)
	if len(line) < deepest || json.Valid([]byte(strings.Repeat("[", room)+string(line)+strings.Repeat("]", room))) {
		return line
	}
	e.Attrs, e.Time = nil, nil
	return event.AppendJSON(nil, &e)
}
