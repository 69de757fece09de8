package kafka

import "testing"

func TestARegistrysPrefixIsTakenOff(t *testing.T) {
	t.Parallel()
	for value, want := range map[string]string{
		`{"n":1}`: `{"n":1}`, "\x00\x00\x00\x00\x0f{}": "{}", "\x00\x00\x00\x00\x00\x00\x00\x00\x0f{}": "{}", "\x00\x00\x00\x00\x00\x00": "",
	} {
		if got := string(checkJSON([]byte(value))); got != want {
			t.Errorf("%q gives %q, want %q", value, got, want)
		}
	}
}
