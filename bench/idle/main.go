// Command idle fills a cluster of real nodes with monitors that get one event each,
// and shows how memory and the time to acknowledge follow their number. With
// --failover the monitors end at once, and it shows how they delay deadlines after a kill.
// With --pause it shows how long they take to be whole again after both holders were away,
// and with --lose how long their marks take when both are gone for good.
//
//	go run ./bench/idle --monitors 10000000
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/procfs"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/kestrel"
)

const (
	bodyEvents     = 250
	sendersPerNode = 4
	// wakings is how many old monitors get a second event after each step.
	wakings = 25_000
)

type flags struct {
	Monitors int      `default:"10000000" help:"Monitors to start."`
	Step     int      `default:"1000000" help:"Print a line after this many."`
	Nodes    int      `default:"5" help:"Node processes."`
	Binary   string   `type:"existingfile" help:"The rove binary to measure, in place of a fresh build."`
	NodeEnv  []string `sep:"none" help:"NAME=VALUE for every node."`

	Pause    time.Duration `xor:"fault" help:"Freeze two nodes for this long at the end, and time the repair."`
	Failover bool          `xor:"fault" help:"End each monitor with its event, and then time the deadlines after a kill."`
	Lose     bool          `xor:"fault" help:"Kill two nodes for good at the end, and time the marks of the lost monitors."`
	Rest     time.Duration `help:"Time to leave the cluster alone before the pause or the kill."`
	Dir      string        `type:"existingdir" help:"Keep the nodes' data there, for later runs with --monitors=0."`
}

func main() {
	var f flags
	command := kong.Parse(&f)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := f.run(ctx)
	stop()
	command.FatalIfErrorf(err)
}

func (f *flags) run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "idle")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if f.Binary == "" {
		if f.Binary, err = measure.Build(ctx, dir); err != nil {
			return err
		}
	}
	var args []string
	if f.Failover {
		args = []string{"--pending-timeout", gapTimeout.String()}
	}
	cluster, err := local.Start(ctx, local.Options{Binary: f.Binary, Dir: f.Dir, Nodes: f.Nodes, Args: args, Env: f.NodeEnv})
	if err != nil {
		return err
	}
	if err = f.fill(ctx, cluster); err == nil {
		time.Sleep(f.Rest)
		err = f.fault(ctx, cluster)
	}
	return errors.Join(err, cluster.Close())
}

func (f *flags) fault(ctx context.Context, cluster *local.Cluster) error {
	switch {
	case f.Failover:
		return failOver(ctx, cluster)
	case f.Pause > 0:
		return pauseHolders(ctx, cluster, f.Pause)
	case f.Lose:
		return loseHolders(ctx, cluster)
	}
	return nil
}

func (f *flags) fill(ctx context.Context, cluster *local.Cluster) error {
	if _, err := cluster.Nodes[0].Client().PutRules(ctx, []byte(kestrel.Rules)); err != nil {
		return err
	}
	first := "scanned"
	if f.Failover {
		first = "delivered"
	}
	for born, seq := 0, 2; born < f.Monitors; born, seq = born+f.Step, seq+1 {
		births, err := send(ctx, cluster, f.Step, func(b []byte, i int) []byte { return appendEvent(b, born+i, first, 1) })
		if err != nil {
			return err
		}
		woken, err := send(ctx, cluster, min(wakings, f.Step), func(b []byte, i int) []byte { return appendEvent(b, i, "scanned", seq) })
		if err != nil {
			return err
		}
		fmt.Printf("%9d monitors: births %s; old monitors %s; %d MiB in the largest node\n", born+f.Step, births, woken, largestRSS(cluster))
	}
	return nil
}

// keyOf scatters the monitors' keys, as real ones are.
func keyOf(monitor int) string {
	return fmt.Sprintf("P%012x", uint64(monitor)*0x9e3779b97f4a7c15%(1<<48))
}

func appendEvent(b []byte, monitor int, typ string, seq int) []byte {
	const line = `{"entity":"parcel","key":%q,"type":%q,"source":"depot-1","seq":%d}` + "\n"
	return fmt.Appendf(b, line, keyOf(monitor), typ, seq)
}

// send posts about n events to all nodes as fast as they are acknowledged, and describes the speed.
func send(ctx context.Context, cluster *local.Cluster, n int, appendLine func(b []byte, i int) []byte) (string, error) {
	began, took := time.Now(), make([]time.Duration, (n+bodyEvents-1)/bodyEvents)
	var next atomic.Int64
	var senders sync.WaitGroup
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, node := range slices.Repeat(cluster.Nodes, sendersPerNode) {
		senders.Go(func() {
			client := node.Client()
			defer client.Close()
			for at := int(next.Add(1) - 1); at < len(took); at = int(next.Add(1) - 1) {
				var body []byte
				for i := at * bodyEvents; i < min(n, (at+1)*bodyEvents); i++ {
					body = appendLine(body, i)
				}
				sent := time.Now()
				if _, err := client.Send(ctx, body); err != nil {
					fail(err)
					return
				}
				took[at] = time.Since(sent)
			}
		})
	}
	senders.Wait()
	slices.Sort(took)
	p99 := took[len(took)*99/100].Round(time.Millisecond)
	return fmt.Sprintf("%.0f a second, p99 %v", float64(n)/time.Since(began).Seconds(), p99), context.Cause(ctx)
}

// largestRSS is in MiB, or 0 where the system has no /proc.
func largestRSS(cluster *local.Cluster) (most int) {
	for _, node := range cluster.Nodes {
		if process, err := procfs.NewProc(node.PID()); err == nil {
			status, _ := process.NewStatus()
			most = max(most, int(status.VmRSS>>20))
		}
	}
	return most
}
