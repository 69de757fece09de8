package archive

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/model/verdict"
)

// A backtest reports each gap and each lost process that may bear on a key which it judges, whatever its filters are.

// GapEntity is that of the verdict which a gap gets.
const GapEntity = "rove.archive"

// restored is the cause of a gap across which a key's numbers prove nothing.
const restored = "the cluster was restored or recovered"

// beginning is how long after an archiver's first start it may still find that the cluster is older.
const beginning = 10 * time.Second

// shortfall reports a gap if fewer lines were read of a file than its hour counts. It is due once all of its sections have been read.
func (h *hour) shortfall(s stream, read section) (Gap, bool) {
	if x := h.Files[s]; x == nil || read.lines.Load() >= x.Lines {
		return Gap{}, false
	}
	dropped, from := events, cmp.Or(h.Earliest, h.Start)
	if s == verdicts {
		dropped, from = verdicts, earlier(from, h.Start)
	}
	return Gap{dropped, later(from, time.Unix(0, 0)), later(h.Latest, h.Through), filepath.Base(h.path(s)) + " is cut short, or not there"}, true
}

// verdictLag is how long after a doubt the verdict may come which tells that somebody was not heard.
func (b *Backtest) verdictLag() time.Duration { return 2 * b.Timeouts.Pending }

// isNearEnd reports whether a doubt of some time may have its verdict after a part's end.
func (b *Backtest) isNearEnd(p *part, at time.Time) bool {
	return p.last().Through.Sub(at) < b.verdictLag()
}

// weighGaps is due once the files have been read, since those that have lost lines are gaps too.
// A gap in verdicts counts as one in events, since only verdicts tell of the events that senders have lost.
func (b *Backtest) weighGaps(jobs []job) {
	b.Gaps = slices.Clone(b.archive.absent)
	for i, p := range b.archive.parts {
		gaps, coverage := slices.Clone(p.gaps), check.NewCoverage(p.earliest(p.last().Through))
		for _, j := range jobs {
			if g, short := j.hour.shortfall(j.stream, j.section); short && j.part == i && j.from == 0 {
				gaps = append(gaps, g)
			}
		}
		for _, g := range gaps {
			from, isBeginning := p.earliest(g.From), g.From.IsZero() && g.To.Before(p.hours[0].Start.Add(beginning))
			switch {
			case isBeginning:
				coverage.AddBeginning(p.latest(g.To))
			case g.Dropped == verdicts:
				coverage.AddBlindGap(from.Add(-b.verdictLag()), p.latest(g.To))
			case g.Cause == restored:
				coverage.AddBlindGap(from, p.latest(g.To))
			default:
				coverage.AddGap(from, p.latest(g.To))
			}
			if isBeginning && (b.Since.IsZero() || g.To.Before(b.Since)) {
				b.WholeSince = later(b.WholeSince, g.To)
			} else {
				b.Gaps = append(b.Gaps, g)
			}
		}
		for i := range b.lostProcesses {
			at := time.UnixMilli(b.lostProcesses[i].UnixMilli)
			from := p.earliest(at).Add(-b.verdictLag())
			heard := from
			if told, found := lastHeard(&b.lostProcesses[i]); found {
				heard = p.earliest(told)
			}
			coverage.AddLoss(earlier(from, heard), heard, p.latest(at))
		}
		b.archive.addBreaks(p, coverage)
		p.addRetentions(coverage)
		b.coverage = append(b.coverage, coverage)
	}
}

var lastHeardAt = regexp.MustCompile(`, last heard at (\S+Z), has vanished`)

// lastHeard reads a lost process's verdict, whose message lacks that time if the service has a long name.
func lastHeard(v *verdict.Verdict) (_ time.Time, found bool) {
	match := lastHeardAt.FindStringSubmatch(v.Message)
	if match == nil {
		return time.Time{}, false
	}
	at, err := time.Parse(time.RFC3339, match[1])
	return at, err == nil
}

// reportLosses is due once all keys are judged.
func (b *Backtest) reportLosses(report func(now, was *verdict.Verdict)) {
	b.Gaps = slices.DeleteFunc(b.Gaps, func(g Gap) bool { return g.To.Before(b.reach) })
	slices.SortFunc(b.Gaps, func(g, h Gap) int { return cmp.Or(g.From.Compare(h.From), strings.Compare(g.String(), h.String())) })
	b.Gaps = slices.Compact(b.Gaps)
	for _, g := range b.Gaps {
		report(&verdict.Verdict{
			Entity: GapEntity, Key: g.From.UTC().Format(time.RFC3339Nano) + "/" + g.To.UTC().Format(time.RFC3339Nano), Instance: verdict.Instance{Rule: verdict.Monitor},
			Outcome: verdict.Inconclusive, Reason: verdict.Dropped, Message: g.String(), UnixMilli: g.To.UnixMilli(),
		}, nil)
	}
	for i := range b.lostProcesses {
		if v := &b.lostProcesses[i]; !time.UnixMilli(v.UnixMilli).Before(b.reach) {
			report(v, nil)
		}
	}
}
