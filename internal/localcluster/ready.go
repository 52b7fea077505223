package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"jubilee.example/jubilee/internal/admin"
)

const (
	pollInterval = 25 * time.Millisecond
	// checkTimeout bounds one readiness check, and so the delay until a node's exit is noticed.
	checkTimeout = 2 * time.Second
)

// WaitUntilReady waits until every shard serves requests and every running coordinator is ready.
// It fails at once if a node has exited unexpectedly.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	client, err := admin.NewClient(c.Config)
	if err != nil {
		return err
	}
	defer client.Close()
	var exitErr error
	err = pollUntilSuccess(ctx, func(ctx context.Context) error {
		for _, node := range c.GetNodes() {
			if exitErr = node.GetExitError(); exitErr != nil {
				return nil
			}
		}
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		if err := client.CheckReady(ctx); err != nil {
			return err
		}
		return c.checkCoordinators(ctx)
	})
	if err != nil {
		return fmt.Errorf("cluster in %s is not ready: %w: %w", c.Directory, ctx.Err(), err)
	}
	return exitErr
}

func (c *Cluster) checkCoordinators(ctx context.Context) error {
	for _, node := range c.Coordinators {
		if !node.IsRunning() {
			continue
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/readyz", nil)
		if err != nil {
			return err
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answers /readyz with status %d", node.Name, response.StatusCode)
		}
	}
	return nil
}

// pollUntilSuccess repeats check until it returns nil. When ctx ends, it returns check's last error.
func pollUntilSuccess(ctx context.Context, check func(context.Context) error) error {
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(pollInterval):
		}
	}
}
