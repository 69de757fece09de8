package check

import (
	"bufio"
	"bytes"
	"fmt"
	"hash/maphash"
	"io"
	"strings"

	"rove.example/rove/internal/model/event"
)

func scanLines(in io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(in)
	lines.Buffer(make([]byte, 64<<10), 2*event.MaxBytes)
	return lines
}

// MayResume reports whether a file needs Sendable, which takes memory for each event.
func MayResume(in io.Reader) bool {
	for lines := scanLines(in); lines.Scan(); {
		if bytes.Contains(lines.Bytes(), []byte(`"resumes"`)) {
			return true
		}
	}
	return false
}

// Sendable refuses a file in which an event comes after one that resumes it. A cluster would judge that one without it.
// Any other flaw is for the sender to report.
func Sendable(in io.Reader) error {
	type resumption struct {
		source string
		line   int
	}
	type identity struct {
		process
		event.ID
	}
	var parser event.Parser
	seen, seed := map[uint64]bool{}, maphash.MakeSeed()
	latest, lines := map[process]resumption{}, scanLines(in)
	for n := 1; lines.Scan(); n++ {
		for _, line := range event.Lines(lines.Bytes()) {
			var e event.Event
			if parser.Reset(); parser.Parse(line, &e) != nil {
				continue
			}
			p := processOf(&e)
			id := maphash.Comparable(seed, identity{p, e.ID})
			if p.name == "" || seen[id] { // a repeat changes nothing
				continue
			}
			seen[id] = true
			if r, found := latest[p]; found && !event.IsUnnumbered(e.Source) && event.CompareGenerations(e.Source, r.source) < 0 {
				return fmt.Errorf("line %d: this event must come before that of line %d, which resumes it: sort the lines by the number after the # of their source", n, r.line)
			} else if e.Resumes {
				latest[process{strings.Clone(p.entity), strings.Clone(p.key), strings.Clone(p.name)}] = resumption{strings.Clone(e.Source), n}
			}
		}
	}
	return nil
}
