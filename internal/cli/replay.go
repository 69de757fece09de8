package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/replay"
)

const (
	replayBatch    = 256 << 10   // bytes of events that are written or sent at once
	replayPatience = time.Minute // how long a batch that is not acknowledged is sent again
)

// ReplayCmd turns an existing log into events.
type ReplayCmd struct {
	Log      string `arg:"" help:"The log, which may be gzipped, or - for standard input."`
	Entity   string `required:"" placeholder:"NAME" help:"The entity that the rules are written for."`
	Format   string `enum:",csv,xes,shiviz" default:"" placeholder:"NAME" help:"csv, xes or shiviz (default: by the file's extension)."`
	Encoding string `placeholder:"NAME" help:"The text encoding, such as windows-1252 (default: UTF-8, or what a byte-order mark says)."`
	Send     bool   `help:"Send the events to a cluster, and print only a count."`

	Case      string   `group:"CSV and XES" placeholder:"NAME" help:"The column or attribute that names the case, which becomes the key."`
	Activity  string   `group:"CSV and XES" placeholder:"NAME" help:"The column or attribute that names the activity, which becomes the type."`
	Time      string   `group:"CSV and XES" placeholder:"NAME" help:"The column or attribute with the time, which is for display only."`
	Text      []string `group:"CSV and XES" sep:"none" placeholder:"COLUMN" help:"Keep a CSV column as text even where it looks like a number. May be repeated."`
	Decimal   string   `group:"CSV and XES" enum:",point,comma" default:"" placeholder:"MARK" help:"A CSV file's decimal mark, point or comma."`
	FileOrder bool     `group:"CSV and XES" help:"Take a CSV file's rows from top to bottom even where a case's times go backwards."`

	Pattern string   `group:"Vector-clock logs" placeholder:"REGEXP" help:"Matches one event, with the named groups host, clock and event."`
	Key     string   `group:"Vector-clock logs" placeholder:"REGEXP" help:"Finds the key in an event's text (default: one key for the whole run)."`
	Type    []string `group:"Vector-clock logs" sep:"none" placeholder:"NAME=REGEXP" help:"Gives the type NAME to events whose text matches. May be repeated; the first match counts (default: the text is the type)."`
	Runs    string   `group:"Vector-clock logs" placeholder:"REGEXP" help:"Matches the line between two runs."`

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

func (c *ReplayCmd) replay(ctx context.Context, out *Output) error {
	format, err := c.format()
	if err != nil {
		return err
	}
	in, err := out.OpenInput(c.Log)
	if err != nil {
		return err
	}
	defer in.Close()
	text, err := replay.Decode(in, c.Encoding)
	if err != nil {
		return err
	}
	deliver, err := c.destination(ctx, out)
	if err != nil {
		return err
	}

	var batch []byte
	var events int
	var undelivered error
	err = format.Read(text, &replay.Sink{Entity: c.Entity, Note: out.Notef, Event: func(e *event.Event) error {
		events++
		if batch = append(event.AppendJSON(batch, e), '\n'); len(batch) >= replayBatch {
			undelivered, batch = deliver(batch), batch[:0]
			out.Progress("replayed %d events (%s)", events, in.Done())
		}
		return undelivered
	}})
	switch {
	case undelivered != nil:
		return undelivered
	case err != nil:
		return in.Wrap(err)
	case len(batch) > 0:
		if err := deliver(batch); err != nil {
			return err
		}
	}
	out.Notef("replayed %s", plural(events, "event"))
	return nil
}

func (c *ReplayCmd) format() (replay.Format, error) {
	name := c.Format
	if name == "" {
		name = map[string]string{".csv": "csv", ".tsv": "csv", ".xes": "xes", ".log": "shiviz"}[filepath.Ext(strings.TrimSuffix(strings.ToLower(c.Log), ".gz"))]
	}
	forClocks := c.Pattern+c.Key+c.Runs != "" || len(c.Type) > 0
	forCSV := c.Decimal != "" || len(c.Text) > 0 || c.FileOrder
	forCases := c.Case+c.Activity+c.Time != "" || forCSV
	switch {
	case name == "":
		return nil, fmt.Errorf("say what kind of log %q is with --format csv, xes or shiviz", c.Log)
	case name == "csv" && !forClocks:
		return replay.CSV{Case: c.Case, Activity: c.Activity, Time: c.Time, Text: c.Text, Decimal: c.Decimal, FileOrder: c.FileOrder}, nil
	case name == "xes" && !forClocks && !forCSV:
		return replay.XES{Case: c.Case, Activity: c.Activity, Time: c.Time}, nil
	case name == "shiviz" && !forCases:
		return replay.ShiViz{Pattern: c.Pattern, Key: c.Key, Types: c.Type, Runs: c.Runs}, nil
	}
	return nil, fmt.Errorf("the format is %s, but some of the flags are for another one (see --help)", name)
}

// destination returns the function that takes each batch of lines.
func (c *ReplayCmd) destination(ctx context.Context, out *Output) (func(lines []byte) error, error) {
	if !c.Send {
		return func(lines []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if out.Terminal {
				out.Printf("%s", lines)
				return nil
			}
			_, err := out.Stdout.Write(lines)
			return err
		}, nil
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return nil, err
	}
	patience, err := client.Patience(ctx, replayPatience)
	if err != nil {
		return nil, err
	}
	return func(lines []byte) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		answer, err := client.Send(ctx, lines)
		if err == nil && len(answer.Conflicts) > 0 {
			first := answer.Conflicts[0]
			err = fmt.Errorf("the cluster already has other events for %s %q: replay another log under another --entity", first.Entity, first.Key)
		}
		return err
	}, nil
}
