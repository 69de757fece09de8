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
	// Kept is false until the cluster's format has cursors.
	Kept bool `json:"kept"`
	// Inherited says that a connector of the topic is older than that, so only the brokers may know how far it has read.
	Inherited bool `json:"inherited"`
	// Cursors has those of all topics with the name, sorted by connector and partition.
	Cursors []cluster.Cursor `json:"cursors"`
}
