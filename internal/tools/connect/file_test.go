package connect_test

import (
	"errors"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/tools/connect"
)

const kafkaPart = `- kafka:
    brokers: 127.0.0.1:9092
    topic: orders
    order: log`

const goodFile = kafkaPart + `
  events:
    - entity: order
      key: value.id
      type: value.status
`

func TestEachMistakeHasItsLineCauseAndHint(t *testing.T) {
	if _, err := connect.Parse([]byte(goodFile)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		good, bad   string
		line        int
		cause, hint string
	}{
		{goodFile, "# nothing", 1, "the file is empty", "- kafka:"},
		{goodFile, "kafka: {}", 1, "the file must be a list", "- kafka:"},
		{kafkaPart, "-", 2, "exactly one of kafka, postgres and otlp", "- otlp:"},
		{kafkaPart, "- otlp: {listen: '4318'}", 1, "is not HOST:PORT", "127.0.0.1:4318"},
		{kafkaPart, "- otlp: {listen: ':4318'}", 1, "anyone could send", "token-env"},
		{kafkaPart, "- otlp: {listen: ':4318', token-env: PATH}", 1, "in the clear", "add tls"},
		{kafkaPart, "- otlp: {listen: 'localhost:4318', peers: ['ftp://a']}", 1, "not an http or https URL", "write peers"},
		{"- kafka:", "- kafak:", 1, `unknown field "kafak"`, `did you mean "kafka"?`},
		{"value.status", "{a: b}", 8, "type must be text", "single quotes"},
		{":9092", "", 2, "is not HOST:PORT", "write brokers"},
		{"topic: orders", "topic: a,b", 3, "is not a topic's name", "a source of its own"},
		{"    order: log\n", "", 1, `lacks the field "order"`, "order: tokens"},
		{"order: log", "order: logs", 4, `order can't be "logs"`, `did you mean "log"?`},
		{"order: log", "order: tokens\n    starts: [placed]", 5, "starts has no effect", "order: log"},
		{"order: log", "order: log\n    tls: {ca-file: absent.pem}", 5, "absent.pem", "PEM file"},
		{"order: log", "order: log\n    tls: {cert-file: a.pem}", 5, "only one of", "give both"},
		{"order: log", "order: log\n    sasl: {mechanism: plain, user: u, password-env: NOT_SET}", 5, "is not set", "environment"},
		{"      key: value.id\n", "", 6, `lacks the field "key"`, "key: value.id"},
		{"value.id", "valeu.id", 7, `unknown name "valeu"`, `did you mean "value"?`},
		{"value.id", "value.id +", 7, "bad CEL", "write"},
		{"value.id", "lower(value.id)", 7, `unknown function "lower"`, "standard functions"},
		{"value.status", "placed", 8, `unknown name "placed"`, `'"placed"'`},
		{"value.status", "value.status\n      attrs: {a: key, a: key}", 9, "appears twice", "delete one"},
		{"value.status", `value.ok ? "a" : "b"`, 8, "bad YAML", "single quotes"},
		{"value.status", "value.status\n      seq: value.n\n      id: key", 10, "needs no id", "delete id"},
		{"value.status\n", "value.status\n    - {entity: order, key: key, type: key, seq: value.n}\n", 9, "only some items", "give seq"},
		{"value.status\n", "value.status\n- {kafka: {brokers: 'a:1', topic: orders, order: log}, events: [{entity: e, key: key, type: key}]}\n", 9, "appears twice", "one list"},
	} {
		text := strings.Replace(goodFile, c.good, c.bad, 1)
		if c.good == kafkaPart {
			text = strings.ReplaceAll(text, "value.", "attrs.")
		}
		_, err := connect.Parse([]byte(text))
		got, _ := errors.AsType[rules.Errors](err)
		if len(got) != 1 || got[0].Line != c.line || !strings.Contains(got[0].Message, c.cause) || !strings.Contains(got[0].Hint, c.hint) {
			t.Errorf("%q gave %v", c.bad, err)
		}
	}
}
