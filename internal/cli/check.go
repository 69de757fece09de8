package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// CheckCmd checks a file of events or an archive, with no cluster.
type CheckCmd struct {
	Rules   string `placeholder:"FILE" help:"The rules. For an archive, the default is the cluster's last."`
	Against string `placeholder:"FILE" help:"For an archive: print only the verdicts that differ under these rules."`
	Since   string `placeholder:"TIME" help:"For an archive: judge only the triggers from this time on, such as 7d or \"2027-01-08 10:30\"."`
	Outcome string `placeholder:"LIST" help:"Print only these outcomes, such as violated,inconclusive. The exit code still counts all."`
	Shadow  bool   `help:"Print the verdicts of rules with mode: shadow too. They never count for the exit code."`
	Events  string `arg:"" help:"Events as JSON lines, which may be gzipped, or - for standard input, or the directory of rove archive."`
	Connected
}

// Help explains the exit codes.
func (c *CheckCmd) Help() string {
	return "All timeouts run out at the end of a file. An archive is judged by the times at which its events arrived. " +
		"The exit code is 0 if no verdict is violated or inconclusive, 1 if some are, and 2 for bad input."
}

// Run prints the verdicts, then a summary on Stderr.
func (c *CheckCmd) Run(ctx context.Context, out *Output) error {
	shown, err := verdict.ParseOutcomes(c.Outcome)
	if err != nil {
		return fmt.Errorf("--outcome: %w", err)
	}
	switch _, missing := os.Stat(c.Events); {
	case isDirectory(c.Events):
		return c.checkArchive(ctx, out, shown)
	case missing != nil && c.Events != "-" && (c.Rules == "" || c.Against+c.Since != ""):
		return missing
	case c.Against+c.Since != "":
		return errors.New("--against and --since are for the directory of `rove archive`, and this is a file")
	case c.Rules == "":
		return errors.New("a file of events needs --rules (see --help)")
	}
	set, err := c.readRules(out, c.Rules, c.Events)
	if err != nil {
		return err
	}
	in, err := out.OpenEvents(c.Events)
	if err != nil {
		return err
	}
	defer in.Close()

	buffer := bufio.NewWriterSize(out.Stdout, 64<<10)
	printer := out.Verdicts(buffer)
	all := newTally(shown, c.Shadow)
	events, err := check.Run(ctx, set, in.Contents(), check.Options{
		Verdict: func(v *verdict.Verdict) error {
			if !all.count(v) {
				return nil
			}
			return printer.Print(v)
		},
		BadTime: func(line int) {
			out.Notef(`line %d: "time" is not like 2026-02-02T09:00:00Z or a count since 1970, so "within" is not measured for such events`, line)
		},
		Lookalike: func(l check.Lookalike) {
			out.Notef("line %d: the type %.80q is not %q, which the rules of %s name; types are compared exactly", l.Line, l.Type, l.InRule, l.Entity)
		},
		Progress: func(events int) error {
			defer out.Progress("checked %d events (%s)", events, in.Done())
			return buffer.Flush()
		},
	})
	if flushErr := buffer.Flush(); flushErr != nil {
		return flushErr
	}
	if err != nil {
		return in.Wrap(err)
	}
	return all.conclude(out, set, events, "verdicts")
}

type ruleName struct{ entity, rule string }

// tally counts a run's verdicts.
type tally struct {
	shown       verdict.Outcomes
	showsShadow bool
	counts      [verdict.NumOutcomes]int
	shadows     int
	decided     map[ruleName]bool
}

func newTally(shown verdict.Outcomes, showsShadow bool) *tally {
	return &tally{shown: shown, showsShadow: showsShadow, decided: map[ruleName]bool{}}
}

func (t *tally) shows(v *verdict.Verdict) bool {
	return t.shown.Has(v.Outcome) && (!v.Shadow || t.showsShadow)
}

// count reports whether the verdict is to be printed.
func (t *tally) count(v *verdict.Verdict) bool {
	if !t.decided[ruleName{v.Entity, v.Rule}] {
		t.decided[ruleName{v.Entity, strings.Clone(v.Rule)}] = true
	}
	if v.Shadow {
		t.shadows++
	} else {
		t.counts[v.Outcome]++
	}
	return t.shows(v)
}

func (t *tally) merge(other *tally) {
	for outcome, count := range other.counts {
		t.counts[outcome] += count
	}
	t.shadows += other.shadows
	maps.Copy(t.decided, other.decided)
}

// conclude prints the summary, and returns the exit code.
func (t *tally) conclude(out *Output, set *rules.Set, events int, counted string) error {
	noteSilentRules(out, set, t.decided)
	if t.shadows > 0 && !t.showsShadow {
		out.Notef("--shadow also prints %s of rules on trial", plural(t.shadows, "verdict"))
	}
	out.Notef("checked %s; %s: %d satisfied, %d violated, %d inconclusive",
		plural(events, "event"), counted, t.counts[verdict.Satisfied], t.counts[verdict.Violated], t.counts[verdict.Inconclusive])
	if t.counts[verdict.Violated]+t.counts[verdict.Inconclusive] > 0 {
		return ExitError{Code: ExitFound}
	}
	return nil
}

// noteSilentRules keeps a mistyped trigger from passing for a rule that holds.
func noteSilentRules(out *Output, set *rules.Set, decided map[ruleName]bool) {
	var silent []string
	for _, entity := range set.Entities() {
		for _, rule := range entity.Rules {
			if rule.When != nil && !decided[ruleName{entity.Name, rule.Name}] {
				silent = append(silent, entity.Name+"/"+rule.Name)
			}
		}
	}
	if len(silent) > 0 {
		out.Notef("no event triggered %s; `rove rules check --events` looks for the cause", strings.Join(silent, ", "))
	}
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
