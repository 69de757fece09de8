package nodestream

import (
	"context"
	"crypto/tls"
	"errors"
	"net/url"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/tools/apiclient"
)

// Nodes are those of a cluster, which one goroutine tries in turn.
type Nodes struct {
	urls   []*url.URL
	token  string
	secure *tls.Config
	dials  int
	// refusals counts the latest failures in a row that waiting won't mend.
	refusals int
}

// NewNodes checks the settings.
func NewNodes(config apiclient.Config) (*Nodes, error) {
	urls, badURLs := config.ParseURLs()
	secure, badTLS := config.TLS()
	return &Nodes{urls: urls, token: config.Token, secure: secure}, errors.Join(badURLs, badTLS)
}

// Dial connects to the next node.
func Dial[T any](ctx context.Context, n *Nodes) (*Stream[T], error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	node := n.urls[n.dials%len(n.urls)]
	n.dials++
	conn, err := clientproto.DialPaced(ctx, node, n.token, n.secure)
	if err != nil {
		return nil, err
	}
	return newStream[T](conn, node.Host), nil
}

// Last returns the place among the URLs of the node that was dialled last.
func (n *Nodes) Last() int { return (n.dials - 1) % len(n.urls) }

// Worked ends a row of failures.
func (n *Nodes) Worked() { n.refusals = 0 }

// IsFinal counts a failure, and reports whether it needs an operator.
func (n *Nodes) IsFinal(err error) bool {
	if refusal, ok := errors.AsType[*clientproto.StatusError](err); ok {
		err = &apiclient.Error{Status: refusal.Status}
	}
	if apiclient.Temporary(err) {
		n.refusals = 0
		return false
	}
	n.refusals++
	return !apiclient.OfOneNode(err) || n.refusals >= len(n.urls)
}
