package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

const closingRules = `entity: order
ends: [shipped]
rules:
  - {name: paid-first, when: shipped, require: captured}
  - {name: ships, when: captured, expect: shipped, within: 3s}
  - {name: paid-in-full, when: captured as c, require: placed as p, where: c.cents == p.cents}
---
entity: invoice
ends: [sent]
rules:
  - {name: signed, when: sent, require: signed}
`

// outboxService writes each event in a transaction of its own database.
type outboxService struct {
	*user
	client *client.Client
	db     *pgtest.Server
}

func (u *user) outboxService(name string, c *local.Cluster) *outboxService {
	s := &outboxService{user: u, db: pgtest.Start(u, "")}
	var err error
	s.client, err = client.New(client.Options{Name: name, Nodes: c.URLs(), Token: "emit", OnError: func(error) {}})
	u.must(err)
	u.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		_ = s.client.Close(ctx) // its nodes are gone
	})
	s.db.RelayEnv = []string{"ROVE_TOKEN=emit"}
	s.db.Relay(c.URLs()...)
	return s
}

// handle takes a message with a token, and returns the token for the next.
func (s *outboxService) handle(message, key, eventType string, cents int) string {
	token, err := client.ParseToken(strings.TrimSpace(message))
	s.must(err)
	ctx, tx, err := s.client.Begin(client.WithToken(s.Context(), token), s.db.DB, nil)
	s.must(err)
	s.must(tx.Emit(ctx, "order", key, eventType, client.Int("cents", cents)))
	s.must(tx.Commit())
	return client.TokenOf(ctx).String()
}

// listed returns the verdicts that a command prints, by id.
func (u *user) listed(args ...string) map[string]verdict.Verdict {
	u.Helper()
	byID := map[string]verdict.Verdict{}
	for line := range strings.Lines(u.run(0, "", append([]string{"verdicts"}, args...)...)) {
		var v verdict.Verdict
		u.must(json.Unmarshal([]byte(line), &v))
		byID[v.ID()] = v
	}
	return byID
}

// firing returns the sorted ids of the verdicts whose alerts fire.
func (u *user) firing(alertmanager string) (ids []string) {
	resp, err := http.Get(alertmanager + "/api/v2/alerts?active=true&filter=entity%3Dorder")
	u.must(err)
	defer resp.Body.Close()
	var alerts []struct{ Labels map[string]string }
	u.must(json.NewDecoder(resp.Body).Decode(&alerts))
	for _, a := range alerts {
		ids = append(ids, a.Labels["verdict_id"])
	}
	slices.Sort(ids)
	return ids
}

func idsOf(verdicts map[string]verdict.Verdict) []string { return slices.Sorted(maps.Keys(verdicts)) }

