package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
)

const dutyRules = `entity: parcel
ends: [delivered]
rules:
  - name: duty-covered
    when: released[attrs.route == "import"]
    require: cleared as c -> paid as p
    where: p.amount >= c.duty
  - name: misspelled
    when: delivred
    require: released
`

// history is a parcel's three events, each from its own source. Paying less than 10 is a violation.
// Rules compare none of the attributes that hold "private".
func history(key string, paid int) [3]string {
	line := func(eventType, source, after, attrs string) string {
		return fmt.Sprintf(`{"entity":"parcel","key":%q,"type":%q,"source":%q,"seq":1,"after":{%s},"time":"private-time",`+
			`"attrs":{%s,"name":"private-name","private-field":{"nested":["private-list"]}}}`+"\n", key, eventType, source, after, attrs)
	}
	return [3]string{
		line("cleared", "customs", ``, `"duty":10,"amount":"private-amount"`),
		line("paid", "bank", `"customs":1`, fmt.Sprintf(`"amount":%d,"duty":"private-duty"`, paid)),
		line("released", "depot", `"bank":1`, `"route":"import"`),
	}
}

// histories is the events of count parcels, all violations.
func histories(prefix string, count int) string {
	var lines strings.Builder
	for i := range count {
		events := history(fmt.Sprint(prefix, i), 5)
		lines.WriteString(strings.Join(events[:], ""))
	}
	return lines.String()
}

// user runs commands in an environment.
type user struct {
	*testing.T
	binary string
	env    []string
}

func newUser(t *testing.T) *user {
	return &user{T: t, binary: local.Build(t), env: []string{"ROVE_TOKEN=", "ROVE_CLUSTER_KEY=", "ROVE_CA_FILE="}}
}

// cluster starts one with dutyRules, and aims the user's commands at it.
func (u *user) cluster(o local.Options) *local.Cluster {
	o.Binary = u.binary
	c := local.StartTest(u, o)
	u.env = append(u.env, "ROVE_URL="+strings.Join(c.URLs(), ","), "ROVE_TOKEN="+o.Token, "ROVE_CA_FILE="+o.TLSCert)
	u.run(0, dutyRules, "rules", "put", "-")
	return c
}

func (u *user) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, u.binary, args...)
	cmd.Env = append(os.Environ(), u.env...)
	return cmd
}

// run checks a command's exit code, and returns all that it printed.
func (u *user) run(code int, stdin string, args ...string) string {
	u.Helper()
	ctx, cancel := context.WithTimeout(u.Context(), time.Minute)
	defer cancel()
	cmd := u.command(ctx, args...)
	cmd.Stdin = strings.NewReader(stdin)
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		u.Fatalf("rove %s: %v, want exit code %d:\n%.2000s", strings.Join(args, " "), err, code, output)
	}
	return string(output)
}

// background starts a command that ends with the test. The function returns its standard output so far.
func (u *user) background(args ...string) (*exec.Cmd, func() string) {
	stdout, err := os.Create(filepath.Join(u.TempDir(), "stdout"))
	u.must(err)
	defer stdout.Close()
	var stderr bytes.Buffer
	cmd := u.command(u.Context(), args...)
	cmd.Stdout, cmd.Stderr = stdout, &stderr
	u.must(cmd.Start())
	u.Cleanup(func() {
		if _ = cmd.Wait(); u.Failed() {
			u.Logf("rove %s:\n%s", args[0], &stderr)
		}
	})
	return cmd, func() string {
		text, _ := os.ReadFile(stdout.Name())
		return string(text)
	}
}

func (u *user) must(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u *user) contains(text string, parts ...string) {
	u.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			u.Errorf("no %q in: %.2000s", part, text)
		}
	}
}

func (u *user) eventually(what string, holds func() bool) {
	u.Helper()
	for deadline := time.Now().Add(45 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.Fatalf("timed out waiting until %s", what)
		}
	}
}
