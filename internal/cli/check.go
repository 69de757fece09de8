package cli

import (
	"bufio"
	"context"
	"fmt"
	"strings"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// CheckCmd checks a file of events with no cluster.
type CheckCmd struct {
	Rules   string `required:"" placeholder:"FILE" help:"The rules."`
	Outcome string `placeholder:"LIST" help:"Print only these outcomes, such as violated,inconclusive. The exit code still counts all."`
	Shadow  bool   `help:"Print the verdicts of rules with mode: shadow too. They never count for the exit code."`
	Events  string `arg:"" help:"Events as JSON lines, which may be gzipped, or - for standard input."`
	Connected
}

// Help explains the exit codes.
func (c *CheckCmd) Help() string {
	return "All timeouts run out at the end of the file. " +
		"The exit code is 0 if no verdict is violated or inconclusive, 1 if some are, and 2 for bad input."
}

// Run prints the verdicts, then a summary on Stderr.
func (c *CheckCmd) Run(ctx context.Context, out *Output) error {
	shown, err := verdict.ParseOutcomes(c.Outcome)
	if err != nil {
		return fmt.Errorf("--outcome: %w", err)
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
	var counts [verdict.Inconclusive + 1]int
	shadows := 0
	decided := map[ruleName]bool{}
	events, err := check.Run(ctx, set, in.Contents(), check.Options{
		Verdict: func(v *verdict.Verdict) error {
			if !decided[ruleName{v.Entity, v.Rule}] {
				decided[ruleName{v.Entity, strings.Clone(v.Rule)}] = true
			}
			if v.Shadow {
				shadows++
			} else {
				counts[v.Outcome]++
			}
			if !shown.Has(v.Outcome) || v.Shadow && !c.Shadow {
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
	noteSilentRules(out, set, decided)
	if shadows > 0 && !c.Shadow {
		out.Notef("--shadow also prints %s of rules on trial", plural(shadows, "verdict"))
	}
	out.Notef("checked %s; verdicts: %d satisfied, %d violated, %d inconclusive",
		plural(events, "event"), counts[verdict.Satisfied], counts[verdict.Violated], counts[verdict.Inconclusive])
	if counts[verdict.Violated]+counts[verdict.Inconclusive] > 0 {
		return ExitError{Code: ExitFound}
	}
	return nil
}

type ruleName struct{ entity, rule string }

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
