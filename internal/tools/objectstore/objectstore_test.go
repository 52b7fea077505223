package objectstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func openStore(t *testing.T, location string) Store {
	store, err := Open(t.Context(), location)
	require.NoError(t, err)
	return store
}

func createObject(ctx context.Context, store Store, name string, content []byte) error {
	return store.CreateObject(ctx, name, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

func readRange(t *testing.T, store Store, name string, offset, length int64) []byte {
	input, err := store.OpenRange(t.Context(), name, offset, length)
	require.NoError(t, err)
	defer input.Close()
	content, err := io.ReadAll(input)
	require.NoError(t, err)
	return content
}

func generateContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.Read(content)
	return content
}

func checkStoreContract(t *testing.T, store Store) {
	ctx := t.Context()
	for _, sizeBytes := range []int{0, 100, partBytes, 2*partBytes + 1} {
		name, content := fmt.Sprintf("a b+ü/%d", sizeBytes), generateContent(sizeBytes)
		for _, writeErr := range []error{io.EOF, errors.New("the source failed")} {
			require.ErrorIs(t, store.CreateObject(ctx, name, func(output io.Writer) error {
				_, err := output.Write(content)
				assert.NoError(t, err)
				return writeErr
			}), writeErr)
		}
		_, err := store.GetSize(ctx, name)
		require.ErrorIs(t, err, fs.ErrNotExist)
		_, err = store.OpenRange(ctx, name, 0, ToEnd)
		require.ErrorIs(t, err, fs.ErrNotExist)

		require.NoError(t, createObject(ctx, store, name, content))
		require.ErrorIs(t, createObject(ctx, store, name, generateContent(sizeBytes)), fs.ErrExist)
		actualBytes, err := store.GetSize(ctx, name)
		require.NoError(t, err)
		require.EqualValues(t, sizeBytes, actualBytes)
		require.True(t, bytes.Equal(content, readRange(t, store, name, 0, ToEnd)))
		require.True(t, bytes.Equal(content[sizeBytes/2:], readRange(t, store, name, int64(sizeBytes/2), ToEnd)))
		require.Equal(t, content[min(90, sizeBytes):min(110, sizeBytes)], readRange(t, store, name, 90, 20))
	}
	require.NoError(t, createObject(ctx, store, "a b+ü.json", nil))
	requireNames := func(directory string, expected ...string) {
		names, err := store.ListDirectory(ctx, directory)
		require.NoError(t, err)
		require.Equal(t, expected, names)
	}
	requireNames("", "a b+ü.json", "a b+ü/")
	requireNames("absent/")
	for range 2 {
		require.NoError(t, store.DeleteObjects(ctx, "a b+ü/100"))
		requireNames("a b+ü/", "0", "16777217", "8388608")
	}
	for range 2 {
		require.NoError(t, store.DeleteObjects(ctx, "a b+ü/"))
		requireNames("a b+ü/")
	}
	require.Empty(t, readRange(t, store, "a b+ü.json", 0, ToEnd))
}

// checkConcurrentCreation requires that at most one writer succeeds, and that the object has its content.
func checkConcurrentCreation(t *testing.T, store Store, roundCount int) {
	for round := range roundCount {
		name, errs := fmt.Sprint("contended/", round), make([]error, 3)
		var group sync.WaitGroup
		for writer := range errs {
			group.Go(func() { errs[writer] = createObject(t.Context(), store, name, []byte{byte(writer)}) })
		}
		group.Wait()
		content := readRange(t, store, name, 0, ToEnd)
		require.Len(t, content, 1)
		for writer, err := range errs {
			require.Equal(t, writer == int(content[0]), err == nil, "writer %d: %v", writer, err)
			require.True(t, err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, ErrLocked), "%v", err)
		}
	}
}

func TestDirectoryStore(t *testing.T) {
	store := openStore(t, t.TempDir()+"/new")
	checkStoreContract(t, store)
	checkConcurrentCreation(t, store, 50)
}

