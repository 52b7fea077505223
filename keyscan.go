package jubilee

import (
	"context"
	"fmt"
	"iter"

	"jubilee.example/jubilee/internal/client/keyscan"
)

// ScanKeysRequest selects the keys of [Client.ScanKeys].
type ScanKeysRequest struct {
	// Prefix may be empty, for all keys.
	Prefix string
	// After, if not empty, is the Cursor of a page of a scan with the same prefix and partition.
	After Cursor
	// PartitionCount, if not 0, divides the shards among that many workers. PartitionIndex counts from 0.
	PartitionIndex, PartitionCount int
}

// KeyPage has up to 1,000 keys, in no useful order. It may have none, also if it is not the last.
type KeyPage struct {
	Keys []string
	// Cursor is the position after the page. It does not expire.
	Cursor Cursor
	IsLast bool
}

// ScanKeys yields the keys with request.Prefix, and ends after the last page or an error. It is no snapshot: a key that
// exists throughout the scan is yielded once, one that is created or deleted meanwhile at most once, and an uncommitted
// one never. Each page has the default timeout, unless ctx has a deadline. The scan slows down while others use the shards.
func (c *Client) ScanKeys(ctx context.Context, request ScanKeysRequest) iter.Seq2[KeyPage, error] {
	return func(yield func(KeyPage, error) bool) {
		for next := request; ; {
			page, err := c.fetchKeyPage(ctx, next)
			if !yield(page, err) || err != nil || page.IsLast {
				return
			}
			next.After = page.Cursor
		}
	}
}

func (c *Client) fetchKeyPage(ctx context.Context, request ScanKeysRequest) (KeyPage, error) {
	host := c.getHost()
	var start keyscan.Position
	var page keyscan.Page
	scan, err := keyscan.New(host, request.Prefix, request.PartitionIndex, request.PartitionCount)
	if err == nil {
		start, err = scan.ParseCursor(string(request.After))
	}
	if err == nil {
		page, err = scan.FetchPage(ctx, start)
	}
	if err != nil {
		return KeyPage{}, fmt.Errorf("scan keys: %w", host.ExplainError(err))
	}
	return KeyPage{Keys: page.Keys, Cursor: Cursor(scan.FormatCursor(page.End)), IsLast: page.IsLast}, nil
}
