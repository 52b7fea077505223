// Package message holds the protocol messages.
package message
