package objectstore

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// setAWSVariables names endpoint and a credentials file with the key "old", and disables every other source.
func setAWSVariables(t *testing.T, endpoint string) {
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "", "AWS_CONTAINER_CREDENTIALS_FULL_URI": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": filepath.Join(t.TempDir(), "credentials"),
	} {
		t.Setenv(name, value)
	}
	writeCredentials(t, formatKey("old"))
}

func formatKey(keyID string) string {
	return "aws_access_key_id = " + keyID + "\naws_secret_access_key = secret\n"
}

func writeCredentials(t *testing.T, profile string) {
	assert.NoError(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte("[default]\n"+profile), 0o600))
}

type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// virtualBucket is a bucketStore whose connections are in memory, and so run in virtual time.
type virtualBucket struct {
	Store
	// handle may be replaced between two requests. Its default accepts every request.
	handle                  atomic.Pointer[http.HandlerFunc]
	requestCount, dialCount atomic.Int64
	isDown                  atomic.Bool
	log                     bytes.Buffer
}

func (b *virtualBucket) setHandler(handle http.HandlerFunc) { b.handle.Store(&handle) }

func runWithVirtualBucket(t *testing.T, timeout time.Duration, run func(t *testing.T, b *virtualBucket)) {
	setAWSVariables(t, "http://127.0.0.1:1")
	synctest.Test(t, func(t *testing.T) {
		b, listener := &virtualBucket{}, pipeListener{make(chan net.Conn), make(chan struct{})}
		b.setHandler(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
		server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			b.requestCount.Add(1)
			(*b.handle.Load())(response, request)
		})}
		go func() { _ = server.Serve(listener) }()
		defer time.Sleep(time.Hour) // The handlers end meanwhile.
		defer server.Close()
		var err error
		b.Store, err = Open(WithRetryPolicy(t.Context(), RetryPolicy{timeout, slog.New(slog.NewTextHandler(&b.log, nil))}), "s3://bucket")
		require.NoError(t, err)
		client := b.Store.(*bucketStore).httpClient
		client.template = client.template.WithTransportOptions(func(transport *http.Transport) {
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				if b.dialCount.Add(1); b.isDown.Load() {
					return nil, syscall.ECONNREFUSED
				}
				clientEnd, serverEnd := net.Pipe()
				listener.connections <- serverEnd
				return clientEnd, nil
			}
		})
		client.replaceConnectionPool()
		run(t, b)
	})
}

func sendRefusal(response http.ResponseWriter, request *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, request.Body)
	response.Header().Set("Connection", "close")
	response.WriteHeader(status)
	_, _ = fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func waitForDisconnection(request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func TestUploadWithProgressHasNoTimeout(t *testing.T) {
	runWithVirtualBucket(t, 0, func(t *testing.T, b *virtualBucket) {
		b.setHandler(func(_ http.ResponseWriter, request *http.Request) {
			for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, request.Body, 16<<10) {
				time.Sleep(5 * time.Second)
			}
		})
		startTime := time.Now()
		require.NoError(t, createObject(t.Context(), b, "object", make([]byte, 1<<20)))
		require.Greater(t, time.Since(startTime), 2*maxStallTimeout)
		require.EqualValues(t, 1, b.requestCount.Load())
	})
}

func TestStalledRequestIsRepeatedOnNewConnection(t *testing.T) {
	runWithVirtualBucket(t, 0, func(t *testing.T, b *virtualBucket) {
		first, err := b.OpenRange(t.Context(), "object", 0, ToEnd)
		require.NoError(t, err)
		require.NoError(t, first.Close())
		b.setHandler(func(_ http.ResponseWriter, request *http.Request) {
			if b.requestCount.Load() == 2 { // This request leaves an idle connection beside the stalled one.
				_, err := b.GetSize(t.Context(), "object")
				assert.NoError(t, err)
				waitForDisconnection(request)
			}
		})
		startTime := time.Now()
		require.NoError(t, createObject(t.Context(), b, "mark", []byte("content")))
		require.Less(t, time.Since(startTime), 6*time.Second)
		require.EqualValues(t, 3, b.dialCount.Load())
	})
}

func TestSlowServerIsWaitedFor(t *testing.T) {
	runWithVirtualBucket(t, 0, func(t *testing.T, b *virtualBucket) {
		b.setHandler(func(http.ResponseWriter, *http.Request) { time.Sleep(100 * time.Second) })
		require.NoError(t, b.DeleteObjects(t.Context(), "object"))
		require.EqualValues(t, 1, b.requestCount.Load(), "a deletion must not overtake its first attempt")
		require.NoError(t, createObject(t.Context(), b, "object", nil))
	})
}

func TestStalledDownloadContinuesAndPausedReaderDoesNotStall(t *testing.T) {
	runWithVirtualBucket(t, 0, func(t *testing.T, b *virtualBucket) {
		b.setHandler(func(response http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Range") != "" {
				http.ServeContent(response, request, "", time.Time{}, strings.NewReader("first second"))
				return
			}
			response.Header().Set("Content-Length", "12")
			_, _ = io.WriteString(response, "first")
			_ = http.NewResponseController(response).Flush()
			waitForDisconnection(request)
		})
		input, err := b.OpenRange(t.Context(), "object", 0, ToEnd)
		require.NoError(t, err)
		defer input.Close()
		time.Sleep(time.Hour)
		startTime := time.Now()
		content, err := io.ReadAll(input)
		require.NoError(t, err)
		require.Equal(t, "first second", string(content))
		require.Equal(t, minReadTimeout, time.Since(startTime))
	})
}

