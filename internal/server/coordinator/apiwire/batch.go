package apiwire

const (
	// StreamQueueLength bounds the calls or results that wait for one stream. Further ones block.
	StreamQueueLength = 1024
	// StreamBatchBytes is the size at which a message of a stream takes no further element.
	StreamBatchBytes = 256 << 10
)

// StreamElement is a call or a result that waits for its stream.
type StreamElement[Message any] struct {
	Message   *Message
	ByteCount int
	// Release, if set, is called after the message has been sent.
	Release func()
}

// CollectBatch returns first and the elements that are already in queue, up to StreamBatchBytes.
func CollectBatch[Message any](first StreamElement[Message], queue chan StreamElement[Message]) (batch []StreamElement[Message], messages []*Message) {
	batch = append(make([]StreamElement[Message], 0, 1+len(queue)), first)
	for byteCount := first.ByteCount; byteCount < StreamBatchBytes && len(queue) > 0; {
		batch = append(batch, <-queue)
		byteCount += batch[len(batch)-1].ByteCount
	}
	messages = make([]*Message, len(batch))
	for index, element := range batch {
		messages[index] = element.Message
	}
	return batch, messages
}
