package record

import "time"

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
