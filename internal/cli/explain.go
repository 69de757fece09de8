package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"rove.example/rove/internal/engine/explain"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// ExplainCmd is `rove explain`.
type ExplainCmd struct {
	Entity string `arg:""`
	Key    string `arg:""`
	Rules  string `placeholder:"FILE" help:"With --events: explain a file, with no cluster. For an archive, the default is the cluster's last rules."`
	Events string `placeholder:"FILE" help:"Events as JSON lines, which may be gzipped, or - for standard input, or the directory of rove archive."`
	All    bool   `help:"Show every event and verdict of a long history."`
	Shadow bool   `help:"Explain the rules with mode: shadow too."`
	Text   bool   `help:"Print text into a pipe too."`
	Connected
	Connection
}

// Run prints the explanation of one key.
func (c *ExplainCmd) Run(ctx context.Context, out *Output) error {
	fetch := c.fromCluster
	switch {
	case isDirectory(c.Events):
		fetch = c.fromArchive
	case c.Events != "" && c.Rules != "":
		fetch = c.fromFile
	case c.Events != "" || c.Rules != "":
		return errors.New("--rules and --events must be used together, unless --events is the directory of an archive (see --help)")
	case len(c.Connect) > 0:
		return errors.New("--connect goes with --events, since a cluster knows its connectors")
	}
	x, err := fetch(ctx, out)
	switch {
	case apiclient.StatusOf(err) == http.StatusNotFound || errors.Is(err, explain.ErrNoEvents):
		return ExitError{Code: ExitFound, Err: fmt.Errorf("nothing is known of %q %q: %w", c.Entity, c.Key, err)}
	case err != nil:
		return err
	case out.Terminal || c.Text:
		return (&explanationPrinter{out, &x, c.All}).print()
	}
	return out.JSON(x)
}

func (c *ExplainCmd) fromCluster(ctx context.Context, _ *Output) (x schema.Explanation, err error) {
	client, err := c.Reach(ctx)
	if err != nil {
		return x, err
	}
	if c.Shadow {
		return client.ExplainWithShadows(ctx, c.Entity, c.Key)
	}
	return client.Explain(ctx, c.Entity, c.Key)
}

func (c *ExplainCmd) fromArchive(ctx context.Context, out *Output) (x schema.Explanation, err error) {
	files, b, err := c.openArchive(out, c.Events, c.Rules)
	if err != nil {
		return x, err
	}
	if b.Rules.Entity(c.Entity) == nil {
		return x, fmt.Errorf("%s has no rules for entity %q", cmp.Or(c.Rules, c.Events), c.Entity)
	}
	stop := showProgress(out, b)
	in, err := b.Explain(ctx, files, c.Entity, c.Key)
	if stop(); err != nil {
		if errors.Is(err, explain.ErrNoEvents) {
			noteCoverage(out, files, b)
		}
		return x, err
	}
	in.Shadow = c.Shadow
	return explain.Explain(in), nil
}

func (c *ExplainCmd) fromFile(ctx context.Context, out *Output) (x schema.Explanation, err error) {
	set, err := c.readRules(out, c.Rules, c.Events)
	if err != nil {
		return x, err
	}
	entity := set.Entity(c.Entity)
	if entity == nil {
		return x, fmt.Errorf("%s has no rules for entity %q", c.Rules, c.Entity)
	}
	file, err := out.OpenInput(c.Events)
	if err != nil {
		return x, err
	}
	defer file.Close()
	in, err := explain.FromFile(ctx, entity, c.Key, file)
	if err != nil {
		return x, file.Wrap(err)
	}
	in.Shadow = c.Shadow
	return explain.Explain(in), nil
}
