package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/kestrel"
)

// DefaultEntity is the entity under which the audit adds its rules to a cluster's.
const DefaultEntity = "rove-audit"

// Config describes an audit.
type Config struct {
	Cluster apiclient.Config
	Entity  string // DefaultEntity if empty
	// MoreRules are further items for the list in Rules.
	MoreRules string
	Seed      uint64
	// Rate is in events a second. Live is how many parcels are under way once the load has built up.
	Rate  float64
	Live  int
	Burst kestrel.Burst // At counts from StartLoad
	// LibraryShare is the part of the parcels, from 0 to 1, that goes through the client library and not HTTP.
	LibraryShare float64
	// Tune, if set, may change the options of each client library. Its machine is an index in Cluster.URLs.
	Tune func(machine int, options *client.Options)
	// PendingTimeout and Retain are the nodes' settings. Retain may be 0 if it outlasts the audit.
	PendingTimeout, Retain time.Duration
	// Patience is how long the cluster gets for each step of starting and finishing.
	Patience  time.Duration
	Tolerance Tolerance
}

// Audit is an audit under way.
type Audit struct {
	*Record
	// LoadBegan is when StartLoad was called.
	LoadBegan time.Duration

	config   Config
	prefix   string
	began    time.Time
	nodes    nodeSet
	workload *kestrel.Workload
	outboxes []outbox // by machine
	library  library
	last     *subscriber

	running, loading    context.Context
	stop, stopLoad      context.CancelFunc
	workers, generators sync.WaitGroup
}

