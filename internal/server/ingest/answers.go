package ingest

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"slices"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// maxSkimming is how many refused bodies are read at a time. Each needs memory for one line, outside the budget.
	maxSkimming = 32
	// With more than fewTypes, to look for their names costs more than to parse a line.
	fewTypes = 16
)

// Answers returns the names of the events that may meet a deadline, in a body that is refused with some of it unread.
// Bodies are refused by the hundred in an overload, so it parses only the lines that may have one.
// They take turns, and it calls rest once this one's has come.
func (s *Server) Answers(ctx context.Context, types []string, b *Body, rest func() io.Reader) (names []event.Event) {
	if len(types) == 0 || s.skimming.Acquire(ctx, 1) != nil {
		return nil
	}
	defer s.skimming.Release(1)
	unread := rest()
	if b.text != nil {
		unread = io.MultiReader(bytes.NewReader(b.text.Bytes), unread)
	}
	lines, buffer := bufio.NewScanner(io.LimitReader(unread, event.MaxBodyBytes)), NewBuffer(LightBytes/2)
	defer buffer.Free()
	lines.Buffer(buffer.Bytes, 2*event.MaxBytes)
	var parser event.Parser
	all := slices.Contains(types, clientproto.EveryType)
	for lines.Scan() {
		for _, line := range event.Lines(lines.Bytes()) {
			var e event.Event
			if (all || mayName(line, types)) && parser.Parse(line, &e) == nil && (all || slices.Contains(types, e.Type)) {
				e.Age = b.Age
				names = append(names, e.Name())
			}
			parser.Reset()
		}
	}
	return names
}

func mayName(line []byte, types []string) bool {
	return len(types) > fewTypes || bytes.IndexByte(line, '\\') >= 0 ||
		slices.ContainsFunc(types, func(name string) bool { return bytes.Contains(line, []byte(name)) })
}
