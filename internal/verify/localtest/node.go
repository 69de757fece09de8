package localtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"rove.example/rove/internal/tools/local"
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
	dir, err := local.BuildOnce("node", func(dir string) (string, error) {
		if err := os.Symlink(modules, filepath.Join(dir, "node_modules")); err != nil {
			return "", err
		}
		if out, err := exec.Command(filepath.Join(modules, ".bin", "tsc"), "--project", project, "--outDir", dir).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w: %s", err, out)
		}
		return dir, os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type":"module"}`), 0o644)
	})
	if err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "test", name+".js")
}

// clientDir returns the folder of a client under clients/.
func clientDir(t *testing.T, name string) string {
	t.Helper()
	return filepath.Join(local.Root(t), "clients", name)
}
