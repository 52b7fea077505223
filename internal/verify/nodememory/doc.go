// Package nodememory measures the resident memory of storage nodes under loads that each once exceeded it.
package nodememory
