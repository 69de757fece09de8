package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/kestrel"
)

// heard is one verdict as it arrived. It holds no pointer, so millions cost the garbage collector nothing.
type heard struct {
	parcel       int64
	at           time.Duration
	rule, source uint32 // in subscriber.names
	seq          uint32
	outcome      verdict.Outcome
	reason       verdict.Reason
}

// subscriber notes the verdicts for a run's keys.
type subscriber struct {
	count  atomic.Int64
	breaks atomic.Int64

	mu      sync.Mutex
	blocks  [][]heard // of a fixed size, so that none is ever copied
	names   []string
	numbers map[string]uint32
}

const blockSize = 1 << 14

// start reads past the verdicts that the cluster has already, and follows from there until ctx ends.
func (s *subscriber) start(ctx context.Context, r *run, cluster *apiclient.Client) error {
	var query apiclient.Query
	if !r.WholeStream {
		query.Part = r.Part
	}
	if r.SkipHistory {
		query.After = "now"
	}
	old, err := cluster.Verdicts(ctx, query)
	if err != nil {
		return err
	}
	defer old.Close()
	for {
		v, err := old.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if _, ok := r.owns(v); ok {
			return fmt.Errorf("the cluster has key %q from an earlier run: choose another prefix", v.Key)
		}
	}
	query.After, query.Follow, query.OnBreak = old.Cursor(), true, func(error) { s.breaks.Add(1) }
	verdicts, err := cluster.Verdicts(ctx, query)
	if err != nil {
		return err
	}
	s.numbers = map[string]uint32{}
	go func() {
		defer verdicts.Close()
		for {
			v, err := verdicts.Next()
			if err != nil {
				r.fail(fmt.Errorf("read verdicts: %w", err))
				return
			}
			if n, ok := r.owns(v); ok {
				s.note(n, r.now(), v)
			}
		}
	}()
	return nil
}

// owns returns the parcel that a verdict is about, if it is one of this run's.
func (r *run) owns(v *verdict.Verdict) (int64, bool) {
	n, ok := r.w.Number(v.Key)
	return n, ok && v.Entity == kestrel.Entity && r.w.Has(r.parcels, n)
}

func (s *subscriber) note(parcel int64, at time.Duration, v *verdict.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count.Add(1)%blockSize == 1 {
		s.blocks = append(s.blocks, make([]heard, 0, blockSize))
	}
	block := &s.blocks[len(s.blocks)-1]
	*block = append(*block, heard{parcel, at, s.number(v.Rule), s.number(v.Trigger.Source), uint32(v.Trigger.Seq), v.Outcome, v.Reason})
}

func (s *subscriber) number(name string) uint32 {
	n, ok := s.numbers[name]
	if !ok {
		name = strings.Clone(name)
		n = uint32(len(s.names))
		s.names, s.numbers[name] = append(s.names, name), n
	}
	return n
}

// snapshot returns the verdicts so far, in order of arrival, and the names that they refer to.
func (s *subscriber) snapshot() ([]heard, []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Concat(s.blocks...), slices.Clip(s.names)
}

// awaitQuiet waits until no verdict has come for a while.
func (s *subscriber) awaitQuiet(ctx context.Context, quiet time.Duration) {
	for seen := int64(-1); seen != s.count.Load() && ctx.Err() == nil; wait(ctx, quiet) {
		seen = s.count.Load()
	}
}
