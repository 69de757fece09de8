package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"rove.example/rove/internal/tools/apiclient"
)

// Node is one member of a local cluster. It keeps its addresses across restarts.
type Node struct {
	Name               string
	URL                string
	HTTPAddr, PeerAddr string // where it listens
	Dir, LogFile       string
	Zone               string // empty without Options.Zones

	// The rest may be changed before any start.

	// Advertise is where other nodes reach it: PeerAddr, or a proxy in front of that.
	Advertise string
	// Args and Env come after the cluster's.
	Args, Env []string
	// Wrap goes before the command line. It must exec the node, as taskset does.
	Wrap []string

	cluster *Cluster
	client  *apiclient.Client
	process atomic.Pointer[process]
}

// process is one run of a node.
type process struct {
	cmd      *exec.Cmd
	exited   chan struct{}
	err      error       // set before exited is closed
	unwanted atomic.Bool // it was told to end
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Client talks to this node alone.
func (n *Node) Client() *apiclient.Client { return n.client }

// PID is the running process's id, or 0.
func (n *Node) PID() int {
	if p := n.process.Load(); p != nil && p.running() {
		return p.cmd.Process.Pid
	}
	return 0
}

// Running reports whether the process exists.
func (n *Node) Running() bool { return n.PID() != 0 }

func (n *Node) wanted() bool {
	p := n.process.Load()
	return p != nil && !p.unwanted.Load()
}

// Crashed returns an error, with the end of the log, if the process ended without Kill or Stop.
func (n *Node) Crashed() error {
	p := n.process.Load()
	if p == nil || p.running() || p.unwanted.Load() {
		return nil
	}
	return fmt.Errorf("%s ended (%v):\n%s", n.Name, p.cmd.ProcessState, n.LogTail())
}

// LogTail returns the last lines of the node's log.
func (n *Node) LogTail() string {
	text, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-40):], "\n")
}

// Start starts the process, and does not wait for it to be ready.
func (n *Node) Start() error {
	if n.Running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{cmd: n.command(), exited: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	// With --tethered the node exits when this pipe closes, so also when this process dies.
	if _, err := p.cmd.StdinPipe(); err != nil {
		return err
	}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the starting thread ends, so keep that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cmd.Start()
		started <- err
		if err == nil {
			p.err = p.cmd.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	n.process.Store(p)
	return nil
}

func (n *Node) command() *exec.Cmd {
	o := &n.cluster.options
	args := []string{
		o.Binary, "node", "--id", n.Name, "--data", n.Dir, "--listen", n.PeerAddr, "--advertise", n.Advertise,
		"--http", n.HTTPAddr, "--seeds", n.cluster.seeds, "--tethered",
	}
	if o.TLSCert != "" {
		args = append(args, "--tls-cert", o.TLSCert, "--tls-key", o.TLSKey)
	}
	if n.Zone != "" {
		args = append(args, "--zone", n.Zone)
	}
	args = slices.Concat(n.Wrap, args, o.Args, n.Args)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = slices.Concat(os.Environ(), []string{"ROVE_TOKEN=" + o.Token, "ROVE_CLUSTER_KEY=" + o.ClusterKey}, o.Env, n.Env)
	cmd.SysProcAttr = ProcessAttributes()
	return cmd
}

// Signal sends a signal, such as SIGSTOP or SIGCONT.
func (n *Node) Signal(signal os.Signal) error {
	p := n.process.Load()
	if p == nil {
		return os.ErrProcessDone
	}
	return p.cmd.Process.Signal(signal)
}

// Kill ends the process with SIGKILL, if it is running, and waits until it is gone.
func (n *Node) Kill() {
	if p := n.process.Load(); p != nil {
		p.unwanted.Store(true)
		_ = p.cmd.Process.Kill() // it may have ended already
		<-p.exited
	}
}

// Stop sends SIGTERM, and waits while the node hands its work over. If ctx ends first, it kills the node.
func (n *Node) Stop(ctx context.Context) error { return n.stop(ctx, syscall.SIGTERM) }

// StopForRestart is Stop with SIGUSR1, after which the node keeps its seats.
func (n *Node) StopForRestart(ctx context.Context) error { return n.stop(ctx, syscall.SIGUSR1) }

func (n *Node) stop(ctx context.Context, signal os.Signal) error {
	p := n.process.Load()
	if p == nil || !p.running() {
		return nil
	}
	p.unwanted.Store(true)
	_ = p.cmd.Process.Signal(signal) // it may have ended already
	select {
	case <-p.exited:
		if p.err != nil {
			return fmt.Errorf("%s did not stop cleanly: %w\n%s", n.Name, p.err, n.LogTail())
		}
		return nil
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("%s was killed before it had stopped: %w", n.Name, ctx.Err())
	}
}

// Restart kills the process if it is running, starts it on whatever Dir holds, and waits until it takes events.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

// WaitReady waits until the node takes events.
func (n *Node) WaitReady(ctx context.Context) error { return poll(ctx, []*Node{n}, (*Node).ready) }

func (n *Node) ready(ctx context.Context) error { return n.client.Ready(ctx) }

func (n *Node) healthy(ctx context.Context) error {
	state, err := n.client.Cluster(ctx)
	if err == nil && (!state.Ready || state.UnderReplicated+state.Unavailable > 0) {
		err = errors.New(state.Problem)
	}
	return err
}
