package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	json "github.com/goccy/go-json"
	"golang.org/x/sync/errgroup"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Backtest judges an archive. It first sorts the events by key, and then judges one key after the other on each core.
type Backtest struct {
	check.Backtest
	// Reporter is called by each goroutine that has verdicts, and returns the function for those, as for check.NewHistory.
	// No two keys' verdicts come in any order.
	Reporter func() func(now, was *verdict.Verdict)

	// These may be read during the run. Recent counts the keys that have an event from Since on.
	Events, Recent, Unruled, OpenKeys atomic.Int64
	// SharedMarks counts the "*" verdicts that Against gives too.
	SharedMarks              atomic.Int64
	bytes, bytesRead, judged atomic.Int64
	sorted                   atomic.Bool

	// After the run, WholeSince is the time before which the archive is only partial, or zero. Gaps has the later ones.
	WholeSince time.Time
	Gaps       []Gap

	archive   *Archive
	only      string // the name of the one key to judge, if set
	sortLimit int64
	coverage  []*check.Coverage // by part
	punctual  [][]wallSpan      // by part

	mu            sync.Mutex
	lostProcesses []verdict.Verdict
	// reach is the earliest time at which a key that is judged may have had an event, or else Since.
	reach time.Time
}

// Progress says what the run is doing, and how much of that it has done.
func (b *Backtest) Progress() (step string, percent int64) {
	if b.sorted.Load() {
		return "judging", min(100*b.judged.Load()/max(b.Events.Load(), 1), 100)
	}
	return "reading", 100 * b.bytesRead.Load() / max(b.bytes.Load(), 1)
}

// job is a section of one part's events or verdicts.
type job struct {
	section
	part   int
	hour   *hour
	stream stream
}

// Run gives all verdicts, and one for each gap.
func (b *Backtest) Run(ctx context.Context, a *Archive) error {
	return b.run(ctx, a, func(ctx context.Context) *keyJudge {
		return b.newJudge(ctx, b.Reporter())
	})
}

