package httpserver

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync"
	"runtime/pprof"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http2"
)

var variant = os.Getenv("VARIANT")

type peeked struct {
	net.Conn
	r    io.Reader
	done chan struct{}
	once sync.Once
}

func (p *peeked) Read(b []byte) (int, error) { return p.r.Read(b) }
func (p *peeked) Close() error               { p.once.Do(func() { close(p.done) }); return p.Conn.Close() }

type chanListener struct {
	net.Listener
	c chan net.Conn
}

func (l chanListener) Accept() (net.Conn, error) { return <-l.c, nil }

var (
	once  sync.Once
	conns = make(chan net.Conn)
	fast  *fasthttp.Server
)

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.SelectHandler(r.URL.EscapedPath(), r.Header.Get("Content-Type")).ServeHTTP(w, r)
}

type fastWriter struct {
	ctx *fasthttp.RequestCtx
	h   http.Header
}

func (w fastWriter) Header() http.Header         { return w.h }
func (w fastWriter) WriteHeader(s int)           { w.ctx.SetStatusCode(s) }
func (w fastWriter) Write(b []byte) (int, error) { return w.ctx.Write(b) }

func serveVariant(c *connection, isH2 bool) bool {
	s := c.server
	once.Do(func() {
		if p := os.Getenv("PROFILE"); p != "" {
			f, _ := os.Create(p)
			time.AfterFunc(2*time.Second, func() { pprof.StartCPUProfile(f); time.Sleep(2*time.Second); pprof.StopCPUProfile() })
		}
		go (&http.Server{Handler: s, ReadHeaderTimeout: headerTimeout, ReadTimeout: s.TransferTimeout, WriteTimeout: s.TransferTimeout, IdleTimeout: s.IdleTimeout}).Serve(chanListener{c: conns})
		fast = &fasthttp.Server{StreamRequestBody: true, NoDefaultDate: true, NoDefaultServerHeader: true, ReadTimeout: s.TransferTimeout, WriteTimeout: s.TransferTimeout, IdleTimeout: s.IdleTimeout, Handler: func(ctx *fasthttp.RequestCtx) {
			path := string(ctx.Request.Header.RequestURI())
			h := s.SelectHandler(path, string(ctx.Request.Header.ContentType()))
			if f, ok := h.(*FixedReply); ok {
				io.Copy(io.Discard, ctx.RequestBodyStream())
				ctx.SetStatusCode(f.status)
				ctx.SetContentType("application/json")
				ctx.Response.SetBodyRaw(f.body)
				return
			}
			r := http.Request{Method: "POST", URL: &url.URL{Path: path}, ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, ContentLength: int64(ctx.Request.Header.ContentLength()), Body: io.NopCloser(ctx.RequestBodyStream())}
			for k, v := range ctx.Request.Header.All() {
				r.Header[string(k)] = []string{string(v)}
			}
			w := fastWriter{ctx, http.Header{}}
			h.ServeHTTP(w, r.WithContext(context.Background()))
			for k, v := range w.h {
				ctx.Response.Header.Set(k, v[0])
			}
		}}
	})
	p := &peeked{Conn: c.socket, r: c.input, done: make(chan struct{})}
	c.socket.SetDeadline(time.Time{})
	switch {
	case isH2 && variant == "library":
		(&http2.Server{MaxConcurrentStreams: maxStreamCount, MaxUploadBufferPerConnection: connectionWindowBytes, NewWriteScheduler: http2.NewRandomWriteScheduler}).ServeConn(p, &http2.ServeConnOpts{Handler: s})
	case !isH2 && variant == "library":
		conns <- p
		select { case <-p.done: case <-c.shutdown.Done(): }
	case !isH2 && variant == "fasthttp":
		fast.ServeConn(p)
	default:
		return false
	}
	return true
}
