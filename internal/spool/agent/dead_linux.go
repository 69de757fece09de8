package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"rove.example/rove/internal/spool/ring"
)

const (
	// abandonedAfter is the age at which the files of a writer that died while it made them are removed.
	abandonedAfter = time.Minute
	// A client searches after searchEvery, and up to as long again for each neighbour that does so too, but for mostSearchers at most.
	mostSearchers = 30
)

// Adopt delivers the rings of the dead writers whose stems have one of some prefixes, after each signal and every few seconds from the first on, until the agent stops.
// Callers with the same user and token take turns, since a search probes every writer.
// One that misses its turn after a signal still searches, but so much later that all together search once in lateSearchGap. So it relies on no other.
func (a *Agent) Adopt(prefixes []string, token string, route Route, signals <-chan struct{}) {
	first, searchers := Place{Prefix: prefixes[0]}, 1
	var late, again <-chan time.Time
	for {
		due := true
		select {
		case <-a.ctx.Done():
			return
		case <-late:
		case <-again:
			due = first.takeTurn(a.ctx, token)
		case <-signals:
			if due = first.awaitTurn(a.ctx, token); !due && late == nil {
				late = time.After(rand.N(time.Duration(first.crowd()) * lateSearchGap))
			}
		}
		if due {
			late, searchers = nil, 0
			for _, prefix := range prefixes {
				searchers += a.adopt(Place{Prefix: prefix}, route)
			}
		}
		again = time.After(searchEvery + rand.N(time.Duration(min(max(searchers, 1), mostSearchers))*searchEvery))
	}
}

// adopt passes over the rings that it may not open, and those that a drainer has. It counts the living writers that search as this one does.
func (a *Agent) adopt(place Place, route Route) (searchers int) {
	stems, _ := place.list() // what can't be listed has no rings for this process
	for _, stem := range stems {
		f, h, err := openRing(stem)
		if err != nil {
			continue
		}
		if nodes, refusal := route(&h.Identity); refusal == nil && f.isDead() {
			ctx, cancel := context.WithTimeout(a.ctx, deadTurn) // a stalled key must not keep the other rings waiting
			if f.lock() {
				if err := a.serveFile(ctx, f, nodes, nil); err != nil {
					a.log.Warn("a dead neighbour's ring stays", "ring", f.Name(), "error", err)
				}
			}
			cancel()
		} else if refusal == nil && h.OwnDrainer {
			searchers++
		}
		f.Close()
	}
	return searchers
}

// list returns the stems of the place's rings, and removes what writers have left that died before they had one.
func (p *Place) list() (stems []string, _ error) {
	entries, err := os.ReadDir(p.directory())
	for _, entry := range entries {
		if stem, ok := p.stemOf(entry.Name(), ring.RingSuffix); ok {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				stems = append(stems, stem)
			} else if err == nil {
				_ = ring.Remove(stem) // a drainer has delivered it
			}
		} else if stem, ok := p.stemOf(entry.Name(), ring.SocketSuffix); ok && isAbandoned(stem, entry) {
			_ = ring.Remove(stem) // it may be another user's
		}
	}
	return stems, err
}

func isAbandoned(stem string, socket fs.DirEntry) bool {
	info, err := socket.Info()
	if err != nil || info.Mode().Type() != fs.ModeSocket || time.Since(info.ModTime()) < abandonedAfter {
		return false
	}
	if _, err := os.Lstat(stem + ring.RingSuffix); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	return socketRefuses(stem, ring.SocketSuffix)
}

// socketRefuses reports whether the socket at a stem does, and has the owner of one of its files.
func socketRefuses(stem, suffix string) bool {
	info, err := os.Lstat(stem + suffix)
	if err != nil {
		return false
	}
	conn, err := connect(stem, info.Sys().(*syscall.Stat_t).Uid)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, errDead)
}

// AwaitDeadRings returns once some places have no rings of dead writers, or else after LastRingsTime with an error.
// With a route, it passes over the rings that Watch would not deliver by it.
func AwaitDeadRings(ctx context.Context, places []Place, route Route) error {
	waiting, cancel := context.WithTimeout(ctx, LastRingsTime)
	defer cancel()
	for {
		var left []string
		for _, p := range places {
			stems, _ := p.list() // what can't be listed is not drained either
			left = append(left, slices.DeleteFunc(stems, func(stem string) bool { return !p.awaits(ctx, stem, route) })...)
		}
		if len(left) == 0 {
			return nil
		} else if !sleep(waiting, 20*time.Millisecond) {
			return fmt.Errorf("the rings of %d programs that have ended are not delivered, and stay in %s", len(left), filepath.Dir(left[0]))
		}
	}
}

// awaits reports whether a ring's writer is dead, and it is to be delivered by any route.
func (p *Place) awaits(ctx context.Context, stem string, route Route) bool {
	f, h, err := openRing(stem)
	if err != nil {
		return route == nil && !errors.Is(err, fs.ErrNotExist) && socketRefuses(stem, ring.RingSuffix)
	}
	defer f.Close()
	if route != nil {
		if _, refusal := route(&h.Identity); refusal != nil || !p.means(ctx, h.Address) {
			return false
		}
	}
	return socketRefuses(stem, ring.RingSuffix) || f.isDead() // the lock can outlast its process by a moment
}
