package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// VerdictsCmd is `rove verdicts`.
type VerdictsCmd struct {
	Follow        bool         `short:"f" help:"Go on with new verdicts, also when a node fails."`
	Part          cluster.Part `default:"1/1" placeholder:"I/N" help:"Show only the keys in part I of N, so that N readers can share the work."`
	After         string       `placeholder:"CURSOR" help:"Start after this cursor, or with now, after all verdicts so far."`
	PastLoss      bool         `help:"With --after, read what is left even if some verdicts are gone."`
	Cursors       bool         `help:"Print cursor lines too, for --after."`
	Newest        int          `short:"n" placeholder:"N" help:"Show only the N newest, the newest first."`
	GroupBy       string       `placeholder:"LIST" help:"Count the verdicts by any of rule, reason, cause, link and minute."`
	Minutes       int          `placeholder:"N" help:"With --group-by minute, put N minutes in a row."`
	VerdictFilter `group:"Filters"`
	Connection
}

// Help is the long part of the command's help.
func (*VerdictsCmd) Help() string {
	return "To see when trouble began and which services it concerns:\n\n" +
		"    rove verdicts --outcome violated,inconclusive --since 6h --group-by rule,cause,link\n" +
		"    rove verdicts --rule NAME --since 1h --group-by minute"
}

// needsStream reports whether a flag is given that only the stream of verdicts serves.
func (c *VerdictsCmd) needsStream() bool {
	return c.Follow || c.After != "" || c.Cursors || c.Part.Count() > 1
}

// Run prints the verdicts.
func (c *VerdictsCmd) Run(ctx context.Context, out *Output) error {
	filter, err := c.parse(time.Now())
	by, errOfGrouping := request.ParseGrouping(c.GroupBy)
	switch {
	case err != nil || errOfGrouping != nil:
		return cmp.Or(err, errOfGrouping)
	case (c.Newest != 0 || by != 0) && c.needsStream():
		return errors.New("--newest and --group-by can't be used with --follow, --after, --cursors or --part")
	case c.Newest < 0 || c.Newest > 0 && by != 0:
		return errors.New("--newest must be positive, and can't be used with --group-by")
	case c.PastLoss && c.After == "":
		return errors.New("--past-loss needs --after")
	case c.Minutes != 0 && by&request.ByMinute == 0:
		return errors.New("--minutes needs --group-by minute")
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	if err := checkNames(ctx, client, filter); err != nil {
		return err
	}
	if c.Set != "" {
		if _, err := client.RuleSetHistory(ctx, c.Set); apiclient.StatusOf(err) == http.StatusNotFound {
			return err
		}
	}
	if by != 0 {
		summary, err := client.Summary(ctx, filter, by, c.Minutes)
		if err != nil {
			return err
		}
		return printSummary(out, &summary, by)
	}
	if c.Newest != 0 || !c.needsStream() && (c.Since != "" || c.Until != "" || len(c.Record) > 0) {
		return printNewest(ctx, out, client, filter, cmp.Or(c.Newest, math.MaxInt))
	}
	return c.printStream(ctx, out, client, filter)
}

func (c *VerdictsCmd) printStream(ctx context.Context, out *Output, client *apiclient.Client, filter request.Filter) error {
	buffered := bufio.NewWriterSize(out.Stdout, 64<<10)
	query := apiclient.Query{After: c.After, Outcomes: filter.Outcomes, Filter: filter, Part: c.Part, Follow: c.Follow, PastLoss: c.PastLoss}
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
	printer.withID = filter.Open || filter.Resolved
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
		return fmt.Errorf("%w\nTo read all that is left, add --past-loss and use --after %s", err, cursor)
	}
	return err
}

// printNewest prints a search. Its pages hold nothing back from expiry, so one with several begins again under a hold.
func printNewest(ctx context.Context, out *Output, client *apiclient.Client, filter request.Filter, limit int) error {
	search := func(next string, left int) (schema.Found, error) {
		return client.Search(ctx, filter, next, min(left, request.MaxNewest))
	}
	first, err := search("", limit)
	if err != nil {
		return err
	}
	if !first.More || len(first.Verdicts) == limit || first.ShardsMissing > 0 {
		return printPages(out, filter, limit, func(string, int) (schema.Found, error) { return first, nil })
	}
	kept, err := client.Keep(ctx, filter)
	if err != nil {
		return err
	}
	defer kept.Close()
	if err := printPages(out, filter, limit, search); err != nil {
		return err
	}
	if err := kept.Check(); err != nil {
		return fmt.Errorf("the list may be partial: %w", err)
	}
	return nil
}

func printPages(out *Output, filter request.Filter, limit int, search func(next string, left int) (schema.Found, error)) error {
	printer := out.Verdicts(out.Stdout)
	printer.withID = filter.Open || filter.Resolved
	for left, next := limit, ""; left > 0; {
		page, err := search(next, left)
		for i := 0; i < len(page.Verdicts) && err == nil; i++ {
			err = printer.Print(&page.Verdicts[i])
		}
		if err == nil && page.ShardsMissing > 0 {
			err = fmt.Errorf("the list is partial: %d shards did not answer", page.ShardsMissing)
		}
		if err != nil || !page.More {
			return err
		}
		left, next = left-len(page.Verdicts), page.Next
	}
	out.Notef("These are the newest %d. Without --newest, all are listed.", limit)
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
	if slices.ContainsFunc(known, func(r schema.RuleCounts) bool {
		return r.Entity == cmp.Or(filter.Entity, r.Entity) && r.Rule == cmp.Or(filter.Rule, r.Rule)
	}) {
		return nil
	}
	versions, err := client.RulesVersions(ctx)
	if err != nil || slices.ContainsFunc(versions.InUse, func(v schema.VersionInUse) bool { // older keys may have other rules
		return v.Entity == filter.Entity && (filter.Rule == "" || v.Version < versions.Version && !slices.ContainsFunc(status.Rules, func(r schema.RuleStatus) bool { return r.Entity == v.Entity }))
	}) {
		return err
	}
	return errors.New("no rule and no verdict has this --rule and --entity: `rove rules` lists the names")
}
