package localtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// BuildNodeService compiles the Node.js client, and returns the path of one of its test services.
func BuildNodeService(t *testing.T, name string) string {
	t.Helper()
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	project := clientDir(t, "node")
	modules := filepath.Join(project, "node_modules")
	if _, err := os.Stat(filepath.Join(modules, "pg")); err != nil {
		t.Skip("the Node.js packages are missing: run `npm ci` in clients/node")
	}
	dir := t.TempDir()
	if err := os.Symlink(modules, filepath.Join(dir, "node_modules")); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(filepath.Join(modules, ".bin", "tsc"), "--project", project, "--outDir", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type":"module"}`), 0o644); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "test", name+".js")
}

// clientDir returns the folder of a client under clients/.
func clientDir(t *testing.T, name string) string {
	t.Helper()
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "rove.example/rove").Output()
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(strings.TrimSpace(string(root)), "clients", name)
}
