package event

import (
	"cmp"
	"strings"
)

// Unnumbered begins a generation that has no place among the others of its process, but for the order in which their events arrive.
const Unnumbered = "~"

// BreakGate begins the generation of the silent event that a connector puts before a key's first record since a break.
const BreakGate = Unnumbered + "break@"

// IsUnnumbered reports whether a source has such a generation.
func IsUnnumbered(source string) bool {
	i := strings.LastIndexByte(source, '#')
	return i >= 0 && strings.HasPrefix(source[i+1:], Unnumbered)
}

// CompareGenerations orders two sources of one process. Their numbers have no leading zeros. Those with none come first, and are equal.
func CompareGenerations(a, b string) int {
	if IsUnnumbered(a) {
		a = ""
	}
	if IsUnnumbered(b) {
		b = ""
	}
	return cmp.Or(len(a)-len(b), strings.Compare(a, b))
}
