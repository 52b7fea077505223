// Package testtier keeps slow tests out of a plain "go test ./...". They always compile, and run with
// "-tags integration" or when -run selects them, so that a request for a test by name never passes without running it.
package testtier

import (
	"flag"
	"os"
	"testing"
)

// IsIntegrationRun reports whether slow tests run. Call it after the flags are parsed.
func IsIntegrationRun() bool {
	return hasIntegrationTag || flag.Lookup("test.run").Value.String() != ""
}

// SkipUnlessIntegration marks a test or subtest as slow. Use it for one that takes more than about 2 s on two cores.
func SkipUnlessIntegration(t testing.TB) {
	t.Helper()
	if !IsIntegrationRun() {
		t.Skip("integration test: run it with -tags integration, or select it with -run")
	}
}

// SkipUnsupported skips a test that needs a feature of the kernel or of a file system, which reason names.
// With REQUIRE_KERNEL_FEATURES, as in .ci/run, the test fails instead.
func SkipUnsupported(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("REQUIRE_KERNEL_FEATURES") != "" {
		t.Fatal("REQUIRE_KERNEL_FEATURES is set, and", reason)
	}
	t.Skip(reason)
}
