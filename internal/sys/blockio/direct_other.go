//go:build !linux

package blockio

// setDirect reports that writes always go through the page cache on this system.
func setDirect(uintptr, bool) bool { return false }
