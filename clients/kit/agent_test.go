package kit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// patience bounds a step. Only a wrapper that holds something back makes one wait so long.
const patience = 40 * time.Second

type step struct {
	Do     string      `json:"do"`
	Flow   string      `json:"flow"` // in which it runs
	Name   string      `json:"name"` // of the flow, call or body that it makes or uses
	Key    string      `json:"key"`
	Type   string      `json:"type"`
	Text   string      `json:"text"` // a token, a URL or SQL
	Bytes  int         `json:"bytes"`
	Status int         `json:"status"`
	Fields [][2]string `json:"fields"`
	Steps  []step      `json:"steps"`
}

func (s step) String() string {
	text := fmt.Sprint(s.Flow, ": ", s.Do, " ", s.Name, " ", s.Key, " ", s.Type, " ", s.Text, " ", s.Bytes, " ", s.Fields, " ", s.Steps)
	return strings.Join(strings.Fields(strings.NewReplacer(" 0 ", " ", "[]", "").Replace(text)), " ")
}

type result struct {
	Value string `json:"value"`
	Error string `json:"error"`
}

// agent is a process that does as it is told.
type agent struct {
	url string
	cmd *exec.Cmd
}

var control = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// startAgent runs an agent until the test ends.
func startAgent(t *testing.T, command []string, env ...string) *agent {
	t.Helper()
	ctx, stop := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Env, cmd.Stderr = append([]string{"PATH=" + os.Getenv("PATH"), "ROVE_SPOOL=off"}, env...), os.Stderr
	t.Cleanup(func() { stop(); _ = cmd.Wait() })
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	url, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return &agent{strings.TrimSpace(url), cmd}
}

// try returns an error if the agent does not answer. A step that fails says so in its result.
func (a *agent) try(s step) (r result, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	body, _ := json.Marshal(s) // it has only texts and numbers
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.url+"/step", bytes.NewReader(body))
	if err != nil {
		return r, err
	}
	response, err := control.Do(request)
	if err != nil {
		return r, fmt.Errorf("%v: %w", s, err)
	}
	defer response.Body.Close()
	return r, json.NewDecoder(response.Body).Decode(&r)
}

func (a *agent) result(t *testing.T, s step) result {
	t.Helper()
	r, err := a.try(s)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// must runs steps that have to succeed, and returns the last one's value.
func (a *agent) must(t *testing.T, steps ...step) (value string) {
	t.Helper()
	for _, s := range steps {
		r := a.result(t, s)
		if r.Error != "" {
			t.Fatalf("%v: %s", s, r.Error)
		}
		value = r.Value
	}
	return value
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}