func TestAnIncidentIsClosed(t *testing.T) {
	t.Parallel()
	const note = "INC-42 <b>\"&\x1b[2J"
	alertmanager, u := localtest.StartAlertmanager(t), newUser(t)
	c := u.cluster(local.Options{
		Nodes: 3, Token: "admin", Env: []string{"ROVE_EMIT_TOKEN=emit", "ROVE_READ_TOKEN=read", "ROVE_RESOLVE_TOKEN=resolve"},
		Args: []string{"--retain", "10s"},
	})
	u.run(0, closingRules, "rules", "put", "--remove-entities", "-")
	payments, depot := u.outboxService("payments", c), u.outboxService("depot", c)
	forward := []string{"forward", "--token", "read", "--alertmanager", alertmanager, "--cursor", filepath.Join(t.TempDir(), "cursor")}
	forwarder, _ := u.background(forward...)
	open := func(args ...string) map[string]verdict.Verdict {
		return u.listed(append([]string{"--open", "--entity", "order"}, args...)...)
	}

	t.Log("1. The messages of 20 orders are lost, and 10 others are captured short.")
	u.run(0, `{"entity":"invoice","key":"unsigned","type":"sent","source":"s","seq":1}
{"entity":"invoice","key":"good","type":"signed","source":"s","seq":1}
{"entity":"invoice","key":"good","type":"sent","source":"s","seq":2}`, "emit")
	for i := range 30 {
		key := fmt.Sprint("o-", i)
		message := payments.handle(payments.handle("", key, "placed", 100), key, "captured", 100-i/20)
		if i >= 20 {
			depot.handle(message, key, "shipped", 0)
		}
	}
	u.eventually("30 verdicts are open and fire", func() bool { return len(open()) == 30 && len(u.firing(alertmanager)) == 30 })
	overdue, violated := open("--reason", "overdue"), open("--outcome", "violated")
	if len(overdue) != 20 || len(violated) != 10 || len(open("--service", "payments")) != 30 {
		t.Fatalf("%d are overdue and %d violated, and %d name payments", len(overdue), len(violated), len(open("--service", "payments")))
	}

	t.Log("2. Fifteen are requeued, each with a token.")
	var tokens [15]string
	var asking sync.WaitGroup
	for i := range tokens {
		asking.Go(func() { tokens[i] = u.run(0, "", "token", "--token", "emit", "order", fmt.Sprint("o-", i)) })
	}
	asking.Wait()
	for i, token := range tokens {
		depot.handle(token, fmt.Sprint("o-", i), "shipped", 0)
	}
	u.eventually("15 verdicts are open", func() bool { return len(open()) == 15 })
	late := u.listed("--resolved")
	for id, v := range late {
		if v.Bare() != overdue[id] || v.Resolution.Unpack().As != verdict.Late {
			t.Errorf("%+v has become %+v", overdue[id], v)
		}
	}
	if shipments := u.listed("--rule", "paid-first", "--outcome", "satisfied", "--since", overdueSince(overdue)); len(late) != 15 || len(shipments) != 15 {
		t.Fatalf("%d verdicts are resolved, and %d shipments satisfied", len(late), len(shipments))
	}

	t.Log("3. The violations are resolved, twice.")
	resolve := []string{"resolve", "--token", "resolve", "--as", "fixed", "--note", note}
	u.contains(u.run(0, "", append(resolve, idsOf(violated)...)...), `{"resolved":10}`)
	fixed := u.listed("--resolved", "--outcome", "violated", "--newest", "20")
	u.contains(u.run(0, u.run(0, "", "verdicts", "--outcome", "violated", "--entity", "order"), append(resolve, "-")...), `{"resolved":10}`)
	if again := u.listed("--resolved", "--outcome", "violated"); len(fixed) != 10 || !maps.Equal(fixed, again) {
		t.Errorf("a repeat has changed %v to %v", fixed, again)
	}
	for _, v := range fixed {
		if r := v.Resolution.Unpack(); r.As != "fixed" || r.Note != note || time.Since(time.UnixMilli(r.UnixMilli)).Abs() > time.Minute {
			t.Errorf("the resolution is %+v", r)
		}
	}
	u.contains(u.run(0, "", "explain", "order", "o-25"), `"resolution":{"as":"fixed","note":"INC-42 <b>\"&\u001b[2J","time":"`)
	stream, err := c.Nodes[0].Client().Verdicts(t.Context(), apiclient.Query{Outcomes: 1 << verdict.Violated, Filter: request.Filter{Resolved: true}})
	u.must(err)
	defer stream.Close()
	if v, err := stream.Next(); err != nil || *v != fixed[v.ID()] {
		t.Errorf("the stream that tables and the forwarder read has %+v (%v)", v, err)
	}
	left := idsOf(open())
	u.eventually("only the five open verdicts fire", func() bool { return len(left) == 5 && slices.Equal(u.firing(alertmanager), left) })

	t.Log("4. A node loses its disk, and the forwarder restarts.")
	c.Nodes[1].Kill()
	u.must(os.RemoveAll(c.Nodes[1].Dir))
	u.must(c.Nodes[1].Start())
	u.must(forwarder.Process.Kill())
	_, _ = forwarder.Process.Wait()
	u.background(forward...)
	u.must(c.WaitHealthy(t.Context()))
	wantUnchanged := func() {
		t.Helper()
		for _, url := range c.URLs() {
			if got := idsOf(open("--url", url)); !slices.Equal(got, left) || !slices.Equal(u.firing(alertmanager), left) {
				t.Fatalf("%s lists %v, and %v fire", url, got, u.firing(alertmanager))
			}
		}
	}
	wantUnchanged()

	t.Log("5. The retention passes.")
	u.eventually("a key with nothing open has expired", func() bool {
		_, err := c.Nodes[0].Client().Monitor(t.Context(), "invoice", "good")
		return apiclient.StatusOf(err) == http.StatusNotFound
	})
	if unsigned := u.listed("--open", "--entity", "invoice"); len(unsigned) != 1 {
		t.Errorf("the ended key with a violation has %v", unsigned)
	}

	t.Log("6. Bad calls change nothing.")
	unknown := strings.Repeat("0", 32)
	u.contains(u.run(2, "", append(resolve, left[0], unknown)...), "nothing was resolved", unknown)
	u.contains(u.run(2, "", "resolve", "--token", "read", "--as", "fixed", left[0]), "needs a token to resolve")
	u.contains(u.run(2, "", "resolve", "--as", "late", left[0]), "use one of fixed, accepted, false-alarm")
	u.contains(u.run(2, left[0]+"\no-17\n", "resolve", "--as", "fixed", "-"), `line 2 of the input: "o-17" is not the id of a verdict`)
	u.contains(u.run(2, "", "token", "order", "o-99"), "no event of this key")
	u.contains(u.run(2, "", "token", "invoice", "good"), "has expired")
	u.run(0, `{"entity":"invoice","key":"gap","type":"sent","source":"s","seq":2}`, "emit")
	u.contains(u.run(2, "", "token", "invoice", "gap"), "is pending")
	wantUnchanged()

	t.Log("7. A key whose holders are stopped gives no token.")
	m, err := c.Nodes[0].Client().Monitor(t.Context(), "order", "o-17")
	u.must(err)
	for _, n := range c.Nodes {
		if slices.Contains(m.Holders, n.Name) {
			n.Kill()
		}
	}
	cmd := u.command(t.Context(), "token", "order", "o-17")
	if printed, _ := cmd.Output(); len(printed) > 0 || cmd.ProcessState.ExitCode() != 2 {
		t.Errorf("it printed %q, and exited with %d", printed, cmd.ProcessState.ExitCode())
	}
}

// overdueSince returns the time of the last of some verdicts.
func overdueSince(verdicts map[string]verdict.Verdict) string {
	var last int64
	for _, v := range verdicts {
		last = max(last, v.UnixMilli)
	}
	return time.UnixMilli(last).Format(time.RFC3339Nano)
}
