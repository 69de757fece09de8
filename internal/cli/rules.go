package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/ruletest"
)

// putRulesTimeout is how long a cluster that can't store rules just now is asked again.
const putRulesTimeout = 20 * time.Second

// RulesCmd is `rove rules`.
type RulesCmd struct {
	List     RulesListCmd     `cmd:"" default:"withargs" help:"List the cluster's rules with their verdict counts. This is the default."`
	Get      RulesGetCmd      `cmd:"" help:"Print the cluster's rules file."`
	Put      RulesPutCmd      `cmd:"" help:"Replace the cluster's rules. Monitors that exist keep theirs."`
	Withdraw RulesWithdrawCmd `cmd:"" help:"Stop a rule's verdicts on every monitor, whatever version it was born under."`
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
	table := out.Table("ENTITY", "RULE", "KIND", "SATISFIED", "VIOLATED", "INCONCLUSIVE", "TRIGGER", "NEVER SEEN")
	for _, r := range status.Rules {
		if r.Withdrawn {
			r.Kind = "withdrawn"
		}
		table.Row(r.Entity, r.Rule, r.Kind, r.Satisfied, r.Violated, r.Inconclusive, strings.Join(r.Triggers, " | "), strings.Join(r.UnseenTypes, ", "))
	}
	for _, r := range status.Others {
		table.Row(r.Entity, r.Rule, "", r.Satisfied, r.Violated, r.Inconclusive, "", "")
	}
	err = table.Flush()
	out.Printf("\nVersion %d. The counts include verdicts that have expired.\n", status.Version)
	for _, v := range old {
		out.Printf("Version %d is still used by %s of %q.\n", v.Version, plural(int(v.Monitors), "live monitor"), v.Entity)
	}
	for _, r := range slices.DeleteFunc(status.Rules, func(r schema.RuleStatus) bool { return r.Seen || r.Withdrawn }) {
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
	return slices.DeleteFunc(versions.InUse, func(v schema.VersionInUse) bool { return v.Version >= newest }), err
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

// RulesGetCmd is `rove rules get`.
type RulesGetCmd struct{ Connection }

// Run prints the file, byte for byte if piped.
func (c *RulesGetCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	text, err := client.Rules(ctx)
	if err == nil && isTerminal(out.Stdout) {
		out.Printf("%s", strings.ReplaceAll(string(text), "\r\n", "\n"))
	} else if err == nil {
		_, err = out.Stdout.Write(text)
	}
	return err
}

// RulesPutCmd is `rove rules put`.
type RulesPutCmd struct {
	File           string `arg:"" help:"The rules of all entities, or - for standard input."`
	RemoveEntities bool   `help:"Go ahead although the file leaves out entities that the cluster has rules for."`
	Connection
}

// Run stores the file.
func (c *RulesPutCmd) Run(ctx context.Context, out *Output) error {
	text, set, err := readRules(out, c.File)
	if err != nil {
		return err
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	if !c.RemoveEntities {
		if err := keepsEntities(ctx, client, set); err != nil {
			return err
		}
	}
	version, err := putRules(ctx, client, text)
	if err != nil {
		return err
	}
	for _, w := range ruletest.Lint(set) {
		out.Notef("warning: %s", w)
	}
	if !out.Terminal {
		return out.JSON(schema.RulesVersion{Version: version})
	}
	out.Printf("New monitors now get these rules, as version %d.\n", version)
	return nil
}

// keepsEntities fails if the cluster has rules for an entity that next leaves out.
func keepsEntities(ctx context.Context, client *apiclient.Client, next *rules.Set) error {
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	text, err := apiclient.Retry(ctx, func() ([]byte, error) { return client.Rules(ctx) })
	if apiclient.StatusOf(err) == http.StatusNotFound {
		return nil
	} else if err != nil {
		return err
	}
	current, err := rules.Load(text)
	if err != nil {
		return fmt.Errorf("reading the cluster's rules: %w", err)
	}
	var lost []string
	for _, entity := range current.Entities() {
		if next.Entity(entity.Name) == nil {
			lost = append(lost, strconv.Quote(entity.Name))
		}
	}
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("the file replaces all rules, and leaves out %s, whose events would then be refused\n"+
		"add to the file what `rove rules get` prints, after a line of ---, or pass --remove-entities", strings.Join(lost, ", "))
}

func putRules(ctx context.Context, client *apiclient.Client, text []byte) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	return client.PutRules(ctx, text)
}
