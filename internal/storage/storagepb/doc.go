// Package storagepb has the messages that storage nodes exchange and store.
package storagepb
