package message

// A commit of MinLargeCommitBytes can reserve capacity for each of its Prepares that has MinReservedBytes (C14).
const MinLargeCommitBytes, MinReservedBytes = 64 << 10, 8 << 10
