package cli

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/exporter"
	"rove.example/rove/internal/tools/forward"
)

// ForwardCmd is `rove forward`.
type ForwardCmd struct {
	Webhook      string        `xor:"to" required:"" env:"ROVE_FORWARD_WEBHOOK" placeholder:"URL" help:"POST each verdict here."`
	Alertmanager string        `xor:"to" required:"" placeholder:"URL" help:"Raise an alert for each verdict at this Prometheus Alertmanager."`
	Cursor       string        `required:"" type:"path" placeholder:"FILE" help:"Where to remember what was delivered."`
	Outcome      string        `default:"violated,inconclusive" help:"The outcomes to deliver."`
	AlertFor     time.Duration `default:"1h" help:"How long an alert stays firing."`
	Page         string        `placeholder:"URL" help:"The address at which people reach a node's page, for the link in each alert. The default is the first --url."`
	Metrics      string        `env:"ROVE_FORWARD_METRICS" placeholder:"HOST:PORT" help:"Serve /metrics here."`
	Logging
	Connection
}

// Help is the long part of the command's help.
func (*ForwardCmd) Help() string {
	return "Each verdict is delivered at least once, with its id as the idempotency key. " +
		"ROVE_FORWARD_AUTHORIZATION, if set, is sent to the receiver as the Authorization header.\n\n" +
		"If verdicts have expired unread or the cluster was restored, it tells the receiver once, and goes on with all that is left."
}

// Run forwards until ctx ends.
func (c *ForwardCmd) Run(ctx context.Context, out *Output) error {
	outcomes, err := verdict.ParseOutcomes(c.Outcome)
	if err != nil {
		return err
	}
	client, err := c.Client()
	if err != nil {
		return err
	}
	page, err := pageAt(cmp.Or(c.Page, client.URL()))
	if err != nil {
		return err
	}
	var receiver forward.Receiver
	authorization := os.Getenv("ROVE_FORWARD_AUTHORIZATION")
	if c.Webhook != "" {
		receiver, err = forward.NewWebhook(c.Webhook, authorization)
	} else {
		receiver, err = forward.NewAlertmanager(c.Alertmanager, authorization, page, c.AlertFor)
	}
	if err != nil {
		return err
	}
	registry, stop, err := exporter.Serve(c.Metrics)
	if err != nil {
		return err
	}
	defer stop()
	err = forward.Run(ctx, forward.Config{Cluster: client, Outcomes: outcomes, CursorFile: c.Cursor, Receiver: receiver, Metrics: registry, Log: c.Logger(out)})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// pageAt leaves out any password, since many people read alerts.
func pageAt(address string) (string, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
		return "", errors.New("--page must be an http or https URL")
	}
	return (&url.URL{Scheme: u.Scheme, Host: u.Host, Path: u.Path}).String(), nil
}
