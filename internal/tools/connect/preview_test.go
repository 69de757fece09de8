package connect_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"rove.example/rove/internal/tools/connect"
	"rove.example/rove/internal/verify/connecttest"
)

var topicID = regexp.MustCompile(`orders\.[0-9a-f]{8}/`)

// preview returns the events of a topic's first records, and the log.
func preview(t *testing.T, mapping string, records int) (events, log string, err error) {
	t.Helper()
	sources, err := connect.Parse([]byte(mapping))
	check(t, err)
	var lines, logged strings.Builder
	err = connect.Preview(t.Context(), sources, records, &lines, slog.New(slog.NewTextHandler(&logged, nil)))
	return topicID.ReplaceAllString(lines.String(), "orders/"), logged.String(), err
}

func TestWhatAMappingMakesOfARecord(t *testing.T) {
	t.Parallel()
	kafka := connecttest.StartKafka(t, 1)
	record := kgo.KeyStringRecord("K", "\x00\x00\x00\x00\x07"+` {"id":9007199254740993,"price":0.1,"doc":"{\"id\":9007199254740993}","packed":"eyJhIjowLjF9","items":[{"n":1},{"n":2}],"big":"`+strings.Repeat("x", 300<<10)+`"}`)
	record.Headers = []kgo.RecordHeader{{Key: "ce_type", Value: []byte("paid")}, {Key: "Rove-Context", Value: []byte{}}}
	produce(t, kafka.Client(), record)
	const head, notice = `{"entity":"e","key":"K","type":"K","source":"orders/0#0","seq":1`, `{"entity":"e","key":"K","source":"orders/0#0","seq":1,"dropped":true}`
	for _, c := range []struct{ entry, event, cause string }{
		{`key: value.id, type: headers.ce_type`, `{"entity":"e","key":"9007199254740993","type":"paid","source":"orders/0#0","seq":1}`, ""},
		{`key: key, type: key, attrs: {sum: value.price + 0.2, ns: 'value.items.map(i, i.n * 2)', at: record.offset}`, head + `,"attrs":{"sum":0.3,"ns":[2,4],"at":0}}`, ""},
		{`key: key, type: key, attrs: 'value.items[1]'`, head + `,"attrs":{"n":2}}`, ""},
		{`key: key, type: key, attrs: '{"b": duration("1m"), "a": [null, true]}'`, head + `,"attrs":{"a":[null,true],"b":"60s"}}`, ""},
		{`key: key, type: key}, {entity: e, key: key, type: key`, head + "}\n" + strings.Replace(head, `"seq":1`, `"seq":2}`, 1), ""},
		{`key: value.absent, type: key, match: has(value.absent) && value.absent > 1`, "", `fields="[big doc id items packed price]"`},
		{`key: 'json(value.doc).id', type: 'key.split("x")[0]', attrs: 'json(unbase64(value.packed))'`, `{"entity":"e","key":"9007199254740993","type":"K","source":"orders/0#0","seq":1,"attrs":{"a":0.1}}`, ""},
		{`key: key, type: key, attrs: {all: '[decimal("B88=", 2), decimal("+DE=", 2), decimal("AA==", 0), decimal("AQAAAAAAAAAB", 3), decimal("fw==", -2)]'}`, head + `,"attrs":{"all":[19.99,-19.99,0,18446744073709551.617,12700]}}`, ""},
		{`key: key, type: key, attrs: {a: 'decimal("19.99", 2)'}`, notice, "19.99 is not a decimal in base64"},
		{`key: key, type: key, attrs: json(key)`, notice, "is not JSON"},
		{`key: key, type: key, seq: value.price`, notice, "is not a whole number from 1 on"},
		{`key: key, type: key, id: 'null'`, notice, "id: the result is null"},
		{`key: key, type: key, time: '"2026-01-31"'`, notice, "is neither a date with a time of day"},
		{`key: value.absent, type: key`, "", "key: value.absent has no value"},
		{`key: value.items, type: key`, "", "key: the result must be a number, or a string"},
		{`key: value.big, type: key`, "", "over the limit"},
		{`key: key, type: key, match: value.price`, notice, "match: the result is of type double"},
		{`key: key, type: key, attrs: value.items`, notice, "attrs: the result must be a map"},
		{`key: key, type: key, attrs: {third: 1 / 3}`, notice, "attrs.third: the result is a fraction with no end"},
		{`key: key, type: key, attrs: {item: 'value.items[5]'}`, notice, "attrs.item: CEL failed"},
		{`key: key, type: key, attrs: value`, notice, "over the limit"},
	} {
		events, log, err := preview(t, fmt.Sprintf("- kafka: {brokers: %q, topic: orders, order: tokens}\n  events: [{entity: e, %s}]", kafka.Brokers, c.entry), 1)
		if err != nil || strings.TrimSpace(events) != c.event || !strings.Contains(log, c.cause) || c.cause == "" && log != "" {
			t.Errorf("%s gave %.300s%s%v", c.entry, events, log, err)
		}
	}
	if kafka.GroupInfo("rove") != nil {
		t.Error("a preview joined the group")
	}
}

