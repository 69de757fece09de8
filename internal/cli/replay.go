package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/replay"
)

const (
	replayProgress = 4096        // events between reports of progress
	replayTimeout  = time.Minute // how long a batch that is not acknowledged is sent again
)

// ReplayCmd turns an existing log into events.
type ReplayCmd struct {
	Log      string `arg:"" help:"The log, which may be gzipped, or - for standard input."`
	Entity   string `required:"" placeholder:"NAME" help:"The entity that the rules are written for."`
	Format   string `enum:",csv,xes,shiviz,otlp,jaeger,zipkin" default:"" placeholder:"NAME" help:"csv, xes, shiviz, otlp, jaeger or zipkin (default: by the file's extension)."`
	Encoding string `placeholder:"NAME" help:"The text encoding, such as windows-1252 (default: UTF-8, or what the file declares)."`
	Send     bool   `help:"Send the events to a cluster, and print only a count."`

	Case      string   `group:"CSV and XES" placeholder:"NAME" help:"The column or attribute that names the case, which becomes the key. Also for traces."`
	Activity  string   `group:"CSV and XES" placeholder:"NAME" help:"The column or attribute that names the activity, which becomes the type."`
	Text      []string `group:"CSV and XES" sep:"none" placeholder:"COLUMN" help:"Keep a CSV column as text even where it looks like a number. May be repeated."`
	Lists     bool     `group:"CSV and XES" help:"Make one list of the CSV columns that have the same name."`
	Decimal   string   `group:"CSV and XES" enum:",point,comma" default:"" placeholder:"MARK" help:"A CSV file's decimal mark, point or comma."`
	Sort      bool     `group:"CSV and XES" help:"Order each case's events by their times."`
	FileOrder bool     `group:"CSV and XES" help:"Take a case's events from top to bottom even where its times go backwards. With --sort, only where they are equal."`

	Time         []string `group:"Times" sep:"none" xor:"time" placeholder:"NAME" help:"The column, attribute or group of --pattern with the time. Repeat it to join CSV columns."`
	TimeFormat   string   `group:"Times" placeholder:"NAME" help:"dmy, mdy, ymd, unix, unix-ms, unix-us, unix-ns or excel (default: the only one that fits the log)."`
	TimeZone     string   `group:"Times" placeholder:"NAME" help:"The zone of times that name none, such as Europe/Amsterdam (default: UTC)."`
	RepeatedHour string   `group:"Times" enum:",first,second" default:"" placeholder:"WHICH" help:"Take a time that the zone's clocks showed twice for the first or the second (default: its case is inconclusive)."`
	NoTime       bool     `group:"Times" xor:"time" help:"Give the events no times, so that the log's order is not checked and no deadline is measured."`

	Pattern string   `group:"Vector-clock logs" placeholder:"REGEXP" help:"Matches one event, with the named groups host, clock and event."`
	Key     string   `group:"Vector-clock logs" placeholder:"REGEXP" help:"Finds the key in an event's text (default: one key for the whole run)."`
	Type    []string `group:"Vector-clock logs" sep:"none" placeholder:"NAME=REGEXP" help:"Gives the type NAME to events whose text matches. May be repeated; the first match counts (default: the text is the type)."`
	Runs    string   `group:"Vector-clock logs" placeholder:"REGEXP" help:"Matches the line between two runs."`
	Partial bool     `group:"Vector-clock logs" help:"Judge a log that lacks some events as if no rule could match them. Also for traces that lack spans, or names of services."`

	Calls   string `group:"Traces" enum:",sync,async" default:"" placeholder:"HOW" help:"Whether spans wait for their children in other processes, sync or async, where their kinds do not show it."`
	Awaited bool   `group:"Traces" help:"Take spans that are too close for their clock to order to have followed each other, where only one order is possible."`

	Connection
}

// Run prints the events as JSON lines, or sends them. A pipeline has the exit code of its last command,
// so a failure leaves a line that is no event, and the reader does not take a part of the log for all of it.
func (c *ReplayCmd) Run(ctx context.Context, out *Output) error {
	err := c.replay(ctx, out)
	if err != nil && !c.Send && !isTerminal(out.Stdout) {
		fmt.Fprintln(out.Stdout, "replay failed")
	}
	return err
}

// replay reads the whole log before it delivers any of it. The last line may be a reason to refuse the log,
// and a cluster can't take back the verdicts on a part.
func (c *ReplayCmd) replay(ctx context.Context, out *Output) error {
	format, err := c.format()
	if err != nil {
		return err
	}
	piped := &unfinishedLines{to: out.Stdout}
	deliver, err := c.destination(ctx, out, piped)
	if err != nil {
		return err
	}
	spool, err := replay.NewSpool()
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := c.convert(ctx, out, format, spool); err != nil {
		return err
	}
	done := 0
	err = spool.Deliver(func(lines []byte) error {
		out.Progress("replayed %d of %d events", done, spool.Events())
		done += bytes.Count(lines, []byte("\n"))
		return deliver(lines)
	})
	if err == nil && len(piped.held) > 0 {
		err = piped.finish()
	}
	if err != nil {
		return err
	}
	out.Notef("replayed %s", plural(done, "event"))
	return nil
}

