package prefetch

import (
	"sync"
	"unsafe"
)

type Slab[T any] struct{ p sync.Pool }

func (s *Slab[T]) Make(n int) []T {
	var z T
	total := 32000 / int(unsafe.Sizeof(z))
	if n > total/8 {
		return make([]T, n)
	}
	c, _ := s.p.Get().(*[]T)
	if c == nil {
		c = new([]T)
	}
	if len(*c) < n {
		*c = make([]T, total)
	}
	r := (*c)[:n:n]
	*c = (*c)[n:]
	s.p.Put(c)
	return r
}
func (s *Slab[T]) New() *T { return &s.Make(1)[0] }
