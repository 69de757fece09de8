package localtest

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
)

// BuildJavaService compiles the Java client with its tests, and returns the command that runs one of their classes.
func BuildJavaService(t *testing.T, class string, args ...string) []string {
	t.Helper()
	if _, err := exec.LookPath("javac"); err != nil {
		t.Skip("no JDK is installed")
	}
	const missingPackages = 3
	script := filepath.Join(clientDir(t, "java"), "build.sh")
	classPath, err := local.BuildOnce("java", func(dir string) (string, error) {
		classPath, err := exec.Command(script, "compile", dir).Output()
		return strings.TrimSpace(string(classPath)), err
	})
	switch exit, exited := errors.AsType[*exec.ExitError](err); {
	case exited && exit.ExitCode() == missingPackages:
		t.Skipf("%s", exit.Stderr)
	case exited:
		t.Fatalf("%v: %s", err, exit.Stderr)
	case err != nil:
		t.Fatal(err)
	}
	// A test runs many JVMs for a short time, so they are made to be small and quick to start.
	return append([]string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xms16m", "-Xmx512m",
		"-Djava.io.tmpdir=" + t.TempDir(), "-cp", classPath, "rove.client." + class}, args...)
}
