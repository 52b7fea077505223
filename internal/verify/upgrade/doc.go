// Package upgrade tests a rolling upgrade from the previous release on real processes. Run it with .ci/upgrade.
package upgrade
