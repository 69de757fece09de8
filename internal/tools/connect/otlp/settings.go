// Package otlp makes events of OpenTelemetry's spans as they are exported.
//
// Spans can show an edge, but never that there is none, so every event is unsure. It is sent at once, with a reference
// in place of its past. The connector that gathers its trace's skeletons answers for that, once the trace has gone quiet.
package otlp

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/connect/mapping"
)

// defaultWait is above the 5 s for which SDKs gather spans. Twice that is under the 15 s for which nodes wait for an answer.
const defaultWait = 6 * time.Second

// Source is an address that takes spans.
type Source struct {
	*assembler
	listen string
	tls    *tls.Config
	token  string
	// sync has the services that end their work before they answer.
	sync []string
	// entries are those for a span's start, and those for its end.
	entries [2][]*mapping.Entry
	aliases aliases
	open    openBatches
}

// Read reads a source's settings and events. It reports mistakes to the fields.
func Read(settings, events rules.Field) *Source {
	f := settings.Mapping("write otlp: {listen: '127.0.0.1:4318'}", []string{"listen"}, "peers", "sync", "wait", "tls", "token-env")
	s := &Source{
		listen: f["listen"].Text(), tls: mapping.ReadTLS(f["tls"]), token: strings.TrimSpace(mapping.ReadSecret(f["token-env"])),
		sync: f["sync"].Texts("write sync: [payments]"),
	}
	s.checkListen(f["listen"])
	if s.tls != nil && len(s.tls.Certificates) == 0 {
		f["tls"].Report("tls has no certificate to serve", "give cert-file and key-file")
	}
	for _, entry := range mapping.Read(events, []string{"span", "attrs"}, "at") {
		if entry.Fields["at"].Choice("start", "end") == "start" {
			s.entries[0] = append(s.entries[0], entry)
		} else {
			s.entries[1] = append(s.entries[1], entry)
		}
	}
	s.assembler = newAssembler(readPeers(f["peers"]), cmp.Or(f["wait"].Duration(), defaultWait))
	if len(s.peers) == 0 {
		s.aliases = newAliases(s.listen, s.Connector().Unnamed)
		s.names = s.aliases.names()
		s.peers = peers{{name: cmp.Or(s.names...)}}
	}
	return s
}

// Name tells the source from the others in a file.
func (s *Source) Name() string { return "otlp/" + s.listen }

// Connector has one name for all connectors with the same kinds of events, and another for any others.
func (s *Source) Connector() rulebook.Connector {
	kinds := mapping.Kinds(slices.Concat(s.entries[:]...))
	return rulebook.Connector{Name: fmt.Sprintf("otlp/%08x", crc32.ChecksumIEEE(fmt.Append(nil, kinds))), Unnamed: kinds}
}

// Learned implements delivery.Writer. Answers come with time, and the nodes ask again.
func (*Source) Learned() <-chan struct{} { return nil }

// checkListen asks what a node does of its own port, since the connector passes on what it gets with the cluster's token.
func (s *Source) checkListen(field rules.Field) {
	host, _, err := net.SplitHostPort(s.listen)
	switch {
	case s.listen == "", host == "localhost", net.ParseIP(host).IsLoopback():
	case err != nil:
		field.Report(fmt.Sprintf("%.60q is not HOST:PORT", s.listen), "write listen: '127.0.0.1:4318'")
	case s.token == "":
		field.Report(s.listen+" is beyond loopback, where anyone could send events", "add token-env, with the name of a variable that has a bearer token")
	case s.tls == nil && os.Getenv("ROVE_PLAIN_HTTP") != "1":
		field.Report(s.listen+" is beyond loopback, where the token would travel in the clear", "add tls, or set ROVE_PLAIN_HTTP=1")
	}
}

func readPeers(list rules.Field) (all peers) {
	const hint = "write peers: ['https://rove-1:4318', 'https://rove-2:4318']"
	for _, item := range list.List("a peer", hint) {
		text := item.Text()
		urls, err := apiclient.Config{URLs: []string{text}}.ParseURLs()
		if err == nil {
			all = append(all, newPeer(urls[0]))
		} else if text != "" {
			item.Report(err.Error(), hint)
		}
	}
	slices.SortFunc(all, func(a, b *peer) int { return strings.Compare(a.name, b.name) })
	return all
}
