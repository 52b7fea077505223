package record

import (
	"strings"
	"time"
)

// ProgressKeyPrefix begins the key of the progress item of an unfinished import or restore.
const ProgressKeyPrefix = "\x00jubilee/progress/"

// IsProgressKey reports whether key has ProgressKeyPrefix. Consumers of feeds do not receive such keys.
func IsProgressKey(key string) bool { return strings.HasPrefix(key, ProgressKeyPrefix) }

// GetRetainedBytes returns the approximate size of the segments of l.
func (l *FeedLog) GetRetainedBytes() uint64 { return l.EndOffset - min(l.StartOffset, l.EndOffset) }

// FindFeed returns the feed with name, or nil.
func (c *FeedCatalog) FindFeed(name string) *Feed {
	for _, feed := range c.GetFeeds() {
		if feed.Name == name {
			return feed
		}
	}
	return nil
}

// GetRetention returns RetentionMs as a duration.
func (f *Feed) GetRetention() time.Duration { return time.Duration(f.RetentionMs) * time.Millisecond }
