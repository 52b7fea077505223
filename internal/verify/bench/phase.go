package bench

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/verify/workload"
)

// Phase is one timed run of a distributed benchmark. A zero field takes its value from Options.
type Phase struct {
	Name, Workload string
	// Rate is the total of all processes. With ShouldSearch, it is the first rate of the search.
	Rate         float64
	ShouldSearch bool
	// IsTrial and IsCapped let a plan adapt to the capacity of the cluster. See rateTrials.
	IsTrial, IsCapped bool
	Duration          time.Duration
	// IsWriteAhead keeps the history checkable if a process dies, at the cost of one sync before each commit.
	IsWriteAhead bool
	// Within the first RestartPeriod of the timed run, every library client is replaced once. Zero means never.
	RestartPeriod time.Duration
	// FaultedNodes and FaultedShards name the targets of a fault from outside. Transactions that touch
	// those shards, or one that those nodes lead at any time in the phase, are measured apart.
	FaultedNodes, FaultedShards []int
}

// ParsePhase parses a comma-separated list such as "rate=5000,duration=1m,write-ahead,nodes=3+7".
func ParsePhase(text string) (phase Phase, err error) {
	for setting := range strings.SplitSeq(text, ",") {
		if err := phase.applySetting(setting); err != nil {
			return phase, fmt.Errorf("phase %q: setting %q: %w", text, setting, err)
		}
	}
	if (phase.IsTrial || phase.IsCapped) && (phase.ShouldSearch || phase.Rate == 0) {
		return phase, fmt.Errorf("phase %q: trial and capped need rate=, and cannot be combined with search", text)
	}
	return phase, nil
}

func (p *Phase) applySetting(setting string) (err error) {
	switch key, value, _ := strings.Cut(setting, "="); {
	case setting == "search":
		p.ShouldSearch = true
	case setting == "trial":
		p.IsTrial = true
	case setting == "capped":
		p.IsCapped = true
	case setting == "write-ahead":
		p.IsWriteAhead = true
	case key == "name":
		p.Name = value
	case key == "workload":
		if p.Workload = value; !slices.Contains(workload.ListNames(), value) {
			return fmt.Errorf("workload is not one of %s", strings.Join(workload.ListNames(), ", "))
		}
	case key == "rate":
		if p.Rate, err = strconv.ParseFloat(value, 64); err != nil || !(p.Rate > 0 && p.Rate <= maxRate) {
			return fmt.Errorf("rate is not a number above 0 and up to %d", maxRate)
		}
	case key == "duration":
		p.Duration, err = parsePositiveDuration(value)
	case key == "restart-clients":
		p.RestartPeriod, err = parsePositiveDuration(value)
	case key == "nodes":
		p.FaultedNodes, err = parseNumbers(value)
	case key == "shards":
		p.FaultedShards, err = parseNumbers(value)
	default:
		return errors.New("expected name=, workload=, rate=, duration=, restart-clients=, nodes=, shards=, search, trial, capped or write-ahead")
	}
	return err
}

func parsePositiveDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return 0, errors.New("expected a positive duration such as 90s")
	}
	return duration, nil
}

func parseNumbers(text string) (numbers []int, err error) {
	for element := range strings.SplitSeq(text, "+") {
		number, err := strconv.ParseUint(element, 10, 31)
		if err != nil {
			return nil, errors.New("expected numbers joined by +, such as 3+7")
		}
		numbers = append(numbers, int(number))
	}
	return numbers, nil
}

func (p *Phase) hasFaults() bool { return len(p.FaultedNodes)+len(p.FaultedShards) > 0 }
