package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

// Post sends JSON lines, trying each node at most once. Conflicts are in the answer, not an error.
func (c *Client) Post(ctx context.Context, lines []byte) (schema.Acked, error) {
	return call[schema.Acked](ctx, c, http.MethodPost, eventsPath, lines)
}

// Send is Post, repeated until the events are acknowledged or refused for good, or ctx ends. They count as emitted now.
func (c *Client) Send(ctx context.Context, lines []byte) (schema.Acked, error) {
	return c.SendEmitted(ctx, lines, time.Now())
}

// SendEmitted is Send for events of which the youngest was emitted at a time. Each try states its age.
func (c *Client) SendEmitted(ctx context.Context, lines []byte, emitted time.Time) (schema.Acked, error) {
	age := []Header{{Name: schema.AgeHeader}}
	try, _ := c.watching(ctx, http.MethodPost, eventsPath, lines, age...)
	post := func(node int) ([]byte, error) {
		age[0].Value = strconv.FormatFloat(time.Since(emitted).Seconds(), 'f', 3, 64)
		return try(node)
	}
	return Retry(ctx, func() (schema.Acked, error) {
		answer, err := c.tryEach(ctx, eventsPath, post)
		if err != nil {
			return schema.Acked{}, err
		}
		return decode[schema.Acked](http.MethodPost, eventsPath, answer)
	})
}

// SendTimeout returns how long Send may go on with some lines: most, or half the retention of their entities
// if that is less, since a later repeat might get a second verdict. It asks for as long as most.
func (c *Client) SendTimeout(ctx context.Context, most time.Duration) (func(lines []byte) time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	cluster, err := Retry(ctx, func() (schema.Cluster, error) { return c.Cluster(ctx) })
	return func(lines []byte) time.Duration {
		return min(most, cmp.Or(time.Duration(retainMS(&cluster, lines))*time.Millisecond/2, most))
	}, err
}

// retainMS returns the shortest retention among the entities of some lines.
func retainMS(cluster *schema.Cluster, lines []byte) int64 {
	shortest, differs := cluster.RetainMSOf[""]
	if !differs {
		return cluster.RetainMS
	}
	var parser event.Parser
	for line := range bytes.Lines(lines) {
		if e := new(event.Event); parser.Parse(line, e) == nil {
			shortest = min(shortest, cmp.Or(cluster.RetainMSOf[e.Entity], shortest))
		}
	}
	return shortest
}

// PutRules replaces the default set and returns the newest version. It tries until it succeeds, is refused, or ctx ends.
func (c *Client) PutRules(ctx context.Context, yaml []byte) (uint64, error) {
	answer, err := Retry(ctx, func() (schema.RulesVersion, error) {
		return call[schema.RulesVersion](ctx, c, http.MethodPut, "/v1/rules", yaml)
	})
	return answer.Version, err
}

// Withdraw stops a rule's verdicts on every monitor, and returns the version that says so. It tries until ctx ends.
func (c *Client) Withdraw(ctx context.Context, entity, rule string) (uint64, error) {
	path := "/v1/rules/withdraw?" + url.Values{"entity": {entity}, "rule": {rule}}.Encode()
	answer, err := Retry(ctx, func() (schema.RulesVersion, error) {
		return call[schema.RulesVersion](ctx, c, http.MethodPost, path, nil)
	})
	return answer.Version, err
}

// Announce stores what a connector says of itself, and returns that as the cluster has it.
func (c *Client) Announce(ctx context.Context, connector schema.Announcement) (rulebook.Connector, error) {
	body, _ := json.Marshal(connector) // texts and numbers can't fail
	return call[rulebook.Connector](ctx, c, http.MethodPost, "/v1/connectors", body)
}

// Cursors stores and lists those of a topic's connectors. A node of a release that had none says that none are kept.
func (c *Client) Cursors(ctx context.Context, asked schema.CursorsCall) (schema.Cursors, error) {
	body, _ := json.Marshal(asked) // texts and numbers can't fail
	return call[schema.Cursors](ctx, c, http.MethodPost, "/v1/connectors/cursors", body)
}

// RulesVersions counts the live monitors of each version of the rules.
func (c *Client) RulesVersions(ctx context.Context) (schema.RulesVersions, error) {
	return call[schema.RulesVersions](ctx, c, http.MethodGet, "/v1/rules/versions", nil)
}

