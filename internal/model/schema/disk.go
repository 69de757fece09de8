package schema

// Disk is how much a node stores, and how that develops. All are in bytes.
type Disk struct {
	Used uint64 `json:"used"`
	// Room is how much more it can store before it counts as full.
	Room uint64 `json:"room"`
	// Growth is nil until the node has had the same seats for a minute.
	Growth *Growth `json:"growth,omitempty"`
}

// Growth is a forecast for a steady load.
type Growth struct {
	PerDay int64 `json:"per_day"`
	// The store levels off between these sizes: near the first if its keys end, and near the second if they don't.
	Least uint64 `json:"levels_off_from"`
	Most  uint64 `json:"levels_off_by"`
}
