package agent

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// retryEvery is how often a ring is tried that another drainer has, whose writer has no valid token, or whose socket takes no connection.
	retryEvery = time.Second
	// abandonedAfter is the age at which the files of a writer that died while it made them are removed.
	abandonedAfter = time.Minute

	oPath = 0x200000
)

// ringFile is a ring's file, open for reading and writing.
type ringFile struct {
	*os.File
	stem  string
	owner uint32
	// ownDrainer says that nobody else reads the file, unless it is lent, until its writer is known to be dead.
	ownDrainer bool
}

// openRing follows no link, since the directory's other users may have made one to any file.
func openRing(stem string) (*ringFile, ring.Header, error) {
	file, err := os.OpenFile(stem+ring.RingSuffix, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
	if err != nil {
		return nil, ring.Header{}, err
	}
	var stat syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &stat) != nil || stat.Mode&syscall.S_IFMT != syscall.S_IFREG || stat.Nlink != 1 {
		file.Close()
		return nil, ring.Header{}, errors.New("it is no plain file with one name")
	}
	h, err := ring.NewFile(file).Header()
	if err != nil {
		file.Close()
		return nil, h, err
	}
	return &ringFile{file, stem, stat.Uid, h.OwnDrainer}, h, nil
}

func (f *ringFile) removed() bool {
	var stat syscall.Stat_t
	return syscall.Fstat(int(f.Fd()), &stat) == nil && stat.Nlink == 0
}

// lock reports whether no other drainer has the file.
func (f *ringFile) lock() bool {
	return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil
}

func pathOf(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

var errDead, errNoSocket = errors.New("the writer is dead"), errors.New("the writer has no socket")

// connect opens a line to the socket at a stem, if that is the given user's own.
func connect(stem string, owner uint32) (net.Conn, error) {
	socket, err := syscall.Open(stem+ring.SocketSuffix, oPath|syscall.O_NOFOLLOW|syscall.O_CLOEXEC, 0)
	if errors.Is(err, syscall.ENOENT) {
		return nil, errNoSocket
	} else if err != nil {
		return nil, err
	}
	defer syscall.Close(socket)
	var stat syscall.Stat_t
	if err := syscall.Fstat(socket, &stat); err != nil {
		return nil, err
	}
	if stat.Mode&syscall.S_IFMT != syscall.S_IFSOCK || stat.Uid != owner {
		return nil, errNoSocket
	}
	conn, err := net.Dial("unix", pathOf(socket))
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil, errDead
	}
	return conn, err
}

// connect opens a line to the file's writer. One with no socket is dead only if it is known to have closed the file.
func (f *ringFile) connect() (net.Conn, error) {
	conn, err := connect(f.stem, f.owner)
	if errors.Is(err, errNoSocket) && f.isForsaken() {
		return nil, errDead
	}
	return conn, err
}

// isForsaken reports whether no writer has the file. One with its own drainer holds a lock.
// For others it takes a lease, which the kernel grants only to the owner or to root, and only if nobody else has the file open.
// Failing that, a file with no name counts, since a writer removes its own once all is delivered.
func (f *ringFile) isForsaken() bool {
	if locked, err := ring.IsLocked(f.File); f.ownDrainer && err == nil {
		return !locked
	}
	if _, _, errno := syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK); errno != 0 {
		return f.removed()
	}
	_, _, _ = syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
	return true
}

// follow gives each connection with the writer to serve, until the writer is dead or ctx ends. It reports the former.
func (f *ringFile) follow(ctx context.Context, serve func(net.Conn)) (dead bool) {
	for pause := time.Duration(0); sleep(ctx, pause); pause = min(4*pause+time.Millisecond, retryEvery) {
		conn, err := f.connect()
		if errors.Is(err, errDead) {
			return true
		} else if err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			began := time.Now()
			serve(conn)
			if stop(); time.Since(began) > retryEvery {
				pause = 0
			}
		}
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// bells is as the watcher's addBell.
type bells func(*ringFile, func()) (listen, stop func(), _ error)

// attach has a session read a writer's own file.
func (s *session) attach(f *ringFile, add bells) (stop func(), err error) {
	s.file, s.stored = f, f
	s.lead, s.sameBoot = ring.Lead(s.identity.Boot)
	s.listen, stop, err = add(f, func() {
		if current := s.current.Load(); current != nil {
			current.drainer.Arm()
		}
	})
	return stop, err
}

// borrow offers to drain the ring of a writer that has a drainer of its own, and does so from its word until the line ends.
// If the writer turns out to send to another cluster, it delivers nothing, sets foreign, and offers no more.
func (a *Agent) borrow(ctx context.Context, f *ringFile, id *ring.Identity, conn net.Conn, route Route, bell bells, foreign *atomic.Bool) {
	l, s := &line{conn: conn}, a.newSession(id, nil, a.reporter(id.Process))
	defer l.close(nil)
	_, datesEvents := ring.Lead(id.Boot)
	if _, refusal := route(id); refusal == nil && datesEvents && !foreign.Load() {
		l.send(clientproto.Borrow, nil)
	}
	kind, payload, err := clientproto.ReadLineFrame(conn, nil)
	if err != nil || kind != clientproto.Lend {
		return
	}
	h, err := ring.NewFile(f).Header()
	if err == nil {
		s.nodes, err = route(id)
	}
	if err != nil {
		return
	}
	stopBell, err := s.attach(f, bell)
	if err != nil {
		return
	}
	defer stopBell()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, conn)
	}()
	s.borrowed = true
	s.nodes = onlyOf(payload, s.nodes, func() {
		foreign.Store(true)
		cancel()
	})
	s.line.Store(l)
	a.deliverFile(ctx, s, h, func() {})
}

