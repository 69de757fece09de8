package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// maxUnopenedBytes bounds the sealed tokens that wait for the cluster's secret.
const maxUnopenedBytes = 4 << 20

// unopened has the sealed tokens that came before any node had told the cluster's secret. A flow must not wait for that,
// so it gets a reference in place of each. The note is written once a node has answered, which is before one can ask for it.
type unopened struct {
	waits atomic.Bool // the client has a bearer token, and no node has answered yet

	mu    sync.Mutex
	texts map[*call]string
	bytes int
}

// receive reads the tokens that came with a message. It reports damage.
func (c *Client) receive(texts ...string) Token {
	text := strings.Join(texts, ",")
	if c != nil && c.unopened.waits.Load() {
		if _, err := c.seals.Parse(text); errors.Is(err, causal.ErrOtherSecret) {
			if k := c.keepUnopened(text); k != nil {
				return refer(c.reference(k.number, event.Counted(0)))
			}
		}
	}
	return c.parse(text)
}

// sharedMark ends the token of a response that a cache may give to anyone, and that so lacks its caller's past. It is an empty token.
const sharedMark = ",r1.AI3vAtI"

// receiveAlone is receive for tokens that stand for all of their sender's past.
func (c *Client) receiveAlone(texts ...string) Token {
	text := strings.Join(texts, ",")
	unjoined := strings.HasSuffix(text, sharedMark) && strings.Count(text, ",") == 1
	return lostIf(c.receive(text), unjoined)
}

// keepUnopened returns nil if there is no room, or no more need.
func (c *Client) keepUnopened(text string) *call {
	u := &c.unopened
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes += noteOverhead + len(text); u.bytes > maxUnopenedBytes || !u.waits.Load() {
		return nil
	}
	if u.texts == nil {
		u.texts = map[*call]string{}
	}
	k := c.newCall()
	u.texts[k] = text
	return k
}

// lacksSecret reports whether the client has yet to get the secret that other machines expect of it.
func (c *Client) lacksSecret() bool {
	return c != nil && c.options.Secret == "" && c.unopened.waits.Load()
}

// takeSecret follows a node's greeting.
func (c *Client) takeSecret(secret string) {
	if err := c.seals.Add(secret, c.options.Secret == "" && (c.options.Token != "" || runtime.GOOS != "linux")); err != nil {
		c.report(err)
	}
	u := &c.unopened
	u.mu.Lock()
	texts := u.texts
	u.texts = nil
	u.waits.Store(false)
	u.mu.Unlock()
	for k, text := range texts {
		k.written.gather(c.parse(text))
		k.end()
	}
}

func (c *Client) parse(text string) Token {
	if text == "" {
		return Token{}
	}
	t, err := c.sealer().Parse(text)
	if err != nil {
		c.forgot(err)
	}
	return tokenOf(t)
}

func (c *Client) sealer() *causal.Sealer {
	if c == nil {
		return nil
	}
	return c.seals
}

// newSealer has no use for the bearer token, since an outsider could test guesses of it with tokens of its own.
func newSealer(o *Options) (*causal.Sealer, error) {
	seals, err := causal.NewSealer(cmp.Or(o.Secret, machineSecret()))
	return seals, errors.Join(err, seals.Add(o.ExtraSecret, false))
}

// machineSecret serves until a client has the cluster's. A cluster with no token listens only on loopback, so its clients
// share one machine and keep to this. Linux draws it at boot.
// Elsewhere no other process has it, so a client takes the cluster's.
func machineSecret() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Text()
	}
	return string(bytes.TrimSpace(id))
}
