// Package placementtest tests membership changes on clusters of real processes, under checked load.
// It has only tests.
package placementtest
