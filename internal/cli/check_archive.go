package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/archive"
)

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// openArchive returns an archive, and a backtest of it under some rules, or else under the cluster's last.
func (c *Connected) openArchive(out *Output, dir, rulesPath string) (*archive.Archive, *archive.Backtest, error) {
	files, err := archive.Open(dir)
	if err != nil {
		return nil, nil, err
	}
	c.known, c.inForce = files.Connectors, files.InForce
	b := &archive.Backtest{}
	if b.Rules = files.InForce; rulesPath != "" {
		b.Rules, err = c.readRules(out, rulesPath, dir)
	} else if files.RulesLost != "" {
		err = fmt.Errorf("%s, which has the cluster's last rules, is cut short or not there: put it back, or give rules with --rules", files.RulesLost)
	} else if b.Rules == nil {
		err = fmt.Errorf("%s has none of the cluster's rules: give some with --rules", dir)
	}
	return files, b, err
}

// showProgress does so until the function that it returns is called.
func showProgress(out *Output, b *archive.Backtest) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for began, noted := time.Now(), time.Duration(0); ctx.Err() == nil; {
			step, percent := b.Progress()
			if out.Progress("%s the archive (%d%%)", step, percent); !out.showsProgress && time.Since(began) > noted+10*time.Second {
				noted = time.Since(began)
				out.Notef("%s the archive (%d%%)", step, percent)
			}
			select {
			case <-ctx.Done():
			case <-time.After(progressInterval):
			}
		}
	})
	return func() { cancel(); showing.Wait() }
}

func (c *CheckCmd) checkArchive(ctx context.Context, out *Output, shown verdict.Outcomes) error {
	filter, err := (&VerdictFilter{Since: c.Since}).parse(time.Now())
	if err != nil {
		return err
	}
	files, b, err := c.openArchive(out, c.Events, c.Rules)
	if err == nil && c.Against != "" {
		b.Against, err = c.readRules(out, c.Against, c.Rules)
	}
	if err != nil {
		return err
	}
	if filter.Since != 0 {
		if b.Since = time.UnixMilli(filter.Since); b.Since.After(files.Through()) {
			return fmt.Errorf("--since is after the archive's end, at %s", localTime(files.Through()))
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mu sync.Mutex
	var shares []*checkShare
	heading := out.Verdicts(nil)
	flush := func(s *checkShare) {
		mu.Lock()
		defer mu.Unlock()
		if heading.w = out.Stdout; out.Terminal && s.buffer.Len() > 0 {
			heading.head()
		}
		if _, err := s.buffer.WriteTo(out.Stdout); err != nil {
			cancel(err)
		}
	}
	b.Reporter = func() func(now, was *verdict.Verdict) {
		s := &checkShare{tally: newTally(shown, c.Shadow), compares: b.Against != nil}
		s.printer = &VerdictPrinter{out: out, w: &s.buffer, headed: true, dated: true}
		mu.Lock()
		defer mu.Unlock()
		shares = append(shares, s)
		return func(now, was *verdict.Verdict) {
			if s.add(now, was); s.buffer.Len() >= 64<<10 {
				flush(s)
			}
		}
	}
	stop := showProgress(out, b)
	err = b.Run(ctx, files)
	stop()
	all, gone := newTally(shown, c.Shadow), 0
	for _, s := range shares {
		flush(s)
		all.merge(s.tally)
		gone += s.gone
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return err
	}
	switch noteCoverage(out, files, b); {
	case b.Events.Load() == 0 && b.Unruled.Load() > 0:
		return fmt.Errorf("%s has no event of any entity that the rules name", c.Events)
	case b.Events.Load() == 0 && files.Entity != "":
		return fmt.Errorf("%s has no events: it keeps only the entity %q", c.Events, files.Entity)
	case b.Events.Load() == 0:
		return fmt.Errorf("%s has no events", c.Events)
	case b.Recent.Load() == 0:
		return fmt.Errorf("%s has no events since %s", c.Events, localTime(b.Since))
	case b.Against == nil:
		return all.conclude(out, b.Rules, int(b.Events.Load()), "verdicts")
	}
	if marks := int(b.SharedMarks.Load()); marks > 0 {
		out.Notef("under both sets of rules, %s got a * verdict, which is no difference", plural(marks, "key"))
	}
	if gone > 0 {
		out.Notef("the new rules no longer give %s", plural(gone, "verdict"))
	}
	return all.conclude(out, nil, int(b.Events.Load()), "new or changed verdicts")
}

// checkShare takes one goroutine's verdicts.
type checkShare struct {
	*tally
	compares bool
	gone     int
	buffer   bytes.Buffer
	printer  *VerdictPrinter
}

func (s *checkShare) add(now, was *verdict.Verdict) {
	switch {
	case now == nil:
		if s.gone++; s.shows(was) {
			s.printer.printChange(nil, was)
		}
	case !s.count(now) && (was == nil || !s.shows(was)):
	case s.compares && now.Entity != archive.GapEntity && now.Entity != event.ProcessEntity:
		s.printer.printChange(now, was)
	default:
		_ = s.printer.Print(now) // into a buffer
	}
}

func noteCoverage(out *Output, files *archive.Archive, b *archive.Backtest) {
	if b.WholeSince.IsZero() {
		out.Notef("the archive goes from the cluster's founding to %s", localTime(files.Through()))
	} else {
		out.Notef("the archive goes from %s to %s", localTime(b.WholeSince), localTime(files.Through()))
	}
	for i, gap := range b.Gaps {
		if i == 5 {
			out.Notef("it has %s", plural(len(b.Gaps)-i, "further gap"))
			break
		}
		out.Notef("%v", gap)
	}
	if open := int(b.OpenKeys.Load()); open > 0 {
		out.Notef("at its end, verdicts were still to come for %s", plural(open, "key"))
	}
	if unruled := int(b.Unruled.Load()); unruled > 0 {
		out.Notef("left out %s of entities that have no rules here", plural(unruled, "event"))
	}
	if isOther := func(e *rules.Entity) bool { return e.Name != files.Entity }; files.Entity != "" && slices.ContainsFunc(b.Rules.Entities(), isOther) {
		out.Notef("it has only the entity %q, so the rules of the others were not tried", files.Entity)
	}
}
