// Package largecluster tests, on a few processes, the mechanisms that start only in a large or a busy cluster.
package largecluster
