package agenthost

import "jubilee.example/jubilee/internal/base/prefetch"

const (
	prefetchEventCount = 8
	// decodedMessageBytes covers the parts that message.Decode allocates with a request.
	decodedMessageBytes = 512
)

// prefetchEvents lets the cache misses of several messages overlap. It must precede the handling of s.events[index].
func (s *supervisor) prefetchEvents(index int) {
	if index%prefetchEventCount != 0 || s.agent == nil {
		return
	}
	events := s.events[index:min(index+prefetchEventCount, len(s.events))]
	for _, event := range events {
		prefetch.LoadRange(event.message, decodedMessageBytes)
	}
	for _, event := range events {
		if event.message != nil {
			s.agent.PrefetchLookups(event.from, event.message)
		}
	}
}
