package replay

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The two usual layouts of a log with vector clocks, as a user would describe them.
const (
	clockFirst = `^(?<host>\S+) (?<clock>\{.*\})\s*?\n(?<event>.*)`
	textFirst  = `^(?<event>.*)\n(?<host>\S+) (?<clock>\{.*\})`
)

// multiLine starts every pattern, so that ^ and $ match at each line.
const multiLine = "(?m)"

// run is the part of a log in which one set of clocks counts.
type run struct {
	text string
	line int // on which the text starts
}

// cutPreamble removes the two lines with which GoVector's merge tool and ShiViz's upload format start:
// the pattern of an event, and that of the line between runs, which may be blank.
func cutPreamble(text string) (pattern, runs string, rest run) {
	first, below, _ := strings.Cut(text, "\n")
	if !strings.Contains(first, "<clock>") || !strings.Contains(first, "(?") {
		return "", "", run{text, 1}
	}
	second, body, _ := strings.Cut(below, "\n")
	if strings.TrimSpace(second) != "" && !strings.Contains(second, "(?") && !strings.HasPrefix(second, "^") {
		return strings.TrimSpace(first), "", run{below, 2}
	}
	return strings.TrimSpace(first), strings.TrimSpace(second), run{body, 3}
}

// split cuts out every line that between matches.
func (r run) split(between *regexp.Regexp) (runs []run) {
	for between != nil {
		at := between.FindStringIndex(r.text)
		if at == nil || r.text == "" {
			break
		}
		runs = append(runs, run{r.text[:strings.LastIndexByte(r.text[:at[0]], '\n')+1], r.line})
		_, rest, _ := strings.Cut(r.text[max(at[0], at[1]-1):], "\n")
		r = run{rest, r.line + strings.Count(r.text[:len(r.text)-len(rest)], "\n")}
	}
	return append(runs, r)
}

// parseClock reads a JSON object from hosts to counts, which may have been printed inside a string.
func parseClock(text string) (clock map[string]uint64, ok bool) {
	if strings.HasPrefix(text, `{\"`) {
		text = strings.ReplaceAll(text, `\"`, `"`)
	}
	err := json.Unmarshal([]byte(text), &clock)
	return clock, err == nil && clock != nil
}

// plainLine is a line of a log in a usual layout: `HOST {CLOCK}`, with a count for that host, or else text.
type plainLine struct {
	text  string
	stamp *stamped
}

func (r run) plainLines() (lines []plainLine) {
	for text := range strings.Lines(r.text) {
		line := plainLine{text: strings.TrimSpace(text)}
		if i := strings.IndexByte(line.text, '{'); i > 0 {
			host := strings.TrimSpace(line.text[:i])
			clock, _ := parseClock(line.text[i:])
			if clock[host] > 0 {
				line.stamp = &stamped{line: r.line + len(lines), host: host, clock: clock, count: clock[host]}
			}
		}
		lines = append(lines, line)
	}
	return lines
}

// stray returns the index of the first text that has no clock at this distance below it, or -1.
func stray(lines []plainLine, distance int) int {
	for i, line := range lines {
		j := i + distance
		hasClock := j >= 0 && j < len(lines) && lines[j].stamp != nil
		if line.stamp == nil && line.text != "" && !hasClock {
			return i
		}
	}
	return -1
}

