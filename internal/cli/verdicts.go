package cli

import (
	"bufio"
	"context"
	"errors"
	"io"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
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
	Connection
}

// Run prints the verdicts.
func (c *VerdictsCmd) Run(ctx context.Context, out *Output) error {
	outcomes, err := verdict.ParseOutcomes(c.Outcome)
	if err != nil {
		return err
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(out.Stdout, 64<<10)
	query := apiclient.Query{After: c.After, Outcomes: outcomes, Part: c.Part, Follow: c.Follow}
	query.OnWait = func() { _ = buffered.Flush() } // the next write returns any error
	broken := false
	query.OnBreak = func(cause error) {
		if c.Follow && !broken {
			out.Notef("%v; resuming", cause)
		}
		broken = true
	}
	query.OnCursor = func(cursor string) {
		if broken = false; c.Cursors {
			_, _ = buffered.Write(append(event.AppendString([]byte(`{"cursor":`), cursor), "}\n"...)) // as above
		}
	}
	stream, err := client.Verdicts(ctx, query)
	if err != nil {
		return err
	}
	defer stream.Close()

	printer := out.Verdicts(buffered)
	for err == nil {
		var v *verdict.Verdict
		if v, err = stream.Next(); err == nil {
			err = printer.Print(v)
		}
	}
	if errors.Is(err, io.EOF) || (c.Follow && ctx.Err() != nil) {
		err = nil
	}
	return errors.Join(err, buffered.Flush())
}
