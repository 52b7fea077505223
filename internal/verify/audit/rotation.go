package main

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// rotateCredentials repeats the rotations of the certificates and of the API token until trafficContext ends.
// It also replaces the session token key once, but does not retire the old one, whose tokens the clients keep.
func rotateCredentials(ctx, trafficContext context.Context, c *cluster) error {
	// Every process reloads its credentials within a second.
	const stepInterval = 3 * time.Second
	steps := [][]string{{"session-token-key", "begin"}, {"session-token-key", "switch"}}
	for ; wait.ForDuration(trafficContext, stepInterval) == nil; steps = steps[1:] {
		if len(steps) == 0 {
			for _, kind := range []string{"certificates", "api-token"} {
				steps = append(steps, []string{kind, "begin"}, []string{kind, "switch"}, []string{kind, "finish"})
			}
		}
		kind, step := steps[0][0], steps[0][1]
		// A step waits for nodes that are down, so it can need several attempts.
		for {
			_, err := c.runCommand(ctx, "rotate", kind, step, "--timeout=5s")
			if err == nil {
				c.rotationStepCount++
				break
			}
			if getExitCode(err) != 1 {
				return err
			}
			if wait.ForDuration(trafficContext, time.Second) != nil {
				return nil
			}
		}
	}
	return nil
}
