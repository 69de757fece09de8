package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// VerdictsCmd is `rove verdicts`.
type VerdictsCmd struct {
	Follow  bool         `short:"f" help:"Go on with new verdicts, also when a node fails."`
	Outcome string       `default:"satisfied,violated,inconclusive" help:"The outcomes to show."`
	Part    cluster.Part `default:"1/1" placeholder:"I/N" help:"Show only the keys in part I of N, so that N readers can share the work."`
	After   string       `placeholder:"CURSOR" help:"Start after this cursor, or with now, after all verdicts so far."`
	Cursors bool         `help:"Print cursor lines too, for --after."`
	Newest  int          `short:"n" placeholder:"N" help:"Show only the N newest, the newest first."`
	Rule    string       `help:"Show only this rule's verdicts."`
	Entity  string       `help:"Show only this entity's verdicts."`
	Set     string       `placeholder:"NAME" help:"Show only the verdicts of this rule set."`
	Shadow  bool         `help:"Show the verdicts of rules with mode: shadow too."`
	Connection
}

// Run prints the verdicts.
func (c *VerdictsCmd) Run(ctx context.Context, out *Output) error {
	outcomes, err := verdict.ParseOutcomes(c.Outcome)
	if err != nil {
		return err
	}
	if c.Newest != 0 && (c.Follow || c.After != "" || c.Cursors || c.Part.Count() > 1 || c.Set != "") {
		return errors.New("--newest can't be used with --follow, --after, --cursors, --set or --part")
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	filter := request.Filter{Entity: c.Entity, Rule: c.Rule, Outcomes: outcomes, Shadow: c.Shadow}
	if err := checkNames(ctx, client, filter); err != nil {
		return err
	}
	if c.Set != "" {
		if _, err := client.RuleSetHistory(ctx, c.Set); apiclient.StatusOf(err) == http.StatusNotFound {
			return err
		}
	}
	if c.Newest != 0 {
		return printNewest(ctx, out, client, filter, c.Newest)
	}
	buffered := bufio.NewWriterSize(out.Stdout, 64<<10)
	query := apiclient.Query{After: c.After, Outcomes: outcomes, Entity: c.Entity, Rule: c.Rule, Set: c.Set, Shadow: c.Shadow, Part: c.Part, Follow: c.Follow}
	query.OnWait = func() { _ = buffered.Flush() } // the next write returns any error
	broken := false
	query.OnBreak = func(cause error) {
		if c.Follow && !broken {
			out.Notef("%v; resuming", cause)
		}
		broken = true
	}
	query.OnCursor = func(cursor string) {
		broken = false
		if c.Cursors {
			_, _ = buffered.Write(append(event.AppendString([]byte(`{"cursor":`), cursor), "}\n"...)) // as above
		}
	}
	stream, err := client.Verdicts(ctx, query)
	if err != nil {
		return withWayOn(err)
	}
	defer stream.Close()

	printer := out.Verdicts(buffered)
	for err == nil {
		var v *verdict.Verdict
		if v, err = stream.Next(); err == nil {
			err = printer.PrintLine(v, stream.Line())
		}
	}
	if errors.Is(err, io.EOF) || (c.Follow && ctx.Err() != nil) {
		err = nil
	}
	return errors.Join(withWayOn(err), buffered.Flush())
}

// withWayOn adds the cursor that resumes past a loss to its error.
func withWayOn(err error) error {
	if cursor := apiclient.CursorPastLoss(err); cursor != "" {
		return fmt.Errorf("%w\nTo read all that is left, use --after %s", err, cursor)
	}
	return err
}

func printNewest(ctx context.Context, out *Output, client *apiclient.Client, filter request.Filter, limit int) error {
	newest, err := client.Newest(ctx, filter, limit)
	if err != nil {
		return err
	}
	printer := out.Verdicts(out.Stdout)
	for i := range newest.Verdicts {
		if err := printer.Print(&newest.Verdicts[i]); err != nil {
			return err
		}
	}
	if newest.ShardsMissing > 0 {
		return fmt.Errorf("the list is partial: %d shards did not answer", newest.ShardsMissing)
	}
	if len(newest.Verdicts) == limit {
		out.Notef("These are the newest %d. Without --newest, all are listed.", limit)
	}
	return nil
}

// checkNames keeps a misspelt rule or entity from passing for one with nothing to report.
func checkNames(ctx context.Context, client *apiclient.Client, filter request.Filter) error {
	if filter.Entity == "" && filter.Rule == "" {
		return nil
	}
	status, err := client.RulesStatus(ctx)
	if err != nil {
		return err
	}
	known := status.Others
	for _, r := range status.Rules {
		known = append(known, schema.RuleCounts{Entity: r.Entity, Rule: r.Rule}, schema.RuleCounts{Entity: r.Entity, Rule: "*"})
	}
	if !slices.ContainsFunc(known, func(r schema.RuleCounts) bool {
		return r.Entity == cmp.Or(filter.Entity, r.Entity) && r.Rule == cmp.Or(filter.Rule, r.Rule)
	}) {
		return errors.New("no rule and no verdict has this --rule and --entity: `rove rules` lists the names")
	}
	return nil
}
