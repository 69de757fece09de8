package schema

// DropFilters is the answer of GET /v1/drop-filters.
type DropFilters struct {
	Filters       []DropFilter `json:"filters"`
	ShardsMissing int          `json:"shards_missing"`
}

// DropFilter has the keys of one entity whose events clients dropped at about the same time, and could not name.
type DropFilter struct {
	ID     string `json:"id"`
	Entity string `json:"entity"` // empty for any
	Keys   uint64 `json:"keys"`   // an estimate
	// OthersMarked estimates the share of the entity's other keys that it marks too.
	OthersMarked float64 `json:"others_marked"`
	EndsInMS     int64   `json:"ends_in_ms"`
}