// Start adds the audit's rules to the cluster's and starts its readers. The caller must call Close.
func Start(ctx context.Context, c Config) (*Audit, error) {
	if len(c.Cluster.URLs) == 0 {
		return nil, errors.New("no node's URL was given")
	}
	if !(c.LibraryShare >= 0 && c.LibraryShare <= 1) {
		return nil, fmt.Errorf("the library's share must be from 0 to 1, not %v", c.LibraryShare)
	}
	c.Entity = cmp.Or(c.Entity, DefaultEntity)
	text := append(Rules(c.Entity), c.MoreRules...)
	book, err := newRuleBook(text)
	if err != nil {
		return nil, err
	}
	a := &Audit{
		Record: newRecord(book, c.PendingTimeout, c.Tolerance), config: c, began: time.Now(),
		prefix: fmt.Sprintf("%08x-", rand.Uint32()), outboxes: make([]outbox, len(c.Cluster.URLs)),
	}
	a.nodes.config = c.Cluster
	a.running, a.stop = context.WithCancel(ctx)
	a.loading, a.stopLoad = context.WithCancel(a.running)
	if err := a.prepare(text); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Burst gives the first node ten times the mean load, from up to 20,000 parcels.
func Burst(at, length time.Duration) kestrel.Burst {
	return kestrel.Burst{At: at, For: length, Factor: 10, Parcels: 20_000}
}

// Rules is the audit's rules file.
func Rules(entity string) []byte {
	return []byte(strings.Replace(kestrel.Rules, "entity: "+kestrel.Entity, "entity: "+entity, 1))
}

func (a *Audit) prepare(rules []byte) (err error) {
	ctx, cancel := context.WithTimeout(a.running, a.config.Patience)
	defer cancel()
	if a.workload, err = newWorkload(a.config, a.prefix); err != nil {
		return err
	}
	if err := a.Use(a.config.Cluster.URLs); err != nil {
		return err
	}
	if err := a.install(ctx, rules); err != nil {
		return err
	}
	// A cursor is good for one filter only, so each of the two filters skips the older verdicts.
	starts := map[bool]*subscriber{false: {record: a.Record, who: lastReader}, true: {record: a.Record, who: alarms}}
	for _, s := range starts {
		if err := a.readToEnd(ctx, s); err != nil {
			return err
		}
	}
	a.last = starts[false]
	for who := range poller + 1 {
		s := &subscriber{record: a.Record, who: who, cursor: starts[who == alarms].cursor}
		a.workers.Go(func() { a.subscribe(a.running, s) })
	}
	a.workers.Go(func() { a.dispatch(a.running) })
	return a.openLibrary()
}

func newWorkload(c Config, prefix string) (*kestrel.Workload, error) {
	k := kestrel.Default()
	k.Seed, k.Prefix, k.Rate, k.Live, k.Machines, k.Burst = c.Seed, prefix, c.Rate, c.Live, len(c.Cluster.URLs), c.Burst
	k.Violations, k.Late = 0.05, 0.05                                                          // more than in life, since these are the hard cases
	k.Shared = kestrel.Shared{Writers: min(k.Machines, 50), Rate: min(max(1, k.Rate/20), 300)} // nodes race for this key
	w, err := kestrel.New(k)
	if err != nil || k.Burst.For == 0 {
		return w, err
	}
	k.Burst.At += w.Start()
	return kestrel.New(k)
}

// install appends the audit's rules to the cluster's, unless they are there.
func (a *Audit) install(ctx context.Context, rules []byte) error {
	cluster, err := apiclient.New(a.config.Cluster)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for {
		if err := appendRules(ctx, cluster, rules); err == nil {
			return nil
		} else if apiclient.StatusOf(err) != http.StatusPreconditionFailed {
			return fmt.Errorf("adding rules for the entity %q: %w", a.rules.entity, err)
		}
	}
}

// appendRules fails if another put comes in between, except on a release without rule sets, which can't tell.
func appendRules(ctx context.Context, cluster *apiclient.Client, rules []byte) error {
	all, err := cluster.RuleSets(ctx) // before the text, which so is no older than the version
	hasSets := err == nil
	if !hasSets && apiclient.StatusOf(err) != http.StatusNotFound {
		return err
	}
	present, err := cluster.Rules(ctx)
	switch {
	case err != nil && apiclient.StatusOf(err) != http.StatusNotFound:
		return err
	case bytes.Contains(present, rules):
		return nil
	case len(bytes.TrimSpace(present)) > 0:
		rules = slices.Concat(present, []byte("\n---\n"), rules)
	}
	if !hasSets {
		_, err = cluster.PutRules(ctx, rules)
		return err
	}
	version := "0"
	if i := slices.IndexFunc(all.Sets, func(s schema.RuleSet) bool { return s.Name == rulebook.Default }); i >= 0 {
		version = cmp.Or(all.Sets[i].ETag, fmt.Sprint(all.Sets[i].Latest.Version))
	}
	_, err = cluster.PutRuleSet(ctx, apiclient.Put{Set: rulebook.Default, Text: rules, IfVersion: version})
	return err
}

// Now is the time since the audit began.
func (a *Audit) Now() time.Duration { return time.Since(a.began) }

// Key returns a key that belongs to this audit alone.
func (a *Audit) Key(name string) string { return a.prefix + name }

// Use replaces the list of nodes that HTTP calls go to.
func (a *Audit) Use(urls []string) error { return a.nodes.use(urls) }

// StartLoad starts the Kestrel workload and the lookups.
func (a *Audit) StartLoad() {
	a.LoadBegan = a.Now()
	parts := 1 + int(a.config.Rate)/eventsPerGenerator
	for i := range parts {
		a.generators.Go(func() { a.generate(a.loading, kestrel.Whole.Split(i, parts)) })
	}
	a.workers.Go(func() { a.browse(a.loading) })
}

// StopLoad stops the workload, and waits a patient while until all of it is acknowledged.
func (a *Audit) StopLoad() {
	a.stopLoad()
	a.generators.Wait()
	a.Await(a.config.Patience, func() bool {
		for i := range a.outboxes {
			if !a.outboxes[i].idle() {
				return false
			}
		}
		return a.library.idle()
	})
}

// Await reports whether the condition came true in time.
func (a *Audit) Await(limit time.Duration, condition func() bool) bool {
	for end := a.Now() + limit; !condition(); {
		if a.Now() > end || !sleep(a.running, retryPause) {
			return false
		}
	}
	return true
}

// awaitAll waits until no history is outstanding.
func (a *Audit) awaitAll(limit time.Duration, outstanding func(*History) bool) {
	left := slices.Clone(a.Histories())
	a.Await(limit, func() bool {
		left = slices.DeleteFunc(left, func(h *History) bool { return !outstanding(h) })
		return len(left) == 0
	})
}

// Finish stops the load, waits for what the cluster still owes, and checks the record.
// Faults and calls of Send must have ended. It fails only if the audit was cancelled.
func (a *Audit) Finish() (*Report, error) {
	if a.loading.Err() == nil {
		a.StopLoad()
	}
	a.checkCounts()
	a.library.close()
	a.awaitAll(a.pendingTimeout+lateness, func(h *History) bool { return h.awaited(a.Now()) })

	ctx, cancel := context.WithTimeout(a.running, a.config.Patience+time.Minute)
	defer cancel()
	a.Survey(ctx, sample(a.Histories(), lastLookups), func(*History, schema.Monitor) {})
	var end ending
	if askedAt := a.Now(); a.config.Retain == 0 || askedAt < a.config.Retain {
		if err := a.readToEnd(ctx, a.last); a.Assert(Recovers, err == nil, "%v", err) {
			end.rereadAt = askedAt
		}
	}
	end.at = a.Now()
	a.awaitAll(a.config.Patience, func(h *History) bool { return h.undelivered(end.at) })
	if err := a.running.Err(); err != nil {
		return nil, err
	}
	a.Close()
	report := a.check(end)
	report.Figures = append(report.Figures, a.library.figures()...)
	return report, nil
}

// Close stops everything that the audit started.
func (a *Audit) Close() {
	a.stop()
	a.generators.Wait()
	a.library.close()
	a.workers.Wait()
	a.nodes.close()
}