// onlyOf returns nodes whose streams open only if they lead to one cluster. Each that does not calls other.
func onlyOf(cluster []byte, nodes []drain.Node, other func()) (checked []drain.Node) {
	for _, node := range nodes {
		checked = append(checked, drain.Node{Name: node.Name, Dial: func(ctx context.Context) (*clientproto.Conn, error) {
			conn, err := node.Dial(ctx)
			if err == nil && !bytes.Equal(conn.Cluster(), cluster) {
				conn.Close()
				other()
				return nil, errors.New("the writer sends to another cluster")
			}
			return conn, err
		}})
	}
	return checked
}

// serveFile drains a ring until it is delivered and removed, or the agent stops.
func (a *Agent) serveFile(f *ringFile, h ring.Header, route Route, bell bells) error {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	r := &relay{identity: &h.Identity, route: route}
	var foreign atomic.Bool
	serveOwner := func(conn net.Conn) {
		if h.Address == "" {
			r.serve(ctx, conn)
		} else {
			a.borrow(ctx, f, &h.Identity, conn, route, bell, &foreign)
		}
	}
	if h.OwnDrainer && !f.follow(ctx, serveOwner) {
		return nil
	}
	s := a.newSession(&h.Identity, nil, a.reporter(h.Process))
	for pause := time.Duration(0); ; pause = retryEvery {
		if !sleep(ctx, pause) || f.removed() {
			return nil
		}
		var err error
		if s.nodes, err = route(&h.Identity); err != nil {
			s.report(err)
		} else if f.lock() {
			break
		}
	}
	h, err := ring.NewFile(f).Header()
	if err != nil || f.removed() {
		return err
	}
	stopBell, err := s.attach(f, bell)
	if err != nil {
		return fmt.Errorf("watch it: %w", err)
	}
	defer stopBell()
	var following sync.WaitGroup
	delivered := a.deliverFile(ctx, s, h, func() {
		following.Go(func() {
			if f.follow(ctx, s.serveLocal) {
				s.died()
			}
		})
	})
	cancel()
	following.Wait()
	if !delivered {
		return nil
	}
	if ring.Remove(f.stem) != nil { // only its owner may, in a directory that is root's
		return f.Truncate(0)
	}
	return nil
}

func (s *session) serveLocal(conn net.Conn) {
	l := &line{conn: conn}
	s.mu.Lock()
	s.line.Store(l)
	s.greet()
	s.mu.Unlock()
	l.close(s.converse(bufio.NewReaderSize(conn, 512)))
	s.line.Store(nil)
}

// Adopt delivers the rings of the dead writers whose stems have a prefix, after each signal, until the agent stops.
// Callers with the same user and token take turns, since a search probes every writer.
// One that misses its turn still searches, but so much later that all together search once in lateSearchGap. So it relies on no other.
func (a *Agent) Adopt(prefix, token string, route Route, signals <-chan struct{}) {
	place := Place{Prefix: prefix}
	for late := (<-chan time.Time)(nil); ; {
		select {
		case <-a.ctx.Done():
			return
		case <-late:
		case <-signals:
			if !place.awaitTurn(a.ctx, token) {
				if late == nil {
					late = time.After(rand.N(time.Duration(place.crowd()) * lateSearchGap))
				}
				continue
			}
		}
		late = nil
		a.adopt(place, route)
	}
}

