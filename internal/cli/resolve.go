package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/replay"
)

// maxVerdictLine is room for the JSON of any verdict.
const maxVerdictLine = 4 << 20

// ResolveCmd is `rove resolve`.
type ResolveCmd struct {
	IDs  []string `arg:"" name:"id" sep:"none" help:"The verdicts' ids. With -, standard input has an id or a verdict's JSON on each line."`
	As   string   `required:"" placeholder:"HOW" help:"fixed, accepted or false-alarm."`
	Note string   `placeholder:"TEXT" help:"What was done, or where to read about it."`
	Connection
}

// Help is the long part of the command's help.
func (*ResolveCmd) Help() string {
	return "The verdict stays as it is, and leaves `rove verdicts --open`. To resolve all that a filter picks:\n\n" +
		"    rove verdicts --open --rule NAME | rove resolve - --as fixed --note INC-42"
}

// Run checks all of its input before it resolves any verdict.
func (c *ResolveCmd) Run(ctx context.Context, out *Output) error {
	if err := (&verdict.Resolution{As: c.As, Note: c.Note}).Check(); err != nil {
		return err
	}
	ids, err := c.allIDs(out)
	if err != nil {
		return err
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	var total schema.Resolved
	for some := range slices.Chunk(ids, request.MaxResolved) {
		out.Progress("%d of %d resolved", total.Resolved, len(ids))
		answer, err := client.Resolve(ctx, schema.Resolve{IDs: some, As: c.As, Note: c.Note})
		if err != nil && total.Resolved > 0 {
			return fmt.Errorf("%d verdicts are resolved, and for the next %d: %w", total.Resolved, len(some), err)
		} else if err != nil {
			return err
		}
		total.Resolved += answer.Resolved
	}
	if !out.Terminal {
		return out.JSON(total)
	}
	out.Printf("%s resolved as %s\n", plural(total.Resolved, "verdict"), c.As)
	return nil
}

func (c *ResolveCmd) allIDs(out *Output) (ids []string, err error) {
	for _, id := range c.IDs {
		if id == "-" {
			ids, err = appendIDsOfInput(ids, out)
		} else if _, err = verdict.ParseID(id); err == nil {
			ids = append(ids, id)
		}
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

func appendIDsOfInput(ids []string, out *Output) ([]string, error) {
	in, err := out.Open("-")
	if err != nil {
		return nil, err
	}
	defer in.Close()
	decoded, err := replay.Decode(in, "")
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(decoded)
	lines.Buffer(nil, maxVerdictLine)
	for number := 1; lines.Scan(); number++ {
		var line struct{ ID, Cursor string }
		switch text := bytes.TrimSpace(lines.Bytes()); {
		case len(text) == 0:
			continue
		case text[0] == '{':
			err = json.Unmarshal(text, &line)
		default:
			line.ID = string(text)
		}
		if err == nil && line.Cursor == "" {
			_, err = verdict.ParseID(line.ID)
			ids = append(ids, line.ID)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d of the input: %w", number, err)
		}
	}
	return ids, lines.Err()
}
