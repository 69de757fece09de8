package localtest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// BuildJavaService compiles the Java client with its tests, and returns the command that runs one of their classes.
func BuildJavaService(t *testing.T, class string, args ...string) []string {
	t.Helper()
	if _, err := exec.LookPath("javac"); err != nil {
		t.Skip("no JDK is installed")
	}
	const missingPackages = 3
	var complaints strings.Builder
	dir := t.TempDir()
	build := exec.Command(filepath.Join(clientDir(t, "java"), "build.sh"), "compile", dir)
	build.Stderr = &complaints
	classPath, err := build.Output()
	if build.ProcessState.ExitCode() == missingPackages {
		t.Skip(&complaints)
	} else if err != nil {
		t.Fatalf("%v: %s", err, &complaints)
	}
	// A test runs many JVMs for a short time, so they are made to be small and quick to start.
	return append([]string{"java", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xms16m", "-Xmx512m",
		"-Djava.io.tmpdir=" + dir, "-cp", strings.TrimSpace(string(classPath)), "rove.client." + class}, args...)
}