func TestATopicThatCannotBeReadIsNamed(t *testing.T) {
	t.Parallel()
	kafka := connecttest.StartKafka(t, 1)
	check(t, kafka.CreateTopic("latest", 1, map[string]string{"cleanup.policy": "compact"}))
	for topic, want := range map[string]string{"latest": "the topic latest: it is compacted", "absent": "the topic absent: UNKNOWN_TOPIC"} {
		if _, _, err := preview(t, strings.Replace(stepsOf(kafka, "order: log"), "orders", topic, 1), 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// certificate returns settings that serve and trust one certificate for 127.0.0.1, for Go and as a mapping's tls field.
func certificate(t *testing.T) (*tls.Config, string) {
	t.Helper()
	server := httptest.NewTLSServer(nil)
	server.Close()
	pair, roots, path := server.TLS.Certificates[0], x509.NewCertPool(), filepath.Join(t.TempDir(), "both.pem")
	roots.AddCert(server.Certificate())
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	check(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	check(t, os.WriteFile(path, text, 0o600))
	return &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots, ClientAuth: tls.RequireAnyClientCert}, fmt.Sprintf("tls: {ca-file: %s, cert-file: %[1]s, key-file: %[1]s}", path)
}

func TestBrokersWithTLSAndSASL(t *testing.T) {
	t.Setenv("RIGHT", "s3cret")
	t.Setenv("WRONG", "guess")
	secure, field := certificate(t)
	kafka := connecttest.StartKafka(t, 1, kfake.TLS(secure), kfake.EnableSASL(),
		kfake.Superuser("PLAIN", "ann", "s3cret"), kfake.Superuser("SCRAM-SHA-256", "ann", "s3cret"), kfake.Superuser("SCRAM-SHA-512", "ann", "s3cret"))
	produce(t, kafka.Client(kgo.DialTLSConfig(secure), kgo.SASL(plain.Auth{User: "ann", Pass: "s3cret"}.AsMechanism())), step("P", 1))
	try := func(mechanism, password string) (string, error) {
		events, _, err := preview(t, stepsOf(kafka, fmt.Sprintf("order: log, %s, sasl: {mechanism: %s, user: ann, password-env: %s}", field, mechanism, password)), 1)
		return events, err
	}
	for _, mechanism := range []string{"plain", "scram-sha-256", "scram-sha-512"} {
		if events, err := try(mechanism, "RIGHT"); err != nil || !strings.Contains(events, `"key":"P"`) {
			t.Errorf("%s gave %q, %v", mechanism, events, err)
		}
	}
	if events, err := try("scram-sha-512", "WRONG"); err == nil || events != "" || !strings.Contains(strings.ToLower(err.Error()), "sasl") {
		t.Errorf("a wrong password gave %q, %v", events, err)
	}
}
