package replay

import (
	"regexp"
	"strings"
)

// The two usual layouts of a log with vector clocks.
const (
	clockFirst = `(?<host>\S+) (?<clock>\{.*\})[ \t]*\n(?<event>.*)`
	textFirst  = `(?<event>.*)\n(?<host>\S+) (?<clock>\{.*\})`
)

// multiLine starts every pattern, so that ^ and $ match at each line.
const multiLine = "(?m)"

var clockLine = regexp.MustCompile(`^\S+ \{.*\}\s*$`)

// layoutOf returns the pattern for a log whose clocks stand plainly above, or plainly below, their texts.
func layoutOf(text string) string {
	text = strings.TrimSpace(text)
	first, _, _ := strings.Cut(text, "\n")
	last := text[strings.LastIndexByte(text, '\n')+1:]
	switch {
	case clockLine.MatchString(first):
		return clockFirst
	case clockLine.MatchString(last):
		return textFirst
	}
	return ""
}

// findEvents is pattern.FindAllStringSubmatchIndex. While a log is nothing but pairs of lines
// in a usual layout, it cuts them apart itself, which is many times as fast.
func findEvents(pattern *regexp.Regexp, text string) (found [][]int) {
	layout, start := strings.TrimPrefix(pattern.String(), multiLine), 0
	for layout == clockFirst || layout == textFirst {
		at := cutPair(text, start, layout == clockFirst)
		if at == nil {
			break
		}
		found, start = append(found, at), min(at[1]+1, len(text))
	}
	if len(found) > 0 { // go on from the line break, at which an event with no text may start
		start = found[len(found)-1][1]
	}
	for _, at := range pattern.FindAllStringSubmatchIndex(text[start:], -1) {
		for i := range at {
			if at[i] >= 0 {
				at[i] += start
			}
		}
		found = append(found, at)
	}
	return found
}

// cutPair returns the bounds of the two lines from start and of the layout's groups in them,
// or nil if the layout's pattern might read them in another way.
func cutPair(text string, start int, clockAbove bool) []int {
	above, rest, ok := strings.Cut(text[start:], "\n")
	below, _, _ := strings.Cut(rest, "\n")
	second := start + len(above) + 1
	end := second + len(below)
	switch top, bottom := hostLength(above), hostLength(below); {
	case !ok:
	case clockAbove && top > 0 && strings.HasSuffix(above, "}"):
		return []int{start, end, start, start + top, start + top + 1, second - 1, second, end}
	case !clockAbove && top == 0 && bottom > 0 && strings.HasSuffix(below, "}"):
		return []int{start, end, start, second - 1, second, second + bottom, second + bottom + 1, end}
	}
	return nil
}

// hostLength returns the length of a line's first word if " {" follows it, and otherwise 0.
func hostLength(line string) int {
	if i := strings.IndexAny(line, " \t\f\r"); i > 0 && strings.HasPrefix(line[i:], " {") {
		return i
	}
	return 0
}
