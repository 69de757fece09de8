package tracelog

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
)

// Retention says how long events are kept: for Brief if their entity is one of BriefEntities, and else for Usual.
type Retention struct {
	Usual, Brief  time.Duration
	BriefEntities []string // sorted
}

// Split is a node's trace log in two parts, so that an entity with a short
// retention does not take the events of the others with it. Segments expire whole,
// so when an entity becomes brief the usual part is kept as briefly, until that
// entity's events have left it. It is safe for concurrent use, but for SetRetention.
type Split struct {
	usual, brief *Log
	entities     atomic.Pointer[[]string] // whose events go to the brief part

	// The usual part has no events of the entities in absent. A file keeps that list across restarts.
	absent     []string
	absentPath string
	retention  Retention
	changed    time.Time // when retention did
}

// OpenSplit opens both parts in dir. They share o.MaxBytes, of which the brief one takes half at most.
func OpenSplit(dir string, o Options) (*Split, error) {
	usual, err := Open(dir, o)
	if err != nil {
		return nil, err
	}
	o.MaxBytes /= 2
	brief, err := Open(filepath.Join(dir, "brief"), o)
	if err != nil {
		return nil, errors.Join(err, usual.Close())
	}
	s := &Split{usual: usual, brief: brief, absentPath: filepath.Join(dir, "brief", "entities.json")}
	var absent []string
	if text, err := os.ReadFile(s.absentPath); err == nil && json.Unmarshal(text, &absent) == nil {
		s.absent = absent // without it, the usual part is cleared once more
	}
	s.entities.Store(&absent)
	return s, nil
}

// SetRetention must be called every second or so, by one goroutine.
func (s *Split) SetRetention(r Retention) {
	if r.Brief != s.retention.Brief || !slices.Equal(r.BriefEntities, s.retention.BriefEntities) {
		s.retention, s.changed = r, time.Now()
	}
	absent := r.BriefEntities
	// The last event that went astray is flushed, its segment is sealed, and that expires.
	if clearing := 4*flushEvery + r.Brief/minSegments + r.Brief; time.Since(s.changed) < clearing {
		absent = slices.DeleteFunc(slices.Clone(absent), func(entity string) bool { return !slices.Contains(s.absent, entity) })
	}
	s.saveAbsent(absent)
	s.entities.Store(&r.BriefEntities)
	s.brief.SetRetain(r.Brief)
	if len(absent) < len(r.BriefEntities) {
		s.usual.SetRetain(r.Brief)
	} else {
		s.usual.SetRetain(r.Usual)
	}
	s.usual.files.reserved.Store(s.brief.Stats().Bytes)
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
		s.usual.files.opts.Log.Warn("can't save the trace log's list of entities; a restart may remove events early", "cause", err.Error())
	}
}

// Append copies events into their parts. It never waits for the disk.
func (s *Split) Append(events []event.Event) {
	entities := *s.entities.Load()
	if len(entities) == 0 {
		s.usual.Append(events)
		return
	}
	for len(events) > 0 {
		run := 1
		for run < len(events) && events[run].Entity == events[0].Entity {
			run++
		}
		part := s.usual
		if _, isBrief := slices.BinarySearch(entities, events[0].Entity); isBrief {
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
	slices.SortStableFunc(entries, func(a, b Entry) int { return a.At.Compare(b.At) })
	return entries, nil
}

// Stats adds up the parts' counters.
func (s *Split) Stats() Stats {
	a, b := s.usual.Stats(), s.brief.Stats()
	return Stats{a.Appended + b.Appended, a.Dropped + b.Dropped, a.Bytes + b.Bytes}
}

// Close closes both parts.
func (s *Split) Close() error { return errors.Join(s.usual.Close(), s.brief.Close()) }
