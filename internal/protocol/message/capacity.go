package message

// A commit of MinLargeCommitBytes can reserve capacity for each of its Prepares that has MinReservedBytes (C14).
const (
	MinLargeCommitBytes = 64 << 10
	MinReservedBytes    = 8 << 10
)
