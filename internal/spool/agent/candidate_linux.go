package agent

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// slowestRetry bounds the pause for a file that seems to be no ring of this drainer's.
const slowestRetry = 30 * time.Second

var errNotMeant = errors.New("its address is not this node's")

// candidate tries to serve one file for as long as that lies at its stem. It holds no descriptor while it waits.
type candidate struct {
	*watcher
	stem  string
	inode uint64
	stop  context.CancelFunc

	identity *ring.Identity // once it is known to be meant
	foreign  atomic.Bool    // its writer lends it to no drainer of this cluster
	logged   bool
}

func (c *candidate) attend(ctx context.Context) {
	for pause := retryEvery; ; pause = min(2*pause, slowestRetry) {
		err := c.try(ctx)
		if !c.isThere() {
			return
		}
		switch {
		case err == nil || c.logged || errors.Is(err, errNotMeant):
		case errors.Is(err, fs.ErrPermission):
			c.agent.log.Debug("a ring is left to its pump", "ring", c.stem+ring.RingSuffix, "error", err)
		default:
			c.logged = true
			c.agent.log.Warn("a ring is not drained", "ring", c.stem+ring.RingSuffix, "error", err)
		}
		if c.identity != nil || !errors.Is(err, errNotMeant) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, ring.ErrNoRing) {
			pause = retryEvery
		}
		if !sleep(ctx, pause) {
			return
		}
	}
}

// isThere is false too for a file that a drainer has emptied.
func (c *candidate) isThere() bool {
	var stat syscall.Stat_t
	return syscall.Lstat(c.stem+ring.RingSuffix, &stat) == nil && stat.Ino == c.inode && stat.Size > 0
}

func (c *candidate) identify(ctx context.Context) error {
	c.seats.door.Lock()
	f, h, err := openRing(c.stem)
	if err == nil {
		f.Close()
	}
	if c.seats.door.Unlock(); err != nil {
		return err
	}
	if !slices.ContainsFunc(c.places, func(p *watched) bool {
		stem, ok := p.stemOf(filepath.Base(c.stem), "")
		return ok && stem == c.stem && p.watch.Load() != 0 && p.means(ctx, h.Address)
	}) {
		return errNotMeant
	}
	c.identity = &h.Identity
	return nil
}

// relays reports whether the writer asks its drainers for streams. It chooses among them, and hears from them of a refused token, so that needs no lock.
func (c *candidate) relays() bool { return c.identity.OwnDrainer && c.identity.Address == "" }

// try serves the ring for as long as it may.
func (c *candidate) try(ctx context.Context) error {
	if c.identity == nil {
		if err := c.identify(ctx); err != nil {
			return err
		}
	}
	nodes, refusal := c.route(c.identity)
	if refusal != nil && !c.relays() {
		return refusal
	}
	var s seat
	defer func() { s.leave() }()
	f, dead, err := c.open(&s, refusal)
	if errors.Is(err, errNoSeat) {
		if s = c.seats.awaitTurn(ctx, nodes); s == (seat{}) {
			return nil
		}
		f, dead, err = c.open(&s, refusal)
	}
	if f == nil {
		return errors.Join(err, refusal)
	}
	defer f.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.isTurn {
		go c.seats.limit(ctx, dead, func() {
			if c.isThere() { // or else nobody could come back to it
				cancel()
			}
		})
	}
	return errors.Join(c.serve(ctx, f, dead, nodes), refusal)
}

// open returns the file if it is this drainer's to serve now, and has a seat. It takes one if it must.
func (c *candidate) open(s *seat, refusal error) (_ *ringFile, dead bool, _ error) {
	c.seats.door.Lock()
	defer c.seats.door.Unlock()
	f, _, err := openRing(c.stem)
	if err != nil {
		return nil, false, err
	}
	if f.inode != c.inode || !c.relays() && !f.lock() {
		f.Close()
		return nil, false, nil
	}
	dead = f.isDead()
	needy := dead || c.identity.Address == ""
	switch {
	case dead && (refusal != nil || !f.lock()), !dead && c.foreign.Load():
	case c.seats.take(s, int(f.Fd()), dead, needy && refusal == nil):
		return f, dead, nil
	case needy && refusal == nil:
		err = errNoSeat
	}
	f.Close()
	return nil, dead, err
}

func (c *candidate) serve(ctx context.Context, f *ringFile, dead bool, nodes []drain.Node) error {
	if dead {
		return c.agent.serveFile(ctx, f, nodes, nil)
	} else if !c.identity.OwnDrainer {
		return c.agent.serveFile(ctx, f, nodes, c.addBell)
	}
	following, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &relay{identity: c.identity, route: c.route}
	dead = f.follow(following, func(conn net.Conn) {
		if c.relays() {
			r.serve(following, conn)
			return
		}
		c.agent.borrow(following, f, c.identity, conn, c.route, c.addBell, func() {
			c.foreign.Store(true)
			cancel()
		})
	})
	if nodes, err := c.route(c.identity); dead && err == nil && f.lock() {
		return c.agent.serveFile(ctx, f, nodes, nil)
	}
	return nil
}
