package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/ruletest"
)

// SetConnection is the flags of a command about one rule set.
type SetConnection struct {
	Set string `default:"default" placeholder:"NAME" help:"The rule set, if it is not the one named default."`
	Connection
}

// Reach first checks the set's name.
func (c *SetConnection) Reach(ctx context.Context) (*apiclient.Client, error) {
	if err := rulebook.CheckName(c.Set); err != nil {
		return nil, err
	}
	return c.Connection.Reach(ctx)
}

// SetChange is the flags of a command that changes a set.
type SetChange struct {
	IfVersion      string `placeholder:"N" help:"Change nothing unless the set is at this version, or with 0, does not exist. After a restore or recovery, give it with the suffix that rove rules sets shows."`
	ExistingKeys   bool   `help:"Have live keys take the set too, at their next event."`
	RemoveEntities bool   `help:"Go ahead although an entity would be left with no set, so that its events are refused."`
	SetConnection

	undoes bool
}

// store replaces the set, or deletes it if text is nil, and prints what that changed.
func (c *SetChange) store(ctx context.Context, out *Output, client *apiclient.Client, text []byte) (done schema.RulesPut, err error) {
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	put := apiclient.Put{Set: c.Set, Text: text, IfVersion: c.IfVersion, ExistingKeys: c.ExistingKeys, Rollback: c.undoes}
	if !c.RemoveEntities {
		if err := keepsEntities(ctx, client, put); err != nil {
			return done, err
		}
	}
	done, err = client.PutRuleSet(ctx, put)
	if err != nil {
		return done, err
	}
	defer c.noteOlderKeys(out, done.OlderKeys)
	if !out.Terminal {
		return done, out.JSON(done)
	}
	printChanges(out, &done)
	out.Printf("New monitors now get these rules, as version %d.\n", cmp.Or(done.SetVersion, done.Version))
	return done, nil
}

func (c *SetChange) noteOlderKeys(out *Output, keys *uint64) {
	switch {
	case keys == nil:
		out.Notef("The live keys with older rules could not be counted just now. `rove rules` counts them.")
	case *keys == 0:
	case c.ExistingKeys:
		out.Notef("These rules reach %s with their next event.", plural(int(*keys), "live key"))
	default:
		out.Notef("Older rules stay on %s. To change that, put the file with --existing-keys.", plural(int(*keys), "live key"))
	}
}

// keepsEntities fails if a put would leave an entity with no set.
func keepsEntities(ctx context.Context, client *apiclient.Client, put apiclient.Put) error {
	put.DryRun = true
	planned, err := client.PutRuleSet(ctx, put)
	if err != nil || len(planned.EntitiesRemoved) == 0 {
		return err
	}
	for i, name := range planned.EntitiesRemoved {
		planned.EntitiesRemoved[i] = strconv.Quote(name)
	}
	return fmt.Errorf("this replaces the whole set %q, and leaves out %s, whose events would then be refused\n"+
		"put other rules in a set of their own with --set NAME, or pass --remove-entities", put.Set, strings.Join(planned.EntitiesRemoved, ", "))
}

func printChanges(out *Output, put *schema.RulesPut) {
	for i, list := range [][]schema.RuleChange{put.Added, put.Changed, put.Removed} {
		for _, c := range list {
			out.Printf("%s %s\n", [...]string{"added", "changed", "removed"}[i], Text(strings.TrimSuffix(c.Entity+"/"+c.Rule, "/")))
			if c.Before != "" {
				out.Printf("  - %s\n", Text(c.Before))
			}
			if c.After != "" {
				out.Printf("  + %s\n", Text(c.After))
			}
		}
	}
	if !changesRules(put) {
		out.Printf("No rule changes.\n")
	}
}

func changesRules(put *schema.RulesPut) bool {
	return len(put.Added)+len(put.Changed)+len(put.Removed) > 0
}

// RulesGetCmd is `rove rules get`.
type RulesGetCmd struct {
	Version uint64 `arg:"" optional:"" help:"A version from the set's history, in place of the newest."`
	SetConnection
}

// Run prints the file, byte for byte if piped.
func (c *RulesGetCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	text, err := client.RuleSet(ctx, c.Set, c.Version)
	if err == nil && isTerminal(out.Stdout) {
		out.Printf("%s", strings.ReplaceAll(string(text), "\r\n", "\n"))
	} else if err == nil {
		_, err = out.Stdout.Write(text)
	}
	return err
}

// RulesPutCmd is `rove rules put`.
type RulesPutCmd struct {
	File string `arg:"" help:"All rules of the set, or - for standard input."`
	SetChange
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
	done, err := c.store(ctx, out, client, text)
	if err != nil {
		return err
	}
	for _, w := range ruletest.Lint(set, done.EndedElsewhere...) {
		out.Notef("warning: %s", w)
	}
	return nil
}

// RulesDiffCmd is `rove rules diff`.
type RulesDiffCmd struct {
	File string `arg:"" help:"All rules of the set, or - for standard input."`
	SetConnection
}

// Help explains the exit codes.
func (*RulesDiffCmd) Help() string {
	return "The exit code is 0 if no rule would change, 1 if some would, and 2 if the put would be refused."
}

