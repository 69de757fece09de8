package access

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "secret")
	write(t, path, text)
	return path
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, c Config) *Secrets {
	t.Helper()
	s, err := Load(c)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func wantRights(t *testing.T, s *Secrets, want map[string]Rights) {
	t.Helper()
	for token, rights := range want {
		if got := s.Tokens.RightsOf(token); got != rights {
			t.Errorf("%q has the rights %03b, want %03b", token, got, rights)
		}
	}
}

func TestSecretsReadAsPeopleSaveThem(t *testing.T) {
	s := load(t, Config{
		Token:     Source{Value: "#admin one\n"},
		EmitToken: Source{File: file(t, "\ufeffshop\r\n\r\n# the depots\r\n  both \r\n")},
		ReadToken: Source{Value: "pager", File: file(t, "both")},
	})
	wantRights(t, s, map[string]Rights{"#admin one": All, "shop": Emit, "pager": Read, "both": Emit | Read, "": 0, "# the depots": 0})
	wantRights(t, load(t, Config{}), map[string]Rights{"": All})
}

func TestBadSecretsAreRefusedWithTheCause(t *testing.T) {
	for cause, c := range map[string]Config{
		"ROVE_TOKEN or --token-file: there is no token": {Token: Source{Value: "\n"}},
		"there is no key":   {ClusterKey: Source{File: file(t, "# none\n")}},
		"line break":        {Token: Source{Value: "one\ntwo"}},
		"one to administer": {EmitToken: Source{Value: "shop"}},
		"16 or more":        {ClusterKey: Source{Value: "short"}},
		"no such file":      {Token: Source{File: filepath.Join(t.TempDir(), "missing")}},
		"go together":       {TLSKey: "key.pem"},
		"PEM":               {TLSCert: file(t, "x"), TLSKey: file(t, "y")},
	} {
		if _, err := Load(c); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestChangedFilesAreTakenUpOnlyWhenSteadyAndGood(t *testing.T) {
	admin, emit := file(t, "old"), file(t, "shop")
	s := load(t, Config{Token: Source{File: admin}, EmitToken: Source{File: emit}})
	refresh := func(asked bool, times int) {
		for range times {
			s.refresh(asked, slog.New(slog.DiscardHandler))
		}
	}
	write(t, admin, "ne")
	refresh(false, 1)
	write(t, admin, "new")
	refresh(false, 1)
	wantRights(t, s, map[string]Rights{"old": All, "ne": 0, "new": 0})
	refresh(false, 1)
	wantRights(t, s, map[string]Rights{"old": 0, "new": All})

	write(t, admin, "")
	write(t, emit, "")
	refresh(true, 1)
	wantRights(t, s, map[string]Rights{"new": All, "": 0, "shop": 0})
	if err := os.Remove(admin); err != nil {
		t.Fatal(err)
	}
	refresh(false, 2)
	wantRights(t, s, map[string]Rights{"new": All})
	refusedBefore := s.Refused()
	write(t, admin, "new")
	refresh(false, 2)
	if refusedBefore != 1 || s.Refused() != 0 {
		t.Errorf("%d secrets counted as refused, and %d once mended", refusedBefore, s.Refused())
	}
}
