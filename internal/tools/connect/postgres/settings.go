// Package postgres reads events from a PostgreSQL database's log, by logical replication. See journal/rows-from-postgresql.md.
package postgres

import (
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect/mapping"
)

const settingsHint = "write postgres: {url-env: VARIABLE, publication: NAME, slot: NAME}"

var (
	slotName     = regexp.MustCompile(`^[a-z0-9_]+$`)
	variableName = regexp.MustCompile(`^[A-Za-z_]\w*$`)
)

// maxName is the length at which PostgreSQL cuts a name short.
const maxName = 63

// Source is a slot, and how to read it.
type Source struct {
	// urlEnv is read only by Run, so that a file can be checked without the database.
	urlEnv, publication, slot string
	mapping                   *mapping.Mapping
	// starts has for each entity the types with which a key begins, and doubtFor is how long a key lives.
	starts   map[string][]string
	doubtFor time.Duration

	// These outlast a run. begun says that one has shown the settings to be right, and madeSlot that no cursor knows of the slot yet.
	begun, madeSlot bool
	// skipped is why the last one has advanced the slot, if it has.
	skipped string
	running atomic.Pointer[spell]
}

// Read reads a source's settings and events. It reports mistakes to the fields.
func Read(settings, events rules.Field) *Source {
	f := settings.Mapping(settingsHint, []string{"url-env", "publication", "slot"}, "starts", "doubt-for")
	s := &Source{
		urlEnv: f["url-env"].Text(), publication: f["publication"].Text(), slot: f["slot"].Text(),
		mapping: mapping.ReadRecords(events, inputNames, true), doubtFor: mapping.ReadDoubtFor(f["doubt-for"]),
	}
	s.starts = s.mapping.ReadStarts(f["starts"])
	if s.urlEnv != "" && !variableName.MatchString(s.urlEnv) { // it is left out, since it may be the URL with its password
		f["url-env"].Report("url-env is not the name of a variable", "keep the URL in the environment, and write the variable's name here")
	}
	if s.slot != "" && !slotName.MatchString(s.slot) || len(s.slot) > maxName {
		f["slot"].Report(fmt.Sprintf("%.80q is not a slot's name", s.slot), "use up to 63 small letters, digits and underscores")
	}
	if len(s.publication) > maxName {
		f["publication"].Report("a publication's name has at most 63 bytes", "write it as pg_publication has it")
	}
	for _, entry := range s.mapping.Entries {
		for _, name := range []string{"id", "seq"} {
			entry.Fields[name].Report("a row's event takes no "+name, "delete it, since the row's place in the log gives its identity and its order")
		}
	}
	return s
}

// Name tells the source from the others in a file, and in a cluster.
func (s *Source) Name() string { return rulebook.SlotPrefix + s.slot }

// Connector is the announcement for any database with a slot of the source's name.
func (s *Source) Connector() rulebook.Connector { return s.announcement(rulebook.AnyID, nil) }

func (s *Source) announcement(database string, seen []rulebook.Unnamed) rulebook.Connector {
	return rulebook.Connector{Name: s.Name(), Log: s.slot + "." + database + "/", Ordered: true, Unnamed: append(mapping.Kinds(s.mapping.Entries), seen...)}
}

// Store implements delivery.Writer. The database has the events, so no connector finishes it.
func (s *Source) Store() (name string, endsWithProcess bool) { return s.Connector().Store(), false }

// Names implements delivery.Writer. No program can name a row.
func (*Source) Names() []string { return nil }

// Reply implements delivery.Writer.
func (*Source) Reply(*clientproto.Question) (clientproto.Reply, bool) {
	return clientproto.Reply{}, false
}

// Learned implements delivery.Writer.
func (*Source) Learned() <-chan struct{} { return nil }