// Retry returns the first result that is not a temporary failure. If ctx ends first, the error names the last failure.
func Retry[T any](ctx context.Context, try func() (T, error)) (T, error) {
	var last error
	for attempt := 0; ; attempt++ {
		value, err := try()
		if !Temporary(err) {
			return value, err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if err := pause(ctx, attempt); err != nil {
			return value, fmt.Errorf("gave up (%w): %w", err, last)
		}
	}
}

// Rules returns the file of the default set.
func (c *Client) Rules(ctx context.Context) ([]byte, error) {
	return c.Do(ctx, http.MethodGet, "/v1/rules", nil)
}

// RulesStatus lists the rules, with their verdict counts.
func (c *Client) RulesStatus(ctx context.Context) (schema.RulesStatus, error) {
	return call[schema.RulesStatus](ctx, c, http.MethodGet, "/v1/rules/status", nil)
}

// Newest lists up to limit of the newest verdicts that match a filter, and counts all of them.
func (c *Client) Newest(ctx context.Context, f request.Filter, limit int) (schema.Newest, error) {
	query := url.Values{"entity": {f.Entity}, "rule": {f.Rule}, "outcome": {f.Outcomes.String()}, "limit": {strconv.Itoa(limit)}}
	if f.Shadow {
		query.Set("shadow", "true")
	}
	return call[schema.Newest](ctx, c, http.MethodGet, verdictsPath+"/newest?"+query.Encode(), nil)
}

// Monitor looks up one monitor. An unknown one gives an *Error with status 404.
func (c *Client) Monitor(ctx context.Context, entity, key string) (schema.Monitor, error) {
	return call[schema.Monitor](ctx, c, http.MethodGet, monitorPath(entity, key), nil)
}

// Trace collects one key's raw events from every node's trace log.
func (c *Client) Trace(ctx context.Context, entity, key string) (schema.Trace, error) {
	return call[schema.Trace](ctx, c, http.MethodGet, monitorPath(entity, key)+"/events", nil)
}

// Explain says why one key's verdicts are what they are. An unknown key gives an *Error with status 404.
func (c *Client) Explain(ctx context.Context, entity, key string) (schema.Explanation, error) {
	return call[schema.Explanation](ctx, c, http.MethodGet, monitorPath(entity, key)+"/explanation", nil)
}

// ExplainWithShadows is Explain with the rules on trial too.
func (c *Client) ExplainWithShadows(ctx context.Context, entity, key string) (schema.Explanation, error) {
	return call[schema.Explanation](ctx, c, http.MethodGet, monitorPath(entity, key)+"/explanation?shadow=true", nil)
}

// monitorPath escapes dots too, so that "." and ".." stay names.
func monitorPath(entity, key string) string {
	return "/v1/monitors/" + strings.ReplaceAll(url.PathEscape(entity)+"/"+url.PathEscape(key), ".", "%2E")
}

// Cluster returns one node's picture of the cluster.
func (c *Client) Cluster(ctx context.Context) (schema.Cluster, error) {
	return call[schema.Cluster](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// Stats returns every node's counters, at most a second old.
func (c *Client) Stats(ctx context.Context) (schema.ClusterStats, error) {
	return call[schema.ClusterStats](ctx, c, http.MethodGet, "/v1/cluster/stats", nil)
}

// Recover tells the cluster, through the current node only, to go on without data that is gone for good.
func (c *Client) Recover(ctx context.Context) error {
	_, err := c.doAt(ctx, int(c.current.Load()), http.MethodPost, "/v1/cluster/recover", nil)
	return err
}

// DeclareRestore tells the cluster, through the current node only, that several disks were put back from a backup.
func (c *Client) DeclareRestore(ctx context.Context) error {
	_, err := c.doAt(ctx, int(c.current.Load()), http.MethodPost, "/v1/cluster/restored", nil)
	return err
}

// StopMarking tells the cluster that no key which it may have lost will get another event.
func (c *Client) StopMarking(ctx context.Context) error {
	_, err := c.Do(ctx, http.MethodPost, "/v1/cluster/stop-marking", nil)
	return err
}

// ConfirmRules tells a cluster that has been restored or recovered that its rules are the right ones.
func (c *Client) ConfirmRules(ctx context.Context) error {
	_, err := Retry(ctx, func() ([]byte, error) { return c.Do(ctx, http.MethodPost, "/v1/rules/confirm", nil) })
	return err
}

// DropFilters lists the drop filters in force.
func (c *Client) DropFilters(ctx context.Context) (schema.DropFilters, error) {
	return call[schema.DropFilters](ctx, c, http.MethodGet, "/v1/drop-filters", nil)
}

// EndDropFilter has a drop filter mark no more keys. An unknown one gives an *Error with status 404.
func (c *Client) EndDropFilter(ctx context.Context, id string) error {
	_, err := c.Do(ctx, http.MethodPost, "/v1/drop-filters/end?"+url.Values{"id": {id}}.Encode(), nil)
	return err
}

// Ready returns nil if a node takes events.
func (c *Client) Ready(ctx context.Context) error {
	_, err := c.Do(ctx, http.MethodGet, "/readyz", nil)
	return err
}

// Metrics returns one node's metrics by name, with any labels as the node spells them.
func (c *Client) Metrics(ctx context.Context) (map[string]float64, error) {
	text, err := c.Do(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return nil, err
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if space := strings.LastIndexByte(line, ' '); space > 0 && line[0] != '#' {
			if metrics[line[:space]], err = strconv.ParseFloat(strings.TrimSpace(line[space:]), 64); err != nil {
				return nil, fmt.Errorf("reading metrics: %w", err)
			}
		}
	}
	return metrics, nil
}

// RemoveNode says that a node is not coming back. It tries until it succeeds, is refused, or ctx ends.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	_, err := Retry(ctx, func() ([]byte, error) {
		return c.Do(ctx, http.MethodPost, "/v1/cluster/remove?"+url.Values{"node": {name}}.Encode(), nil)
	})
	return err
}

// FinalizeUpgrade makes the newest format that every running or awaited node has the active one.
func (c *Client) FinalizeUpgrade(ctx context.Context) (schema.Cluster, error) {
	return call[schema.Cluster](ctx, c, http.MethodPost, "/v1/cluster/finalize", nil)
}
