package schema

// Resolve is the body of a call to resolve verdicts.
type Resolve struct {
	IDs  []string `json:"ids"`
	As   string   `json:"as"`
	Note string   `json:"note,omitempty"`
	// Entity and Key may name the monitor that has them all.
	Entity string `json:"entity,omitempty"`
	Key    string `json:"key,omitempty"`
}

// Resolved is its answer: how many different verdicts now have the resolution.
type Resolved struct {
	Resolved int `json:"resolved"`
}

// Token follows all events of one key. After says the same for an event that is posted.
type Token struct {
	Token string            `json:"token"`
	After map[string]uint64 `json:"after"`
}
