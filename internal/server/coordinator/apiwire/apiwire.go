// Package apiwire has what both ends of the coordinator API share: the message formats, the error
// details and the batching of a stream.
package apiwire

// SessionTokenHeader carries the session token of a reply. In a request it is merged with the body's token.
const SessionTokenHeader = "Jubilee-Session-Token"

// HeartbeatsHeader asks for periodic empty responses in a call of Watch or ScanChanges. The reply repeats it.
const HeartbeatsHeader = "Jubilee-Heartbeats"
