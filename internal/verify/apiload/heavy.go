package main

import (
	"bufio"
	cryptorand "crypto/rand"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The large calls have a process of their own. Its garbage collections and long copies would otherwise delay the small calls
// before they are sent.

// startHeavyProcess returns when the first phase of that process begins. waitForReport returns its line for each phase.
func startHeavyProcess() (waitForReport func() ([]string, error), err error) {
	command := exec.Command(os.Args[0], append([]string{"-heavy-only"}, os.Args[1:]...)...)
	command.Stderr = os.Stderr
	pipe, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	output := bufio.NewReader(pipe)
	if _, err := output.ReadString('\n'); err != nil {
		return nil, fmt.Errorf("wait for the process of the large calls: %w", err)
	}
	return func() ([]string, error) {
		report, _ := io.ReadAll(output) // Wait reports a failed process.
		return strings.Split(string(report), "\n"), command.Wait()
	}, nil
}

func runHeavyPhases(phaseCount int) error {
	heavyClient, err := newClient()
	if err != nil {
		return err
	}
	newCall, err := prepareHeavyCalls(heavyClient)
	if err != nil {
		return err
	}
	fmt.Println("ready")
	output, countTexts := newResults(phaseCount), strings.Split(*heavyCounts, ",")
	var calls sync.WaitGroup
	for index := range phaseCount {
		count, err := strconv.Atoi(countTexts[min(index, len(countTexts)-1)])
		if err != nil {
			return fmt.Errorf("-heavy-callers: %w", err)
		}
		endTime := output.getStartTime(index + 1)
		startClosedLoop(&calls, count, endTime, output, func() error { return heavyClient.executeCall(newCall()) })
		time.Sleep(time.Until(endTime))
	}
	calls.Wait()
	for index := range phaseCount {
		if output.getCallCount(index) > 0 {
			fmt.Print(output.formatPhase(index))
		}
		fmt.Println()
	}
	return nil
}

// prepareHeavyCalls uses random values, because one that resembles its predecessor is replicated as a small delta.
func prepareHeavyCalls(heavyClient client) (newCall func() call, err error) {
	const prefix, keySetCount, valueCount, valueBytes = "apiload/heavy/", 8, 64, 1 << 20
	values := make([]byte, valueCount*valueBytes)
	_, _ = cryptorand.Read(values) // It never fails.
	if !*isHeavyRead {
		return func() call {
			keys := listKeys(prefix, rand.IntN(keySetCount)**heavyMebibytes, *heavyMebibytes)
			return call{keys: keys, value: values[rand.IntN(valueCount)*valueBytes:][:valueBytes]}
		}, nil
	}
	read := call{keys: listKeys(prefix, 0, *heavyMebibytes), value: values[:valueBytes], isRead: true}
	for index := 0; index < len(read.keys) && err == nil; index++ {
		err = heavyClient.executeCall(call{keys: read.keys[index : index+1], value: read.value})
	}
	return func() call { return read }, err
}
