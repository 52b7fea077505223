package agent

import "time"

// serviceClock measures the service time of an agent (F7, S6), on which retentions and leases run. Unlike the logical clock,
// it follows no other process. From one collection to the next it advances by at most CollectInterval, the monotonic
// time and the cluster time. So it can be slow, but no jump of any clocks advances it by more than one interval.
type serviceClock struct {
	context *executionContext
	// elapsed is the service time at the latest collection. tickedAt and tickedAtClusterTimeMs are the other clocks at that time.
	elapsed, tickedAt     time.Duration
	tickedAtClusterTimeMs int64
}

// getTimeSinceTick returns the service time since the latest collection.
func (c *serviceClock) getTimeSinceTick() time.Duration {
	//mutation:F7.boundedStep drop 2 of 2
	step := min(c.context.now-c.tickedAt, c.context.config.CollectInterval)
	//mutation:F7.clusterTime false 1 of 2
	if clusterTimeMs := c.context.environment.GetClusterTimeMs(); clusterTimeMs != 0 && c.tickedAtClusterTimeMs != 0 {
		step = min(step, time.Duration(max(clusterTimeMs-c.tickedAtClusterTimeMs, 0))*time.Millisecond)
	}
	return step
}

// getElapsed returns the service time since the creation of the agent.
func (c *serviceClock) getElapsed() time.Duration { return c.elapsed + c.getTimeSinceTick() }

// advanceClock runs in each CollectInterval. It returns the service time since its previous call.
func (c *serviceClock) advanceClock() time.Duration {
	step := c.getTimeSinceTick()
	c.elapsed, c.tickedAt, c.tickedAtClusterTimeMs = c.elapsed+step, c.context.now, c.context.environment.GetClusterTimeMs()
	return step
}
