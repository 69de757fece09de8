package httpapi

import (
	"context"
	"time"

	"rove.example/rove/internal/model/schema"
)

// turnWait is how long a call waits for its turn.
const turnWait = 4 * time.Second

// turns bounds how many calls of a kind that takes much memory a node works on at once.
type turns struct {
	what  string
	taken chan struct{}
}

// dearCalls has the turns of each such kind.
type dearCalls struct {
	explanations, traces, traceSearches, longLookups, listings, resolves turns
}

func newDearCalls() dearCalls {
	of := func(most int, what string) turns { return turns{what, make(chan struct{}, most)} }
	return dearCalls{
		explanations: of(2, "explanations"), traces: of(4, "calls for raw events"), traceSearches: of(2, "searches of its trace log"),
		longLookups: of(4, "lookups of keys with many verdicts"), listings: of(64, "listings of verdicts"), resolves: of(8, "calls to resolve verdicts"),
	}
}

// silenceKey is that of a channel in a call's context, which is closed when the caller has stopped writing, and so has probably gone.
type silenceKey struct{}

// take waits for a turn, which lasts until ctx ends. A caller that has probably gone gets only one that is free.
func (t turns) take(ctx context.Context, wait time.Duration) error {
	silence, _ := ctx.Value(silenceKey{}).(<-chan struct{})
	select {
	case t.taken <- struct{}{}:
	default:
		select {
		case t.taken <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		case <-silence:
			return t.refusal()
		case <-time.After(wait):
			return t.refusal()
		}
	}
	context.AfterFunc(ctx, func() { <-t.taken })
	return nil
}

func (t turns) refusal() error {
	return refusal(schema.Busy, "this node is already working on %d %s: try again, or use another node", cap(t.taken), t.what)
}
