package schema

import "rove.example/rove/internal/model/verdict"

// Newest answers GET /v1/verdicts/newest.
type Newest struct {
	Verdicts []verdict.Verdict `json:"verdicts"` // newest first
	More     bool              `json:"more"`     // than those match
	// Counts has all matching verdicts that the cluster has ever published.
	Counts []RuleCounts `json:"counts"`
	// ShardsMissing is how many shards did not answer. The list and the counts leave them out.
	ShardsMissing int `json:"shards_missing"`
}

// Found answers GET /v1/verdicts/search.
type Found struct {
	Verdicts []verdict.Verdict `json:"verdicts"` // newest first
	// More says that older ones match too. Next then names their page.
	More bool   `json:"more"`
	Next string `json:"next,omitempty"`
	// ShardsMissing is how many shards did not answer, and are left out.
	ShardsMissing int `json:"shards_missing"`
}

// FormType is the content type of the body of POST /v1/verdicts.
const FormType = "application/x-www-form-urlencoded"

// MaxGroups is the most groups that a Summary lists.
const MaxGroups = 100_000
