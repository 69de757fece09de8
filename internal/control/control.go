// Package control keeps every node's copy of the cluster.View.
package control

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/dropfilter"
	"rove.example/rove/internal/request"
)

// Config describes one node.
type Config struct {
	Name, Addr string
	Seeds      []string
	Holds      bool
	Shards     int
	Rand       *rand.Rand
	Log        *slog.Logger
}

// Env is the network and the disk.
type Env interface {
	Send(addr string, msg []byte)
	Save(state []byte)
}

// Control is being built: this file fixes the API only.
type Control struct{}

func New(cfg Config, env Env, saved []byte, now time.Duration) (*Control, error) {
	return &Control{}, nil
}
func (c *Control) Tick(now time.Duration)                      {}
func (c *Control) Receive(now time.Duration, msg []byte) error { return nil }
func (c *Control) Saved(now time.Duration)                     {}
func (c *Control) Unreachable(addr string)                     {}
func (c *Control) SetDiskStalled(stalled bool)                 {}
func (c *Control) View() *cluster.View                         { return nil }
func (c *Control) Self() cluster.NodeID                        { return 0 }
func (c *Control) Leader() cluster.NodeID                      { return 0 }
func (c *Control) Why() string                                 { return "not built yet" }
func (c *Control) Fatal() error                                { return nil }
func (c *Control) Now(now time.Duration) time.Duration         { return now + 1 }
func (c *Control) Report(r cluster.Report)                     {}
func (c *Control) PutRules(text string, done func(version uint64, err error)) {
	done(0, request.ErrUnavailable)
}
func (c *Control) AddDrops(f dropfilter.Filter, keep time.Duration, done func(error)) {
	done(request.ErrUnavailable)
}
func (c *Control) AddSeen(names []string, done func(error)) { done(request.ErrUnavailable) }
func (c *Control) Confirm(done func(error))                 { done(request.ErrUnavailable) }
func (c *Control) Recover(done func(error))                 { done(request.ErrUnavailable) }
func (c *Control) Leave()                                   {}
func (c *Control) Left() bool                               { return true }
