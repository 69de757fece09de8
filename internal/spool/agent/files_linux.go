package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const oPath = 0x200000

// ringFile is a ring's file, open for reading and writing.
type ringFile struct {
	*os.File
	stem  string
	owner uint32
	inode uint64
	line  net.Conn // from isDead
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
	return &ringFile{File: file, stem: stem, owner: stat.Uid, inode: stat.Ino, ownDrainer: h.OwnDrainer}, h, nil
}

// isReplaced reports whether its writer has gone on in a new file, as after a cleaner has deleted this one.
func (f *ringFile) isReplaced() bool {
	inode, err := inodeOf(f.stem)
	return err == nil && inode != f.inode
}

// mayBeLeft reports whether the file is as a living writer leaves a deleted one, perhaps long before it has the next.
func (f *ringFile) mayBeLeft() bool {
	h, err := ring.NewFile(f).Header()
	return err == nil && h.InMemory && ring.IsRemoved(f.File)
}

func inodeOf(stem string) (uint64, error) {
	var stat syscall.Stat_t
	err := syscall.Lstat(stem+ring.RingSuffix, &stat)
	return stat.Ino, err
}

// Close also ends a line that nobody has taken.
func (f *ringFile) Close() {
	if f.line != nil {
		f.line.Close()
	}
	f.File.Close()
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

// connect opens a line to the file's writer. That lives while it has the file locked, though its program may have closed the socket.
// One with no socket is dead only if it is known to have closed the file.
func (f *ringFile) connect() (conn net.Conn, err error) {
	if conn, f.line = f.line, nil; conn != nil {
		return conn, nil
	}
	if conn, err = connect(f.stem, f.owner); !errors.Is(err, errDead) && !errors.Is(err, errNoSocket) {
		return conn, err
	}
	switch locked, unknown := ring.IsLocked(f.File); {
	case locked && unknown == nil:
		return nil, errNoSocket
	case errors.Is(err, errDead), f.ownDrainer && unknown == nil, f.isForsaken():
		return nil, errDead
	}
	return nil, err
}

// isDead wakes no writer that has locked its file. It keeps any line for the next connect.
func (f *ringFile) isDead() bool {
	if locked, err := ring.IsLocked(f.File); locked && err == nil {
		return false
	}
	var err error
	f.line, err = f.connect()
	return errors.Is(err, errDead)
}

// isForsaken reports whether no writer has the file. It takes a lease, which the kernel grants only to the owner or to root,
// and only if nobody else has the file open. For other users, a file with no name counts, since a writer removes its own once all is delivered.
func (f *ringFile) isForsaken() bool {
	if _, _, errno := syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_WRLCK); errno != 0 {
		return errno != syscall.EAGAIN && ring.IsRemoved(f.File)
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
	s.lead, s.sameBoot = ring.Lead(s.identity.Boot, ring.Boot())
	if add == nil {
		s.listen = func() {}
		return func() {}, nil
	}
	s.listen, stop, err = add(f, func() {
		if current := s.current.Load(); current != nil {
			current.drainer.Arm()
		}
	})
	return stop, err
}

// serveFile drains a ring whose lock the caller has, until it is delivered and removed, or ctx ends. With no bells, its writer is dead.
func (a *Agent) serveFile(ctx context.Context, f *ringFile, nodes []drain.Node, bell bells) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h, err := ring.NewFile(f).Header()
	if err != nil || f.isReplaced() || bell == nil && ring.IsRemoved(f.File) {
		return err
	}
	s := a.newSession(&h.Identity, nodes, a.reporter(h.Process))
	stopBell, err := s.attach(f, bell)
	if err != nil {
		return fmt.Errorf("watch it: %w", err)
	}
	defer stopBell()
	var following sync.WaitGroup
	delivered := s.drainFile(ctx, h, func() {
		following.Go(func() {
			switch {
			case bell != nil && (!f.follow(ctx, s.serveLocal) || f.isReplaced()):
				cancel()
			case bell != nil && f.mayBeLeft(): // if its writer is dead after all, the cluster misses that
				s.current.Load().deliverRest(ctx)
				cancel()
			default:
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
	s.clock.heard(ring.Now()) // a writer sends nothing before the hello
	defer s.agent.countLine()()
	s.mu.Lock()
	s.line.Store(l)
	s.greet()
	s.mu.Unlock()
	l.close(s.converse(l, bufio.NewReaderSize(conn, 512)))
	s.line.Store(nil)
}
