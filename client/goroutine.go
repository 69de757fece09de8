package client

import (
	"bytes"
	"runtime"
	"runtime/debug"
)

// goroutine names one. The client asks for it only where no context can say whose work something is.
type goroutine uint64

func thisGoroutine() goroutine {
	var trace [32]byte
	return goroutineAt(bytes.TrimPrefix(trace[:runtime.Stack(trace[:], false)], []byte("goroutine ")))
}

// thisGoroutineAndCreator gives 0 for the creator of the main goroutine.
func thisGoroutineAndCreator() (own, creator goroutine) {
	trace := debug.Stack()
	_, created, _ := bytes.Cut(trace, []byte("\ncreated by "))
	_, created, _ = bytes.Cut(created, []byte(" in goroutine "))
	return goroutineAt(bytes.TrimPrefix(trace, []byte("goroutine "))), goroutineAt(created)
}

// goroutineAt reads the number at the start of some text.
func goroutineAt(text []byte) (g goroutine) {
	for _, digit := range text {
		if digit < '0' || digit > '9' {
			break
		}
		g = 10*g + goroutine(digit-'0')
	}
	return g
}
