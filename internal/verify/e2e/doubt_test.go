package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/pgtest"
)

// The entities of a bank differ only in their "settle".
const quickly, byDefault, notAtAll = "account", "usual", "never"

// bank is a cluster with accounts, and a proxy that answers 502.
type bank struct {
	*user
	*local.Cluster
	proxy *httptest.Server
}

func openBank(t *testing.T, o local.Options) *bank {
	o.Nodes = 3
	b := &bank{user: newUser(t), proxy: httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))}
	t.Cleanup(b.proxy.Close)
	b.Cluster = b.cluster(o)
	var documents []string
	for _, settings := range []string{quickly + "\nsettle: 2s", byDefault, notAtAll + "\nsettle: never"} {
		documents = append(documents, "entity: "+settings+`
rules:
  - {name: no-overdraft, when: debited, assert: 'sum("debited", attrs.cents) <= sum("credited", attrs.cents)'}
  - {name: not-frozen, when: debited, forbid: frozen}
`)
	}
	b.run(0, strings.Join(documents, "---\n"), "rules", "put", "--remove-entities", "-")
	return b
}

// service starts a process beside a node.
func (b *bank) service(name string, node int) *client.Client {
	c, err := client.New(client.Options{Name: name, Nodes: []string{b.Nodes[node].URL}, OnError: func(error) {}})
	b.must(err)
	b.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = c.Close(ctx) // its node may be gone
	})
	return c
}

func (b *bank) call(ctx context.Context, caller *client.Client, url string) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	b.must(err)
	response, err := (&http.Client{Transport: caller.Transport(nil)}).Do(r)
	b.must(err)
	_, err = io.Copy(io.Discard, response.Body)
	b.must(errors.Join(err, response.Body.Close()))
}

// debitAfter502 credits an account, and then debits it in a flow that is unsure.
func (b *bank) debitAfter502(service *client.Client, entity, key string) {
	service.Emit(client.Fork(b.Context()), entity, key, "credited", client.Int("cents", 100))
	ctx := client.Fork(b.Context())
	b.call(ctx, service, b.proxy.URL)
	service.Emit(ctx, entity, key, "debited", client.Int("cents", 1))
	b.must(service.Flush(ctx))
}

func (b *bank) monitor(entity, key string) (m schema.Monitor) {
	b.eventually("the key can be looked up", func() bool {
		var err error
		m, err = b.Nodes[0].Client().Monitor(b.Context(), entity, key)
		return err == nil
	})
	return m
}

// want waits for as many verdicts as it expects, which it counts by their rule, their outcome or reason, and whether they have settled.
func (b *bank) want(entity, key string, want map[string]int) []verdict.Verdict {
	b.Helper()
	total, got := 0, map[string]int{}
	for _, n := range want {
		total += n
	}
	var all []verdict.Verdict
	b.eventually(fmt.Sprint(key, " has ", want), func() bool { all = b.monitor(entity, key).Verdicts; return len(all) >= total })
	for _, v := range all {
		kind := v.Rule + " " + v.Outcome.String()
		if v.Outcome == verdict.Inconclusive {
			kind = v.Rule + " " + v.ReasonCode()
		}
		if v.Settled {
			kind += " settled"
		}
		got[kind]++
	}
	if !maps.Equal(got, want) {
		b.Errorf("%s %s has %v, and not %v", entity, key, got, want)
	}
	return all
}

