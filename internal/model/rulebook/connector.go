package rulebook

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// AnyType stands for all of an entity's types in Unnamed.
const AnyType = "*"

// Connector is what the cluster knows of one source of `rove connect`. See journal/edges-from-connectors.md.
type Connector struct {
	Name string `json:"name" proto:"1"`
	// Unnamed lists those of its events that another event may follow without naming them.
	Unnamed []Unnamed `json:"unnamed,omitempty" proto:"2"`
	// Log begins the sources of its events, and differs for a topic that was made anew.
	Log string `json:"log,omitempty" proto:"3"`
	// Ordered says that the events of the Log do name each other.
	Ordered bool `json:"ordered,omitempty" proto:"4"`
	// RemadeAt is the Unix time at which Log last changed, or 0.
	RemadeAt uint64 `json:"remade_at,omitempty" proto:"5"`
	// Tracked says that the cluster has kept its cursors from its first start on.
	Tracked bool `json:"tracked,omitempty" proto:"166"`
	// Outbox keeps a database listed even if it has no Unnamed. The rules do not depend on it.
	Outbox bool `json:"outbox,omitempty" proto:"610"`
	// Spare lists those of Unnamed that no process has claimed since a Unix time.
	Spare      []Unnamed `json:"-" proto:"167"`
	SpareSince uint64    `json:"-" proto:"168"`
}

// Unnamed is a kind of event.
type Unnamed struct {
	Entity string `json:"entity" proto:"1"`
	Type   string `json:"type" proto:"2"`
}

// Says reports whether two connectors are the same to the rules.
func (c Connector) Says(other Connector) bool {
	return c.Log == other.Log && c.Ordered == other.Ordered && slices.Equal(c.Unnamed, other.Unnamed)
}

// AnyID stands for a topic's id in the Log of a connector that has not asked the brokers.
const AnyID = "********"

// logEnd is the length of what follows the topic in a Log.
const logEnd = len("." + AnyID + "/")

// Topic is empty for a connector of spans.
func (c Connector) Topic() string { return c.Log[:max(len(c.Log)-logEnd, 0)] }

// MayLog reports whether an entity's events may come from the connector's log. One whose events are followed does not list them.
func (c Connector) MayLog(entity string) bool {
	return c.Log != "" && (len(c.Unnamed) == 0 || slices.ContainsFunc(c.Unnamed, func(u Unnamed) bool { return u.Entity == entity }))
}

// MayHold is MayLog for events of any kind. A database's next row may be of any entity.
func (c Connector) MayHold(entity string) bool { return c.isDatabase() || c.MayLog(entity) }

// isDatabase is false for a Kafka source, whose name may begin alike.
func (c Connector) isDatabase() bool {
	return strings.HasPrefix(c.Name, "db.") && !strings.Contains(c.Name, "@")
}

// SlotPrefix begins the name of a source that reads a PostgreSQL slot. The slot is its Topic.
const SlotPrefix = "postgres:"

// IsSlot reports whether the connector's events are rows, which can name no event of another source.
func (c Connector) IsSlot() bool {
	return strings.HasPrefix(c.Name, SlotPrefix) && !strings.ContainsAny(c.Name, "@/")
}

// Store is the name under which a database's relays or a log's connectors answer the roll call, and "" for any other.
func (c Connector) Store() string {
	if i := strings.LastIndexByte(c.Name, '@'); i >= 0 && c.Log != "" {
		return KafkaStore(c.Name[:i])
	}
	if c.isDatabase() {
		return "?" + c.Name + "/"
	}
	if c.IsSlot() {
		return "?" + c.Name
	}
	return ""
}

// KafkaStore is the Store of a source with a name.
func KafkaStore(source string) string { return fmt.Sprintf("?kafka/%.200s", source) }

// Orders reports whether a source belongs to a log whose events name each other.
func (c Connector) Orders(source string) bool {
	if c.Ordered && strings.HasSuffix(c.Log, AnyID+"/") {
		id, end := len(c.Topic())+1, len(c.Log)-1
		return len(source) > end && source[:id] == c.Log[:id] && source[end] == '/' && strings.Trim(source[id:end], "0123456789abcdef") == ""
	}
	return c.Ordered && strings.HasPrefix(source, c.Log)
}

var connectedSource = regexp.MustCompile(`^(?:([\w.-]+)\.[0-9a-f]{8}/(?:\d+|id|seq)#(?:\d+|~[^/#]+)|.*/[0-9a-f]{32}/[0-9a-f]{16}(?:\.end)?)$`)

// ConnectedBy reports whether a source has the form of a record's or a span's, and returns a record's topic.
func ConnectedBy(source string) (topic string, ok bool) {
	if strings.IndexByte(source, '/') < 0 {
		return "", false
	}
	// Few other sources have a separator at either of these places, so few pay for the match.
	const traceDigits = 32
	i := strings.LastIndexByte(source, '/')
	if i >= logEnd && source[i-logEnd+1] == '.' || i > traceDigits && source[i-traceDigits-1] == '/' {
		if found := connectedSource.FindStringSubmatch(source); found != nil {
			return found[1], true
		}
	}
	return "", false
}

// Size is about that of its encoding.
func (c Connector) Size() int {
	const overhead = 8
	size := len(c.Name) + len(c.Log) + overhead
	for _, u := range c.Unnamed {
		size += len(u.Entity) + len(u.Type) + overhead
	}
	return size
}
