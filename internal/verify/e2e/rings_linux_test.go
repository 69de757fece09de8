package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/streamtest"
)

// nowhere is a URL at which no node answers, so only a ring can bring a program's events to one.
const nowhere = "ROVE_URL=http://127.0.0.1:1"

// emitter is a running testdata/emitter.
type emitter struct {
	*user
	cmd     *exec.Cmd
	orders  io.Writer
	answers *bufio.Scanner
}

// publicCopy returns a program that any user may run.
func (u *user) publicCopy(program string) string {
	dir, err := os.MkdirTemp("", "rove-public-")
	u.must(err)
	u.Cleanup(func() { os.RemoveAll(dir) })
	u.must(os.Chmod(dir, 0o755))
	u.must(exec.Command("cp", program, dir).Run())
	return filepath.Join(dir, filepath.Base(program))
}

// startEmitter runs one behind a command that execs it, if that is given.
func (u *user) startEmitter(wrap []string, env ...string) *emitter {
	program, err := local.BuildOnce("emitter", func(dir string) (string, error) {
		return dir + "/emitter", exec.Command("go", "build", "-buildvcs=false", "-o", dir+"/emitter", "./testdata/emitter").Run()
	})
	u.must(err)
	line := slices.Concat(wrap, []string{u.publicCopy(program)})
	e := &emitter{user: u, cmd: exec.CommandContext(u.Context(), line[0], line[1:]...)}
	e.cmd.Env, e.cmd.Stderr = append(append(os.Environ(), u.env...), env...), u.Output()
	e.orders, err = e.cmd.StdinPipe()
	u.must(err)
	answers, err := e.cmd.StdoutPipe()
	u.must(err)
	e.answers = bufio.NewScanner(answers)
	u.must(e.cmd.Start())
	u.Cleanup(e.kill)
	return e
}

func (e *emitter) do(order ...any) *emitter {
	e.Helper()
	if fmt.Fprintln(e.orders, order...); !e.answers.Scan() {
		e.Fatalf("the program has ended at %v", order)
	}
	return e
}

func (e *emitter) kill() {
	_ = e.cmd.Process.Kill() // it may be dead already
	_ = e.cmd.Wait()
}

func (u *user) awaitViolations(count int) {
	u.Helper()
	u.eventually(fmt.Sprint(count, " violations"), func() bool {
		verdicts, _ := u.command(u.Context(), "verdicts", "--outcome", "violated").Output() // a node may be down
		return strings.Count(string(verdicts), `"duty-covered"`) == count
	})
}

func (u *user) awaitNoRings(pattern string) {
	u.Helper()
	u.eventually("the rings are removed", func() bool {
		left, _ := filepath.Glob(pattern)
		return len(left) == 0
	})
}

// need skips the test unless a command that wraps others works here.
func need(t *testing.T, wrap ...string) []string {
	if output, err := exec.Command(wrap[0], append(wrap[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("%v does not work here: %v: %s", wrap, err, output)
	}
	return wrap[:len(wrap):len(wrap)]
}

func asUser(t *testing.T, id int) []string {
	return need(t, "setpriv", fmt.Sprint("--reuid=", id), fmt.Sprint("--regid=", id), "--clear-groups")
}

// contained gives a program mount, PID and user namespaces of its own. A script may prepare its mounts.
func contained(t *testing.T, script string) []string {
	return need(t, "unshare", "--user", "--map-root-user", "--mount", "--pid", "--kill-child", "sh", "-c", script+` && exec "$0"`)
}

func TestANodeDrainsItsMachinesRingsWithNoSetting(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}, Env: []string{"ROVE_SPOOL="}, Token: "the-token", ClusterKey: "the-key-of-this-cluster"})
	own := c.Nodes[0]
	u.Cleanup(func() {
		for _, n := range c.Nodes {
			_, port, _ := net.SplitHostPort(n.HTTPAddr)
			left, _ := filepath.Glob(ring.PortDirectory(port) + ".*")
			for _, path := range append(left, ring.PortDirectory(port)) {
				os.RemoveAll(path)
			}
		}
	})
	_, port, _ := net.SplitHostPort(own.HTTPAddr)
	rings, env := ring.PortDirectory(port)+"/*", []string{"ROVE_SPOOL=", "ROVE_URL=" + own.URL}

	u.must(own.Signal(syscall.SIGSTOP))
	u.startEmitter(nil, env...).do("emit", "frozen-", 20).kill()
	u.must(own.Signal(syscall.SIGCONT))
	u.awaitViolations(20)
	u.awaitNoRings(rings)

	own.Kill()
	u.startEmitter(nil, env...).do("emit", "down-", 20).kill()
	u.startEmitter(nil, append(env, "ROVE_TOKEN=another-token")...).do("emit", "forged-", 5).kill()
	u.must(own.Restart(t.Context()))
	u.awaitViolations(40)
	u.eventually("the ring with a wrong token is refused", func() bool { return strings.Contains(own.LogTail(), "no token that may emit") })
	u.awaitViolations(40)
}

