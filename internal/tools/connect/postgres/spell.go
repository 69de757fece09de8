package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	storeInterval = time.Second
	storeTimeout  = 4 * time.Second
	// confirmInterval is well below the session's wal_sender_timeout.
	confirmInterval = 500 * time.Millisecond
	// maxMarks bounds the batches that are not acknowledged.
	maxMarks = 1 << 12
)

var errRival = errors.New("a connector of another database uses this slot's name in the cluster: give each database's slot its own name")

// spell is one run of a source, on one pair of connections.
type spell struct {
	*Source
	out    *delivery.Outlet
	db     *server
	stream *stream
	ended  context.Context

	heldBytes, lagBytes prometheus.Gauge
	breaks              prometheus.Counter
	warned, broken      rate.Sometimes

	marks     chan mark
	hurryLook chan struct{}
	// stored is what the cluster has. Only one goroutine at a time uses it.
	stored cluster.Cursor
	// These are the Offset and the Era in that, once the log is proven.
	confirmable atomic.Int64
	storedEra   atomic.Uint64
	// looking keeps sightings in their order, and guards the latest census.
	looking sync.Mutex
	census  *census

	mu sync.Mutex
	cursor
	// holding says that the spell has the slot and the cursor, and proven that the log before the cursor is the one that was read.
	holding, proven bool
	// seen has the latest sightings, and skew is the best of theirs. pace is the least time between two that rows ask for.
	seen       []sighting
	skew, pace time.Duration
	growth     growth
}

// mark says that the cursor may go to a place once a batch and all earlier ones are acknowledged.
type mark struct {
	done <-chan struct{} // nil if there is no batch
	place
}

type place struct {
	offset int64
	last   landmark
}

// Run reads the slot until ctx ends, or at a failure. Only one at its very start needs an operator.
func (s *Source) Run(ctx context.Context, out *delivery.Outlet) error {
	err := (&spell{
		Source: s, out: out, census: new(census), marks: make(chan mark, maxMarks), hurryLook: make(chan struct{}, 1), breaks: out.Breaks(),
		warned: rate.Sometimes{Interval: delivery.WarnInterval}, broken: rate.Sometimes{First: 100, Interval: delivery.WarnInterval},
		heldBytes: out.Gauge("held_log_bytes", "The log that the database keeps on its disk for the slot."),
		lagBytes:  out.Gauge("lag_bytes", "The database's log past what the slot has been told is acknowledged."),
	}).run(ctx)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		return nil
	case s.begun && !errors.Is(err, errRival):
		return fmt.Errorf("%w: %w", delivery.ErrStartOver, err)
	}
	return fmt.Errorf("%s: %w", s.Name(), err)
}

func (s *spell) run(ctx context.Context) (err error) {
	if s.db, err = s.dial(ctx); err != nil {
		return err
	}
	defer s.db.close()
	lacks := s.db.examine(ctx, s.publication, !s.begun && s.out.Preview == 0, s.out.Log)
	if s.stream, err = s.db.openStream(ctx); err != nil {
		return errors.Join(lacks, err)
	}
	defer s.stream.close()
	if lacks != nil {
		return lacks
	}
	if _, err = s.look(ctx); err != nil {
		return err
	}
	if s.out.Preview > 0 {
		return s.preview(ctx)
	}
	group, running := errgroup.WithContext(ctx)
	s.ended = running
	s.running.Store(s)
	defer s.running.Store(nil)
	context.AfterFunc(running, s.stream.close)
	repeat(running, group, lookInterval, s.hurryLook, func() error {
		_, err := s.look(running)
		return err
	})
	group.Go(func() error {
		proof, err := s.hold(running)
		if err != nil {
			return err
		}
		repeat(running, group, confirmInterval, nil, func() error { return s.stream.confirm(running, s.confirmable.Load()) })
		repeat(running, group, storeInterval, nil, func() error { return s.storeOrWarn(running) })
		group.Go(func() error { return s.advance(running) })
		s.out.Log.Info("reading a database", "slot", s.slot, "publication", s.publication, "from", pglogrepl.LSN(proof.until))
		return newReader(s, proof).read(running)
	})
	if err = group.Wait(); s.holding && !errors.Is(err, errRival) {
		s.Open = false
		_ = s.store(context.WithoutCancel(ctx)) // which only spares the next reader some repeats, and a break at a failover
	}
	return err
}

// repeat does something at an interval or when it is asked to, until it fails.
func repeat(ctx context.Context, group *errgroup.Group, interval time.Duration, sooner <-chan struct{}, do func() error) {
	group.Go(func() error {
		ctx, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		delivery.Every(ctx, interval, sooner, func() {
			if err := do(); err != nil {
				fail(err)
			}
		})
		return context.Cause(ctx)
	})
}

