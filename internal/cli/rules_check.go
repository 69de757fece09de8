package cli

import (
	"context"

	"rove.example/rove/internal/tools/ruletest"
)

// RulesCheckCmd looks for mistakes in a rules file, with no cluster.
type RulesCheckCmd struct {
	File   string   `arg:"" help:"The rules."`
	Events string   `placeholder:"FILE" help:"Real events to compare the rules with, as for rove check."`
	Beside []string `placeholder:"FILE" sep:"none" help:"Another set's file, which may give the ends of an entity that they share."`
	Strict bool     `help:"Exit with 1 if there are warnings."`
}

// Run prints the warnings. Mistakes are an error.
func (c *RulesCheckCmd) Run(ctx context.Context, out *Output) error {
	set, err := readRulesFor(out, c.File, c.Events, nil)
	if err != nil {
		return err
	}
	var ended []string
	for _, file := range c.Beside {
		_, other, err := readRules(out, file)
		if err != nil {
			return err
		}
		for _, entity := range other.Entities() {
			if len(entity.Ends) > 0 {
				ended = append(ended, entity.Name)
			}
		}
	}
	warnings := ruletest.Lint(set, ended...)
	if c.Events != "" {
		in, err := out.OpenInput(c.Events)
		if err != nil {
			return err
		}
		defer in.Close()
		more, err := ruletest.Survey(set, in, func(lines int) error {
			out.Progress("read %d lines (%s)", lines, in.Done())
			return ctx.Err()
		})
		if err != nil {
			return in.Wrap(err)
		}
		warnings = append(warnings, more...)
	}
	for _, w := range warnings {
		if out.Terminal {
			out.Printf("warning: %s\n", w)
		} else if err := out.JSON(w); err != nil {
			return err
		}
	}
	count := 0
	for _, entity := range set.Entities() {
		count += len(entity.Rules)
	}
	out.Notef("%s: %s, no mistakes, %s", c.File, plural(count, "rule"), plural(len(warnings), "warning"))
	if c.Strict && len(warnings) > 0 {
		return ExitError{Code: ExitFound}
	}
	return nil
}
