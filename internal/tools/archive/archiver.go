package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/durable"
)

const (
	// pagesAtOnce bounds the memory for events on their way.
	pagesAtOnce = 32
	// lastRounds is how many it may take to get all that came before the archiver was told to stop.
	lastRounds = 4
	// answerRounds is how many an event waits for the answer to its references, after the pending timeout.
	answerRounds = 5
)

// Config says what is archived where.
type Config struct {
	Cluster *apiclient.Client
	Dir     string
	Entity  string // or "" for all
	Part    cluster.Part
	Log     *slog.Logger
	// Metrics, if set, gets the archiver's.
	Metrics prometheus.Registerer

	every, patience time.Duration
	// reader tells it from other archivers, and family is that of the cluster at its start.
	reader, family uint64
	// stored is the last summary that it has saved, which may have been moved away since.
	stored *hour
}

// resume is what the archiver needs to go on from a commit.
type resume struct {
	Cluster  uint64                   `json:"cluster,string"`
	RosterAt time.Time                `json:"roster_at,omitzero"`
	LastNode cluster.NodeID           `json:"last_node"`
	Nodes    map[cluster.NodeID]*node `json:"nodes"`
	Logs     map[string]watchedLog    `json:"logs,omitempty"`
	// Retentions is that of the last roster, and Shortest has the shortest of all rosters.
	Retentions retentions `json:"retentions,omitempty"`
	Shortest   retentions `json:"shortest,omitempty"`
	Held       []half     `json:"held,omitempty"`
	Verdicts   string     `json:"verdicts"`
	VerdictsAt time.Time  `json:"verdicts_at,omitzero"`
	// VerdictsWhole is a time before which all verdicts have been read. A cursor does not say that, since a shard may be silent.
	VerdictsWhole time.Time `json:"verdicts_whole,omitzero"`
	Rules         uint64    `json:"rules"`
	RulesTag      uint64    `json:"rules_tag,omitzero,string"`
	// RulesAt is the time of the last change. After a restore, versions come again, so it Rereads them all up to a later one.
	RulesAt time.Time `json:"rules_at,omitzero"`
	Rereads bool      `json:"rereads,omitzero"`
	Seen    seenPlace `json:"seen"`
}

type meters struct {
	lines, gaps *prometheus.CounterVec
	through     prometheus.Gauge
}

// archiver is one run between two failures of the disk. Only its own goroutine touches the files and the cursors:
// the others call the cluster, and post what is to be done with the answers.
type archiver struct {
	*writer
	config          *Config
	cluster         *apiclient.Client
	every, patience time.Duration
	meters          meters

	ctx     context.Context
	posts   chan func() error
	turns   chan struct{}
	calls   sync.WaitGroup
	warning rate.Sometimes

	halves                   halves
	inForce                  []byte // as a line, once it is known
	asksRoster, asksChanges  bool
	storedCursor, readCursor atomic.Pointer[string]
	line                     []byte
}

