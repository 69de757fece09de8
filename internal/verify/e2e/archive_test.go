package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/pgtest"
)

var archiveRetain = flag.Duration("archive-retain", 8*time.Second, "the cluster's --retain in the test of archives")

const (
	paidFirst = `entity: order
ends: [shipped]
rules:
  - {name: paid-first, when: shipped, require: captured}
`
	paidInFull = paidFirst + "  - {name: paid-in-full, when: captured as c, require: placed as p, where: c.cents >= p.cents}\n"
)

// archivedShop has a front, and a payment service that writes to an outbox. Its answer for the order o-1 is streamed.
type archivedShop struct {
	*user
	front *client.Client
	pay   string
}

func openArchivedShop(u *user, c *local.Cluster) *archivedShop {
	db := pgtest.Start(u, "")
	db.RelayEnv = []string{"ROVE_TOKEN=emit"}
	db.Relay(c.URLs()...)
	service := func(name string, node int) *client.Client {
		rove, err := client.New(client.Options{Name: name, Nodes: []string{c.Nodes[node].URL}, Token: "emit"})
		u.must(err)
		u.Cleanup(func() { _ = rove.Close(u.Context()) })
		return rove
	}
	payments := service("payments", 1)
	server := httptest.NewServer(payments.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var number, cents int64
		_, _ = fmt.Sscanf(r.URL.Path, "/%d/%d", &number, &cents)
		if number == 1 {
			_ = http.NewResponseController(w).Flush()
		}
		ctx, tx, err := payments.Begin(r.Context(), db.DB, nil)
		if err == nil {
			err = tx.Emit(ctx, "order", fmt.Sprint("o-", number), "captured", client.Int("cents", cents))
		}
		if err != nil || tx.Commit() != nil {
			u.Errorf("capturing o-%d: %v", number, err)
		}
		_, _ = io.WriteString(w, "captured")
	})))
	u.Cleanup(server.Close)
	return &archivedShop{u, service("front", 0), server.URL}
}

// place returns the function that ships the order. Of each 30, two get no capture, and one too little.
func (s *archivedShop) place(number int) (ship func()) {
	key, cents := fmt.Sprint("o-", number), 1000
	ctx := s.front.Emit(client.Fork(s.Context()), "order", key, "placed", client.Int("cents", 1000))
	if number%30 == 7 {
		cents -= 100
	}
	if number%15 != 0 {
		call, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s/%d/%d", s.pay, number, cents), nil)
		s.must(err)
		answer, err := s.front.Transport(nil).RoundTrip(call)
		s.must(err)
		_, _ = io.Copy(io.Discard, answer.Body)
		s.must(answer.Body.Close())
	}
	return func() { s.front.Emit(ctx, "order", key, "shipped") }
}

// linesOf reads an archive's files as any other tool would.
func (u *user) linesOf(dir, kind string) (lines []string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*."+kind+".jsonl.gz"))
	for _, path := range paths {
		packed, err := os.ReadFile(path)
		u.must(err)
		in, err := gzip.NewReader(bytes.NewReader(packed))
		u.must(err)
		text, err := io.ReadAll(in)
		u.must(err)
		lines = slices.AppendSeq(lines, strings.Lines(string(text)))
	}
	return lines
}

// outcomesIn gives each verdict's rule, outcome and reason by its id.
func (u *user) outcomesIn(output string) map[string]string {
	all := map[string]string{}
	for line := range strings.Lines(output) {
		var v struct{ ID, Rule, Outcome, Reason string }
		if json.Unmarshal([]byte(line), &v) == nil {
			if all[v.ID] != "" {
				u.Errorf("a verdict came twice: %s", line)
			}
			all[v.ID] = v.Rule + " " + v.Outcome + " " + v.Reason
		}
	}
	return all
}

func tallyOf(outcomes map[string]string) string {
	counts := map[string]int{}
	for _, text := range outcomes {
		counts[text]++
	}
	return fmt.Sprint(counts)
}

