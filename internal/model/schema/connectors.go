package schema

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

// Announcement is the body of POST /v1/connectors.
type Announcement struct {
	rulebook.Connector
	// Again says that the process has announced this before, so it takes nothing back.
	Again bool `json:"again,omitempty"`
}

// CursorsCall is the body of POST /v1/connectors/cursors.
type CursorsCall struct {
	Topic string           `json:"topic"`
	Store []cluster.Cursor `json:"store,omitempty"`
	// Local lets a node answer with what it has, which may be old.
	Local bool `json:"local,omitempty"`
}

// Cursors answers that call.
type Cursors struct {
	// Kept is always true. A connector of release 5a0151f3 stores no cursor without it.
	Kept bool `json:"kept"`
	// Inherited says that only the brokers may know how far a connector of the topic has read. One of release 5a0151f3 then asks them.
	Inherited bool `json:"inherited,omitempty"`
	// Cursors has those of all topics with the name, sorted by connector and partition.
	Cursors []cluster.Cursor `json:"cursors"`
	// Entities lists those that have rules.
	Entities []string `json:"entities,omitempty"`
}
