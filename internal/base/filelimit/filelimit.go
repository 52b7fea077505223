// Package filelimit divides the file descriptors of the process among their uses, so that
// connections cannot take those that the store needs. The shares leave over a quarter for all other uses.
package filelimit

// GetMaxConnections returns the number of connections from which a server refuses clients.
func GetMaxConnections() int { return getLimit() / 2 }

// GetMaxOpenTables returns the share of the storage engine.
func GetMaxOpenTables() int { return getLimit() / 8 }

// GetMaxHandshakes returns the share of the connections that are not authenticated yet.
func GetMaxHandshakes() int { return max(getLimit()/16, 1) }
