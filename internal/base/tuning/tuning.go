// Package tuning holds the parameters of the request path. No guarantee depends on them.
// docs/tuning.md describes each, and journal/event-loop.md has the measurements behind the defaults.
package tuning

import (
	"cmp"
	"fmt"
	"time"
)

// maxDuration is far below the timeouts of Raft and of the protocol.
const maxDuration = 50 * time.Millisecond

// Values is the section "tuning" of cluster.yaml. A zero field selects its default.
type Values struct {
	// MaxCycleInterval is the interval of a fully utilized event loop. Up to SlackPercent of utilization there is none.
	MaxCycleInterval time.Duration `yaml:"max_cycle_interval,omitempty"`
	SlackPercent     int           `yaml:"slack_percent,omitempty"`
	// From AdmissionStartRate store operations per second, a storage node has no such interval. It reads
	// the requests of clients and proposes once per AdmissionInterval instead.
	AdmissionInterval  time.Duration `yaml:"admission_interval,omitempty"`
	AdmissionStartRate int           `yaml:"admission_start_rate,omitempty"`
	// A task whose mean duration exceeds MaxTaskDuration runs beside the cycle. MaxSyncDuration applies to the log write.
	MaxTaskDuration time.Duration `yaml:"max_task_duration,omitempty"`
	MaxSyncDuration time.Duration `yaml:"max_sync_duration,omitempty"`
	// ResolveDelay and LazyFollowerDelay bound how long a message that no request needs waits for others.
	ResolveDelay      time.Duration `yaml:"resolve_delay,omitempty"`
	LazyFollowerDelay time.Duration `yaml:"lazy_follower_delay,omitempty"`
	// Relays are used in a cluster of RelayMinNodes or more, and by a client from RelayStartRate requests per second.
	RelayMinNodes  int `yaml:"relay_min_nodes,omitempty"`
	RelayStartRate int `yaml:"relay_start_rate,omitempty"`
	// RelayCellSize is the number of nodes that share a relay. The default depends on the size of the cluster.
	RelayCellSize int `yaml:"relay_cell_size,omitempty"`
	// From CatchUpLimitRate store operations per second, a node limits the rate at which it sends its log to lagging followers.
	CatchUpLimitRate int `yaml:"catch_up_limit_rate,omitempty"`
}

// FillDefaults returns a copy of v in which the zero fields have their defaults.
func (v Values) FillDefaults() *Values {
	v.MaxCycleInterval = cmp.Or(v.MaxCycleInterval, 750*time.Microsecond)
	v.SlackPercent = cmp.Or(v.SlackPercent, 35)
	v.AdmissionInterval = cmp.Or(v.AdmissionInterval, 2*time.Millisecond)
	v.AdmissionStartRate = cmp.Or(v.AdmissionStartRate, 7000)
	v.MaxTaskDuration = cmp.Or(v.MaxTaskDuration, 2*time.Millisecond)
	v.MaxSyncDuration = cmp.Or(v.MaxSyncDuration, 300*time.Microsecond)
	v.ResolveDelay = cmp.Or(v.ResolveDelay, 4*time.Millisecond)
	v.LazyFollowerDelay = cmp.Or(v.LazyFollowerDelay, 10*time.Millisecond)
	v.RelayMinNodes = cmp.Or(v.RelayMinNodes, 64)
	v.RelayStartRate = cmp.Or(v.RelayStartRate, 15_000)
	v.CatchUpLimitRate = cmp.Or(v.CatchUpLimitRate, 2000)
	return &v
}

// Validate returns an error that names an invalid field and its value.
func (v Values) Validate() error {
	for name, value := range map[string]time.Duration{
		"max_cycle_interval": v.MaxCycleInterval, "max_task_duration": v.MaxTaskDuration, "max_sync_duration": v.MaxSyncDuration,
		"resolve_delay": v.ResolveDelay, "lazy_follower_delay": v.LazyFollowerDelay, "admission_interval": v.AdmissionInterval,
	} {
		if value < 0 || value > maxDuration {
			return fmt.Errorf("tuning.%s %s is outside the range 0s to %s", name, value, maxDuration)
		}
	}
	for name, value := range map[string]int{
		"relay_min_nodes": v.RelayMinNodes, "relay_start_rate": v.RelayStartRate, "relay_cell_size": v.RelayCellSize,
		"catch_up_limit_rate": v.CatchUpLimitRate, "admission_start_rate": v.AdmissionStartRate,
	} {
		if value < 0 {
			return fmt.Errorf("tuning.%s %d is negative", name, value)
		}
	}
	if v.SlackPercent < 0 || v.SlackPercent > 99 {
		return fmt.Errorf("tuning.slack_percent %d is outside the range 0 to 99", v.SlackPercent)
	}
	return nil
}
