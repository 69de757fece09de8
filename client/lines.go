package client

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"
)

// lineReaders read ahead of the program, but ask for more only once they have handed over each whole line or value.
var lineReaders = []string{"bufio.(*Scanner).Scan", "bufio.(*Reader).ReadSlice", "encoding/json.(*Decoder)."}

// splitLastLine takes the last line that is not blank off the end of a body, if a line reader is asking for it.
// The next read then shows that the program has come to that line.
func splitLastLine(data []byte) (earlier, last []byte) {
	start := bytes.LastIndexByte(bytes.TrimRight(data, " \t\r\n"), '\n') + 1
	if start == 0 || !utf8.Valid(data[start:]) || !calledBy(lineReaders) {
		return data, nil
	}
	return data[:start], slices.Clone(data[start:])
}

// calledBy reports whether the name of a nearby caller starts with one of these.
func calledBy(names []string) bool {
	var callers [16]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(frame.Function, name) }) {
			return true
		}
	}
	return false
}