// Run archives until ctx ends, or the cluster refuses for good. It may be killed at any time, and waits for a disk that is full.
func Run(ctx context.Context, c Config) error {
	c.every, c.patience = cmp.Or(c.every, time.Second), cmp.Or(c.patience, patience)
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	lock, err := durable.TakeLock(filepath.Join(c.Dir, ".lock."+partName(c.Part)))
	if errors.Is(err, durable.ErrLocked) {
		return fmt.Errorf("another archiver is writing part %s of %s", c.Part, c.Dir)
	} else if err != nil {
		return err
	}
	defer lock.Release()
	if err := c.reach(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	factory := promauto.With(c.Metrics)
	m := meters{
		lines:   factory.NewCounterVec(prometheus.CounterOpts{Name: "rove_archive_lines_total", Help: "Lines that were committed to the archive."}, []string{"file"}),
		gaps:    factory.NewCounterVec(prometheus.CounterOpts{Name: "rove_archive_gaps_total", Help: "Times at which the archive may have missed something."}, []string{"dropped"}),
		through: factory.NewGauge(prometheus.GaugeOpts{Name: "rove_archive_through_seconds", Help: "The Unix time up to which the archive accounts for all events."}),
	}
	m.gaps.WithLabelValues(string(events))
	m.gaps.WithLabelValues(string(verdicts))
	for {
		err := c.runOnce(ctx, m)
		if !errors.As(err, &diskError{}) || ctx.Err() != nil {
			return err
		}
		c.Log.Error("can't write the archive, and will go on from its last commit", "error", err)
		sleep(ctx, 2*c.every)
	}
}

// reach waits for the cluster, so that a wrong address or token leaves no archive behind.
func (c *Config) reach(ctx context.Context) error {
	warning := rate.Sometimes{Interval: time.Minute}
	for ; ; sleep(ctx, c.every) {
		roster, err := c.Cluster.Roster(ctx)
		switch {
		case err == nil, ctx.Err() != nil:
			c.reader, c.family = rand.Uint64(), roster.Family
			return nil
		case apiclient.StatusOf(err) == http.StatusNotFound:
			return fmt.Errorf("the node is of a release that keeps no history, or is no rove node: %w", err)
		case !apiclient.Temporary(err):
			return err
		}
		warning.Do(func() { c.Log.Warn("cluster not reached", "error", err) })
	}
}

func (c *Config) runOnce(stop context.Context, m meters) error {
	w, err := openWriter(c.Dir, cmp.Or(c.stored, &hour{Family: c.family, Part: c.Part, Entity: c.Entity}), time.Now())
	if w != nil {
		defer func() { c.stored = cmp.Or(w.close(), c.stored) }()
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	a := &archiver{
		writer: w, config: c, cluster: c.Cluster, every: c.every, patience: c.patience, meters: m, ctx: ctx,
		posts: make(chan func() error), turns: make(chan struct{}, pagesAtOnce), warning: rate.Sometimes{Interval: time.Minute},
		halves: halves{waiting: map[string]half{}},
	}
	defer a.calls.Wait()
	defer cancel()
	if a.Resume.Nodes == nil {
		a.Resume.Nodes = map[cluster.NodeID]*node{}
	}
	for _, h := range a.Resume.Held {
		a.halves.join(h.arrival(), h.Event)
	}
	c.Log.Info("archiving", "dir", c.Dir, "part", c.Part.String(), "resuming", a.Resume.Cluster != 0)
	query := apiclient.Query{After: a.Resume.Verdicts, Part: c.Part, Outcomes: verdict.AllOutcomes, Filter: request.Filter{Shadow: true}}
	a.storedCursor.Store(&query.After)
	if a.Resume.VerdictsWhole.IsZero() { // release 13add524 kept none
		a.Resume.VerdictsWhole = a.Resume.VerdictsAt
	}
	a.calls.Go(func() { a.followVerdicts(query) })
	a.calls.Go(func() { a.proveVerdicts(query) })
	return a.loop(stop.Done())
}

func (a *archiver) loop(stop <-chan struct{}) (err error) {
	tick := time.NewTicker(a.every)
	defer tick.Stop()
	var stoppedAt time.Time
	for a.askRoster(); err == nil; {
		select {
		case do := <-a.posts:
			err = do()
		case <-stop:
			stop, stoppedAt = nil, time.Now()
			tick.Reset(a.every / 4)
			a.askRoster()
		case now := <-tick.C:
			err = a.round()
			caughtUp := !earlier(a.Through, a.Resume.VerdictsAt).Before(stoppedAt)
			if stop == nil && (caughtUp || now.Sub(stoppedAt) > lastRounds*a.every) {
				return err
			}
			a.askRoster()
		}
	}
	return err
}

// round commits all that has come.
func (a *archiver) round() error {
	read := a.Resume.RosterAt
	for _, n := range a.Resume.Nodes {
		if read = earlier(read, n.Through); !n.WaitsSince.IsZero() {
			read = earlier(read, n.WaitsSince)
		}
	}
	for _, e := range a.halves.release(read.Add(-a.Timeouts.Pending - answerRounds*a.every)) {
		if err := a.writeEvent(e); err != nil {
			return err
		}
	}
	a.Resume.Held, read = a.halves.list(read)
	a.Through = later(a.Through, read).UTC()
	if a.inForce != nil && a.Files[inForce] == nil && a.open[inForce] == nil {
		if err := a.write(inForce, a.inForce); err != nil {
			return err
		}
	}
	written := map[stream]int64{}
	for s, file := range a.open {
		written[s] = file.lines
	}
	if err := a.commit(time.Now()); err != nil {
		return err
	}
	for s, lines := range written {
		a.meters.lines.WithLabelValues(string(s)).Add(float64(lines))
	}
	a.meters.through.Set(float64(max(a.Through.UnixMilli(), 0)) / 1000)
	a.storedCursor.Store(new(a.Resume.Verdicts))
	return nil
}

func (a *archiver) askRoster() {
	if a.asksRoster {
		return
	}
	a.asksRoster = true
	a.spawn(func() func() error {
		at := time.Now().UTC()
		roster, err := a.cluster.Roster(a.ctx)
		return func() error {
			if a.asksRoster = false; err != nil {
				return a.failed("cluster not reached", err)
			}
			if err := a.takeRoster(&roster, at); err != nil {
				return err
			}
			if roster.Rules > a.Resume.Rules || roster.Rules > 0 && a.inForce == nil {
				a.askChanges()
			}
			return nil
		}
	})
}

func (a *archiver) askChanges() {
	if a.asksChanges {
		return
	}
	a.asksChanges = true
	after := a.Resume.Rules
	a.spawn(func() func() error {
		log, err := a.cluster.RulesLog(a.ctx, after)
		if err == nil {
			a.config.checkEntity(&log.InForce)
		}
		return func() error {
			if a.asksChanges = false; err != nil {
				return a.failed("rules not read", err)
			}
			if a.Resume.Rules != after { // there has been a restore since
				return nil
			}
			return a.takeChanges(&log)
		}
	})
}

// checkEntity warns of one that is likely misspelt. It is no error, since its rules may be yet to come.
func (c *Config) checkEntity(all *schema.RulesInForce) {
	if c.Entity == "" {
		return
	}
	if set, err := compile(all); err == nil && set.Entity(c.Entity) == nil {
		c.Log.Warn("the cluster has no rules for --entity, so there is nothing to keep", "entity", c.Entity)
	}
}

// takeChanges leaves the changes to the first part, so that an archive has each once.
func (a *archiver) takeChanges(log *schema.RulesLog) error {
	s := &a.Resume
	for _, change := range log.Changes {
		s.Rereads = s.Rereads && !change.Time.After(s.RulesAt)
		if s.Rules, s.RulesAt = change.Version, later(s.RulesAt, change.Time); a.Part.Index == 0 && !s.Rereads {
			if err := a.write(changes, lineOf(change)); err != nil {
				return err
			}
		}
	}
	if a.inForce = lineOf(log.InForce); len(log.Changes) == 0 {
		return nil
	}
	if a.Resume.Rules < log.InForce.Version {
		a.askChanges()
		return nil
	}
	return a.write(inForce, a.inForce)
}

func lineOf(value any) []byte {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // it has just been decoded
	return line.Bytes()
}

// spawn runs a call, and posts the function that it returns.
func (a *archiver) spawn(call func() func() error) { a.calls.Go(func() { a.post(call()) }) }

func (a *archiver) post(do func() error) {
	select {
	case a.posts <- do:
	case <-a.ctx.Done():
	}
}

// failed returns a call's error only if no later call can do better.
func (a *archiver) failed(what string, err error) error {
	if !apiclient.Temporary(err) {
		return fmt.Errorf("%s: %w", what, err)
	}
	a.warning.Do(func() { a.config.Log.Warn(what, "error", err) })
	return nil
}

// lose records a gap.
func (a *archiver) lose(dropped stream, from, to time.Time, cause string) {
	gap := Gap{dropped, from.UTC(), later(from, to).UTC(), cause}
	if !a.addGap(gap) {
		return
	}
	if from.IsZero() {
		a.config.Log.Info("the archive begins later than the cluster", "gap", gap.String())
		return
	}
	a.meters.gaps.WithLabelValues(string(dropped)).Inc()
	a.config.Log.Error("the archive has a gap, which counts as dropped", "gap", gap.String())
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