func (b *Backtest) run(ctx context.Context, a *Archive, newJudge func(context.Context) *keyJudge) error {
	b.archive, b.InForce, b.Timeouts, b.reach = a, a.InForce, a.timeouts, b.Since
	var jobs []job
	for i, p := range a.parts {
		b.punctual = append(b.punctual, punctualIn(p.hours))
		for _, h := range p.hours {
			needed := []stream{events, repeats}
			if h.Marks > 0 || b.isNearEnd(p, h.Through) {
				needed = append(needed, verdicts)
			}
			for _, s := range needed {
				for _, piece := range h.sections(s) {
					jobs = append(jobs, job{piece, i, h, s})
					b.bytes.Add(piece.to - piece.from)
				}
			}
		}
	}
	file := newSpill()
	defer file.close()
	stacks := make([]stack, firstPiles)
	err := share(ctx, len(jobs), func(ctx context.Context, next func() (int, bool)) error {
		r := &jobReader{Backtest: b, dealer: newDealer(file, firstPiles, 0, 0, math.MaxUint64), parser: newLineParser()}
		b.mu.Lock()
		for i := range stacks {
			stacks[i] = append(stacks[i], &r.dealer.piles[i])
		}
		b.mu.Unlock()
		for i, ok := next(); ok; i, ok = next() {
			if err := r.read(ctx, jobs[i], i); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	b.weighGaps(jobs)
	b.sorted.Store(true)
	stacks = slices.DeleteFunc(stacks, func(s stack) bool { return s.total().bytes == 0 })
	slices.SortFunc(stacks, func(s, t stack) int { return cmp.Compare(t.total().bytes, s.total().bytes) }) // a busy key must not come last
	defer b.reportLosses(b.Reporter())
	return share(ctx, len(stacks), func(ctx context.Context, next func() (int, bool)) error {
		j := newJudge(ctx)
		defer j.close()
		for i, ok := next(); ok; i, ok = next() {
			if err := cmp.Or(stacks[i].sorted(cmp.Or(b.sortLimit, sortedBytes), j.take), j.endKey()); err != nil {
				return err
			}
		}
		return nil
	})
}

// share runs a worker on each core, which takes the numbers of some tasks from next.
func share(ctx context.Context, tasks int, work func(ctx context.Context, next func() (int, bool)) error) error {
	group, running := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(tasks, runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			return work(running, func() (int, bool) {
				i := int(taken.Add(1)) - 1
				return i, i < tasks && running.Err() == nil
			})
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// jobReader makes records of lines.
type jobReader struct {
	*Backtest
	dealer       *dealer
	parser       *lineParser
	record, name []byte
	// failure is one that is no fault of a line.
	failure error
}

func (r *jobReader) read(ctx context.Context, j job, number int) error {
	var a arrival
	var taken, unruled int64
	if j.stream != repeats {
		defer func() { r.Events.Add(taken); r.Unruled.Add(unruled) }()
	}
	place := uint64(number) << 36
	err := j.read(&r.bytesRead, func(line []byte) (err error) {
		if place++; place%1024 == 0 && ctx.Err() != nil {
			r.failure = ctx.Err()
		}
		if j.stream != verdicts {
			err = r.parser.parse(line, &a)
		} else {
			err = r.parseMark(line, &a, r.archive.parts[j.part])
		}
		if err != nil || a.Key == "" {
			return cmp.Or(r.failure, err)
		}
		now, old := r.Rules.Entity(a.Entity), r.Against.Entity(a.Entity)
		switch r.name = cluster.AppendKey(r.name[:0], a.Entity, a.Key); {
		case now == nil && old == nil:
			unruled += min(int64(a.Seq), 1)
		case r.only == "" || r.only == string(r.name):
			if r.only == "" && a.Source != "" && !readsAttrs(now, a.Type) && !readsAttrs(old, a.Type) {
				a.Attrs = nil
			}
			taken += min(int64(a.Seq), 1) // a mark is no event
			r.failure = cmp.Or(r.failure, r.dealer.deal(r.pack(&a, j.part, place)))
			if age := a.Age - millis(a.stamp.Cut); a.Source != "" && (mayHoldDoubt(now, age) || mayHoldDoubt(old, age)) {
				a.Event = event.Event{Type: check.HeldType, Age: age}
				r.failure = cmp.Or(r.failure, r.dealer.deal(r.pack(&a, j.part, place)))
			}
		}
		return r.failure
	})
	return cmp.Or(r.failure, err)
}

func readsAttrs(entity *rules.Entity, eventType string) bool {
	return entity != nil && entity.Type(eventType) != nil && entity.Type(eventType).ReadsAttrs
}

// mayHoldDoubt reports whether an event is so old that a doubt from after its emit may have been due before its arrival.
func mayHoldDoubt(entity *rules.Entity, age time.Duration) bool {
	return entity != nil && entity.DoubtWait() > 0 && age > entity.DoubtWait()/2
}

// parseMark makes an event of a verdict that tells what the cluster knew. For any other, it leaves no key.
func (r *jobReader) parseMark(line []byte, a *arrival, p *part) error {
	var in verdict.JSON
	var v verdict.Verdict
	if err := cmp.Or(json.Unmarshal(line, &in), in.Into(&v)); err != nil {
		return err
	}
	switch *a = (arrival{at: time.UnixMilli(v.UnixMilli)}); {
	case !isMark(&v):
		if v.Outcome != verdict.Inconclusive && r.isNearEnd(p, a.at) {
			a.Entity, a.Key, a.Type, a.Age, a.Attrs = v.Entity, v.Key, check.DecidedType, r.verdictLag(), []byte(v.Rule)
		}
	case v.Entity == event.ProcessEntity:
		r.mu.Lock()
		r.lostProcesses = append(r.lostProcesses, v.Clone())
		r.mu.Unlock()
	case v.Settled || v.Reason == verdict.Unsure:
		if a.Entity, a.Key, a.Type, a.Age = v.Entity, v.Key, check.UnsettledType, r.verdictLag(); v.Settled {
			a.Type = check.SettledType
		} else if strings.Contains(v.Message, monitor.NotAllHeard) {
			a.Type = check.UnheardType
		}
	case v.Reason == verdict.MissingEvent:
		a.Entity, a.Key, a.Type = v.Entity, v.Key, check.GaveUpType
	case v.Reason == verdict.Expired:
		a.Entity, a.Key, a.Type = v.Entity, v.Key, check.ExpiredType
	default:
		a.Entity, a.Key, a.Type = v.Entity, v.Key, check.SuspectedType
	}
	if v.Trigger.Seq > 0 && !v.Settled {
		a.After = []event.ID{v.Trigger}
	}
	return nil
}

func (r *jobReader) pack(a *arrival, part int, place uint64) record {
	at, doubt := r.archive.parts[part].date(a)
	if a.Source == "" {
		at = at.Add(-a.Age) // a mark comes so long before its verdict
	}
	b := codec.Bytes(codec.Fixed64(codec.Fixed64(codec.Fixed32(r.record[:0], 0), uint64(at.UnixNano())), place), r.name)
	if r.only == "" {
		a.node = ""
	}
	b = codec.Bytes(codec.Uint(codec.Uint(codec.Fixed64(codec.Uint(b, part), a.Digest), a.Age), a.Earlier+doubt), a.node)
	b = codec.Uint(appendSigned(appendSigned(b, a.at.UnixMilli()-at.UnixMilli()), a.stamp.Cut), heldAt(r.punctual[part], a))
	b = codec.Bool(codec.Bool(codec.Uint(b, a.stamp.Number), a.stamp.Marked), a.stamp.Unanswered)
	a.Entity, a.Key = "", ""
	r.record = clientproto.AppendEvent(b, &a.Event)
	binary.LittleEndian.PutUint32(r.record, uint32(len(r.record)))
	return r.record
}

func appendSigned(b []byte, v int64) []byte { return codec.Uint(b, v<<1^v>>63) }

func readSigned(r *codec.Reader) int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// keyJudge gives sorted records to a history.
type keyJudge struct {
	*Backtest
	history *check.History
	name    string // of the key in hand
	part    *part  // of that key
	ids     []event.ID
	taken   int64
	// These are for the Backtest's fields of such names.
	recent int64
	reach  time.Time
	// visit, if set, gets each arrival too.
	visit func(*arrival)
}

// newJudge returns one whose verdicts have the wall clock's times.
func (b *Backtest) newJudge(ctx context.Context, report func(now, was *verdict.Verdict)) *keyJudge {
	j := &keyJudge{Backtest: b, reach: b.Since}
	j.history = check.NewHistory(ctx, b.Backtest, func(now, was *verdict.Verdict) {
		for _, v := range [...]*verdict.Verdict{now, was} {
			if v != nil {
				v.UnixMilli = j.part.wall(time.UnixMilli(v.UnixMilli)).UnixMilli()
			}
		}
		report(now, was)
	})
	return j
}

func (j *keyJudge) take(packed record) error {
	r := codec.NewReader(packed[4:])
	at := time.Unix(0, int64(r.Fixed64()))
	r.Fixed64()
	name, part, digest, age, sooner := r.View(), r.Uint(), r.Fixed64(), time.Duration(r.Uint()), time.Duration(r.Uint())
	a := arrival{node: r.View(), at: time.UnixMilli(at.UnixMilli() + readSigned(&r))}
	folded := check.Arrival{At: at, Cut: millis(readSigned(&r)), Held: millis(int64(r.Uint())), Fold: check.Fold{Number: r.Uint(), Marked: r.Bool(), Unanswered: r.Bool()}}
	if cap(j.ids)-len(j.ids) < 16 {
		j.ids = make([]event.ID, 0, 1024)
	}
	j.ids = clientproto.ReadEvent(&r, &a.Event, j.ids)
	a.Entity, a.Key = cluster.SplitKey(name)
	if a.Digest, a.Age, a.Earlier = digest, age, sooner; name != j.name {
		if err := cmp.Or(j.endKey(), j.history.Begin(a.Entity, a.Key, j.coverage[part])); err != nil {
			return err
		}
		j.name, j.part = name, j.archive.parts[part]
		j.history.Since = j.part.earliest(j.Since)
	}
	if since := &j.history.Since; a.Source != "" && a.at.Before(j.Since) { // the key's own events tell more exactly where that lies
		*since = later(*since, at.Add(1))
	} else if a.Source != "" {
		*since = earlier(*since, at)
	}
	if j.taken += min(int64(a.Seq), 1); j.taken == 1024 {
		j.judged.Add(j.taken)
		j.taken = 0
	}
	if j.visit != nil {
		j.visit(new(a))
	}
	return j.history.Add(&a.Event, folded)
}

func (j *keyJudge) endKey() error {
	if j.name == "" {
		return nil
	}
	open, err := j.history.End()
	if j.name = ""; open {
		j.OpenKeys.Add(1)
	}
	if from, isRecent := j.history.Reach(); isRecent {
		if j.recent++; !j.Since.IsZero() {
			j.reach = earlier(j.reach, j.part.wall(from))
		}
	}
	return err
}

func (j *keyJudge) close() {
	j.history.Close()
	j.Recent.Add(j.recent)
	j.SharedMarks.Add(j.history.SharedMarks())
	j.mu.Lock()
	defer j.mu.Unlock()
	j.Backtest.reach = earlier(j.Backtest.reach, j.reach)
}
