package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	// lookInterval is how often the server is asked where its log ends.
	lookInterval = 200 * time.Millisecond
	// lookShare leaves the looks that rows wait for a tenth of the time.
	lookShare = 10
	// clockSightings is of how many the quickest gives the server's clock.
	clockSightings = 10
	drainInterval  = 20 * time.Millisecond
)

var errSlotGone = errors.New("the server has taken the slot from this connector")

// sighting is what the server said to a question that was put at a time.
type sighting struct {
	at time.Time
	// took is the round trip, and skew what must be added to the server's clock to get this one's.
	took, skew time.Duration
	// end is how far the log is on disk, and can be read. A commit that does not wait for the disk lies before inserted, and is there after flushWithin.
	end, inserted int64
	flushWithin   time.Duration
	// The slot holds the log from held on, and has yet to give the commits from confirmed on. reader is the process that has it, or 0.
	held, confirmed int64
	reader          uint32
	// guarded says that the slot gives only what the standbys have.
	guarded bool
	// digest is that of a census, which is then the latest.
	digest string
	census *census
	// It shows the changes of the transactions before unborn, but for those that are running.
	unborn  int64
	running []int64
}

// sees takes the lower half of an id, as the log has it.
func (s *sighting) sees(xid uint32) bool {
	age := int32(uint32(s.unborn) - xid)
	return age > 0 && !slices.Contains(s.running, s.unborn-int64(age))
}

func (db *server) look(ctx context.Context, slot, publication string) (s sighting, err error) {
	_, digest := db.settingsAndDigest()
	var clock time.Time
	var standbys string
	s.at = time.Now()
	err = db.ask(ctx, db.published()+`SELECT clock_timestamp(), (pg_current_wal_flush_lsn() - '0/0')::int8, (pg_current_wal_insert_lsn() - '0/0')::int8,
		3 * current_setting('wal_writer_delay')::interval, coalesce(restart_lsn - '0/0', 0)::int8, coalesce(confirmed_flush_lsn - '0/0', 0)::int8, coalesce(active_pid, 0),
		coalesce((to_jsonb(s) ->> 'failover')::bool AND current_setting('synchronized_standby_slots', true) <> '', false),
		pg_snapshot_xmax(pg_current_snapshot())::text::int8, ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8), current_setting('synchronous_standby_names'),
		`+digest+` FROM (SELECT) one LEFT JOIN pg_replication_slots s ON slot_name = $2`,
		[]any{publication, slot}, &clock, &s.end, &s.inserted, &s.flushWithin, &s.held, &s.confirmed, &s.reader, &s.guarded, &s.unborn, &s.running, &standbys, &s.digest)
	s.took = time.Since(s.at)
	s.skew = s.at.Add(s.took / 2).Sub(clock)
	if err == nil && takesForStandby(standbys) {
		err = errTakenForStandby
	}
	return s, err
}

