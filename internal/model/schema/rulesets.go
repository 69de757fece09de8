package schema

import (
	"fmt"
	"time"
)

// ETag is the entity tag of a rule set that was last put as a version. That of version 0 matches only if there is no such set.
// tag is 0 until the cluster has been restored or recovered.
func ETag(version, tag uint64) string {
	if version == 0 || tag == 0 {
		return fmt.Sprintf(`"%d"`, version)
	}
	return fmt.Sprintf(`"%d-%016x"`, version, tag)
}

// RulesPut answers a PUT or DELETE of a rule set.
type RulesPut struct {
	// Version is the newest of all rules, and SetVersion the one in which this set last changed. A dry run leaves both as they were.
	Version    uint64       `json:"version"`
	Set        string       `json:"set"`
	SetVersion uint64       `json:"set_version"`
	DryRun     bool         `json:"dry_run,omitempty"`
	Added      []RuleChange `json:"added"`
	Changed    []RuleChange `json:"changed"`
	Removed    []RuleChange `json:"removed"`
	// EntitiesRemoved lists those that no set has any more, so that their events are refused.
	EntitiesRemoved []string `json:"entities_removed,omitempty"`
	// EndedElsewhere lists the file's entities whose "ends" another set gives.
	EndedElsewhere []string `json:"ended_elsewhere,omitempty"`
	// OlderKeys counts the live keys that have other rules of the set, if they can be counted.
	OlderKeys *uint64 `json:"older_keys,omitempty"`
	// ETag is the set's at SetVersion, as in RuleSet.
	ETag string `json:"etag,omitempty"`
}

// RuleChange is a difference in one rule, or in an entity's own fields if Rule is empty.
type RuleChange struct {
	Entity string `json:"entity"`
	Rule   string `json:"rule,omitempty"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
}

// RuleSets answers GET /v1/rule-sets.
type RuleSets struct {
	Sets []RuleSet `json:"sets"`
}

// RuleSet is one set, with its latest put.
type RuleSet struct {
	Name     string   `json:"name"`
	Entities []string `json:"entities"`
	Latest   Revision `json:"latest"`
	ETag     string   `json:"etag,omitempty"` // without its quotes, if it is more than the version
}

// RuleSetHistory answers GET /v1/rule-sets/{set}/history.
type RuleSetHistory struct {
	Revisions []Revision `json:"revisions"` // newest first
	// Withdrawals has the last of each rule, newest first.
	Withdrawals []LoggedChange `json:"withdrawals,omitempty"`
	// Deleted says that the newest was a deletion.
	Deleted bool   `json:"deleted,omitempty"`
	ETag    string `json:"etag,omitempty"` // as in RuleSet
}

// Revision is one put of a set. A release without sets recorded only its version.
type Revision struct {
	Version      uint64    `json:"version"`
	Time         time.Time `json:"time,omitzero"`
	By           string    `json:"by,omitempty"` // the name of the token, if the node had any
	Added        int       `json:"added"`
	Changed      int       `json:"changed"`
	Removed      int       `json:"removed"`
	ExistingKeys bool      `json:"existing_keys,omitempty"`
	// Rollback says whether the put undid an earlier one, if that is known.
	Rollback *bool `json:"rollback,omitempty"`
}

// RollbackHeader is "true" on such a put, and "false" on one that is known to be none.
const RollbackHeader = "Rove-Rollback"
