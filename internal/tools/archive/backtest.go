package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"path/filepath"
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

// GapEntity is that of the verdict which a gap gets.
const GapEntity = "rove.archive"

// beginning is how long after an archiver's first start it may still find that the cluster is older.
const beginning = 10 * time.Second

// Backtest judges an archive. It first sorts the events by key, and then judges one key after the other on each core.
type Backtest struct {
	check.Backtest
	// Reporter is called by each goroutine that has verdicts, and returns the function for those, as for check.NewHistory.
	// No two keys' verdicts come in any order.
	Reporter func() func(now, was *verdict.Verdict)

	// These may be read during the run.
	Events, Unruled, OpenKeys atomic.Int64
	bytes, bytesRead, judged  atomic.Int64
	sorted                    atomic.Bool

	// After the run, WholeSince is the time before which the archive is only partial, or zero. Gaps has the later ones.
	WholeSince time.Time
	Gaps       []Gap

	archive   *Archive
	only      string // the name of the one key to judge, if set
	sortLimit int64
	coverage  []*check.Coverage // by part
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
	b.archive, b.InForce, b.Timeouts = a, a.InForce, a.timeouts
	var jobs []job
	for i, p := range a.parts {
		for _, h := range p.hours {
			for _, s := range []stream{events, repeats, verdicts}[:2+min(h.Marks, 1)] {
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
	var mu sync.Mutex
	err := share(ctx, len(jobs), func(ctx context.Context, next func() (int, bool)) error {
		r := &jobReader{Backtest: b, dealer: newDealer(file, firstPiles, 0, 0, math.MaxUint64), parser: newLineParser()}
		mu.Lock()
		for i := range stacks {
			stacks[i] = append(stacks[i], &r.dealer.piles[i])
		}
		mu.Unlock()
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
	return share(ctx, len(stacks), func(ctx context.Context, next func() (int, bool)) error {
		j := newJudge(ctx)
		defer j.history.Close()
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

// weighGaps is due once the files have been read, since those that have lost lines are gaps too.
func (b *Backtest) weighGaps(jobs []job) {
	b.Gaps = slices.Clone(b.archive.absent)
	for i, p := range b.archive.parts {
		gaps, coverage := slices.Clone(p.gaps), check.NewCoverage(p.earliest(p.last().Through))
		for _, j := range jobs {
			if x := j.hour.Files[j.stream]; j.part == i && j.from == 0 && x != nil && j.lines.Load() < x.Lines {
				from := later(cmp.Or(j.hour.Earliest, j.hour.Start), time.Unix(0, 0))
				gaps = append(gaps, Gap{events, from, later(j.hour.Latest, j.hour.Through), filepath.Base(j.hour.path(j.stream)) + " is cut short, or not there"})
			}
		}
		for _, g := range gaps {
			if g.Dropped == events {
				coverage.AddGap(p.earliest(g.From), p.latest(g.To))
			}
			switch {
			case g.From.IsZero() && g.Dropped == events && g.To.Before(p.hours[0].Start.Add(beginning)) && (b.Since.IsZero() || g.To.Before(b.Since)):
				b.WholeSince = later(b.WholeSince, g.To)
			case !g.To.Before(b.Since):
				b.Gaps = append(b.Gaps, g)
			}
		}
		b.archive.addBreaks(p, coverage)
		p.addRetentions(coverage)
		b.coverage = append(b.coverage, coverage)
	}
	slices.SortFunc(b.Gaps, func(g, h Gap) int { return cmp.Or(g.From.Compare(h.From), strings.Compare(g.String(), h.String())) })
	b.Gaps = slices.Compact(b.Gaps)
	report := b.Reporter()
	for _, g := range b.Gaps {
		if g.Dropped == events {
			report(&verdict.Verdict{
				Entity: GapEntity, Key: g.From.UTC().Format(time.RFC3339Nano) + "/" + g.To.UTC().Format(time.RFC3339Nano), Instance: verdict.Instance{Rule: verdict.Monitor},
				Outcome: verdict.Inconclusive, Reason: verdict.Dropped, Message: g.String(), UnixMilli: g.To.UnixMilli(),
			}, nil)
		}
	}
}

// jobReader makes records of lines.
type jobReader struct {
	*Backtest
	dealer       *dealer
	parser       *lineParser
	record, name []byte
	report       func(now, was *verdict.Verdict)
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
			err = r.parseMark(line, &a)
		}
		if err != nil || a.Key == "" {
			return cmp.Or(r.failure, err)
		}
		now, old := r.Rules.Entity(a.Entity), r.Against.Entity(a.Entity)
		switch r.name = cluster.AppendKey(r.name[:0], a.Entity, a.Key); {
		case now == nil && old == nil:
			unruled += min(int64(a.Seq), 1)
		case r.only == "" || r.only == string(r.name):
			if r.only == "" && !readsAttrs(now, a.Type) && !readsAttrs(old, a.Type) {
				a.Attrs = nil
			}
			taken += min(int64(a.Seq), 1) // a mark is no event
			r.failure = cmp.Or(r.failure, r.dealer.deal(r.pack(&a, j.part, place)))
		}
		return r.failure
	})
	return cmp.Or(r.failure, err)
}

func readsAttrs(entity *rules.Entity, eventType string) bool {
	return entity != nil && entity.Type(eventType) != nil && entity.Type(eventType).ReadsAttrs
}

// parseMark makes an event of a verdict that tells what the cluster knew. For any other, it leaves no key.
func (r *jobReader) parseMark(line []byte, a *arrival) error {
	var in verdict.JSON
	var v verdict.Verdict
	if err := cmp.Or(json.Unmarshal(line, &in), in.Into(&v)); err != nil {
		return err
	}
	switch *a = (arrival{at: time.UnixMilli(v.UnixMilli)}); {
	case !isMark(&v):
	case v.Entity == event.ProcessEntity:
		if r.report == nil {
			r.report = r.Reporter()
		}
		if r.Against == nil && r.only == "" && !a.at.Before(r.Since) {
			r.report(&v, nil)
		}
	case v.Settled || v.Reason == verdict.Unsure:
		if a.Entity, a.Key, a.Type, a.Age = v.Entity, v.Key, check.UnsettledType, 2*r.Timeouts.Pending; v.Settled {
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
	b = codec.Uint(appendSigned(appendSigned(b, a.at.UnixMilli()-at.UnixMilli()), a.stamp.Cut), a.stamp.Held)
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
	// visit, if set, gets each arrival too.
	visit func(*arrival)
}

// newJudge returns one whose verdicts have the wall clock's times.
func (b *Backtest) newJudge(ctx context.Context, report func(now, was *verdict.Verdict)) *keyJudge {
	j := &keyJudge{Backtest: b}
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
	cut, held := millis(readSigned(&r)), millis(int64(r.Uint()))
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
	return j.history.Add(&a.Event, check.Arrival{At: at, Cut: cut, Held: held})
}

func (j *keyJudge) endKey() error {
	if j.name == "" {
		return nil
	}
	open, err := j.history.End()
	if j.name = ""; open {
		j.OpenKeys.Add(1)
	}
	return err
}
