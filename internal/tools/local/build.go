package local

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

var builds sync.Map

// BuildOnce runs a build in an empty folder, once for all the tests of a package, and returns its result.
// The folder is beside the tests' own binary, so `go test` removes both.
func BuildOnce(name string, build func(dir string) (string, error)) (string, error) {
	once, _ := builds.LoadOrStore(name, sync.OnceValues(func() (string, error) {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		dir, err := os.MkdirTemp(filepath.Dir(self), name)
		if err != nil {
			return "", err
		}
		return build(dir)
	}))
	return once.(func() (string, error))()
}

var findRoot = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "rove.example/rove").Output()
})

// Root returns the folder of rove's module.
func Root(tb TB) string {
	tb.Helper()
	root, err := findRoot()
	if err != nil {
		tb.Fatalf("finding rove's module: %v", err)
	}
	return strings.TrimSpace(string(root))
}

// Build returns a rove binary for a test: $ROVE_BINARY, or a fresh build.
func Build(tb TB) string {
	tb.Helper()
	if binary := os.Getenv("ROVE_BINARY"); binary != "" {
		return binary
	}
	root := Root(tb) // a test in another module, such as an example, lacks the dependencies of a node
	binary, err := BuildOnce("rove", func(dir string) (string, error) {
		binary := filepath.Join(dir, "rove")
		// `go run` caches the executable, which `go build` does not.
		cmd := exec.Command("go", "run", "-exec", `sh -c 'cp "$1" "$ROVE_BINARY"' sh`, "rove.example/rove/cmd/rove")
		cmd.Dir, cmd.Env = root, append(os.Environ(), "ROVE_BINARY="+binary)
		if output, err := cmd.CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w\n%s", err, output)
		}
		return binary, nil
	})
	if err != nil {
		tb.Fatalf("building rove: %v", err)
	}
	return binary
}
