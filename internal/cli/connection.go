package cli

import (
	"context"
	"fmt"

	"rove.example/rove/internal/tools/apiclient"
)

// DefaultURL is the first node of `rove up`.
const DefaultURL = "http://127.0.0.1:7701"

// Connection holds the flags that say how to reach a cluster. Commands embed it.
type Connection struct {
	URL    []string `name:"url" env:"ROVE_URL" default:"${default_url}" group:"Connection" placeholder:"URL" help:"A node's address, or several with commas between. The default is ${default_url}"`
	Token  string   `env:"ROVE_TOKEN" group:"Connection" placeholder:"TOKEN" help:"A bearer token that allows the command. Prefer the variable: other users can see flags."`
	CAFile string   `name:"ca-file" env:"ROVE_CA_FILE" group:"Connection" placeholder:"FILE" help:"PEM certificates to trust for HTTPS, in place of the system's."`
}

func (c *Connection) apiConfig() apiclient.Config {
	return apiclient.Config{URLs: c.URL, Token: c.Token, CAFile: c.CAFile}
}

// Client returns a client for the cluster.
func (c *Connection) Client() (*apiclient.Client, error) { return apiclient.New(c.apiConfig()) }

// Reach is Client, but fails at once if no node answers at all, ready or not.
func (c *Connection) Reach(ctx context.Context) (*apiclient.Client, error) {
	client, err := c.Client()
	if err != nil {
		return nil, err
	}
	if err := client.Ready(ctx); err != nil && apiclient.StatusOf(err) == 0 {
		return nil, fmt.Errorf("%w\n--url or ROVE_URL names the nodes, and `rove up` starts some here", err)
	}
	return client, nil
}
