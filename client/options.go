package client

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/spool/ring"
)

// Options configures a client. Zero values mean the defaults.
type Options struct {
	// Nodes lists the URLs of nodes' HTTP ports. The client uses the first, which
	// should be on this machine, and the others only while the first is late or
	// does not work. The default is the comma-separated list in ROVE_URL.
	// With none, the client sends through the node or the agent that drains Spool.
	Nodes []string
	// Name is the service's name, of letters, digits, '.', '_' and '-'. Its first
	// 20 bytes start the names of the client's sources, for people to read.
	Name string
	// Token is the cluster's bearer token. The default is ROVE_TOKEN.
	Token string
	// TLS configures https URLs. The default trusts the system's authorities.
	TLS *tls.Config

	// Spool is the directory, on tmpfs, of the ring in which events outlive this process. With "off" the ring is in memory.
	// The default is ROVE_SPOOL, or else a place in /run/rove or /dev/shm where a node on this machine finds it.
	Spool string

	// Linger is how long the first event of a batch waits for others. An event that can decide a verdict ends the wait, though only
	// once in each such time. By default, events leave just before the node's beat. Negative means that they wait for nothing, not
	// even for that, which costs the cluster several times more.
	Linger time.Duration
	// BufferBytes bounds the ring's unanswered events. Past it, new events are dropped.
	// Those of stalled keys go first, once they fill half of it. The default is 32 MiB.
	BufferBytes int
	// DropBytes bounds the memory of the notices that name dropped events.
	// Past it, only their keys are remembered, in a filter. The default is 8 MiB.
	// A notice takes about 70 bytes, and the filters take up to 64 MiB more.
	DropBytes int
	// Window is the most events that are sent and not yet answered. The default is 16,384.
	Window int
	// Keys is how many keys are remembered. A key that
	// comes back after that keeps its order, under a new source. The default is 32,768.
	// Each takes about 100 bytes, and a filter of the forgotten ones takes 2 to 26 MiB.
	Keys int
	// GiveUp is the age at which an unacknowledged event is dropped. The default is an hour.
	// Whatever it says, an event is resent for at most half the cluster's --retain.
	GiveUp time.Duration
	// HeaderBytes bounds a token in a header. The defaults suit common proxies:
	// 7,000 in a request and 3,500 in a reply, less the rest of its head.
	HeaderBytes int

	// Secret seals the tokens that may reach outsiders. Services that call each other need the same one.
	// The default is ROVE_CONTEXT_SECRET, or else the cluster's, which a client has once it has reached a node.
	Secret string
	// ExtraSecret is one more whose tokens the client reads, for a change of Secret. The default is ROVE_CONTEXT_EXTRA_SECRET.
	ExtraSecret string
	// AlwaysSeal also seals the headers that go to private hosts, for a network where those may be outsiders.
	AlwaysSeal bool
	// BaggageHosts names the services that have only OpenTelemetry and call others that use rove. A request to one has its token in
	// W3C baggage too. Each is a host's name, or * and a suffix. The default is the comma-separated list in ROVE_BAGGAGE_HOSTS.
	BaggageHosts []string
	// Uninstrumented lists the private services and the paths that have no middleware and lead to no events, so that their answers cause no doubt.
	// Each is a host as above, which a port and a path may follow. The default is the comma-separated list in ROVE_UNINSTRUMENTED.
	Uninstrumented []string

	// OnError hears of drops, refusals, lost context and failed connections. It is
	// never called from Emit. Hooks may be called concurrently, must return
	// quickly, and must not call Flush or Close. The default logs each kind
	// of problem with [log/slog.Warn], at most once a minute.
	OnError func(error)
	// OnAck hears of each event and each drop notice that the cluster has acknowledged. To wait for one, call Flush.
	OnAck func(Ack)
}