func TestAnAccountGetsOutOfDoubt(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	b := openBank(t, local.Options{})
	db.Relay(b.URLs()...)
	commit := func(ctx context.Context, service *client.Client, entity, key, eventType string, times, cents int) {
		ctx, tx, err := service.Begin(ctx, db.DB, nil)
		b.must(err)
		for range times {
			b.must(tx.Emit(ctx, entity, key, eventType, client.Int("cents", cents)))
		}
		b.must(tx.Commit())
	}
	first := b.service("front", 1)
	accounts := [][2]string{{quickly, "unsure"}, {byDefault, "unsure"}, {notAtAll, "unsure"}, {quickly, "sure"}}
	for _, a := range accounts {
		commit(client.Fork(t.Context()), first, a[0], a[1], "credited", 1, 10_000)
		ctx := client.Fork(t.Context())
		if a[1] == "unsure" {
			b.call(ctx, first, b.proxy.URL)
		}
		commit(ctx, first, a[0], a[1], "debited", 1, 1)
	}
	b.must(first.Close(t.Context()))
	for _, entity := range []string{quickly, byDefault} {
		b.want(entity, "unsure", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen satisfied settled": 1})
	}

	restarted := b.service("front", 2)
	for _, a := range accounts {
		for range 10 {
			commit(client.Fork(t.Context()), restarted, a[0], a[1], "debited", 50, 1)
		}
		commit(client.Fork(t.Context()), restarted, a[0], a[1], "debited", 1, 50_000)
	}
	for _, entity := range []string{quickly, byDefault} { // the later ones have not waited
		b.want(entity, "unsure", map[string]int{
			"no-overdraft satisfied settled": 1, "no-overdraft satisfied": 500, "no-overdraft violated": 1, "not-frozen satisfied settled": 1, "not-frozen satisfied": 501,
		})
	}
	b.want(quickly, "sure", map[string]int{"no-overdraft satisfied": 501, "no-overdraft violated": 1, "not-frozen satisfied": 502})

	cause := "front -> " + b.proxy.Listener.Addr().String()
	for _, v := range b.want(notAtAll, "unsure", map[string]int{"no-overdraft unsure": 502, "not-frozen unsure": 502}) {
		if f := v.Finding.Unpack(); f.Cause != verdict.Doubt || f.Step != cause || !strings.Contains(v.Message, cause) {
			t.Fatalf("%+v does not name %s", v, cause)
		}
	}
	b.contains(b.run(0, "", "explain", notAtAll, "unsure"), "since the call "+cause+" was answered", "ROVE_UNINSTRUMENTED")
	b.contains(b.run(0, "", "status"), `"doubts":[{"cause":"`+cause+`","inconclusive":1004}]`)
	b.contains(b.run(0, "", "verdicts", "--outcome", "inconclusive", "--group-by", "reason,cause"), `"reason":"unsure","cause":"doubt","step":"`+cause)
	var metrics []byte
	for _, url := range b.URLs() {
		response, err := http.Get(url + "/metrics") //nolint:noctx // the nodes end with the test
		b.must(err)
		page, err := io.ReadAll(response.Body)
		b.must(errors.Join(err, response.Body.Close()))
		metrics = append(metrics, page...)
	}
	b.contains(string(metrics), `rove_verdicts_total{entity="never",outcome="inconclusive",reason="unsure",rule="not-frozen"} 502`)
}

func TestNoDoubtSettlesBesideAnUnlinkedOrDroppedEvent(t *testing.T) {
	t.Parallel()
	b := openBank(t, local.Options{})
	front, risk := b.service("front", 1), b.service("risk", 2)
	freeze := func(key string) {
		b.must(risk.Flush(risk.Emit(client.Fork(t.Context()), quickly, key, "frozen")))
	}
	freeze("before")
	b.run(0, `{"entity":"account","key":"dropped","source":"risk","seq":1,"dropped":true}`, "emit")
	for _, key := range []string{"before", "after", "dropped"} {
		b.debitAfter502(front, quickly, key)
	}
	b.want(quickly, "before", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen unordered": 2})
	b.want(quickly, "dropped", map[string]int{"* dropped": 1, "no-overdraft unsure": 1, "not-frozen unsure": 1})

	settled := b.want(quickly, "after", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen satisfied settled": 1})
	freeze("after")
	all := b.want(quickly, "after", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen satisfied settled": 1, "not-frozen unordered": 1, "* unsure": 1})
	if all[0] != settled[0] || all[1] != settled[1] {
		t.Errorf("%+v has become %+v", settled, all)
	}
}

func TestDoubtSettlesThoughANodeIsKilledDuringTheWait(t *testing.T) {
	t.Parallel()
	b := openBank(t, local.Options{})
	front := b.service("front", 0)
	const accounts = 200
	for i := range accounts {
		b.debitAfter502(front, quickly, fmt.Sprint(i))
	}
	b.Nodes[1].Kill()
	b.must(b.Nodes[1].Start())
	for i := range accounts {
		b.want(quickly, fmt.Sprint(i), map[string]int{"no-overdraft satisfied settled": 1, "not-frozen satisfied settled": 1})
	}
}

func TestDoubtWaitsForAMachineThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, heals := range map[string]bool{"heals": true, "lasts": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var members local.Roster
			network, err := fault.NewNetwork(members.PIDs)
			if errors.Is(err, fault.ErrUnsupported) {
				t.Skip(err)
			}
			t.Cleanup(network.Close)
			timeout := map[bool]string{true: "40s", false: "12s"}[heals]
			b := openBank(t, local.Options{Args: []string{"--pending-timeout", timeout}, Prepare: func(n *local.Node) (err error) {
				members.Add(n)
				n.Advertise, err = network.Front(n.Name, n.PeerAddr)
				return err
			}})
			front, risk := b.service("front", 0), b.service("risk", 2)
			gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { // which passes no header either way
				risk.Emit(client.Fork(t.Context()), quickly, "a", "frozen")
			}))
			defer gateway.Close()
			b.must(risk.Flush(risk.Emit(client.Fork(t.Context()), quickly, "other", "credited")))
			ctx := front.Emit(client.Fork(t.Context()), quickly, "a", "credited", client.Int("cents", 100))
			b.must(front.Flush(ctx))

			network.Cut(b.Nodes[2].Name, true, true)
			b.call(ctx, front, gateway.URL)
			b.must(front.Flush(front.Emit(ctx, quickly, "a", "debited", client.Int("cents", 1))))
			if !heals {
				b.want(quickly, "a", map[string]int{"no-overdraft unsure": 1, "not-frozen unsure": 1})
				return
			}
			time.Sleep(10 * time.Second) // which is longer than a deadline waits for a silent node
			if m := b.monitor(quickly, "a"); m.Status != request.Pending || len(m.Verdicts) > 0 {
				t.Errorf("during the cut it is %+v", m)
			}
			network.Heal(b.Nodes[2].Name)
			b.want(quickly, "a", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen unordered": 2})
		})
	}
}

