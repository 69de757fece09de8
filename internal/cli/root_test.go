package cli

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"rove.example/rove/internal/model/verdict"
)

func TestUsageMistakesExitWith2AndNameTheCause(t *testing.T) {
	const node = "node --id n1 --data d --listen 127.0.0.1:0 --http 127.0.0.1:0 --seeds a:1,b:1,c:1 "
	for line, cause := range map[string]string{
		"verdict":                             `did you mean "verdicts"`,
		"node":                                "--seeds",
		node + "--trace-size lots":            "512MiB",
		node + "--retain 0s":                  "above zero",
		"up --nodes 2 --port 0":               "at least 3",
		"up --port 0 -- --tls-cert c":         "before the --",
		"status parcel --url ftp://x":         "entity and a key",
		"status --url ftp://x":                "not an http or https URL",
		"verdicts --outcome ok --url ftp://x": "violated",
	} {
		var stdout, stderr bytes.Buffer
		code := Main(t.Context(), strings.Fields(line), NewOutput(nil, &stdout, &stderr))
		if code != ExitFailure || stdout.Len() > 0 || !strings.Contains(stderr.String(), cause) {
			t.Errorf("rove %s: exit %d, output %q, errors %q", line, code, &stdout, &stderr)
		}
	}
}

func TestShellCompletion(t *testing.T) {
	for line, want := range map[string]string{"rove verd": "verdicts\n", "rove rules p": "put\n", "rove node --pend": "--pending-timeout\n"} {
		t.Setenv("COMP_LINE", line)
		var stdout bytes.Buffer
		if code := Main(t.Context(), nil, NewOutput(nil, &stdout, &stdout)); code != 0 || stdout.String() != want {
			t.Errorf("%q: exit %d, output %q", line, code, &stdout)
		}
	}
}

func TestUsersTextCannotSteerATerminal(t *testing.T) {
	const hostile, shown = "é\x1b[2J\r\u009b\u202e", `é\x1b[2J\r\u009b\u202e`
	var screen bytes.Buffer
	out := &Output{Stdout: &screen, Stderr: &screen, Terminal: true}
	out.Printf("%s\n", hostile)
	out.Notef("%s", hostile)
	table := out.Table()
	table.Row(hostile + "\n\t")
	v := verdict.Verdict{Key: hostile, Message: hostile + "\n"}
	if err := errors.Join(table.Flush(), out.Verdicts(&screen).Print(&v)); err != nil {
		t.Fatal(err)
	}
	if got := screen.String(); strings.Count(got, shown) != 5 || strings.Count(got, "\n") != 5 {
		t.Errorf("got %q", got)
	}
}

func TestByteSize(t *testing.T) {
	for text, want := range map[string]byteSize{"100": 100, "1.5KiB": 1536, "2 gb": 2e9, "0": 0, "-1MB": 0, "1x": 0, "1bb": 0, "NaN": 0, "1e30": 0} {
		var got byteSize
		if err := got.UnmarshalText([]byte(text)); got != want || (err == nil) != (want > 0) {
			t.Errorf("%q: got %d, %v", text, got, err)
		}
	}
}

// An unset variable must not put raw events in the working directory.
func TestAnArchiveNeedsADirectory(t *testing.T) {
	var stdout, stderr bytes.Buffer
	code := Main(t.Context(), []string{"archive", "", "--url", "ftp://x"}, NewOutput(nil, &stdout, &stderr))
	if code != ExitFailure || !strings.Contains(stderr.String(), "name is empty") {
		t.Errorf("exit %d, errors %q", code, &stderr)
	}
}
