package check

import (
	"bufio"
	"errors"
	"io"

	"rove.example/rove/internal/model/event"
)

// Scan parses JSON lines one after the other, and stops at the first that is bad, or that visit refuses.
// visit gets the line's number and its event, which is valid only during the call.
func Scan(in io.Reader, visit func(line int, e *event.Event) error) error {
	lines := bufio.NewScanner(in)
	lines.Buffer(make([]byte, 64<<10), blockBytes)
	var parser event.Parser
	var e event.Event
	n := 1
	for ; lines.Scan(); n++ {
		for _, line := range event.Lines(lines.Bytes()) {
			parser.Reset()
			if err := parser.Parse(line, &e); err != nil {
				return &LineError{n, err}
			}
			if err := visit(n, &e); err != nil {
				return err
			}
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{n, errTooLong}
	}
	return lines.Err()
}
