package cli

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// rollBack runs the command against a set whose history ends with version 12, and in which each version's file is its number.
// Only version 10 has the file of version 12. It returns the file that is put.
func rollBack(t *testing.T, revisions string) (code int, put, notes string) {
	t.Helper()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := `{}`
		switch {
		case r.Method == http.MethodPut:
			text, _ := io.ReadAll(r.Body)
			put = string(text)
		case strings.HasSuffix(r.URL.Path, "/history"):
			answer = `{"revisions":[` + revisions + `]}`
		case strings.HasSuffix(r.URL.Path, "/default"):
			answer = "file " + strings.Replace(cmp.Or(r.URL.Query().Get("version"), "12"), "10", "12", 1)
		}
		_, _ = io.WriteString(w, answer)
	}))
	code, _, notes = runOnFiles(t, "", "rules", "rollback", "--url", node.URL)
	node.Close()
	return code, put, notes
}

func TestARepeatedRollbackKeepsItsFile(t *testing.T) {
	if code, put, notes := rollBack(t, `{"version":12,"rollback":true},{"version":11}`); code != 0 || put != "file 12" {
		t.Errorf("exit %d, having put %q: %s", code, put, notes)
	}
}

func TestARollbackSkipsNoFileThatWasFreed(t *testing.T) {
	if code, put, notes := rollBack(t, `{"version":12},{"version":8}`); code != ExitFailure || put != "" || !strings.Contains(notes, "before version 12") {
		t.Errorf("exit %d, having put %q: %s", code, put, notes)
	}
	if code, put, notes := rollBack(t, `{"version":12},{"version":11},{"version":8}`); code != 0 || put != "file 11" {
		t.Errorf("exit %d, having put %q: %s", code, put, notes)
	}
}

func TestARollbackUndoesNoPutThatMayHaveBeenOne(t *testing.T) {
	if code, put, notes := rollBack(t, `{"version":12},{"version":11},{"version":10}`); code != ExitFailure || put != "" || !strings.Contains(notes, "name a version") {
		t.Errorf("exit %d, having put %q: %s", code, put, notes)
	}
	if code, put, notes := rollBack(t, `{"version":12,"rollback":false},{"version":11},{"version":10}`); code != 0 || put != "file 11" {
		t.Errorf("exit %d, having put %q: %s", code, put, notes)
	}
}