// look takes a sighting. Any failure ends the spell, so that a server which shuts down need not wait for its stream.
func (s *spell) look(ctx context.Context) (sighting, error) {
	s.looking.Lock()
	defer s.looking.Unlock()
	now, err := s.db.look(ctx, s.slot, s.publication)
	latest, whole := s.census, true
	if err == nil && now.digest != latest.digest {
		if latest, whole, err = s.recount(ctx); err == nil { // which may show a later change
			err = s.db.ask(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8", nil, &now.inserted)
		}
	}
	if err != nil {
		return now, err
	}
	before := s.census
	s.census, now.census = latest, latest
	s.heldBytes.Set(float64(now.end - min(cmp.Or(now.held, now.end), now.end)))
	s.lagBytes.Set(float64(now.end - min(cmp.Or(now.confirmed, now.end), now.end)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = append(s.seen[max(0, len(s.seen)+1-clockSightings):], now)
	quickest := slices.MinFunc(s.seen, func(a, b sighting) int { return cmp.Compare(a.took, b.took) })
	s.skew, s.pace = quickest.skew, min(lookShare*quickest.took, lookInterval)
	if s.growth.note(&now); !s.holding {
		return now, nil
	}
	if len(latest.unread) > 0 {
		s.doubtUnread(now, whole && before.continues(s.coverage))
	} else if !whole || !before.continues(s.coverage) { // at some time before the log's present end
		s.noteBreak(now.inserted, "the publication has changed, or a table with rows was renamed, or has entered or left it")
	}
	if s.coverage = latest.coverage; now.reader == 0 {
		s.stream.orphan()
		return now, nil
	} else if now.reader != s.stream.conn.PID() {
		return now, errSlotGone
	}
	s.Open = !now.guarded
	s.Heal(now.inserted, now.at, s.doubtFor)
	return now, nil
}

// doubtUnread keeps every key in doubt while the log lacks a table. It needs the lock.
func (s *spell) doubtUnread(now sighting, unchanged bool) {
	if s.Patchy = max(s.Patchy, now.inserted); !unchanged || now.at.Sub(time.Unix(s.BrokeAt+1, 0)) > s.doubtFor/2 {
		names := slices.Sorted(maps.Values(now.census.unread))
		s.noteBreak(now.inserted, fmt.Sprintf("the log lacks the rows of %.300s, which belong to published tables: make them logged and publish them, or detach them", strings.Join(names, ", ")))
	}
}

// recount takes a census, and reports whether the log has all rows of its tables since the last one.
func (s *spell) recount(ctx context.Context) (_ *census, whole bool, _ error) {
	latest, err := s.db.takeCensus(ctx, s.publication)
	if suspects := latest.suspects(s.census); err != nil || latest.settings != s.census.settings || latest.lacksMore(s.census) {
		return latest, false, err
	} else if len(suspects) > 0 {
		whole, err = s.db.areBlank(ctx, suspects)
		return latest, whole, err
	}
	return latest, true, nil
}

// lookAfter waits for a sighting from after a time.
func (s *spell) lookAfter(ctx context.Context, after time.Time) (sighting, error) {
	for {
		s.mu.Lock()
		last := s.seen[len(s.seen)-1]
		s.mu.Unlock()
		if last.at.After(after) {
			return last, nil
		}
		if signal(s.hurryLook); !delivery.Rest(ctx, drainInterval) {
			return last, ctx.Err()
		}
	}
}

// Drain implements delivery.Writer. A connector that stands by goes by the cluster's cursor.
func (source *Source) Drain(ctx context.Context) error {
	s := source.running.Load()
	if s == nil {
		return errors.New("the source is not reading")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ended, cancel)()
	first, err := s.lookAfter(ctx, time.Now())
	now := first
	for err == nil && now.end < first.inserted && now.at.Sub(first.at) < first.flushWithin+first.took {
		now, err = s.lookAfter(ctx, now.at)
	}
	for err == nil && !s.hasPassed(ctx, now) {
		if !delivery.Rest(ctx, drainInterval) {
			err = ctx.Err()
		}
	}
	return err
}

func (s *spell) hasPassed(ctx context.Context, now sighting) bool {
	s.mu.Lock()
	holding, passed := s.holding, s.proven && s.Offset >= now.end && s.Era == s.storedEra.Load() // no doubt may settle before the nodes know of a break
	s.mu.Unlock()
	if holding {
		return passed
	}
	known, _ := s.out.Cursors(ctx, schema.CursorsCall{Topic: s.slot, Local: true}) // a failure gives none
	c := parseCursor(cluster.FindCursor(known.Cursors, cluster.Cursor{Connector: s.Name()}).Text)
	passed = c != nil && c.Database == s.stream.database && c.Timeline == s.stream.timeline && c.Offset >= now.end && now.census.continues(c.coverage)
	if !passed {
		delivery.Rest(ctx, lookInterval)
	}
	return passed
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
