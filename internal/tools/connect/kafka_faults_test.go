package connect_test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/short"
)

// produceWithKcat has librdkafka write steps of unevenly busy keys, some of them wrong. The result ends it, and says which steps were.
func produceWithKcat(t *testing.T, kafka *connecttest.Kafka) (finish func() (steps, wrong map[string]int)) {
	t.Helper()
	kcat := exec.CommandContext(t.Context(), "kcat", "-P", "-b", kafka.Brokers, "-t", connecttest.Topic, "-K", " ", "-z", "lz4", "-X", "enable.idempotence=true")
	kcat.Stderr = t.Output()
	pipe, err := kcat.StdinPipe()
	check(t, err)
	check(t, kcat.Start())
	steps, wrong, stop, stopped := map[string]int{}, map[string]int{}, make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer pipe.Close()
		random, lines := rand.New(rand.NewPCG(1, 2)), bufio.NewWriter(pipe)
		for keys := rand.NewZipf(random, 1.1, 20, 2000); lines.Flush() == nil; {
			select {
			case <-stop:
				return
			case <-time.After(10 * time.Millisecond):
			}
			for range 10 {
				key := fmt.Sprint("P", keys.Uint64())
				steps[key]++
				n := steps[key]
				if random.IntN(100) == 0 {
					n, wrong[key] = 0, wrong[key]+1
				}
				fmt.Fprintf(lines, "%s %s\n", key, step(key, n).Value)
			}
		}
	}()
	return func() (map[string]int, map[string]int) {
		close(stop)
		<-stopped
		check(t, kcat.Wait())
		return steps, wrong
	}
}

// Each step says how many its key has had, so one that is lost, doubled or out of order gives a violation.
func TestKillsAndRebalancesLoseAndDoubleNothing(t *testing.T) {
	short.Skip(t)
	if _, err := exec.LookPath("kcat"); err != nil {
		t.Skip("kcat is not installed")
	}
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 6)
	mapping, urls := stepsOf(kafka, "order: log"), cluster.URLs()
	var started []*connecttest.Connector
	join := func(node int) *connecttest.Connector {
		started = append(started, connecttest.Start(t, mapping, slices.Concat(urls[node:], urls[:node])...))
		return started[len(started)-1]
	}
	working := func(members ...*connecttest.Connector) {
		t.Helper()
		await(t, "the group to settle", func() bool {
			g := kafka.GroupInfo("rove")
			return g != nil && g.State == "Stable" && len(g.Members) == len(members)
		})
		for _, c := range members {
			before := c.Metric("events_total")
			await(t, "a connector to send events", func() bool { return c.Metric("events_total") > before+300 })
		}
	}
	defer func() {
		if t.Failed() {
			t.Logf("the group is %+v", kafka.GroupInfo("rove"))
			for _, c := range started {
				c.ShowStacks()
			}
		}
	}()
	finish := produceWithKcat(t, kafka)

	a := join(0)
	working(a)
	b, c := join(1), join(2)
	working(a, b, c)

	// A connector dies with events under way, some of which its node takes in only later.
	check(t, cluster.Nodes[0].Signal(syscall.SIGSTOP))
	await(t, "events to wait", func() bool { return a.Metric("waiting_events") > 0 })
	time.Sleep(1500 * time.Millisecond) // past a commit
	a.Crash()
	working(b, c)
	check(t, cluster.Nodes[0].Signal(syscall.SIGCONT))
	check(t, cluster.WaitHealthy(t.Context()))

	// A connector wakes after its partitions have gone to another.
	check(t, b.Signal(syscall.SIGSTOP))
	working(c)
	check(t, b.Signal(syscall.SIGCONT))
	cluster.Nodes[2].Kill()
	kafka.ShufflePartitionLeaders()
	working(b, c)
	b.Stop()
	working(c)

	steps, wrong := finish()
	kafka.AwaitCommitted()
	total := 0
	for _, n := range steps {
		total += n
	}
	for _, v := range connecttest.Verdicts(t, cluster, total) {
		if steps[v.Key]--; v.Outcome == verdict.Violated {
			wrong[v.Key]--
		} else if v.Outcome != verdict.Satisfied {
			t.Fatalf("%+v", v)
		}
	}
	for key, left := range steps {
		if left != 0 || wrong[key] != 0 {
			t.Fatalf("%s lacks %d verdicts and %d violations", key, left, wrong[key])
		}
	}
}
