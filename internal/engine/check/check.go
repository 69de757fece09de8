// Package check runs the monitors over a file of events, with no cluster.
//
// The input is cut into blocks of lines. Blocks are parsed in
// parallel, and each key then goes to one of several folders, which see the
// blocks in order. So the verdicts, and their order, do not depend on the
// number of cores.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Options say where a run's results go. Run calls the functions from its own goroutine.
type Options struct {
	// Verdict gets the verdicts in the order of the lines that decided them, and
	// then those of resumed keys and of timeouts, by key. Each is valid only during the call.
	Verdict func(*verdict.Verdict) error
	// Progress, if set, is called after each block of input.
	Progress func(events int) error
	// BadTime, if set, gets the first line whose time could count for "within" and cannot be read.
	BadTime func(line int)
	// Lookalike, if set, hears once of each type that nearly equals one of the rules'.
	Lookalike func(Lookalike)
	// Workers is the number of cores to use. The default is all.
	Workers int
}

// LineError is bad input.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// Run checks the JSON lines of in, as if all timeouts ran out at their end, and
// returns how many events it read. It stops at the first bad line, after giving
// the verdicts that the lines before it decided. If in is an *io.SectionReader, all
// cores read it, from its start.
func Run(ctx context.Context, set *rules.Set, in io.Reader, o Options) (events int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	file, _ := in.(*io.SectionReader)
	p := newPipeline(ctx, set, file, cmp.Or(o.Workers, runtime.GOMAXPROCS(0)))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()

	if file != nil {
		workers.Go(func() { p.divideFile(ctx) })
	} else {
		go p.readStream(ctx, in) // not waited for: nothing can interrupt a read from a pipe
	}
	for i := range p.folders {
		workers.Go(func() { (&worker{pipeline: p, index: i}).run(ctx) })
	}
	lines, told := 0, map[Lookalike]bool{}
	for {
		b, ok := receive(ctx, p.toReport)
		if ok {
			_, ok = receive(ctx, b.folded)
		}
		if !ok {
			return events, ctx.Err()
		}
		if err := b.report(set, o.Verdict); err != nil {
			return events, err
		}
		events += len(b.folders)
		if b.badTime != 0 && o.BadTime != nil {
			o.BadTime(lines + b.badTime)
			o.BadTime = nil
		}
		for _, l := range b.lookalikes {
			if name := (Lookalike{Entity: l.Entity, Type: l.Type}); !told[name] && o.Lookalike != nil {
				told[name], l.Line = true, lines+l.Line
				o.Lookalike(l)
			}
		}
		if b.err != nil {
			if bad := (*LineError)(nil); errors.As(b.err, &bad) {
				bad.Line += lines
			}
			return events, b.err
		}
		if b.last {
			return events, reportTimeouts(p.folders, o.Verdict)
		}
		lines += b.lines
		p.free <- b
		if o.Progress != nil {
			if err := o.Progress(events); err != nil {
				return events, err
			}
		}
	}
}

func reportTimeouts(folders []*folder, report func(*verdict.Verdict) error) error {
	var all []verdict.Verdict
	for _, f := range folders {
		all = append(all, f.timeouts...)
	}
	slices.SortStableFunc(all, func(a, b verdict.Verdict) int {
		return cmp.Or(strings.Compare(a.Entity, b.Entity), strings.Compare(a.Key, b.Key))
	})
	for i := range all {
		if err := report(&all[i]); err != nil {
			return err
		}
	}
	return nil
}

// Events checks sealed events that are already in memory, in the order given, but for that of generations.
func Events(set *rules.Set, events []event.Event) ([]verdict.Verdict, error) {
	f := newFolder(context.Background())
	defer f.close()
	events = slices.Clone(events)
	sortGenerations(events)
	var all []verdict.Verdict
	for i := range events {
		e := &events[i]
		entity := set.Entity(e.Entity)
		if entity == nil {
			return nil, noRules(set, e.Entity)
		}
		verdicts, err := f.fold(newName(entity, e.Key), e)
		if err != nil {
			return nil, err
		}
		all = appendCopies(all, verdicts)
	}
	if err := f.expire(); err != nil {
		return nil, err
	}
	err := reportTimeouts([]*folder{f}, func(v *verdict.Verdict) error {
		all = append(all, *v)
		return nil
	})
	return all, err
}

// appendCopies appends verdicts that no longer alias a monitor or an event.
func appendCopies(list, verdicts []verdict.Verdict) []verdict.Verdict {
	for _, v := range verdicts {
		list = append(list, v.Clone())
	}
	return list
}

func noRules(set *rules.Set, entity string) error {
	var known []string
	for _, e := range set.Entities() {
		known = append(known, e.Name)
	}
	return fmt.Errorf("there are no rules for entity %.80q, only for %q", entity, known)
}
