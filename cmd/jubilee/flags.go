package main

import (
	"fmt"
	"os"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/config/topology"
)

func getFlagValue[T any](flag *T, defaultValue T) T {
	if flag == nil {
		return defaultValue
	}
	return *flag
}

func requirePositive[T int | float64 | time.Duration](flagName string, value T) error {
	if value <= 0 {
		return fmt.Errorf("--%s %v is not positive", flagName, value)
	}
	return nil
}

func checkFlagMinimum[T int | int64 | time.Duration](name string, flag *T, minimum T) error {
	if flag != nil && *flag < minimum {
		return fmt.Errorf("--%s %v is below the minimum %v", name, *flag, minimum)
	}
	return nil
}

func checkFlagRange[T int | int64 | time.Duration](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("--%s %v is outside %v to %v", name, value, minimum, maximum)
	}
	return nil
}

// checkRepeatedFlags refuses a repetition of which kong would keep only the last value.
func checkRepeatedFlags(parsed *kong.Context) error {
	counts := map[*kong.Flag]int{}
	for _, element := range parsed.Path {
		flag := element.Flag
		if flag == nil || flag.IsSlice() {
			continue
		}
		switch counts[flag]++; {
		case flag.IsMap() && counts[flag] > max(flag.Target.Len(), 1):
			return fmt.Errorf("--%s has the same key more than once", flag.Name)
		case !flag.IsMap() && counts[flag] > 1:
			return fmt.Errorf("--%s is given more than once", flag.Name)
		}
	}
	return nil
}

// checkVariableEncoding refuses a flag's environment variable in which kong would replace invalid bytes.
func checkVariableEncoding(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		for _, name := range flag.Envs {
			if !utf8.ValidString(os.Getenv(name)) {
				return fmt.Errorf("environment variable %s is not valid UTF-8", name)
			}
		}
	}
	return nil
}

// tuningFlag is the section "tuning" of cluster.yaml on one line.
type tuningFlag struct{ values tuning.Values }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *tuningFlag) UnmarshalText(text []byte) (err error) {
	f.values, err = topology.ParseTuning(string(text))
	return err
}
