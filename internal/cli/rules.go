package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// putRulesTimeout is how long a cluster that can't store rules just now is asked again.
const putRulesTimeout = 20 * time.Second

// RulesCmd is `rove rules`.
type RulesCmd struct {
	List     RulesListCmd     `cmd:"" default:"withargs" help:"List the cluster's rules with their verdict counts. This is the default."`
	Sets     RulesSetsCmd     `cmd:"" help:"List the rule sets."`
	Get      RulesGetCmd      `cmd:"" help:"Print the file of a rule set."`
	Diff     RulesDiffCmd     `cmd:"" help:"Show what a put would add, change and remove."`
	Put      RulesPutCmd      `cmd:"" help:"Replace one rule set, and leave the others alone."`
	History  RulesHistoryCmd  `cmd:"" help:"List the latest puts of a rule set."`
	Rollback RulesRollbackCmd `cmd:"" help:"Put an earlier file of a rule set again."`
	Delete   RulesDeleteCmd   `cmd:"" help:"Remove a rule set. A rollback brings it back."`
	Withdraw RulesWithdrawCmd `cmd:"" help:"Stop a rule's verdicts on every monitor, whatever version it was born under."`
	Confirm  RulesConfirmCmd  `cmd:"" help:"Say that the rules are the right ones after a restore or recovery, so that events are taken again."`
	Check    RulesCheckCmd    `cmd:"" help:"Look for mistakes in a rules file, with no cluster."`
	Test     RulesTestCmd     `cmd:"" help:"Run the tests written beside rules files, with no cluster."`
}

// RulesListCmd is `rove rules list`.
type RulesListCmd struct{ Connection }

// Run lists the rules.
func (c *RulesListCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	status, err := client.RulesStatus(ctx)
	if err != nil {
		return err
	}
	if status.Version == 0 {
		out.Notef("There are no rules yet: `rove rules put FILE` stores some.")
		return nil
	}
	if status.ShardsMissing > 0 {
		defer out.Notef("%d shards did not answer: the counts leave them out.", status.ShardsMissing)
	}
	old, err := oldVersions(ctx, client, out, status.Version)
	if err != nil {
		return err
	}
	if !out.Terminal {
		return errors.Join(jsonLines(out, status.Rules), jsonLines(out, old))
	}
	table := out.Table("ENTITY", "RULE", "SET", "KIND", "SATISFIED", "VIOLATED", "INCONCLUSIVE", "LAST JUDGED", "KEYS NOT COVERED", "TRIGGER", "NEVER SEEN")
	for _, r := range status.Rules {
		if r.Withdrawn {
			r.Kind = "withdrawn"
		} else if r.Shadow {
			r.Kind += " (shadow)"
		}
		var uncovered any = "?"
		if r.KeysNotCovered != nil {
			uncovered = *r.KeysNotCovered
		}
		table.Row(r.Entity, r.Rule, r.Set, r.Kind, r.Satisfied, r.Violated, r.Inconclusive, localTime(r.LastJudged), uncovered,
			strings.Join(r.Triggers, " | "), strings.Join(r.UnseenTypes, ", "))
	}
	for _, r := range status.Others {
		kind := ""
		if r.Shadow {
			kind = "(shadow)"
		}
		table.Row(r.Entity, r.Rule, "", kind, r.Satisfied, r.Violated, r.Inconclusive, "", "", "", "")
	}
	err = table.Flush()
	out.Printf("\nVersion %d. The counts include verdicts that have expired.\n", status.Version)
	for _, v := range old {
		out.Printf("Version %d is still used by %s of %q.\n", v.Version, plural(int(v.Monitors), "live monitor"), v.Entity)
	}
	for _, r := range slices.DeleteFunc(status.Rules, func(r schema.RuleStatus) bool { return r.TriggerArrived() || r.Withdrawn }) {
		out.Printf("The trigger of %q has never been seen. Is %q spelled as your services send it?\n", r.Rule, strings.Join(r.Triggers, " | "))
	}
	return err
}

// oldVersions lists those before the newest that live monitors use.
func oldVersions(ctx context.Context, client *apiclient.Client, out *Output, newest uint64) ([]schema.VersionInUse, error) {
	if newest == 1 {
		return nil, nil
	}
	versions, err := client.RulesVersions(ctx)
	if versions.ShardsMissing > 0 {
		out.Notef("%d shards have not counted their live monitors yet, so old versions may have more. Ask again in a moment.", versions.ShardsMissing)
	}
	return slices.DeleteFunc(versions.InUse, func(v schema.VersionInUse) bool { return v.Version >= newest && v.Base == 0 }), err
}

// RulesWithdrawCmd is `rove rules withdraw`.
type RulesWithdrawCmd struct {
	Entity string `arg:"" help:"The rule's entity."`
	Rule   string `arg:"" help:"The rule's name."`
	Connection
}

// Run withdraws the rule.
func (c *RulesWithdrawCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	version, err := client.Withdraw(ctx, c.Entity, c.Rule)
	if err != nil {
		return err
	}
	defer out.Notef("Fix or remove %q in your rules file: if you put a file that has it, it applies to new keys again.", c.Rule)
	if !out.Terminal {
		return out.JSON(schema.RulesVersion{Version: version})
	}
	out.Printf("The rule gives no more verdicts, as of version %d.\n", version)
	return nil
}

func putRules(ctx context.Context, client *apiclient.Client, text []byte) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	return client.PutRules(ctx, text)
}
