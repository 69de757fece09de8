package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/spool/ring"
)

const (
	// retryEvery is how often whatever is missing is tried again: a directory, its watch, or a ring's session.
	retryEvery = time.Second
	// listEvery is how often a directory is listed although its watch has told of nothing.
	listEvery = 10 * time.Second
)

// watcher sees to it that each ring in its places has a candidate. One inotify instance hastens that, and has the rings' bells.
type watcher struct {
	agent   *Agent
	route   Route
	inotify *os.File
	raw     int
	places  []*watched
	seats   *seats
	serving sync.WaitGroup

	mu         sync.Mutex
	bells      map[int]func()        // by watch
	candidates map[string]*candidate // by stem
}

type watched struct {
	Place
	watch    atomic.Int64 // 0 while the place is not to be drained
	listedAt time.Time
	problem  string // the last that was logged
}

// Watch begins to drain the rings in some places. wait returns once the agent has stopped, and has stored every ring's progress.
func (a *Agent) Watch(places []Place, route Route) (wait func(), _ error) {
	raw, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	w := &watcher{
		agent: a, route: route, inotify: os.NewFile(uintptr(raw), "inotify"), raw: raw,
		seats: newSeats(a), bells: map[int]func(){}, candidates: map[string]*candidate{},
	}
	for _, p := range places {
		w.places = append(w.places, &watched{Place: p})
	}
	w.reconcile()
	context.AfterFunc(a.ctx, func() { _ = w.inotify.SetReadDeadline(time.Unix(1, 0)) })
	w.serving.Go(w.run)
	w.serving.Go(func() {
		for sleep(a.ctx, alarm.Together(retryEvery)) {
			w.reconcile()
			w.seats.review()
		}
	})
	return func() {
		w.serving.Wait()
		w.seats.announcing.Wait()
		w.inotify.Close()
		for _, p := range places {
			if p.Leave != nil {
				p.Leave(p.directory())
			}
		}
	}, nil
}

// reconcile provides and watches each place, and lists those that are due.
func (w *watcher) reconcile() {
	for _, p := range w.places {
		problem := ""
		if err := w.tend(p); err != nil && !errors.Is(err, fs.ErrNotExist) {
			if problem = err.Error(); problem != p.problem {
				w.agent.log.Error("the rings in a directory are not drained", "directory", p.directory(), "error", err)
			}
		}
		p.problem = problem
	}
}

func (w *watcher) tend(p *watched) error {
	if p.Provide == nil {
		return w.follow(p)
	}
	// A directory tells nothing of its own removal while a file in it is open.
	_, _ = syscall.InotifyAddWatch(w.raw, filepath.Dir(p.directory()), syscall.IN_DELETE|syscall.IN_ONLYDIR|syscall.IN_MASK_ADD) // retryEvery stands in
	err := p.Provide(p.directory())
	if err != nil && !errors.Is(err, errOnlyOwn) {
		p.watch.Store(0)
		return err
	}
	return errors.Join(err, w.follow(p))
}

func (w *watcher) follow(p *watched) error {
	watch, err := syscall.InotifyAddWatch(w.raw, p.directory(), syscall.IN_MOVED_TO|syscall.IN_ONLYDIR|syscall.IN_MASK_ADD)
	if p.watch.Swap(int64(watch)) == int64(watch) && err == nil && time.Since(p.listedAt) < listEvery {
		return nil
	}
	p.listedAt = time.Time{}
	if err = errors.Join(os.NewSyscallError("inotify_add_watch", err), w.list(p)); err == nil {
		p.listedAt = time.Now()
	}
	return err
}

func (w *watcher) list(p *watched) error {
	stems, err := p.list()
	for _, stem := range stems {
		w.found(stem)
	}
	return err
}

func (w *watcher) run() {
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
	if mask&syscall.IN_DELETE != 0 {
		w.provideAgain(string(name))
		return
	}
	for _, p := range w.places {
		if p.watch.Load() != int64(watch) {
			continue
		} else if stem, ok := p.stemOf(string(name), ring.RingSuffix); ok {
			w.found(stem)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if bell := w.bells[watch]; bell != nil {
		bell()
	}
}

// provideAgain makes a directory that has just been removed before a program does, whose own it would be.
func (w *watcher) provideAgain(name string) {
	for _, p := range w.places {
		if p.Provide != nil && filepath.Base(p.directory()) == name {
			_ = p.Provide(p.directory()) // reconcile does so again, and lists it
		}
	}
}

func (w *watcher) lookAtAll() {
	for _, p := range w.places {
		if p.watch.Load() != 0 {
			_ = w.list(p) // reconcile does so again
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, bell := range w.bells {
		bell()
	}
}

// found gives a stem's file a candidate, and stops that of any earlier file there.
func (w *watcher) found(stem string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	inode, err := inodeOf(stem)
	old := w.candidates[stem]
	if err != nil || old != nil && old.inode == inode {
		return
	} else if old != nil {
		old.stop()
	}
	ctx, stop := context.WithCancel(w.agent.ctx)
	c := &candidate{watcher: w, stem: stem, inode: inode, stop: stop}
	w.candidates[stem] = c
	w.serving.Go(func() {
		defer stop()
		c.attend(ctx)
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.candidates[stem] == c {
			delete(w.candidates, stem)
		}
	})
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
