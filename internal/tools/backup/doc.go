// Package backup moves items into and out of a cluster: import, export, backup and restore.
// docs/backup.md is its manual.
//
// Export and backup read a pinned snapshot from the shard agents (rules S1 to S7 of
// docs/internals/protocol.md), and a continuous backup also a change feed. Import and restore commit ordinary transactions, each of which also records
// how far the input has been applied. Nothing here touches a store.
package backup
