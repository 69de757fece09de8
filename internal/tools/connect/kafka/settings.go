// Package kafka reads events from a Kafka topic.
package kafka

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect/mapping"
)

const (
	defaultGroup = "rove"

	settingsHint = "write kafka: {brokers: 'HOST:PORT', topic: NAME, order: tokens}, or order: log if a partition's order is the truth"
)

var topicName = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)

// Source is a topic, and how to read it.
type Source struct {
	*answerer
	topic, group string
	brokers      []string
	connection   []kgo.Opt
	mapping      *mapping.Mapping

	// followed says that every program names the records that it acts after.
	followed bool
	// starts has for each entity the types with which a key begins, and doubtFor is how long a key lives. See progress.Breaks.
	starts   map[string][]string
	doubtFor time.Duration

	// These outlast a run. begun says that one has shown the settings to be right.
	begun      bool
	lastSpells map[int32]*partition
	// fragile says that order is by the log, and that an election may lose records which were read.
	fragile bool
	running atomic.Pointer[membership]
}

// Read reads a source's settings and events. It reports mistakes to the fields.
func Read(settings, events rules.Field) *Source {
	f := settings.Mapping(settingsHint, []string{"brokers", "topic", "order"}, "group", "followed", "starts", "doubt-for", "tls", "sasl")
	s := &Source{
		topic: f["topic"].Text(), group: cmp.Or(f["group"].Text(), defaultGroup),
		mapping:  mapping.ReadRecords(events, inputNames, f["order"].Choice("tokens", "log") == "log"),
		followed: f["followed"].Choice("true", "false") == "true",
		brokers:  readBrokers(f["brokers"]), lastSpells: map[int32]*partition{}, doubtFor: mapping.ReadDoubtFor(f["doubt-for"]),
	}
	s.starts = s.mapping.ReadStarts(f["starts"])
	s.answerer = &answerer{translator: translator{Source: s}, learned: make(chan struct{}, 1), wanted: map[int32]map[causal.Record]bool{}}
	if s.topic != "" && !topicName.MatchString(s.topic) {
		f["topic"].Report(fmt.Sprintf("%.40q is not a topic's name", s.topic), "give each topic a source of its own")
	}
	if !s.mapping.ByLog {
		f["starts"].Report("starts has no effect here", "it goes with order: log")
	}
	s.connection = []kgo.Opt{kgo.SeedBrokers(s.brokers...), kgo.ClientID("rove"), kgo.Dialer(dialer(mapping.ReadTLS(f["tls"])))}
	if f["sasl"].Given() {
		s.connection = append(s.connection, kgo.SASL(readSASL(f["sasl"])))
	}
	return s
}

// SharesTopic reports whether two sources are known to read one topic.
func (s *Source) SharesTopic(other *Source) bool {
	return s.topic == other.topic && slices.ContainsFunc(s.brokers, func(broker string) bool { return slices.Contains(other.brokers, broker) })
}

// Name tells the source from the others in a file.
func (s *Source) Name() string { return s.group + "/" + s.topic }

// logOf returns what the sources of a topic's events begin with.
func (s *Source) logOf(now shape) string { return s.topic + "." + now.Topic + "/" }

func processOf(log string, partition int32) string { return fmt.Sprintf("%s%d#", log, partition) }

// Connector is the announcement for any topic of the source's name.
func (s *Source) Connector() rulebook.Connector {
	c := s.announcement(shape{Topic: rulebook.AnyID}, "")
	c.Name = s.Name()
	return c
}

func (s *Source) announcement(now shape, cluster string) rulebook.Connector {
	c := rulebook.Connector{Name: s.Name() + "@" + cluster, Log: s.logOf(now), Ordered: s.mapping.ByLog}
	if !s.followed {
		c.Unnamed = mapping.Kinds(s.mapping.Entries)
	}
	return c
}

func readBrokers(field rules.Field) []string {
	brokers := strings.Fields(strings.ReplaceAll(field.Text(), ",", " "))
	for _, address := range brokers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			field.Report(fmt.Sprintf("%.60q is not HOST:PORT", address), `write brokers: "kafka-1:9092,kafka-2:9092"`)
		}
	}
	return brokers
}

func readSASL(field rules.Field) sasl.Mechanism {
	f := field.Mapping("write sasl: {mechanism: scram-sha-512, user: NAME, password-env: VARIABLE}", []string{"mechanism", "user", "password-env"})
	user, password := f["user"].Text(), mapping.ReadSecret(f["password-env"])
	switch f["mechanism"].Choice("plain", "scram-sha-256", "scram-sha-512") {
	case "plain":
		return plain.Auth{User: user, Pass: password}.AsMechanism()
	case "scram-sha-256":
		return scram.Auth{User: user, Pass: password}.AsSha256Mechanism()
	}
	return scram.Auth{User: user, Pass: password}.AsSha512Mechanism()
}
