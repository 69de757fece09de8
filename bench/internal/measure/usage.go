package measure

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"rove.example/rove/internal/tools/local"
)

// Cost is what all nodes have used: seconds of CPU, bytes written to disks, and bytes read by any system call.
// RSS is the most MiB that one of them has held.
type Cost struct{ CPU, Written, Read, RSS float64 }

// Usage follows the processes of a cluster whose nodes come and go.
type Usage struct {
	cluster *local.Cluster

	mu   sync.Mutex
	last map[int]Cost // by process
	sum  Cost
}

// WatchUsage looks at the processes five times a second, until ctx ends.
func WatchUsage(ctx context.Context, c *local.Cluster) *Usage {
	u := &Usage{cluster: c, last: map[int]Cost{}}
	u.Take()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			u.mu.Lock()
			u.read()
			u.mu.Unlock()
		}
	}()
	return u
}

// Take returns the cost since its last call.
func (u *Usage) Take() (c Cost) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.read()
	c, u.sum = u.sum, Cost{}
	return c
}

func (u *Usage) read() {
	for _, n := range u.cluster.All() {
		process, err := procfs.NewProc(n.PID())
		if err != nil {
			continue
		}
		io, ioErr := process.IO()
		stat, statErr := process.Stat()
		if ioErr != nil || statErr != nil {
			continue
		}
		now, last := Cost{stat.CPUTime(), float64(io.WriteBytes), float64(io.RChar), float64(stat.ResidentMemory()) / (1 << 20)}, u.last[process.PID]
		u.last[process.PID] = now
		u.sum = Cost{u.sum.CPU + now.CPU - last.CPU, u.sum.Written + now.Written - last.Written, u.sum.Read + now.Read - last.Read, max(u.sum.RSS, now.RSS)}
	}
}
