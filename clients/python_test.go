package clients_test

import (
	"os/exec"
	"testing"

	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

// The Python client's own tests start a cluster, and need a database for those of transactions.
func TestThePythonClient(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts many servers")
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), localtest.Python(t), "-m", "pytest", "-q", "--tb=short")
	cmd.Dir = "python"
	cmd.Env = append(cmd.Environ(), "ROVE_OUTBOX_DATABASE="+pgtest.StartFollowed(t, "").URL)
	out, err := cmd.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Error(err)
	}
}