func TestFailureOfTheStorageIsNotAnAbsentObject(t *testing.T) {
	for errno, isFailure := range map[syscall.Errno]bool{syscall.EIO: true, syscall.ESTALE: true, syscall.ENOENT: false, syscall.ENOTDIR: false} {
		require.Equal(t, isFailure, errors.Is(classifyReadError(&fs.PathError{Err: errno}), ErrRequestFailed), errno)
	}
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": proxy.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	store := openStore(t, "s3://bucket/prefix")
	_, sizeErr := store.GetSize(t.Context(), "object")
	_, readErr := store.OpenRange(t.Context(), "object", 0, ToEnd)
	for _, err := range []error{sizeErr, readErr} {
		require.ErrorIs(t, err, ErrRequestFailed)
		require.NotErrorIs(t, err, ErrRequestRefused)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestInvalidLocationsAreRefused(t *testing.T) {
	for _, location := range []string{"", "s3://", "s3:///prefix", "gs://bucket", "s3://key:secret@bucket/a", "s3://host:9000/bucket"} {
		_, err := Open(t.Context(), location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "secret")
	}
	for _, url := range []string{"s3://bucket", "s3://bucket/", "s3://bucket/directory/"} {
		_, _, err := OpenParent(t.Context(), url)
		require.ErrorContains(t, err, "s3://BUCKET/NAME")
	}
}

func TestBucketStore(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	server := storeserver.StartS3(t)
	checkStoreContract(t, openStore(t, server.URL+"/healthy/"))
	checkConcurrentCreation(t, openStore(t, server.URL), 1) // SeaweedFS delays each loser by seconds.

	t.Run("a prefix that the server normalizes is refused", func(t *testing.T) {
		require.NoError(t, CheckListing(t.Context(), openStore(t, server.URL+"/prod/monday/")))
		require.ErrorContains(t, CheckListing(t.Context(), openStore(t, server.URL+"/prod//monday")), "does not list the objects")
		names, err := openStore(t, server.URL+"/prod/monday").ListDirectory(t.Context(), "")
		require.NoError(t, err)
		require.Empty(t, names)
	})
	t.Run("one fault in each kind of request", func(t *testing.T) {
		for fault := storeserver.S3Throttling; fault <= storeserver.S3BrokenResponse; fault++ {
			store, content := openStore(t, fmt.Sprint(server.URL, "/fault", fault)), generateContent(partBytes+100)
			var failedRequests sync.Map
			server.SetFaults(func(request *http.Request) storeserver.S3Fault {
				if _, hasFailed := failedRequests.LoadOrStore(request.Method+request.RequestURI, true); hasFailed {
					return storeserver.S3NoFault
				}
				return fault
			})
			require.NoError(t, createObject(t.Context(), store, "small", content[:100]), "fault %d", fault)
			require.NoError(t, createObject(t.Context(), store, "large", content), "fault %d", fault)
			require.Equal(t, content[10:30], readRange(t, store, "small", 10, 20))
			require.True(t, bytes.Equal(content, readRange(t, store, "large", 0, ToEnd)))
		}
	})
	t.Run("an interrupted upload leaves no object", func(t *testing.T) {
		store, content := openStore(t, server.URL+"/interrupted"), generateContent(4*partBytes)
		ctx, cancel := context.WithCancel(t.Context())
		var isAborted atomic.Bool
		server.SetFaults(func(request *http.Request) storeserver.S3Fault {
			if request.Method == http.MethodDelete {
				isAborted.Store(true)
			} else if request.URL.Query().Get("partNumber") == "2" && ctx.Err() == nil {
				cancel()
				return storeserver.S3BrokenRequest
			}
			return storeserver.S3NoFault
		})
		require.ErrorIs(t, createObject(ctx, store, "object", content), context.Canceled)
		require.True(t, isAborted.Load(), "the stored parts must be deleted")
		names, err := store.ListDirectory(t.Context(), "")
		require.NoError(t, err)
		require.Empty(t, names)
		require.NoError(t, createObject(t.Context(), store, "object", content))
	})
	t.Run("a refusal is not an absent object", func(t *testing.T) {
		for location, secretKey := range map[string]string{"s3://absent": server.Password, server.URL: strings.ToLower(server.Password)} {
			t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
			_, err := openStore(t, location).OpenRange(t.Context(), "ready", 0, ToEnd)
			require.ErrorIs(t, err, ErrRequestRefused)
			require.ErrorIs(t, err, ErrRequestFailed)
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	})
}