// Run prints what a put would change.
func (c *RulesDiffCmd) Run(ctx context.Context, out *Output) error {
	text, _, err := readRules(out, c.File)
	if err != nil {
		return err
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	planned, err := client.PutRuleSet(ctx, apiclient.Put{Set: c.Set, Text: text, DryRun: true})
	if err != nil {
		return err
	}
	if out.Terminal {
		printChanges(out, &planned)
	} else {
		err = out.JSON(planned)
	}
	if err != nil || !changesRules(&planned) {
		return err
	}
	out.Notef("To make just these changes, put the file with --if-version %s.", cmp.Or(planned.ETag, strconv.FormatUint(planned.SetVersion, 10)))
	return ExitError{Code: ExitFound}
}

// RulesDeleteCmd is `rove rules delete`.
type RulesDeleteCmd struct{ SetChange }

// Run deletes the set.
func (c *RulesDeleteCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	_, err = c.store(ctx, out, client, nil)
	return err
}

// RulesRollbackCmd is `rove rules rollback`.
type RulesRollbackCmd struct {
	Version uint64 `arg:"" optional:"" help:"A version from the set's history. The default is the last one with another file, unless the set has just been rolled back."`
	SetChange
}

// Run puts an earlier file again, unless the set changes meanwhile.
func (c *RulesRollbackCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	history, err := client.RuleSetHistory(ctx, c.Set)
	if err != nil {
		return err
	}
	var present []byte
	var at uint64
	if !history.Deleted {
		at = history.Revisions[0].Version
		if present, err = client.RuleSet(ctx, c.Set, 0); err != nil {
			return err
		}
	}
	candidates := history.Revisions
	if c.IfVersion = cmp.Or(c.IfVersion, history.ETag, strconv.FormatUint(at, 10)); c.Version != 0 {
		candidates, present = []schema.Revision{{Version: c.Version}}, nil
	}
	c.undoes = true
	if rolledBack := candidates[0].Rollback; rolledBack == nil && present != nil {
		if err := c.checkNoReturn(ctx, client, candidates, present); err != nil {
			return err
		}
	} else if rolledBack != nil && *rolledBack { // whose command may have failed after it was stored
		out.Notef("Version %d is a rollback already, and stays. To put another file again, name its version.", at)
		c.ExistingKeys = c.ExistingKeys || candidates[0].ExistingKeys
		_, err = c.store(ctx, out, client, present)
		return err
	}
	for i, earlier := range candidates {
		if later := candidates[max(i-1, 0)]; later.Time.IsZero() && later.Version > earlier.Version+1 { // without sets, each version was a put
			return fmt.Errorf("an earlier release did not keep the file before version %d: name a version from `rove rules history`, or put the file", later.Version)
		}
		switch text, err := client.RuleSet(ctx, c.Set, earlier.Version); {
		case c.Version == 0 && apiclient.StatusOf(err) == http.StatusNotFound: // a deletion
		case err != nil:
			return err
		case !bytes.Equal(text, present):
			reachedThem := func(r schema.Revision) bool { return r.Version > earlier.Version && r.ExistingKeys }
			c.ExistingKeys = c.ExistingKeys || slices.ContainsFunc(history.Revisions, reachedThem)
			_, err = c.store(ctx, out, client, text)
			return err
		}
	}
	return fmt.Errorf("the history of the set %q has no other file", c.Set)
}

// checkNoReturn fails if the present file had been replaced before, so that its put may have been a rollback.
func (c *RulesRollbackCmd) checkNoReturn(ctx context.Context, client *apiclient.Client, revisions []schema.Revision, present []byte) error {
	replaced := false
	for _, earlier := range revisions[1:] {
		switch text, err := client.RuleSet(ctx, c.Set, earlier.Version); {
		case err != nil && apiclient.StatusOf(err) != http.StatusNotFound:
			return err
		case !bytes.Equal(text, present):
			replaced = true
		case replaced:
			return fmt.Errorf("version %d has the file of version %d, and the cluster does not know whether it is a rollback: name a version from `rove rules history`",
				revisions[0].Version, earlier.Version)
		}
	}
	return nil
}

// RulesHistoryCmd is `rove rules history`.
type RulesHistoryCmd struct{ SetConnection }

// Run lists the set's puts and withdrawals, the newest first.
func (c *RulesHistoryCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	history, err := client.RuleSetHistory(ctx, c.Set)
	if err != nil {
		return err
	}
	var changes []any
	withdrawals := history.Withdrawals
	for _, r := range history.Revisions {
		for ; len(withdrawals) > 0 && withdrawals[0].Version > r.Version; withdrawals = withdrawals[1:] {
			changes = append(changes, withdrawals[0])
		}
		changes = append(changes, r)
	}
	if !out.Terminal {
		return jsonLines(out, changes)
	}
	table := out.Table("VERSION", "TIME", "BY", "ADDED", "CHANGED", "REMOVED", "EXISTING KEYS", "WITHDRAWN")
	for _, change := range changes {
		switch r, isPut := change.(schema.Revision); {
		case !isPut:
			w := change.(schema.LoggedChange)
			table.Row(w.Version, localTime(w.Time), cmp.Or(w.By, "-"), "-", "-", "-", "-", w.Entity+"/"+w.Rule)
		case r.Time.IsZero():
			table.Row(append([]any{r.Version}, slices.Repeat([]any{"-"}, 7)...)...)
		default:
			table.Row(r.Version, localTime(r.Time), cmp.Or(r.By, "-"), r.Added, r.Changed, r.Removed, r.ExistingKeys, "-")
		}
	}
	return table.Flush()
}

// RulesSetsCmd is `rove rules sets`.
type RulesSetsCmd struct{ Connection }

// Run lists the sets.
func (c *RulesSetsCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	all, err := client.RuleSets(ctx)
	if err != nil || !out.Terminal {
		return cmp.Or(err, jsonLines(out, all.Sets))
	}
	table := out.Table("SET", "VERSION", "TIME", "ENTITIES")
	for _, s := range all.Sets {
		table.Row(s.Name, cmp.Or(s.ETag, strconv.FormatUint(s.Latest.Version, 10)), localTime(s.Latest.Time), strings.Join(s.Entities, ", "))
	}
	return table.Flush()
}

func localTime(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format(time.DateTime)
}
