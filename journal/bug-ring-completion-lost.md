# The log writer misses the end of a write through io_uring

State: fixed. No release had it.

Found by a model, when `TestOpenRefusesUnsuitableDirectory` hung in about one run of five.

**Cause.** The event loop watched the ring's descriptor, which is readable only while a result waits. A blocking write of another goroutine, such as a purge, first takes the result of the started one.
If that happened before the loop polled, epoll dropped the event. The log writer then did not learn that its batch was durable until the next batch was queued, and a replica that waited for that sync queued none.

**Fix.** The ring signals an eventfd, as `io_submit` does. `TestAppendsKeepEarlierBytesAndFileSize` requires that the event outlasts the result.