func TestTruncatedResponseIsRepeated(t *testing.T) {
	runWithVirtualBucket(t, 0, func(t *testing.T, b *virtualBucket) {
		truncateFirstResponse := func(status int, body string) {
			b.requestCount.Store(0)
			b.setHandler(func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Content-Length", fmt.Sprint(len(body)))
				response.WriteHeader(status)
				sentBytes := len(body)
				if b.requestCount.Load() == 1 {
					sentBytes /= 2
				}
				_, _ = io.WriteString(response, body[:sentBytes])
			})
		}
		truncateFirstResponse(http.StatusOK, "<ListBucketResult><Contents><Key>object</Key></Contents></ListBucketResult>")
		names, err := b.ListDirectory(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, []string{"object"}, names)

		truncateFirstResponse(http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>")
		_, err = b.OpenRange(t.Context(), "object", 0, ToEnd)
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestThrottlingAndOutageAreRetriedUntilTimeout(t *testing.T) {
	runWithVirtualBucket(t, time.Minute, func(t *testing.T, b *virtualBucket) {
		startTime := time.Now()
		b.setHandler(func(response http.ResponseWriter, request *http.Request) {
			if time.Since(startTime) < 25*time.Second {
				sendRefusal(response, request, http.StatusServiceUnavailable, "SlowDown")
			}
			response.Header().Set("Connection", "close")
		})
		require.NoError(t, createObject(t.Context(), b, "object", nil))
		require.Equal(t, 1, strings.Count(b.log.String(), "SlowDown"))

		b.isDown.Store(true)
		outageTime := time.Now()
		require.ErrorIs(t, b.DeleteObjects(t.Context(), "object"), ErrRequestFailed)
		require.WithinRange(t, time.Now(), outageTime.Add(time.Minute), outageTime.Add(time.Minute+maxRetryDelay))
	})
}

func TestWrongEndpointKeyOrPermissionFailsEarly(t *testing.T) {
	runWithVirtualBucket(t, time.Hour, func(t *testing.T, b *virtualBucket) {
		b.isDown.Store(true)
		require.ErrorIs(t, b.DeleteObjects(t.Context(), "object"), ErrRequestFailed)
		require.EqualValues(t, minAttemptCount, b.dialCount.Load())
		b.isDown.Store(false)
		requireRefusal := func(status int, code string, expectedErr error, expectedRequestCount int) {
			b.requestCount.Store(0)
			b.setHandler(func(response http.ResponseWriter, request *http.Request) {
				sendRefusal(response, request, status, code)
			})
			_, err := b.OpenRange(t.Context(), "object", 0, ToEnd)
			require.ErrorIs(t, err, expectedErr)
			require.EqualValues(t, expectedRequestCount, b.requestCount.Load(), code)
		}
		requireRefusal(http.StatusForbidden, "InvalidAccessKeyId", ErrRequestRefused, 2)
		requireRefusal(http.StatusNotFound, "NoSuchKey", fs.ErrNotExist, 1)
		requireRefusal(http.StatusForbidden, "AccessDenied", ErrRequestRefused, 2)
	})
}

func TestRefusedCredentialsAreReloaded(t *testing.T) {
	for code, status := range map[string]int{"ExpiredToken": http.StatusBadRequest, "InvalidAccessKeyId": http.StatusForbidden} {
		runWithVirtualBucket(t, 0, func(t *testing.T, b *virtualBucket) {
			require.NoError(t, createObject(t.Context(), b, "object", nil))
			acceptKey := func(keyID string) {
				b.setHandler(func(response http.ResponseWriter, request *http.Request) {
					if !strings.Contains(request.Header.Get("Authorization"), "Credential="+keyID+"/") {
						sendRefusal(response, request, status, code)
						return
					}
					response.Header().Set("Content-Length", "7")
					_, _ = io.WriteString(response, "content")
				})
			}
			acceptKey("new")
			writeCredentials(t, formatKey("new"))
			require.NoError(t, createObject(t.Context(), b, "object", []byte("content")))

			acceptKey("late") // The file is empty for 20 s, and the response to HEAD has no error code.
			writeCredentials(t, "")
			time.AfterFunc(20*time.Second, func() { writeCredentials(t, formatKey("late")) })
			sizeBytes, err := b.GetSize(t.Context(), "object")
			require.NoError(t, err)
			require.EqualValues(t, 7, sizeBytes)
		})
	}
}

func TestTemporaryCredentialsAreRenewedBeforeTheirLocalExpiry(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") == "first" && strings.HasSuffix(request.URL.Path, "/late") {
			sendRefusal(response, request, http.StatusBadRequest, "ExpiredToken")
		}
	}))
	defer server.Close()
	setAWSVariables(t, server.URL)
	path := filepath.Join(t.TempDir(), "output.json")
	writeToken := func(token string) {
		const format = `{"Version":1,"AccessKeyId":"key","SecretAccessKey":"secret","SessionToken":%q,"Expiration":"2200-01-01T00:00:00Z"}`
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, format, token), 0o600))
	}
	writeCredentials(t, "credential_process = cat "+path+"\n")
	writeToken("first")
	store := openStore(t, "s3://bucket")
	require.NoError(t, createObject(t.Context(), store, "early", nil))
	writeToken("second")
	require.NoError(t, createObject(t.Context(), store, "late", nil))
}

func TestBucketUsesHTTP1WithCustomAuthority(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		content, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		assert.Contains(t, string(content), "content")
		assert.Equal(t, "HTTP/1.1", request.Proto)
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	setAWSVariables(t, server.URL)
	path := filepath.Join(t.TempDir(), "authority.pem")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", path)
	require.NoError(t, createObject(t.Context(), openStore(t, "s3://bucket"), "object", []byte("content")))
}
