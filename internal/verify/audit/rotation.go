package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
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
		logs, err := c.readCoordinatorLogs()
		if err != nil {
			return err
		}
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
		if step == "begin" && kind != "certificates" {
			if err := c.waitForReload(ctx, kind, logs); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) readCoordinatorLogs() ([][]byte, error) {
	logs := make([][]byte, len(c.coordinators))
	for index, coordinator := range c.coordinators {
		var err error
		if logs[index], err = os.ReadFile(coordinator.LogPath); err != nil {
			return nil, err
		}
	}
	return logs, nil
}

// waitForReload waits until each coordinator has logged, after previousLogs, a reload of kind or its own start.
// `jubilee rotate` requires that before the step switch, and a paused coordinator reloads nothing.
func (c *cluster) waitForReload(ctx context.Context, kind string, previousLogs [][]byte) error {
	pattern := regexp.MustCompile(`msg="(credentials reloaded".*` + strings.TrimSuffix(kind, "-key") + `|coordinator started")`)
	return waitUntil(ctx, func(context.Context) error {
		logs, err := c.readCoordinatorLogs()
		for index, text := range logs {
			if !pattern.Match(text[len(previousLogs[index]):]) {
				return fmt.Errorf("%s shows no reload of %s", c.coordinators[index].LogPath, kind)
			}
		}
		return err
	})
}