// Archivers that run steadily in two parts, that are killed, and that are stopped for longer than the retention, all follow one shop.
func TestHistoryIsKeptAndJudgedAgain(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t), t.TempDir()
	file := func(name, text string) string {
		u.must(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	old, fuller := file("old.yaml", paidFirst), file("new.yaml", paidInFull)
	c := u.cluster(local.Options{
		Nodes: 3, Token: "admin", Args: []string{"--retain", archiveRetain.String(), "--set-token-file", file("sets", "fraud fraud-secret\n")},
		Env: []string{"ROVE_EMIT_TOKEN=emit", "ROVE_READ_TOKEN=read", "ROVE_ARCHIVE_TOKEN=archive"},
	})
	u.run(0, "", "rules", "put", old, "--remove-entities")
	shop := openArchivedShop(u, c)

	steady, killed, stopped := filepath.Join(dir, "steady"), filepath.Join(dir, "killed"), filepath.Join(dir, "stopped")
	u.contains(u.run(2, "", "archive", steady, "--token", "read"), "needs a token to archive")
	archiver := func(args ...string) *exec.Cmd {
		cmd, _ := u.background(append([]string{"archive", "--token", "archive"}, args...)...)
		return cmd
	}
	running := []*exec.Cmd{archiver(killed), archiver(stopped), archiver(steady, "--part", "1/2"), archiver(steady, "--part", "2/2")}

	var mu sync.Mutex
	live := map[string]string{}
	api, err := c.Client()
	u.must(err)
	following, stopFollowing := context.WithCancel(t.Context())
	defer stopFollowing()
	go func() {
		_, _ = api.EachVerdict(following, apiclient.Query{Follow: true}, func(v *verdict.Verdict) {
			mu.Lock()
			defer mu.Unlock()
			live[v.ID()] = v.Rule + " " + v.Outcome.String() + " " + v.ReasonCode()
		})
	}()
	judged := func(count int) {
		u.eventually(fmt.Sprint(count, " orders are judged"), func() bool { mu.Lock(); defer mu.Unlock(); return len(live) >= count })
	}
	expired := func(key string) {
		u.eventually(key+" has expired", func() bool {
			_, err := api.Monitor(t.Context(), "order", key)
			trace, _ := api.Trace(t.Context(), "order", key)
			return apiclient.StatusOf(err) == http.StatusNotFound && len(trace.Events) == 0
		})
	}

	for number := 1; number <= 100; number++ {
		if shop.place(number)(); number%20 == 0 {
			time.Sleep(time.Duration(number) * 10 * time.Millisecond)
			u.must(running[0].Process.Kill())
			_, _ = running[0].Process.Wait()
			running[0] = archiver(killed)
		}
	}
	judged(100)
	u.must(running[1].Process.Signal(syscall.SIGTERM))
	u.must(running[1].Wait())
	var unshipped []func()
	for number := 101; number <= 200; number++ {
		if ship := shop.place(number); number <= 150 {
			ship()
		} else {
			unshipped = append(unshipped, ship)
		}
	}
	judged(150)
	u.run(0, "entity: refund\nrules: [{name: asked, when: paid, require: asked}]\n", "rules", "put", "--set", "fraud", "--token", "fraud-secret", "-")
	u.run(0, "", "rules", "withdraw", "refund", "asked", "--token", "fraud-secret")
	history := u.run(0, "", "rules", "history", "--set", "fraud")
	expired("o-149")
	time.Sleep(*archiveRetain/4 + time.Second) // a log goes by whole files
	running[1] = archiver(stopped)
	since := time.Now()
	for _, ship := range unshipped {
		ship()
	}
	for number := 201; number <= 300; number++ {
		shop.place(number)()
	}
	judged(300)
	expired("o-299")
	stopFollowing()
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(func() { _ = n.Stop(t.Context()) }) // the last ones have nobody to hand over to
	}
	stopping.Wait()
	for _, cmd := range running {
		stopping.Go(func() {
			if _ = cmd.Process.Signal(syscall.SIGTERM); cmd.Wait() != nil {
				t.Errorf("%v ended with %v", cmd.Args, cmd.ProcessState)
			}
		})
	}
	stopping.Wait()
	mu.Lock()
	defer mu.Unlock()
	if got := tallyOf(live); got != "map[paid-first satisfied match:280 paid-first violated no_match:20]" {
		t.Fatalf("the cluster gave %s", got)
	}

	for _, archive := range []string{steady, killed} {
		output := u.run(1, "", "check", archive, "--rules", old)
		u.contains(output, "from the cluster's founding", "checked 880 events")
		if got := u.outcomesIn(output); !maps.Equal(got, live) {
			t.Errorf("%s gives %s", archive, tallyOf(got))
		}
		if got := u.outcomesIn(strings.Join(u.linesOf(archive, "verdicts"), "")); !maps.Equal(got, live) {
			t.Errorf("%s has the verdicts %s", archive, tallyOf(got))
		}
		if lines := u.linesOf(archive, "events"); len(lines) != 880 || strings.Contains(strings.Join(lines, ""), `"?`) {
			t.Errorf("%s has %d events, or references", archive, len(lines))
		}
		changes := u.linesOf(archive, "rules")
		for _, text := range []string{strings.Join(changes, ""), history} {
			if strings.Count(text, `"by":"set:fraud"`) != 2 || strings.Count(text, `"time":"`) < 2 || !strings.Contains(text, `"change":"withdraw"`) || strings.Contains(text, "secret") {
				t.Errorf("the changes of the rules are:\n%s", text)
			}
		}
	}

	differences := u.outcomesIn(u.run(1, "", "check", steady, "--rules", fuller, "--against", old))
	if got := tallyOf(differences); got != "map[paid-in-full satisfied match:270 paid-in-full violated no_match:10]" {
		t.Errorf("the differences are %s", got)
	}
	u.contains(u.run(0, "", "explain", "order", "o-37", "--events", steady, "--rules", fuller, "--text"), "placed", "captured", "shipped", "900", "VIOLATED paid-in-full")
	u.contains(u.run(0, "", "explain", "order", "o-30", "--events", steady), `"type":"placed"`, `cents\":1000`, `"follows":[0]`, "never_happened")

	recent := u.outcomesIn(u.run(1, "", "check", steady, "--since", since.Format(time.RFC3339Nano)))
	if got := tallyOf(recent); got != "map[paid-first satisfied match:140 paid-first violated no_match:10]" {
		t.Errorf("since the stop: %s", got)
	}

	output := u.run(1, "", "check", stopped, "--rules", old)
	u.contains(output, `"entity":"rove.archive"`, "events from ", "verdicts from ", "may be missing")
	same := 0
	for id, got := range u.outcomesIn(output) {
		if got == live[id] {
			same++
		} else if !strings.HasSuffix(got, "inconclusive dropped") {
			t.Errorf("with a gap, %s is %s, and on the cluster %q", id, got, live[id])
		}
	}
	if same < 200 {
		t.Errorf("with a gap, only %d verdicts are the cluster's", same)
	}
}