// Ack describes what was acknowledged. The hook may keep it.
type Ack struct {
	Entity, Key, Type string
	ID
	After []ID
	// Resumes says that the event also follows the key's events from this client's earlier sources.
	Resumes bool
	// Dropped says that this was the notice of a dropped event, which has no type.
	Dropped bool
}

const maxName = 20

// complete fills in defaults, checks the options and parses the URLs.
func (o *Options) complete() ([]*url.URL, error) {
	o.Token = strings.TrimSpace(cmp.Or(o.Token, os.Getenv("ROVE_TOKEN")))
	o.Spool = cmp.Or(o.Spool, os.Getenv(ring.Variable))
	o.BufferBytes = cmp.Or(o.BufferBytes, 32<<20)
	o.DropBytes = cmp.Or(o.DropBytes, 8<<20)
	o.Window = cmp.Or(o.Window, 16<<10)
	o.Keys = cmp.Or(o.Keys, 32<<10)
	o.GiveUp = cmp.Or(o.GiveUp, time.Hour)
	o.Secret = cmp.Or(o.Secret, strings.TrimSpace(os.Getenv("ROVE_CONTEXT_SECRET")))
	o.ExtraSecret = cmp.Or(o.ExtraSecret, strings.TrimSpace(os.Getenv("ROVE_CONTEXT_EXTRA_SECRET")))
	switch {
	case min(o.BufferBytes, o.DropBytes, o.Window, o.Keys) < 0 || o.GiveUp < 0:
		return nil, errors.New("rove: BufferBytes, DropBytes, Window, Keys and GiveUp must not be negative")
	case o.HeaderBytes != 0 && o.HeaderBytes < causal.KeyBudget:
		return nil, fmt.Errorf("rove: HeaderBytes is %d, and must be at least %d", o.HeaderBytes, causal.KeyBudget)
	case strings.ContainsFunc(o.Name, unfitForName):
		return nil, fmt.Errorf("rove: the name %q may hold only letters, digits, '.', '_' and '-'", o.Name)
	}
	o.Nodes, o.BaggageHosts = listOr(o.Nodes, "ROVE_URL"), listOr(o.BaggageHosts, "ROVE_BAGGAGE_HOSTS")
	if i := slices.IndexFunc(o.BaggageHosts, isBadBaggageHost); i >= 0 {
		return nil, fmt.Errorf("rove: the baggage host %q is neither a name with no port, nor * and a suffix", o.BaggageHosts[i])
	}
	o.Uninstrumented = listOr(o.Uninstrumented, "ROVE_UNINSTRUMENTED")
	for _, pattern := range o.Uninstrumented {
		if !placePattern.MatchString(pattern) {
			return nil, fmt.Errorf("rove: the uninstrumented service %q is not of the form HOST[:PORT][/PATH], with * only first or last", pattern)
		}
	}
	if len(o.Nodes) == 0 && (o.Spool == "" || o.Spool == ring.Off) {
		return nil, errors.New("rove: no nodes: set Options.Nodes or ROVE_URL, or else ROVE_SPOOL for rove agent")
	}
	nodes := make([]*url.URL, len(o.Nodes))
	for i, text := range o.Nodes {
		node, err := url.Parse(text)
		if err != nil || node.Hostname() == "" || node.Scheme != "http" && node.Scheme != "https" {
			return nil, fmt.Errorf("rove: the node %q is not a URL of the form http://HOST:PORT or https://HOST:PORT", text)
		}
		nodes[i] = node
	}
	return nodes, nil
}

func listOr(given []string, variable string) []string {
	if len(given) > 0 {
		return given
	}
	return strings.Fields(strings.ReplaceAll(os.Getenv(variable), ",", " "))
}

func unfitForName(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("._-", r)
}

// processName adds 48 random bits to a name. It has to differ only from the
// processes that write to the same key, so that is plenty.
func processName(name string) string {
	var random [6]byte
	rand.Read(random[:])
	if name != "" {
		name = name[:min(len(name), maxName)] + "."
	}
	return name + base64.RawURLEncoding.EncodeToString(random[:])
}