// hold takes the slot, once no other connector has it, and then the cursor.
func (s *spell) hold(ctx context.Context) (*proof, error) {
	if err := s.announce(ctx, nil); err != nil {
		return nil, err
	}
	if !s.begun {
		s.warnOfMapping()
	}
	made, err := s.db.makeSlot(ctx, s.slot, s.out.Log)
	if s.madeSlot = s.madeSlot || made; err != nil && !hasCode(err, duplicateObject) {
		return nil, err
	}
	blank, err := s.takeSlot(ctx)
	if err != nil {
		return nil, err
	}
	known, err := s.out.Cursors(ctx, schema.CursorsCall{Topic: s.slot})
	if err != nil {
		s.begun = true
		return nil, err
	}
	s.stored = delivery.TakeOver(known.Cursors, s.Name(), 0)
	f := found{lineage: s.stream.lineage, publication: s.publication, mapping: s.mapping.Digest, made: s.madeSlot, blank: blank && len(known.Cursors) == 0}
	if f.sighting, err = s.look(ctx); err != nil {
		return nil, err
	}
	c, cause, err := resume(parseCursor(cluster.FindCursor(known.Cursors, s.stored).Text), f)
	if err != nil {
		return nil, err
	} else if cause != "" {
		s.report(c.Offset, cmp.Or(s.skipped, cause))
	}
	s.skipped = ""
	s.mu.Lock()
	s.cursor, s.holding, s.begun = c, true, true
	s.mu.Unlock()
	if _, err = s.look(ctx); err == nil { // which compares the cursor with the publication
		err = s.store(ctx)
	}
	if err == nil && len(c.Seen) > 0 {
		err = s.announce(ctx, c.Seen)
	}
	s.madeSlot = s.madeSlot && err != nil
	return c.proofFrom(f.confirmed), err
}

func (s *spell) announce(ctx context.Context, seen []rulebook.Unnamed) error {
	_, err := s.out.Announce(ctx, s.announcement(s.stream.database, seen))
	return err
}

func (s *spell) warnOfMapping() {
	if s.mapping.WarnOfStarts(s.out.Log); len(s.openEntities()) > 0 {
		s.out.Log.Warn("an item may give any type, so a rule can find a step missing only among the types that rows have had: list the item's types")
	}
}

// takeSlot starts the stream, and reports whether the tables were blank just before. The server gives a slot to one reader at a time.
func (s *spell) takeSlot(ctx context.Context) (blank bool, _ error) {
	for waited := false; ; waited = true {
		now, err := s.look(ctx)
		if err != nil {
			return false, err
		} else if now.reader == 0 {
			break
		}
		if !waited {
			s.out.Log.Info("standing by, since another process reads the slot", "slot", s.slot, "pid", now.reader)
		}
		s.begun, s.madeSlot = true, false
		delivery.Rest(ctx, lookInterval)
	}
	s.looking.Lock()
	tables := slices.Collect(maps.Keys(s.census.tables))
	s.looking.Unlock()
	blank, err := s.db.areBlank(ctx, tables)
	if err == nil {
		err = s.stream.start(ctx, s.slot, s.publication)
	}
	s.begun = s.begun || hasCode(err, objectInUse)
	return blank, err
}

// advance moves the cursor past all that is acknowledged.
func (s *spell) advance(ctx context.Context) error {
	for {
		var m mark
		select {
		case m = <-s.marks:
		case <-ctx.Done():
			return ctx.Err()
		}
		if m.done != nil {
			select {
			case <-m.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		s.mu.Lock()
		if s.proven {
			s.Offset, s.Last = m.offset, m.last
		}
		s.mu.Unlock()
	}
}

func (s *spell) store(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	s.mu.Lock()
	content := delivery.Content{Text: s.String(), Gate: s.OpenGate(s.process(), time.Now(), s.doubtFor)}
	offset, proven, era := s.Offset, s.proven, s.Era
	s.mu.Unlock()
	all, err := s.out.StoreCursors(ctx, s.slot, map[*cluster.Cursor]delivery.Content{&s.stored: content})
	if other := parseCursor(cluster.FindCursor(all, s.stored).Text); err != nil && other != nil && other.Database != s.stream.database && s.stored.Text != "" {
		return errRival
	} else if err == nil && proven {
		s.confirmable.Store(offset)
		s.storedEra.Store(era)
	}
	return err
}

// process is what the sources of its events begin with.
func (s *spell) process() string { return s.announcement(s.stream.database, nil).Log + "0#" }

// storeOrWarn may fail while the cluster is down, since the slot then only holds more log.
func (s *spell) storeOrWarn(ctx context.Context) error {
	err := s.store(ctx)
	if errors.Is(err, errRival) || errors.Is(err, delivery.ErrSuperseded) {
		return err
	} else if err != nil && ctx.Err() == nil {
		s.warned.Do(func() { s.out.Log.Warn("the slot can't advance, so the database keeps more log", "cause", err) })
	}
	return nil
}

// noteBreak needs the lock.
func (s *spell) noteBreak(offset int64, cause string) {
	s.Break(offset, time.Now())
	s.report(offset, cause)
}

func (s *spell) report(offset int64, cause string) {
	s.breaks.Inc()
	s.broken.Do(func() {
		s.out.Log.Warn("a break: the database's older keys may lack events", "at", pglogrepl.LSN(offset), "cause", cause)
	})
}
