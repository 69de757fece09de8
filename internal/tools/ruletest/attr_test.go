package ruletest

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAttributesReachTheRulesAsInAnEvent(t *testing.T) {
	for written, want := range map[string]string{
		`{a: 12345678901234567.89, b: 123456789012345678901234, c: 1e3}`: `{"a":12345678901234567.89,"b":123456789012345678901234,"c":1e3}`,
		`{a: [0.10000000000000001, {b: -2e-3}], c: [], d: {}}`:           `{"a":[0.10000000000000001,{"b":-2e-3}],"c":[],"d":{}}`,
		`{a: "12", b: '1e3', c: !!str 12, d: 0x10, e: 2026-02-02}`:       `{"a":"12","b":"1e3","c":"12","d":16,"e":"2026-02-02"}`,
		`{a: null, b: [null, true], c: {d: ~}}`:                          `{"a":null,"b":[null,true],"c":{"d":null}}`,
		`{a: &n 0.10000000000000001, b: *n}`:                             `{"a":0.10000000000000001,"b":0.10000000000000001}`,
		`{a: &m {n: 1e3}, b: *m, c: {<<: *m, o: 1}}`:                     `{"a":{"n":1e3},"b":{"n":1e3},"c":{"n":1e3,"o":1}}`,
	} {
		file, err := Parse([]byte("tests: [{name: t, events: [{attrs: " + written + "}]}]"))
		if err != nil {
			t.Errorf("%s: %v", written, err)
			continue
		}
		if got, err := json.Marshal(file.Tests[0].Events[0].Attrs); string(got) != want {
			t.Errorf("%s became %s (%v)", written, got, err)
		}
	}
}

func TestAnAttributeThatYAMLWouldChangeIsRefused(t *testing.T) {
	for _, written := range []string{`{a: 01234}`, `{a: [-010]}`, `{a: +0.1000000000000000000001}`, `{a: {b: .1000000000000000000001}}`, `{a: {1.10: x}}`, `{010: x}`} {
		if file, err := Parse([]byte("tests: [{name: t, events: [{attrs: " + written + "}]}]")); err == nil || !strings.Contains(err.Error(), "quotes") {
			t.Errorf("%s: got %v, %v", written, file, err)
		}
	}
}
