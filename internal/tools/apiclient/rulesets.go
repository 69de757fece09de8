package apiclient

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"rove.example/rove/internal/model/schema"
)

// Put replaces a rule set, or deletes it if Text is nil.
type Put struct {
	Set                  string
	Text                 []byte
	DryRun, ExistingKeys bool
	// Rollback says that it undoes an earlier put.
	Rollback bool
	// IfVersion, if set, is the ETag that the set must have, without its quotes, or "0" if it must not exist.
	IfVersion string
}

func setPath(name string) string { return "/v1/rule-sets/" + url.PathEscape(name) }

// PutRuleSet tries until it succeeds, is refused, or ctx ends.
func (c *Client) PutRuleSet(ctx context.Context, p Put) (schema.RulesPut, error) {
	method, query := http.MethodPut, url.Values{"dry_run": {strconv.FormatBool(p.DryRun)}, "existing_keys": {strconv.FormatBool(p.ExistingKeys)}}
	if p.Text == nil {
		method = http.MethodDelete
	}
	var headers []Header
	if p.IfVersion != "" {
		headers = []Header{{"If-Match", strconv.Quote(p.IfVersion)}}
	}
	headers = append(headers, Header{schema.RollbackHeader, strconv.FormatBool(p.Rollback)})
	return Retry(ctx, func() (schema.RulesPut, error) {
		return call[schema.RulesPut](ctx, c, method, setPath(p.Set)+"?"+query.Encode(), p.Text, headers...)
	})
}

// RuleSet returns a set's file as of a version, or the newest for 0.
func (c *Client) RuleSet(ctx context.Context, name string, version uint64) ([]byte, error) {
	path := setPath(name)
	if version != 0 {
		path += "?version=" + strconv.FormatUint(version, 10)
	}
	return c.Do(ctx, http.MethodGet, path, nil)
}

// RuleSets lists the sets.
func (c *Client) RuleSets(ctx context.Context) (schema.RuleSets, error) {
	return call[schema.RuleSets](ctx, c, http.MethodGet, "/v1/rule-sets", nil)
}

// RuleSetHistory lists a set's latest puts.
func (c *Client) RuleSetHistory(ctx context.Context, name string) (schema.RuleSetHistory, error) {
	return call[schema.RuleSetHistory](ctx, c, http.MethodGet, setPath(name)+"/history", nil)
}
