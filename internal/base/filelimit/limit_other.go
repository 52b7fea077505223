//go:build !unix

package filelimit

import "math"

func getLimit() int { return math.MaxInt32 }
