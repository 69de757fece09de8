// Command quiet measures the CPU that a library takes for an event in a process of its own, at the low rates of most services.
//
// Each program emits one event for a line of its input. The cost of empty lines at the same rate is taken off.
// It builds the node and the libraries of a checkout, which may be a release's and needs `npm ci` in clients/node.
//
//	go run ./bench/quiet -tree .
package main

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"rove.example/rove/internal/tools/local"
)

//go:embed testdata
var programs embed.FS

const rules = "{entity: parcel, rules: [{name: paid-first, when: released, require: paid}]}"

// warmUp is how many events give the compilers time.
const warmUp = 30_000

var (
	tree     = flag.String("tree", ".", "the checkout to measure")
	duration = flag.Duration("for", 8*time.Second, "length of each rate's run")
	only     = flag.String("only", "", "run one language alone, and show its node's CPU too")
	copies   = flag.Int("copies", 1, "how many of each program share the node")
	rates    = flag.String("rates", "25,100,500", "each program's events a second")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	root, err := filepath.Abs(*tree)
	if err != nil {
		return err
	}
	out, err := os.MkdirTemp("", "rove-quiet-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(out)
	if err := build(ctx, root, out); err != nil {
		return err
	}
	cluster, err := local.Start(ctx, local.Options{Binary: out + "/rove", Nodes: 3})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if _, err := cluster.Nodes[0].Client().PutRules(ctx, []byte(rules)); err != nil {
		return err
	}
	var all errgroup.Group
	for name, command := range map[string][]string{
		"Go":      {out + "/quiet"},
		"Python":  {cmp.Or(os.Getenv("ROVE_PYTHON"), "python3"), out + "/testdata/quiet.py"},
		"Node.js": {"node", out + "/testdata/quiet.mjs", root},
		"Java":    {"java", "-cp", out + "/classes", "Quiet"},
	} {
		var cmds []*exec.Cmd
		for range *copies {
			cmd := exec.CommandContext(ctx, command[0], command[1:]...)
			cmd.Env = append(cmd.Environ(), "ROVE_URL="+strings.Join(cluster.URLs(), ","), "PYTHONPATH="+root+"/clients/python/src")
			cmds = append(cmds, cmd)
		}
		if *only == "" || *only == name {
			all.Go(func() error { return measure(name, cmds, cluster) })
		}
	}
	return all.Wait()
}

func build(ctx context.Context, root, out string) error {
	if err := os.CopyFS(out, programs); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "sh", "-ec", `
		go build -o "$0/rove" ./cmd/rove
		go build -o "$0/quiet" "$0/testdata/quiet.go"
		clients/node/node_modules/.bin/tsc -p clients/node
		javac -encoding UTF-8 -d "$0/classes" -sourcepath clients/java/src/main/java "$0/testdata/Quiet.java"`, out)
	cmd.Dir, cmd.Stdout, cmd.Stderr = root, os.Stderr, os.Stderr
	return cmd.Run()
}

// program is one that runs.
type program struct {
	*exec.Cmd
	input io.WriteCloser
	acked bytes.Buffer
	sent  int
}

// measure prints the µs for an event at each rate, of some programs and of the node beside them.
func measure(name string, cmds []*exec.Cmd, cluster *local.Cluster) (err error) {
	var programs []*program
	for _, cmd := range cmds {
		p := &program{Cmd: cmd}
		cmd.Stdout, cmd.Stderr = &p.acked, os.Stderr
		if p.input, err = cmd.StdinPipe(); err == nil {
			err = cmd.Start()
		}
		if err != nil {
			return err
		}
		programs = append(programs, p)
	}
	used := func() (own, node time.Duration) {
		for _, p := range programs {
			own += cpuTime(p.Process.Pid)
		}
		return own, cpuTime(cluster.Nodes[0].PID())
	}
	feed := func(count int, gap time.Duration, emits bool) (own, node time.Duration) {
		ownBefore, nodeBefore := used()
		count, gap = count*len(programs), gap/time.Duration(len(programs))
		for i, began := 0, time.Now(); i < count; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
			p, line := programs[i%len(programs)], "\n"
			if emits {
				line = fmt.Sprintln(name, p.Process.Pid, p.sent)
				p.sent++
			}
			_, _ = io.WriteString(p.input, line) // the count of acknowledgements shows a failure
		}
		time.Sleep(time.Second)
		own, node = used()
		return (own - ownBefore) / time.Duration(count), (node - nodeBefore) / time.Duration(count)
	}
	feed(warmUp / *copies, 200*time.Microsecond*time.Duration(*copies), true)
	row := name + ":"
	for _, text := range strings.Split(*rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil || rate < 1 {
			return fmt.Errorf("%q is no rate", text)
		}
		count, gap := int(duration.Seconds())*rate, time.Second/time.Duration(rate)
		own, node := feed(count, gap, true)
		ownIdle, nodeIdle := feed(count, gap, false)
		if row += fmt.Sprintf(" %d µs at %d/s", (own - ownIdle).Microseconds(), rate); *only != "" {
			row += fmt.Sprintf(" (node %d)", (node - nodeIdle).Microseconds())
		}
		row += ","
	}
	for _, p := range programs {
		p.input.Close()
		if err := p.Wait(); err != nil || strings.TrimSpace(p.acked.String()) != strconv.Itoa(p.sent) {
			return fmt.Errorf("%s got %q of %d events acknowledged, and ended with %w", name, p.acked.String(), p.sent, err)
		}
	}
	fmt.Println(strings.TrimSuffix(row, ","))
	return nil
}

// cpuTime reads a process's clock, as Linux numbers it. Unlike the count in /proc, it is not rounded to ticks.
func cpuTime(pid int) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &used) // the count of acknowledgements shows a death
	return time.Duration(used.Nano())
}