func TestAnAgentServesOtherUsersAndOutlivesItsOwnDeath(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	agentUser, first, second := asUser(t, 61001), asUser(t, 61002), asUser(t, 61003)
	u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	parent, rove := streamtest.Spool(t), u.publicCopy(u.binary)
	u.must(os.Chmod(parent, 0o777))
	spool := parent + "/rings"
	u.env = append(u.env, "ROVE_SPOOL="+spool)
	startAgent := func() *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), agentUser[0], append(agentUser[1:], rove, "agent")...)
		cmd.Env, cmd.Stderr = append(os.Environ(), u.env...), t.Output()
		u.must(cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	agent := startAgent()
	u.eventually("the agent has shared its directory", func() bool {
		info, err := os.Stat(spool)
		return err == nil && info.Mode()&os.ModeSetgid != 0
	})

	victim := u.startEmitter(first, nowhere).do("emit", "first-", 3000)
	files, _ := filepath.Glob(spool + "/*.ring")
	for _, attack := range []string{`cat "$0"`, `echo x >> "$0"`, `rm -f "$0"`, `mv "$0" "$0.old"`} {
		if exec.Command(second[0], append(second[1:], "sh", "-c", attack, files[0])...).Run() == nil {
			t.Errorf("another user may run %s", attack)
		}
	}
	victim.kill()
	u.awaitViolations(3000)

	u.startEmitter(second, nowhere).do("emit", "second-", 3000).kill()
	u.must(agent.Process.Kill())
	u.startEmitter(first, nowhere).do("emit", "third-", 3000).kill()
	agent = startAgent()
	u.awaitViolations(9000)
	u.awaitNoRings(spool + "/*")

	u.startEmitter(second, nowhere).do("emit", "last-", 1000).kill()
	u.must(agent.Process.Signal(syscall.SIGTERM))
	u.must(agent.Wait())
	u.awaitViolations(10000)
}

func TestARingOutlivesItsContainer(t *testing.T) {
	t.Parallel()
	u, spool, container := newUser(t), streamtest.Spool(t), contained(t, "true")
	u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}, Env: []string{"ROVE_SPOOL=" + spool}})
	u.startEmitter(container, nowhere, "ROVE_SPOOL="+spool).do("emit", "P", 100).kill()
	u.awaitViolations(100)
	u.awaitNoRings(spool + "/*")
}