func TestDoubtWaitsForARelayThatLags(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	b := openBank(t, local.Options{})
	relay, service := db.Relay(b.URLs()...), b.service("front", 1)
	freeze := func(key string) {
		ctx, tx, err := service.Begin(client.Fork(t.Context()), db.DB, nil)
		b.must(err)
		b.must(errors.Join(tx.Emit(ctx, quickly, key, "frozen"), tx.Commit()))
	}
	freeze("first")
	b.eventually("the relay works", func() bool { return b.monitor(quickly, "first").Events > 0 })
	b.must(relay.Signal(syscall.SIGSTOP))
	b.eventually("the relay has stopped", func() bool { // on busy cores, its other threads run on until one takes the signal
		state, err := exec.CommandContext(t.Context(), "ps", "-o", "stat=", "-p", fmt.Sprint(relay.Pid)).Output()
		return err == nil && bytes.ContainsRune(state, 'T')
	})
	freeze("late")
	b.debitAfter502(service, quickly, "late")
	time.Sleep(4 * time.Second)
	b.want(quickly, "late", nil)
	b.must(relay.Signal(syscall.SIGCONT))
	b.want(quickly, "late", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen unordered": 2})
}

// No relay has read a row of either entity before the outage.
func TestDoubtDoesNotSettleWhileARelayStaysDown(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	b := openBank(t, local.Options{Args: []string{"--pending-timeout=3s"}})
	relay, service := db.Relay(b.URLs()...), b.service("front", 1)
	freeze := func(entity, key string) {
		ctx, tx, err := service.Begin(client.Fork(t.Context()), db.DB, nil)
		b.must(err)
		b.must(errors.Join(tx.Emit(ctx, entity, key, "frozen"), tx.Commit()))
	}
	b.eventually("the database is listed", func() bool {
		response, err := http.Get(b.Nodes[0].URL + "/v1/connectors") //nolint:noctx // the nodes end with the test
		b.must(err)
		listed, err := io.ReadAll(response.Body)
		return errors.Join(err, response.Body.Close()) == nil && bytes.Contains(listed, []byte(`"outbox"`))
	})
	b.must(relay.Kill())
	b.eventually("the relay is given up", func() bool {
		return slices.ContainsFunc(b.Nodes, func(n *local.Node) bool { return strings.Contains(n.LogTail(), "a sender has vanished") })
	})
	freeze(quickly, "late")
	freeze(byDefault, "late")
	b.debitAfter502(service, quickly, "late")
	b.debitAfter502(service, byDefault, "late")
	b.want(quickly, "late", map[string]int{"no-overdraft unsure": 1, "not-frozen unsure": 1})
	b.want(byDefault, "late", map[string]int{"no-overdraft unsure": 1, "not-frozen unsure": 1})
	db.Relay(b.URLs()...)
	b.eventually("the relay has caught up", func() bool { return db.Count("rove.outbox") == 0 })
	b.debitAfter502(service, quickly, "later")
	b.want(quickly, "later", map[string]int{"no-overdraft satisfied settled": 1, "not-frozen satisfied settled": 1})
}