// convert puts the log's events in a spool.
func (c *ReplayCmd) convert(ctx context.Context, out *Output, format replay.Format, to *replay.Spool) error {
	in, err := out.OpenInput(c.Log)
	if err != nil {
		return err
	}
	defer in.Close()
	text, err := replay.Decode(in, c.Encoding)
	if err != nil {
		return in.Wrap(err)
	}
	var unwritten error
	err = format.Read(text, &replay.Sink{Entity: c.Entity, Note: out.Notef, Event: func(e *event.Event) error {
		unwritten = cmp.Or(to.Add(e), ctx.Err())
		if to.Events()%replayProgress == 0 {
			out.Progress("read %d events (%s)", to.Events(), in.Done())
		}
		return unwritten
	}})
	switch {
	case unwritten != nil:
		return unwritten
	case err != nil:
		return in.Wrap(err)
	}
	return nil
}

var formatOfExtension = map[string]string{
	".csv": "csv", ".tsv": "csv", ".xes": "xes", ".log": "shiviz", ".json": "otlp", ".jsonl": "otlp", ".ndjson": "otlp",
}

func (c *ReplayCmd) format() (replay.Format, error) {
	name := cmp.Or(c.Format, formatOfExtension[filepath.Ext(strings.TrimSuffix(strings.ToLower(c.Log), ".gz"))])
	times := replay.Times{Format: c.TimeFormat, Zone: c.TimeZone, RepeatedHour: c.RepeatedHour, None: c.NoTime}
	order := replay.Order{File: c.FileOrder, Sort: c.Sort}
	spans := replay.Spans{Partial: c.Partial, Calls: c.Calls, Awaited: c.Awaited}
	timeName := strings.Join(c.Time, "")
	switch name {
	case "":
		return nil, fmt.Errorf("say what kind of log %q is with --format csv, xes, shiviz, otlp, jaeger or zipkin", c.Log)
	case "csv":
		format := replay.CSV{Case: c.Case, Activity: c.Activity, Time: c.Time, Text: c.Text, Lists: c.Lists, Decimal: c.Decimal, Order: order, Times: times, Spans: spans}
		return format, c.checkFlags("csv")
	case "xes":
		return replay.XES{Case: c.Case, Activity: c.Activity, Time: timeName, Order: order, Times: times}, c.checkFlags("xes")
	case "shiviz":
		format := replay.ShiViz{Pattern: c.Pattern, Key: c.Key, Types: c.Type, Runs: c.Runs, Time: timeName, Times: times, Partial: c.Partial}
		return format, c.checkFlags("shiviz")
	}
	return replay.Traces{Case: c.Case, Spans: spans}, c.checkFlags("traces") // the JSON itself says whose it is
}

// checkFlags refuses a flag that the format would ignore.
func (c *ReplayCmd) checkFlags(format string) error {
	for _, flag := range []struct {
		name    string
		given   bool
		formats string
	}{
		{"--case", c.Case != "", "csv xes traces"},
		{"--activity", c.Activity != "", "csv xes"},
		{"--text", len(c.Text) > 0, "csv"},
		{"--decimal", c.Decimal != "", "csv"},
		{"--sort", c.Sort, "csv xes"},
		{"--file-order", c.FileOrder, "csv xes"},
		{"--time", len(c.Time) > 0, "csv xes shiviz"},
		{"a second --time", len(c.Time) > 1, "csv"},
		{"--time-format", c.TimeFormat != "", "csv xes shiviz"},
		{"--time-zone", c.TimeZone != "", "csv xes shiviz"},
		{"--repeated-hour", c.RepeatedHour != "", "csv xes shiviz"},
		{"--no-time", c.NoTime, "csv xes shiviz"},
		{"--pattern", c.Pattern != "", "shiviz"},
		{"--key", c.Key != "", "shiviz"},
		{"--type", len(c.Type) > 0, "shiviz"},
		{"--runs", c.Runs != "", "shiviz"},
		{"--partial", c.Partial, "csv shiviz traces"},
		{"--calls", c.Calls != "", "csv traces"},
		{"--awaited", c.Awaited, "csv traces"},
	} {
		if flag.given && !strings.Contains(flag.formats, format) {
			return fmt.Errorf("the format is %s, but %s is for another one (see --help)", format, flag.name)
		}
	}
	return nil
}

// destination returns the function that takes each batch of lines.
func (c *ReplayCmd) destination(ctx context.Context, out *Output, piped *unfinishedLines) (func(lines []byte) error, error) {
	if !c.Send {
		return func(lines []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if out.Terminal {
				out.Printf("%s", lines)
				return nil
			}
			return piped.write(lines)
		}, nil
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return nil, err
	}
	timeout, err := client.SendTimeout(ctx, replayTimeout)
	if err != nil {
		return nil, err
	}
	return func(lines []byte) error {
		ctx, cancel := context.WithTimeout(ctx, timeout(lines))
		defer cancel()
		answer, err := client.Send(ctx, lines)
		if err == nil && len(answer.Conflicts) > 0 {
			first := answer.Conflicts[0]
			err = fmt.Errorf("the cluster already has other events for %s %q: replay another log under another --entity", first.Entity, first.Key)
		}
		return err
	}, nil
}
