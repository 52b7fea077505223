package simulation

import (
	"fmt"
	"slices"
	"time"
)

// AllProfiles is the profile name that distributes the seeds over all profiles.
const AllProfiles = "all"

// profile biases the random parameters of a seed toward a group of rare paths.
type profile struct {
	name             string
	adjustParameters func(s *scheduler, p *parameters)
}

var profiles = []profile{
	{"general", func(*scheduler, *parameters) {}},
	{"takeovers", favorTakeovers},
	{"conditions", favorConditions},
	{"retries", favorRetries},
	{"exceptions", favorExceptions},
	{"sessions", favorSessions},
	{"chunks", favorChunks},
	{"partition", favorPartition},
}

// GetProfileNames returns the valid values of Options.Profile.
func GetProfileNames() []string {
	names := []string{AllProfiles}
	for _, p := range profiles {
		names = append(names, p.name)
	}
	return names
}

func selectProfiles(name string) ([]profile, error) {
	if name == AllProfiles {
		return profiles, nil
	}
	index := slices.IndexFunc(profiles, func(p profile) bool { return p.name == name })
	if index < 0 {
		return nil, fmt.Errorf("simulate: profile %q is not one of %v", name, GetProfileNames())
	}
	return profiles[index : index+1], nil
}

// collectQuickly makes records disappear within the lifetime of a delayed message.
func collectQuickly(s *scheduler, p *parameters) {
	config := &p.agentConfig
	config.IDRetention, config.CollectInterval = chooseMilliseconds(s, 30, 60), chooseMilliseconds(s, 5, 12)
	config.HistoryRetention, config.RewriteDelay = chooseMilliseconds(s, 1, 1, 10), chooseMilliseconds(s, 1, 5)
	config.ScanPageSize, config.ScanPageInterval = choose(s, 2, 64), time.Millisecond
	p.maxDelay, p.maxClusterTimeError = chooseMilliseconds(s, 150, 250), 0
}

// disablePartitionsAndLoss keeps the workload running at full speed.
func disablePartitionsAndLoss(p *parameters) {
	p.hasTemporaryPartition, p.hasLastingPartition, p.dropRate, p.writerFaultRate = false, false, 0, 0
	p.agentConfig.MaxPendingRequests = unlimited
}

// favorTakeovers lets older agents receive requests and store results while their successor
// commits, deletes and collects.
func favorTakeovers(s *scheduler, p *parameters) {
	collectQuickly(s, p)
	disablePartitionsAndLoss(p)
	p.shardCount, p.keyCount, p.stepInterval = 2, 2, chooseMilliseconds(s, 2, 10)
	p.takeoverInterval, p.agentFaultRate = chooseMilliseconds(s, 50, 120), choose(s, 0, 0.003, 0.006)
	p.staleRouteRate, p.duplicateRate, p.slowStoreRate = choose(s, 0.2, 0.4), 0.3, choose(s, 0.005, 0.02)
	p.agentConfig.GuardWindow, p.agentConfig.CeilingLead = 15*time.Millisecond, chooseMilliseconds(s, 20, 40)
}

// favorConditions runs conflicting conditions and closures, with guards that expire or are lost in takeovers.
func favorConditions(s *scheduler, p *parameters) {
	disablePartitionsAndLoss(p)
	p.keyCount, p.sessionCount, p.nameCount = choose(s, 2, 3), choose(s, 3, 5), choose(s, 1, 2)
	p.readRate, p.closureRate, p.conditionRate = 0.1, choose(s, 0, 0.5), choose(s, 0.4, 0.7)
	p.stepInterval, p.takeoverInterval = chooseMilliseconds(s, 2, 10), chooseMilliseconds(s, 60, 1000)
	if s.drawChance(0.4) {
		collectQuickly(s, p)
	}
}