// adopt passes over the rings that it may not open, and those that a drainer has.
func (a *Agent) adopt(place Place, route Route) {
	for _, stem := range place.list() {
		f, h, err := openRing(stem)
		if err != nil {
			continue
		}
		if _, refusal := route(&h.Identity); refusal == nil && refuses(f.connect()) && f.lock() {
			if err := a.serveFile(f, h, route, func(*ringFile, func()) (_, _ func(), _ error) { return func() {}, func() {}, nil }); err != nil {
				a.log.Warn("a dead neighbour's ring stays", "ring", f.Name(), "error", err)
			}
		}
		f.Close()
	}
}

// list returns the stems of the place's rings, and removes what writers have left that died before they had one.
func (p *Place) list() (stems []string) {
	entries, _ := os.ReadDir(p.directory()) // what can't be listed has no rings for this process
	for _, entry := range entries {
		if stem, ok := p.stemOf(entry.Name(), ring.RingSuffix); ok {
			if info, err := entry.Info(); err == nil && info.Size() > 0 {
				stems = append(stems, stem)
			} else {
				_ = ring.Remove(stem) // a drainer has delivered it
			}
		} else if stem, ok := p.stemOf(entry.Name(), ring.SocketSuffix); ok && isAbandoned(stem, entry) {
			_ = ring.Remove(stem) // it may be another user's
		}
	}
	return stems
}

func isAbandoned(stem string, socket fs.DirEntry) bool {
	info, err := socket.Info()
	if err != nil || info.Mode().Type() != fs.ModeSocket || time.Since(info.ModTime()) < abandonedAfter {
		return false
	}
	if _, err := os.Lstat(stem + ring.RingSuffix); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	return isDead(stem, ring.SocketSuffix)
}

// isDead reports whether the writer that owns one of a stem's files is.
func isDead(stem, suffix string) bool {
	info, err := os.Lstat(stem + suffix)
	if err != nil {
		return false
	}
	return refuses(connect(stem, info.Sys().(*syscall.Stat_t).Uid))
}

func refuses(conn net.Conn, err error) bool {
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
			left = append(left, slices.DeleteFunc(p.list(), func(stem string) bool {
				return route != nil && !p.delivers(ctx, stem, route) || !isDead(stem, ring.RingSuffix)
			})...)
		}
		if len(left) == 0 {
			return nil
		} else if !sleep(waiting, 20*time.Millisecond) {
			return fmt.Errorf("the rings of %d programs that have ended are not delivered, and stay in %s", len(left), filepath.Dir(left[0]))
		}
	}
}

func (p *Place) delivers(ctx context.Context, stem string, route Route) bool {
	f, h, err := openRing(stem)
	if err != nil {
		return false
	}
	f.Close()
	_, refusal := route(&h.Identity)
	return refusal == nil && (p.IsMeant == nil || p.IsMeant(ctx, h.Address))
}

// Provide checks a directory for rings that the operator has named, and shares it with all programs if it has to make it.
func Provide(directory string) error {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(os.MkdirAll(filepath.Dir(directory), 0o755), share(directory)); err != nil {
			return err
		}
	}
	return ring.CheckDirectory(directory)
}

// Occupy shares a node's own directory with all programs. It first removes the empty ones that killed nodes have left. leave does the same for this one.
func Occupy(directory string) (leave func(), _ error) {
	others, _ := filepath.Glob(ring.PortDirectories) // the pattern is good
	for _, other := range others {
		if info, err := os.Lstat(other); err == nil && info.IsDir() && time.Since(info.ModTime()) > abandonedAfter {
			removeIfVacant(other)
		}
	}
	if err := share(directory); err != nil {
		return func() {}, err
	}
	d, err := os.Open(directory)
	if err != nil {
		return func() {}, err
	}
	_ = syscall.Flock(int(d.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) // without it, programs may have to do without the directory
	return func() {
		d.Close()
		removeIfVacant(directory)
	}, nil
}

func removeIfVacant(directory string) {
	d, err := os.OpenFile(directory, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return
	}
	defer d.Close()
	if syscall.Flock(int(d.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = syscall.Rmdir(directory) // it stays if it has rings
	}
}

// share makes a directory in which all users' programs may put rings that only this process's group can read.
func share(directory string) error {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	d, err := os.OpenFile(directory, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer d.Close()
	info, err := d.Stat()
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; int(owner) != os.Geteuid() {
		return fmt.Errorf("%s is another user's (%d), who can read the events that programs put there", directory, owner)
	}
	if err := d.Chown(-1, os.Getegid()); err != nil {
		return err
	}
	return d.Chmod(0o777 | fs.ModeSetgid | fs.ModeSticky)
}
