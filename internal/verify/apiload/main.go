// Command apiload measures a coordinator under overload and beside heavy callers. Its clients neither
// back off nor limit their calls, and cost little CPU, so that one machine can offer many times the peak.
package main

import (
	"flag"
	"fmt"
	"log"
	"strconv"
	"strings"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

var (
	configPath     = flag.String("config", "", "cluster.yaml of a scratch cluster, whose first coordinator receives the calls")
	via            = flag.String("via", "json", "json, grpc-unary or grpc (Execute)")
	rates          = flag.String("rates", "0", "small calls per second of each phase; 0 is a closed loop of 256 callers")
	phaseDuration  = flag.Duration("duration", 3*time.Second, "length of a phase")
	heavyCount     = flag.Int("heavy-callers", 0, "callers that repeat a large call during all phases")
	heavyMebibytes = flag.Int("heavy-mib", 15, "size of a large call")
	isHeavyRead    = flag.Bool("heavy-reads", false, "make the large calls reads instead of commits")
)

const closedLoopCallerCount = 256

func main() {
	flag.Parse()
	if err := runPhases(); err != nil {
		log.Fatal(err)
	}
}

func newClient() (*apiclient.Client, error) {
	config, err := topology.Load(*configPath)
	if err != nil {
		return nil, err
	}
	node, err := config.GetCoordinator(1)
	if err != nil {
		return nil, err
	}
	return apiclient.Connect(config, node, *via)
}

func runPhases() error {
	client, err := newClient()
	if err != nil {
		return err
	}
	heavyClient, err := newClient()
	if err != nil {
		return err
	}
	heavyCall, err := prepareHeavyCall(heavyClient)
	if err != nil {
		return err
	}
	var calls sync.WaitGroup
	rateTexts, startTime := strings.Split(*rates, ","), time.Now()
	phases, heavy, totalDuration := make([]results, len(rateTexts)), &results{}, time.Duration(len(rateTexts))**phaseDuration
	startClosedLoop(&calls, *heavyCount, startTime.Add(totalDuration), heavy, heavyCall)
	smallCall := func() error { return sendSmallCall(client) }
	for index, text := range rateTexts {
		rate, err := strconv.ParseUint(text, 10, 24)
		if err != nil {
			return fmt.Errorf("-rates: %w", err)
		}
		endTime := startTime.Add(*phaseDuration)
		if rate == 0 {
			startClosedLoop(&calls, closedLoopCallerCount, endTime, &phases[index], smallCall)
		}
		for dueTime := startTime; rate > 0 && dueTime.Before(endTime); dueTime = dueTime.Add(time.Second / time.Duration(rate)) {
			time.Sleep(time.Until(dueTime))
			calls.Go(func() { phases[index].addCall(dueTime, smallCall()) })
		}
		time.Sleep(time.Until(endTime))
		startTime = endTime
	}
	calls.Wait()
	for index, text := range rateTexts {
		fmt.Printf("%6s/s: %s\n", text, phases[index].formatSummary(*phaseDuration))
	}
	if *heavyCount > 0 {
		fmt.Printf("   heavy: %s\n", heavy.formatSummary(totalDuration))
	}
	return nil
}

func startClosedLoop(calls *sync.WaitGroup, callerCount int, endTime time.Time, output *results, call func() error) {
	for range callerCount {
		calls.Go(func() {
			for now := time.Now(); now.Before(endTime); now = time.Now() {
				output.addCall(now, call())
			}
		})
	}
}
