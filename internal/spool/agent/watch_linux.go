package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"rove.example/rove/internal/spool/ring"
)

const (
	// ringsForAUser is how many rings of one user are served at once. The others wait, and their pumps dial.
	ringsForAUser = 1024
)

// watcher learns of new rings and of their bells from one inotify instance, so it does nothing while no ring is written.
type watcher struct {
	agent   *Agent
	route   Route
	inotify *os.File
	raw     int
	places  map[int][]*Place // by watch
	serving sync.WaitGroup

	mu    sync.Mutex
	bells map[int]func() // by watch
	stems map[string]bool
	users map[uint32]chan struct{}
}

// Watch begins to drain the rings in some places. wait returns once the agent has stopped, and has stored every ring's progress.
func (a *Agent) Watch(places []Place, route Route) (wait func(), _ error) {
	raw, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	w := &watcher{
		agent: a, route: route, inotify: os.NewFile(uintptr(raw), "inotify"), raw: raw,
		places: map[int][]*Place{}, bells: map[int]func(){}, stems: map[string]bool{}, users: map[uint32]chan struct{}{},
	}
	for _, p := range places {
		watch, err := syscall.InotifyAddWatch(raw, p.directory(), syscall.IN_MOVED_TO|syscall.IN_ONLYDIR)
		if err != nil {
			w.inotify.Close()
			return nil, fmt.Errorf("watch %s: %w", p.directory(), err)
		}
		w.places[watch] = append(w.places[watch], &p)
	}
	context.AfterFunc(a.ctx, func() { _ = w.inotify.SetReadDeadline(time.Unix(1, 0)) })
	w.serving.Go(w.run)
	return func() {
		w.serving.Wait()
		w.inotify.Close()
	}, nil
}

func (w *watcher) run() {
	w.lookAtAll()
	events := make([]byte, 64<<10)
	for {
		n, err := w.inotify.Read(events)
		if err != nil {
			return
		}
		for rest := events[:n]; len(rest) > 0; {
			watch, mask := int(int32(binary.NativeEndian.Uint32(rest))), binary.NativeEndian.Uint32(rest[4:])
			end := syscall.SizeofInotifyEvent + int(binary.NativeEndian.Uint32(rest[12:]))
			w.take(watch, mask, bytes.TrimRight(rest[syscall.SizeofInotifyEvent:end], "\x00"))
			rest = rest[end:]
		}
	}
}

func (w *watcher) take(watch int, mask uint32, name []byte) {
	if mask&syscall.IN_Q_OVERFLOW != 0 {
		w.lookAtAll()
		return
	}
	for _, p := range w.places[watch] {
		if stem, ok := p.stemOf(string(name), ring.RingSuffix); ok {
			w.found(p, stem)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if bell := w.bells[watch]; bell != nil {
		bell()
	}
}

func (w *watcher) lookAtAll() {
	for _, places := range w.places {
		for _, p := range places {
			for _, stem := range p.list() {
				w.found(p, stem)
			}
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, bell := range w.bells {
		bell()
	}
}

func (w *watcher) found(p *Place, stem string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stems[stem] {
		return
	}
	w.stems[stem] = true
	w.serving.Go(func() {
		err := w.serve(p, stem)
		if errors.Is(err, fs.ErrPermission) {
			w.agent.log.Debug("a ring is left to its pump", "ring", stem+ring.RingSuffix, "error", err)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			w.agent.log.Warn("a ring is not drained", "ring", stem+ring.RingSuffix, "error", err)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.stems, stem)
	})
}

func (w *watcher) serve(p *Place, stem string) error {
	info, err := os.Lstat(stem + ring.RingSuffix)
	if err != nil {
		return err
	}
	seats := w.seatsOf(info.Sys().(*syscall.Stat_t).Uid)
	select {
	case seats <- struct{}{}:
		defer func() { <-seats }()
	case <-w.agent.ctx.Done():
		return nil
	}
	f, h, err := openRing(stem)
	if err != nil {
		return err
	}
	defer f.Close()
	if p.IsMeant != nil && !p.IsMeant(w.agent.ctx, h.Address) {
		return nil
	}
	return w.agent.serveFile(f, h, w.route, w.addBell)
}

func (w *watcher) seatsOf(user uint32) chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.users[user] == nil {
		w.users[user] = make(chan struct{}, ringsForAUser)
	}
	return w.users[user]
}

// addBell has a function called at the next write to a file, and again after each call of listen. Node.js rings with every record.
func (w *watcher) addBell(f *ringFile, ring func()) (listen, stop func(), _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	path := pathOf(int(f.Fd()))
	watch, err := syscall.InotifyAddWatch(w.raw, path, syscall.IN_MODIFY)
	if err != nil {
		return nil, nil, err
	}
	muted := false
	setMuted := func(to bool, mask uint32) {
		if muted != to {
			muted = to
			_, _ = syscall.InotifyAddWatch(w.raw, path, mask) // the watch exists, and the writer's next poll wakes the drainer too
		}
	}
	w.bells[watch] = func() {
		setMuted(true, syscall.IN_DELETE_SELF)
		ring()
	}
	listen = func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		setMuted(false, syscall.IN_MODIFY)
	}
	return listen, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.bells, watch)
		_, _ = syscall.InotifyRmWatch(w.raw, uint32(watch))
	}, nil
}
