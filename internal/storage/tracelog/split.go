package tracelog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/request"
)

// Retention says how long events are kept: for Brief if their entity is one of BriefEntities, and else for Usual.
type Retention struct {
	Usual, Brief  time.Duration
	BriefEntities []string // sorted
}

// Split is a node's trace log in two parts, so that an entity with a short
// retention does not take the events of the others with it.
// When an entity becomes brief, its earlier events are blanked in the usual part as they come of age.
// It is safe for concurrent use, but for SetRetention and SetClock.
type Split struct {
	usual, brief *Log
	entities     atomic.Pointer[[]string] // whose events go to the brief part
	watermark    time.Duration            // of the last Clock
	punctual     punctual

	// The usual part has no events of the entities in absent. A file keeps that list across restarts.
	absent     []string
	absentPath string
	retention  Retention
	changed    time.Time // when retention did
	blanked    time.Time // the usual part has no earlier events of the brief entities
}

// OpenSplit opens both parts in dir. They share o.MaxBytes, of which the brief one takes half at most.
func OpenSplit(dir string, o Options) (*Split, error) {
	usual, err := Open(dir, o)
	if err != nil {
		return nil, err
	}
	o.MaxBytes, o.wrote = o.MaxBytes/2, usual.reserve
	brief, err := Open(filepath.Join(dir, "brief"), o)
	if err != nil {
		return nil, errors.Join(err, usual.Close())
	}
	s := &Split{usual: usual, brief: brief, watermark: readWatermark(dir), absentPath: filepath.Join(dir, "brief", "entities.json")}
	var absent []string
	if text, err := os.ReadFile(s.absentPath); err == nil && json.Unmarshal(text, &absent) == nil {
		s.absent = absent // without it, the usual part is cleared once more
	}
	if err := errors.Join(usual.use(), s.route(absent)); err != nil {
		return nil, errors.Join(fmt.Errorf("open the trace log in %s: %w", dir, err), s.Close())
	}
	return s, nil
}

// route has some entities' events go to the brief part. Most clusters never use that.
func (s *Split) route(entities []string) (err error) {
	if len(entities) > 0 {
		err = s.brief.use()
	}
	if err == nil {
		s.entities.Store(&entities)
	}
	return err
}

// SetRetention must be called every second or so, by one goroutine.
func (s *Split) SetRetention(r Retention) {
	if r.Brief != s.retention.Brief || !slices.Equal(r.BriefEntities, s.retention.BriefEntities) {
		s.retention, s.changed, s.blanked = r, time.Now(), time.Time{}
	}
	if err := s.route(r.BriefEntities); err != nil {
		s.usual.files.opts.Log.Warn("can't begin the trace log of the entities with a short retention", "cause", err.Error())
		return
	}
	s.brief.SetRetain(r.Brief)
	s.usual.SetRetain(r.Usual)
	s.saveAbsent(s.blankStrays(r))
}

// blankStrays takes the brief entities' expired events out of the usual part, and returns the entities of which it has none left.
func (s *Split) blankStrays(r Retention) (absent []string) {
	absent = slices.DeleteFunc(slices.Clone(r.BriefEntities), func(entity string) bool { return !slices.Contains(s.absent, entity) })
	// The last event that went astray has been written by now, if it is no later than this.
	through := time.Now().Add(-r.Brief - 4*flushEvery)
	if len(absent) == len(r.BriefEntities) || through.Sub(s.blanked) < r.Brief/minSegments {
		return absent
	}
	f := s.usual.files
	if err := errors.Join(f.blank(r.BriefEntities, s.blanked, through), f.kept.blank(r.BriefEntities, s.blanked, through)); err != nil {
		s.usual.files.opts.Log.Warn("can't remove expired events from the trace log", "cause", err.Error())
		return absent
	}
	if s.blanked = through; through.After(s.changed) {
		return r.BriefEntities
	}
	return absent
}

func (s *Split) saveAbsent(absent []string) {
	if slices.Equal(absent, s.absent) {
		return
	}
	s.absent = absent
	text, _ := json.Marshal(absent) // strings always encode
	err := os.Remove(s.absentPath)  // first, so that a full disk leaves no list that is out of date
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = os.WriteFile(s.absentPath, text, 0o600)
	}
	if err != nil {
		s.usual.files.opts.Log.Warn("can't save the trace log's list of entities; a restart will look through the log again", "cause", err.Error())
	}
}

// Append is Log.Append for the events' parts.
func (s *Split) Append(events []request.Folded) {
	entities := *s.entities.Load()
	if len(entities) == 0 {
		s.usual.Append(events)
		return
	}
	for len(events) > 0 {
		run := 1
		for run < len(events) && events[run].Event.Entity == events[0].Event.Entity {
			run++
		}
		part := s.usual
		if _, isBrief := slices.BinarySearch(entities, events[0].Event.Entity); isBrief {
			part = s.brief
		}
		part.Append(events[:run])
		events = events[run:]
	}
}

// Find is Log.Find for both parts, since an entity may have changed its part.
func (s *Split) Find(entity, key string) ([]Entry, error) {
	usual, err := s.usual.Find(entity, key)
	if err != nil {
		return nil, err
	}
	brief, err := s.brief.Find(entity, key)
	if err != nil || len(brief) == 0 {
		return usual, err
	}
	entries := slices.Concat(usual, brief)
	slices.SortStableFunc(entries, byTime)
	return entries, nil
}

// Sift is Log.Sift for both parts.
func (s *Split) Sift(ctx context.Context, sieve Sieve) {
	var parts sync.WaitGroup
	parts.Go(func() { s.usual.Sift(ctx, sieve) })
	s.brief.Sift(ctx, sieve)
	parts.Wait()
}

// Stats adds up the parts' counters.
func (s *Split) Stats() Stats {
	a, b := s.usual.Stats(), s.brief.Stats()
	return Stats{a.Appended + b.Appended, a.Dropped + b.Dropped, a.Bytes + b.Bytes}
}

// Close closes both parts.
func (s *Split) Close() error { return errors.Join(s.usual.Close(), s.brief.Close()) }