func TestOnlyAProcessThatVanishesWithItsRingGetsAVerdict(t *testing.T) {
	t.Parallel()
	u, spool := newUser(t), streamtest.Spool(t)
	lone := contained(t, "mount -t tmpfs none "+spool)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16", "--pending-timeout", "3s"}, Env: []string{"ROVE_SPOOL=" + spool}})
	u.env = append(u.env, "ROVE_SPOOL="+spool)
	idle := u.startEmitter(lone).do("emit", "idle-", 1).do("flush")
	closed := u.startEmitter(lone).do("emit", "closed-", 1).do("flush")
	u.startEmitter(nil).do("emit", "drained-", 1).do("flush").kill()
	agent, _ := u.background("agent")
	u.awaitNoRings(spool + "/*")
	time.Sleep(2 * time.Second) // in which the node saves its senders
	closed.do("close")
	c.Nodes[0].Kill()
	u.must(c.Nodes[0].Restart(t.Context()))
	u.must(agent.Process.Kill())
	u.startEmitter(lone).do("emit", "lost-", 1).do("flush").kill()

	vanished := func() string {
		verdicts, _ := u.command(t.Context(), "verdicts", "--entity", "rove.process").Output() // a node may be starting
		return string(verdicts)
	}
	u.eventually("a process has vanished", func() bool { return vanished() != "" })
	time.Sleep(4 * time.Second) // in which any other would have too
	if verdicts := vanished(); strings.Count(verdicts, "\n") != 1 {
		t.Errorf("the verdicts are %s", verdicts)
	}
	u.contains(vanished(), `"rule":"*"`, `"key":"till.`, "the service till, last heard at 2")
	u.must(c.WaitHealthy(t.Context()))
	u.contains(u.run(0, "", "status"), `"vanished":[{"process":"till.`)
	idle.do("close")
}

func TestTheNextStartDeliversWhatAKilledProgramHasLeft(t *testing.T) {
	t.Parallel()
	u, spool := newUser(t), streamtest.Spool(t)
	own := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}}).Nodes[0]
	env := []string{"ROVE_SPOOL=" + spool, "ROVE_URL=" + own.URL}
	own.Kill()
	u.startEmitter(nil, env...).do("emit", "P", 100).kill()
	u.must(own.Restart(t.Context()))
	next := u.startEmitter(nil, env...)
	u.awaitViolations(100)
	u.eventually("only its own ring is left", func() bool {
		left, _ := filepath.Glob(spool + "/*.ring")
		return len(left) == 1
	})
	next.do("close")
	u.awaitNoRings(spool + "/*")
}

func TestASmallFullOrMissingTmpfsStopsNoProgram(t *testing.T) {
	t.Parallel()
	u, spool := newUser(t), streamtest.Spool(t)
	const small = "mount -t tmpfs -o size=512k none $ROVE_SPOOL"
	scripts := []string{small, small + " && (cat /dev/zero > $ROVE_SPOOL/full 2>&-; true)", "mount -t tmpfs -o ro none $ROVE_SPOOL"}
	own := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}}).Nodes[0]
	u.must(own.Signal(syscall.SIGSTOP))
	var programs []*emitter
	for i, script := range scripts {
		programs = append(programs, u.startEmitter(contained(t, "ROVE_SPOOL="+spool+" && export ROVE_SPOOL && "+script), "ROVE_URL="+own.URL).do("emit", fmt.Sprint(i, "-"), 6000))
	}
	var system syscall.Statfs_t
	u.must(syscall.Statfs(fmt.Sprint("/proc/", programs[0].cmd.Process.Pid, "/root", spool), &system))
	if system.Bavail < system.Blocks/4 || system.Bavail > system.Blocks/2 {
		t.Errorf("the ring has left %d of %d blocks free", system.Bavail, system.Blocks)
	}
	u.must(own.Signal(syscall.SIGCONT))
	for _, p := range programs {
		p.do("close")
	}
	u.awaitViolations(len(scripts) * 6000)
}

func TestAStoppingNodeDeliversTheRingsOfProgramsThatHaveEnded(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*local.Node, context.Context) error{"for good": (*local.Node).Stop, "for a restart": (*local.Node).StopForRestart} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, spool := newUser(t), streamtest.Spool(t)
			c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
			own, err := c.Add(t.Context(), "--no-shards", "--spool", spool)
			u.must(err)
			u.must(c.WaitHealthy(t.Context()))
			u.must(own.Signal(syscall.SIGSTOP))
			u.startEmitter(nil, nowhere, "ROVE_SPOOL="+spool).do("emit", "P", 20000).kill()
			time.AfterFunc(200*time.Millisecond, func() { _ = own.Signal(syscall.SIGCONT) }) // it may have stopped already
			u.must(stop(own, t.Context()))
			if left, _ := filepath.Glob(spool + "/*"); len(left) > 0 {
				t.Fatalf("the node has left %v", left)
			}
			u.awaitViolations(20000)
		})
	}
}
