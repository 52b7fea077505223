package storeserver

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

const s3AccessKey, s3Bucket = "jubilee", "backups"

// S3Server is a SeaweedFS server with one bucket, behind a proxy that injects faults. Its URL is that of the bucket.
type S3Server struct {
	*Server
	chooseFault atomic.Pointer[func(*http.Request) S3Fault]
	proxy       *httputil.ReverseProxy
}

// S3Fault is a way in which a request fails.
type S3Fault int

// The values of S3Fault.
const (
	S3NoFault S3Fault = iota
	// S3Throttling answers "503 SlowDown".
	S3Throttling
	// S3BrokenRequest closes the connection after the server has got half of the body.
	S3BrokenRequest
	// S3BrokenResponse closes the connection after the server has executed the request, in the middle of an object that it returns.
	S3BrokenResponse
)

// StartS3 starts the server, and sets the AWS variables of this process, so its test cannot be parallel. They name the
// proxy and static credentials, and disable every other source, so that the SDK contacts only loopback.
func StartS3(t *testing.T) *S3Server {
	path, address := findProgram(t, "weed"), transporttest.ReserveAddress(t)
	s := &S3Server{Server: newServer(t, syscall.SIGKILL)}
	s.URL, s.Password = "s3://"+s3Bucket, rand.Text()
	identities := fmt.Sprintf(`{"identities":[{"name":"test","actions":["Admin"],"credentials":[{"accessKey":%q,"secretKey":%q}]}]}`,
		s3AccessKey, s.Password)
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "s3.json"), []byte(identities), 0o600))
	s.arguments = []string{
		path, "server", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256",
		"-volume.max=64", "-volume.minFreeSpace=100MiB", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0", "-s3.port=" + getPort(address),
	}
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc") {
		s.arguments = append(s.arguments, "-"+flag+"="+getPort(transporttest.ReserveAddress(t)))
	}
	client := s3.New(s3.Options{
		BaseEndpoint: new("http://" + address), Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(s3AccessKey, s.Password, ""),
	})
	s.isReady = func(ctx context.Context) bool {
		_, _ = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(s3Bucket)}) // It exists after a restart.
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(s3Bucket), Key: new("ready"), Body: strings.NewReader("ready")})
		return err == nil
	}
	s.Start()
	s.proxy = httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	s.proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	s.proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	listener := httptest.NewServer(http.HandlerFunc(s.forwardRequest))
	t.Cleanup(listener.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": listener.URL, "AWS_ENDPOINT_URL_S3": listener.URL, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
		"AWS_ACCESS_KEY_ID": s3AccessKey, "AWS_SECRET_ACCESS_KEY": s.Password, "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	return s
}

func getPort(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

func (s *S3Server) forwardRequest(response http.ResponseWriter, request *http.Request) {
	fault := S3NoFault
	if chooseFault := s.chooseFault.Load(); chooseFault != nil {
		fault = (*chooseFault)(request)
	}
	switch fault {
	case S3NoFault:
		s.proxy.ServeHTTP(response, request)
	case S3Throttling:
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(response, "<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>")
	case S3BrokenRequest:
		if request.ContentLength > 0 {
			request.Body = io.NopCloser(io.LimitReader(request.Body, request.ContentLength/2))
			s.proxy.ServeHTTP(httptest.NewRecorder(), request)
		}
		panic(http.ErrAbortHandler)
	case S3BrokenResponse:
		recorder := httptest.NewRecorder()
		s.proxy.ServeHTTP(recorder, request)
		if request.Method == http.MethodGet && !request.URL.Query().Has("list-type") && recorder.Code < http.StatusMultipleChoices {
			maps.Copy(response.Header(), recorder.Header())
			response.WriteHeader(recorder.Code)
			_, _ = response.Write(recorder.Body.Bytes()[:recorder.Body.Len()/2])
			_ = http.NewResponseController(response).Flush()
		}
		panic(http.ErrAbortHandler)
	}
}

// SetFaults makes chooseFault select the fault of each later request. It is called concurrently.
func (s *S3Server) SetFaults(chooseFault func(*http.Request) S3Fault) {
	s.chooseFault.Store(&chooseFault)
}

// SetPeriodicFaults makes one in period requests fail, with each fault in turn.
func (s *S3Server) SetPeriodicFaults(period int64) {
	var requestCount atomic.Int64
	s.SetFaults(func(*http.Request) S3Fault {
		if number := requestCount.Add(1); number%period == 0 {
			return 1 + S3Fault(number/period)%S3BrokenResponse
		}
		return S3NoFault
	})
}
