package kit

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	drainer "rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/verify/streamtest"
)

const machineMoves, machineLives = 40, 4

// life is a process, and the keys whose emits have returned.
type life struct {
	agent *agent // nil once it is dead
	keys  []string
	// exposed says that its files may have been deleted, or have lacked room. Only then may its death lose events.
	exposed bool
}

// machine is some programs of one language, their directory, its drainer and a node.
type machine struct {
	t       *testing.T
	rand    *rand.Rand
	command []string
	env     []string
	node    *streamtest.Node
	spool   string
	forks   bool

	lives       []*life
	started     int
	stopDrainer func()
	empty       func() // nil unless the tmpfs is full
}

// Each event whose emit has returned arrives, or else its process never finishes, which gives that a * verdict.
func TestEveryEventArrivesOrItsProcessIsMissed(t *testing.T) {
	t.Parallel()
	for _, l := range languages {
		for seed := range uint64(2) {
			if l.name == "Python" || l.name == "OkHttp" { // as in inEachPump
				continue
			}
			t.Run(fmt.Sprint(l.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				m := &machine{t: t, rand: rand.New(rand.NewPCG(seed, 0)), command: l.command(t), forks: l.name == "asyncio", stopDrainer: func() {}}
				m.node, m.spool = streamtest.Start(t, 1), smallSpool(t, 4<<20)
				if m.env = []string{"ROVE_SPOOL=" + m.spool}; seed%2 == 1 {
					m.env = append(m.env, "ROVE_URL="+m.node.URL)
				}
				t.Cleanup(func() { m.stopDrainer() })
				for range machineMoves {
					m.move()
					time.Sleep(time.Duration(m.rand.IntN(4)*m.rand.IntN(40)) * time.Millisecond)
				}
				m.heal()
				m.check()
			})
		}
	}
}

func (m *machine) living() []*life {
	return slices.DeleteFunc(slices.Clone(m.lives), func(l *life) bool { return l.agent == nil })
}

func (m *machine) add(a *agent) *life {
	m.lives = append(m.lives, &life{agent: a, exposed: m.empty != nil})
	return m.lives[len(m.lives)-1]
}

// newKey is now and then longer than a block.
func (m *machine) newKey(l *life) string {
	l.keys = append(l.keys, fmt.Sprint(slices.Index(m.lives, l), "-", len(l.keys), strings.Repeat("x", 70_000*(m.rand.IntN(8)/7))))
	return l.keys[len(l.keys)-1]
}

func (m *machine) expose() {
	for _, l := range m.lives {
		l.exposed = true
	}
}

func (m *machine) move() {
	living := m.living()
	if len(living) < 2 && m.started < machineLives {
		m.started++
		l := m.add(startAgent(m.t, m.command, m.env...))
		emitOn(m.t, l.agent, m.newKey(l))
		return
	}
	l := living[m.rand.IntN(len(living))]
	move := []string{"emit", "emit", "emit", "emit", "job", "job", "kill", "delete", "fill", "drain", "drain", "stop", "wrong token", "cut", "mend"}[m.rand.IntN(15)]
	m.t.Log(move, slices.Index(m.lives, l))
	switch {
	case move == "job" && m.forks:
		child := m.add(nil)
		l.agent.must(m.t, step{Do: "job", Steps: []step{{Key: m.newKey(child)}, {Key: m.newKey(child), Text: []string{"", "daemon"}[m.rand.IntN(2)]}}})
	case move == "emit", move == "job":
		emitOn(m.t, l.agent, m.newKey(l))
	case move == "kill" && len(living) > 1:
		l.agent.end(m.t, syscall.SIGKILL)
		l.agent = nil
	case move == "delete":
		m.expose()
		deleteFiles(m.t, m.spool)
	case move == "fill":
		m.setFull(m.empty == nil)
	case move == "drain":
		m.drain("")
	case move == "wrong token":
		m.drain("another")
	case move == "stop":
		m.stopDrainer()
	case move == "cut", move == "mend":
		m.node.SetDown(move == "cut")
	}
}

func (m *machine) setFull(full bool) {
	if m.empty != nil {
		m.empty()
	}
	if m.empty = nil; full {
		m.expose()
		m.empty = fill(m.t, m.spool, m.rand.IntN(2)<<20)
	}
}

func (m *machine) drain(token string) {
	m.stopDrainer()
	ctx, cancel := context.WithCancel(context.Background())
	log := slog.New(slog.NewTextHandler(m.t.Output(), nil))
	wait, err := drainer.New(ctx, log).Watch([]drainer.Place{{Prefix: m.spool + "/"}}, drainer.WithToken(token, m.node.Itself()))
	need(m.t, err)
	m.stopDrainer = func() {
		cancel()
		wait()
	}
}

// heal ends the faults, and then the programs in good order.
func (m *machine) heal() {
	m.setFull(false)
	m.node.SetDown(false)
	m.drain("")
	for _, l := range m.living() {
		await(m.t, "the events of a program that neither emits nor flushes", func() bool { return m.isWhole(l) })
		l.agent.must(m.t, step{Do: "close"})
	}
	await(m.t, "the rings' removal", func() bool { return len(ringsIn(m.spool)) == 0 })
}

func (m *machine) isWhole(l *life) bool {
	return !slices.ContainsFunc(l.keys, func(key string) bool { return !hasKey(m.node, key) })
}

// nameOf is empty if no event has come.
func (m *machine) nameOf(l *life) (name string) {
	for _, e := range m.node.Events() {
		if slices.Contains(l.keys, e.Key) {
			name, _, _ = strings.Cut(e.Source, "#")
		}
	}
	return name
}

func (m *machine) check() {
	finished := m.node.Senders()
	for i, l := range m.lives {
		name, whole := m.nameOf(l), m.isWhole(l)
		if mustArrive := l.agent != nil || !l.exposed; mustArrive {
			await(m.t, fmt.Sprint("the end of process ", i), func() bool { return m.node.Senders()[name] })
		} else if !finished[name] {
			continue
		}
		if delete(finished, name); !whole {
			m.t.Errorf("process %d has finished as %q, and some of its events are lost", i, name)
		}
	}
	for name, has := range finished {
		if has && !strings.Contains(name, "/") { // a ring that has lost records goes on under such a name
			m.t.Errorf("%q has finished, and none of its events has come", name)
		}
	}
}