// favorRetries submits each ID several times, while commit CASes time out.
func favorRetries(s *scheduler, p *parameters) {
	p.shardCount, p.secondWriterRate, p.shortDeadlineRate, p.settleRate = 2, 0.7, 0.3, 0.2
	p.storeErrorRate, p.duplicateRate, p.hasLastingPartition = choose(s, 0.03, 0.15), 0.3, false
	if s.drawChance(0.6) {
		collectQuickly(s, p)
	}
}

// favorExceptions keeps versions unresolved while settledTs passes them, and lets late CASes
// recreate deleted keys.
func favorExceptions(s *scheduler, p *parameters) {
	collectQuickly(s, p)
	disablePartitionsAndLoss(p)
	p.shardCount, p.keyCount, p.sessionCount, p.stepInterval = 2, 2, choose(s, 2, 3), chooseMilliseconds(s, 10, 30)
	p.deleteRate, p.lateCreateRate, p.duplicateRate, p.resolveDropRate = 0.75, 0.9, 0.5, choose(s, 0.5, 1)
	p.delayRate, p.storeErrorRate, p.faultDuration = choose(s, 0.05, 0.2), choose(s, 0, 0.1), 500*time.Millisecond
	p.agentConfig.MaxExceptions, p.agentConfig.OrphanTimeout = unlimited, 150*time.Millisecond
	p.agentConfig.IDRetention = chooseMilliseconds(s, 60, 300)
}

// favorSessions lets clocks diverge continuously, so that only tokens order transactions on different shards.
func favorSessions(s *scheduler, p *parameters) {
	disablePartitionsAndLoss(p)
	p.shardCount, p.keyCount, p.sessionCount, p.stepInterval = 4, 4, choose(s, 2, 3), chooseMilliseconds(s, 1, 8)
	p.skewInterval, p.maxSkew, p.agentFaultRate, p.takeoverInterval = chooseMilliseconds(s, 1, 4), 100*time.Millisecond, 0, time.Second
	p.handOffRate, p.deleteRate, p.closureRate, p.conditionRate = 0.3, choose(s, 0.1, 0.6), choose(s, 0, 0.3), choose(s, 0, 0.5)
	p.storeErrorRate, p.slowStoreRate, p.faultDuration = 0, 0, 250*time.Millisecond
	p.agentConfig.GuardWindow, p.agentConfig.CeilingLead = 2*time.Second, 5*time.Second
	p.agentConfig.CollectInterval, p.agentConfig.HistoryRetention = chooseMilliseconds(s, 10, 80), chooseMilliseconds(s, 1, 1000)
}

// favorChunks rewrites the chunks of items with many entries during takeovers and store errors.
func favorChunks(s *scheduler, p *parameters) {
	disablePartitionsAndLoss(p)
	p.shardCount, p.keyCount, p.nameCount, p.stepInterval = 2, 2, len(entryNames), chooseMilliseconds(s, 2, 8)
	p.deleteRate, p.entryRate, p.conditionRate, p.closureRate = choose(s, 0, 0.05), 0.9, 0.05, 0.05
	p.takeoverInterval, p.lateCreateRate = chooseMilliseconds(s, 60, 150), choose(s, 0.1, 0.8)
	config := &p.agentConfig
	config.MaxInlineBytes, config.ChunkBytes, config.CacheBytes = choose(s, 1, 12), choose(s, 1, 20), choose(s, 0, 0, 1<<20)
	config.ScanInterval, config.ScanPageInterval, config.RewriteDelay = chooseMilliseconds(s, 5, 40), time.Millisecond, chooseMilliseconds(s, 1, 10)
}

// favorPartition ends every seed with shards cut off.
func favorPartition(s *scheduler, p *parameters) {
	p.shardCount, p.keyCount, p.sessionCount = choose(s, 3, 4), 6, 4
	p.hasLastingPartition, p.faultDuration = true, 200*time.Millisecond
	p.agentConfig.MaxExceptions = choose(s, 1, unlimited, unlimited, unlimited)
}
