package localtest

import (
	"os"
	"path/filepath"
	"testing"
)

// Python returns the interpreter that ROVE_PYTHON names, and skips the test if there is none.
func Python(t *testing.T) string {
	t.Helper()
	if os.Getenv("ROVE_PYTHON") == "" {
		t.Skip("set ROVE_PYTHON to an interpreter with the packages of clients/python/environment.yml")
	}
	return os.Getenv("ROVE_PYTHON")
}

// PythonService returns the command of one of the Python client's test services.
func PythonService(t *testing.T, name string) []string {
	t.Helper()
	project := clientDir(t, "python")
	return []string{"env", "PYTHONPATH=" + filepath.Join(project, "src"), Python(t), filepath.Join(project, "tests", name+".py")}
}
