// Package transport carries frames between nodes over TCP.
package transport

import (
	"errors"
	"log/slog"
)

// MaxFrameBytes is the size of the largest frame.
const MaxFrameBytes = 64 << 20

// Config configures a Transport.
type Config struct {
	Listen, Advertise, Key string
	Deliver                func(frame []byte)
	Unreachable            func(addr string)
	Log                    *slog.Logger
}

// Stats counts a Transport's work.
type Stats struct {
	SentBytes, SentFrames, DroppedFrames uint64
	Connections                          int
}

// Transport is one node's end of all its peer connections.
type Transport struct{}

// Listen is not built yet.
func Listen(Config) (*Transport, error) { return nil, errors.ErrUnsupported }

// Addr is the advertised address.
func (t *Transport) Addr() string { return "" }

// Send is not built yet.
func (t *Transport) Send(string, []byte) {}

// Warm is not built yet.
func (t *Transport) Warm([]string) {}

// Stats is not built yet.
func (t *Transport) Stats() Stats { return Stats{} }

// Close is not built yet.
func (t *Transport) Close() error { return nil }