// matchPairs reads runs whose clocks all stand above, or all below, their texts.
// Taking one layout for the other would move every text to its neighbour, so exactly one must account for every line.
func matchPairs(runs []run) ([][]*logged, error) {
	lines := make([][]plainLine, len(runs))
	var strayIfAbove, strayIfBelow int // the first line that does not fit if the clocks stand there
	for i, r := range runs {
		lines[i] = r.plainLines()
		if at := stray(lines[i], -1); at >= 0 && strayIfAbove == 0 {
			strayIfAbove = r.line + at
		}
		if at := stray(lines[i], +1); at >= 0 && strayIfBelow == 0 {
			strayIfBelow = r.line + at
		}
	}
	toText := +1
	switch {
	case strayIfAbove > 0 && strayIfBelow > 0:
		likely := clockFirst
		if strayIfBelow > strayIfAbove {
			likely = textFirst
		}
		return nil, fmt.Errorf("line %d is not one of a pair of lines with a text and `HOST {CLOCK}`, whose clock counts its own host: "+
			"describe the line between two runs with --runs, or an event with a pattern, which skips other lines, such as --pattern '%s'",
			max(strayIfAbove, strayIfBelow), likely)
	case strayIfAbove == 0 && strayIfBelow == 0:
		return nil, fmt.Errorf("nothing shows whether a clock belongs to the text below it or above it: "+
			"pass --pattern '%s' for below, or --pattern '%s' for above", clockFirst, textFirst)
	case strayIfAbove > 0:
		toText = -1
	}
	events := make([][]*logged, len(runs))
	for i := range runs {
		for j, line := range lines[i] {
			if line.stamp == nil {
				continue
			}
			e := &logged{stamped: *line.stamp}
			if k := j + toText; k >= 0 && k < len(lines[i]) && lines[i][k].stamp == nil {
				e.text = lines[i][k].text
			}
			events[i] = append(events[i], e)
		}
	}
	return events, nil
}

// clockShape matches what may be a clock, in text that a pattern skipped.
var clockShape = regexp.MustCompile(`\{\s*(\\?"[^"\n]*"\s*:\s*\d+\s*,?\s*)+\}`)

// matched is what a pattern finds in a run.
type matched struct {
	events []*logged
	// skipped counts the whole lines of text outside any match, and strays has the clocks there, with no host.
	skipped tally
	strays  []*stamped
}

func (r run) match(pattern *regexp.Regexp) (m matched, err error) {
	line, counted, end := r.line, 0, 0
	lineAt := func(offset int) int {
		line, counted = line+strings.Count(r.text[counted:offset], "\n"), offset
		return line
	}
	skipTo := func(next int) {
		for text := range strings.Lines(r.text[end:next]) {
			whole := (end == 0 || r.text[end-1] == '\n') && (strings.HasSuffix(text, "\n") || next == len(r.text))
			if whole && strings.TrimSpace(text) != "" {
				m.skipped.add(lineAt(end))
			}
			if clock, ok := parseClock(clockShape.FindString(text)); ok {
				m.strays = append(m.strays, &stamped{line: lineAt(end), clock: clock})
			}
			end += len(text)
		}
	}
	for _, at := range pattern.FindAllStringSubmatchIndex(r.text, -1) {
		skipTo(at[0])
		end = at[1]
		var groups []group
		for i, name := range pattern.SubexpNames() {
			if name != "" && at[2*i] >= 0 {
				groups = append(groups, group{name, strings.TrimSpace(r.text[at[2*i]:at[2*i+1]])})
			}
		}
		e, err := newLogged(lineAt(at[0]), groups)
		if err != nil {
			return m, err
		}
		m.events = append(m.events, e)
	}
	skipTo(len(r.text))
	return m, nil
}

// group is what a named group of a pattern matched.
type group struct{ name, value string }

func newLogged(line int, groups []group) (*logged, error) {
	e := &logged{stamped: stamped{line: line}, groups: groups}
	e.host, e.text = e.group("host"), e.group("event")
	clock, ok := parseClock(e.group("clock"))
	if !ok {
		return nil, fmt.Errorf("line %d: the clock %.100q is not a JSON object from hosts to counts", line, e.group("clock"))
	}
	e.clock, e.count = clock, clock[e.host]
	if e.count == 0 {
		return nil, fmt.Errorf("line %d: the clock has no count for its own host %.100q: check what --pattern takes for the host", line, e.host)
	}
	e.groups = slices.DeleteFunc(groups, func(g group) bool { return g.name == "host" || g.name == "event" || g.name == "clock" })
	return e, nil
}

func (e *logged) group(name string) string {
	if i := slices.IndexFunc(e.groups, func(g group) bool { return g.name == name }); i >= 0 {
		return e.groups[i].value
	}
	return ""
}
