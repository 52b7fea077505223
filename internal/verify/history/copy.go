package history

import (
	"context"
	"time"
)

// CheckCopy is Check with one more event: a read of every key, which began at startTime, returned
// items, and found all other keys absent. It passes only if items are the whole state at one
// position, with every commit that was acknowledged before startTime.
func CheckCopy(ctx context.Context, items []Read, startTime time.Time, files ...File) (*Report, error) {
	c, err := newChecker(files)
	if err != nil {
		return nil, err
	}
	first := c.files[0]
	read := Event{Kind: KindRead, Outcome: OutcomeOK, Invoke: max(startTime.Sub(first.options.StartTime), 0), Reads: items}
	isListed := make(map[string]bool, len(items))
	for _, item := range items {
		isListed[item.Key] = true
	}
	for index := range c.frames {
		err := c.frames[index].decodeEvents(func(_ eventIndex, _ int, event *Event, _ []int) {
			read.Return = max(read.Return, event.Return+c.frames[index].file.options.StartTime.Sub(first.options.StartTime))
			for _, write := range event.Writes {
				if !isListed[write.Key] {
					isListed[write.Key], read.Reads = true, append(read.Reads, Read{Key: write.Key})
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	read.Return = max(read.Return, read.Invoke)
	encoded, err := parseFile(EncodeEvents(first.options, []Event{read}))
	if err != nil {
		return nil, err
	}
	first.frames = append(first.frames, encoded.frames...)
	if c, err = newFileChecker(c.files, first.options.StartTime, len(files)); err != nil {
		return nil, err
	}
	return c.checkEvents(ctx)
}
