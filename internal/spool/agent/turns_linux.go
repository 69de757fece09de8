package agent

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	// turnTime is the interval in which one of a place's clients searches it for dead writers.
	turnTime = 250 * time.Millisecond
	// lateSearchGap is the mean time between the searches of the clients that have missed their turn.
	lateSearchGap = time.Second

	// The commands for locks that belong to an open file, and not to its process.
	getOpenFileLock, setOpenFileLock = 36, 37
)

// crowd is about how many rings the place's directory has, and at least 1.
func (p *Place) crowd() int {
	d, err := os.Open(p.directory())
	if err != nil {
		return 1
	}
	defer d.Close()
	names, _ := d.Readdirnames(-1)
	return len(names)/2 + 1
}

// awaitTurn reports whether the caller is to search the place. If not, ctx has ended, or another with the same user and token has begun to since the call.
func (p *Place) awaitTurn(ctx context.Context, token string) bool {
	return p.takeTurn(ctx, token) || sleep(ctx, turnTime) && p.takeTurn(ctx, token)
}

// takeTurn reports whether the present interval was free, and marks it with a read lock on one byte of the directory.
// Each interval has its own byte, so a paused process holds up nobody. Two that come at once may both win, which costs only a search.
func (p *Place) takeTurn(ctx context.Context, token string) bool {
	d, err := os.OpenFile(p.directory(), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return true
	}
	_, start := filepath.Split(p.Prefix)
	peers := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", os.Geteuid(), start, token))
	at := int64(binary.BigEndian.Uint16(peers[:]))<<40 + time.Now().UnixNano()/int64(turnTime) // all users can see it, so it has little of the hash
	held := syscall.Flock_t{Type: syscall.F_WRLCK, Start: at, Len: 1}
	if syscall.FcntlFlock(d.Fd(), getOpenFileLock, &held) == nil && held.Type != syscall.F_UNLCK && held.Len == 1 {
		d.Close()
		return false
	}
	_ = syscall.FcntlFlock(d.Fd(), setOpenFileLock, &syscall.Flock_t{Type: syscall.F_RDLCK, Start: at, Len: 1}) // without it, others search too
	go func() {
		sleep(ctx, turnTime)
		d.Close()
	}()
	return true
}
