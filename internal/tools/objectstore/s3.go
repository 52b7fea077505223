package objectstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"
)

const (
	// partBytes limits an object to 10,000 times that size. An upload buffers up to three parts.
	partBytes    = 8 << 20
	abortTimeout = 10 * time.Second
	// maxReadAttemptCount bounds the consecutive responses that break before their first byte.
	maxReadAttemptCount = 10
	deleteConcurrency   = 16
	// uploadIDKey names the metadata by which an upload recognizes its own object after a lost response.
	uploadIDKey = "jubilee-upload"
)

var refusalCodes = []string{"NoSuchBucket", "AccessDenied", "Forbidden", "InvalidAccessKeyId", "SignatureDoesNotMatch", "PermanentRedirect", "AuthorizationHeaderMalformed"}

var bucketPattern = regexp.MustCompile(`^[A-Za-z0-9._-]+$`)

// bucketStore gets its endpoint, region and credentials from the usual AWS variables and files.
type bucketStore struct {
	client     *s3.Client
	httpClient *progressClient
	uploader   *transfermanager.Client
	bucket     string
	// prefix is empty, or ends with a slash.
	prefix string
}

func openBucket(ctx context.Context, bucket, prefix string) (Store, error) {
	settings, err := loadSettings(ctx)
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	s := &bucketStore{bucket: bucket, prefix: strings.TrimPrefix(strings.Trim(prefix, "/")+"/", "/")}
	s.httpClient = newProgressClient(settings.HTTPClient.(*awshttp.BuildableClient)) // The SDK has added AWS_CA_BUNDLE to it.
	retries := &retryController{policy: getRetryPolicy(ctx), retryer: retry.AddWithMaxAttempts(newRetryer(), 0), credentials: &reloadingCredentials{}}
	retries.credentials.provider.Store(&settings.Credentials)
	s.client = s3.NewFromConfig(settings, func(options *s3.Options) {
		options.HTTPClient, options.Credentials, options.Retryer = s.httpClient, retries.credentials, retries.retryer
		options.APIOptions = append(options.APIOptions, retries.addMiddleware)
		options.UsePathStyle = options.BaseEndpoint != nil // Other servers seldom have a host name per bucket.
		options.DisableLogOutputChecksumValidationSkipped = true
	})
	s.uploader = transfermanager.New(s.client, func(options *transfermanager.Options) {
		options.PartSizeBytes, options.MultipartUploadThreshold, options.Concurrency = partBytes, partBytes, 1
		options.FailTimeout, options.RequestChecksumCalculation = abortTimeout, settings.RequestChecksumCalculation
	})
	return s, nil
}

func (s *bucketStore) GetLocation(name string) string {
	return "s3://" + s.bucket + "/" + s.prefix + name
}

// wrapError returns nil for nil. The result never matches io.EOF or io.ErrUnexpectedEOF, which denote a short object.
func (s *bucketStore) wrapError(ctx context.Context, operation, name string, err error) error {
	if err == nil {
		return nil
	}
	cause := fmt.Errorf("%w: %s", ErrRequestFailed, err.Error())
	switch code := getErrorCode(err); {
	case ctx.Err() != nil:
		cause = fmt.Errorf("%w: %w", ErrRequestFailed, context.Cause(ctx))
	case code == "NoSuchKey": // The SDK reports any other 404, such as that of a proxy, as NotFound.
		cause = fs.ErrNotExist
	case slices.Contains(refusalCodes, code):
		cause = fmt.Errorf("%w: %s", ErrRequestRefused, err.Error())
	case code == "PreconditionFailed":
		cause = fs.ErrExist
	}
	return &fs.PathError{Op: operation, Path: s.GetLocation(name), Err: cause}
}

func getErrorCode(err error) string {
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		return refusal.ErrorCode()
	}
	return ""
}

var errUploadEnded = errors.New("the upload has ended")

func (s *bucketStore) CreateObject(ctx context.Context, name string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	uploadID, result := rand.Text(), make(chan error, 1)
	go func() {
		_, err := s.uploader.UploadObject(ctx, &transfermanager.UploadObjectInput{
			Bucket: &s.bucket, Key: new(s.prefix + name), Body: reader,
			IfNoneMatch: new("*"), Metadata: map[string]string{uploadIDKey: uploadID},
		})
		reader.CloseWithError(errUploadEnded)
		result <- err
	}()
	writeErr := write(writer)
	if writeErr != nil {
		writer.CloseWithError(errUploadEnded) // writeErr could be io.EOF, which would complete the object.
	}
	_ = writer.Close() // It keeps an earlier error.
	err := <-result
	if writeErr != nil && !errors.Is(writeErr, errUploadEnded) {
		return writeErr
	}
	if err != nil && writeErr == nil {
		if head, _ := s.readMetadata(ctx, name); head != nil && head.Metadata[uploadIDKey] == uploadID {
			return nil
		}
	}
	return s.wrapError(ctx, "create", name, cmp.Or(err, writeErr))
}

func (s *bucketStore) readMetadata(ctx context.Context, name string) (*s3.HeadObjectOutput, error) {
	return s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.prefix + name)})
}

func (s *bucketStore) GetSize(ctx context.Context, name string) (int64, error) {
	head, err := s.readMetadata(ctx, name)
	// The response to HEAD has no body, so only GET tells who has sent it, and why.
	if code := getErrorCode(err); code == "NotFound" || slices.Contains(ambiguousCodes, code) {
		input, openErr := s.OpenRange(ctx, name, 0, 1)
		if openErr != nil {
			return 0, openErr
		}
		_ = input.Close()
		head, err = s.readMetadata(ctx, name)
	}
	if err != nil {
		return 0, s.wrapError(ctx, "stat", name, err)
	}
	return aws.ToInt64(head.ContentLength), nil
}

func (s *bucketStore) OpenRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	r := &rangeReader{store: s, ctx: ctx, name: name, offset: offset, remainingBytes: length}
	if err := r.requestRange(); err != nil {
		return nil, err
	}
	return r, nil
}

// rangeReader continues after a broken connection, which the SDK does not do for the body of a response.
type rangeReader struct {
	store *bucketStore
	ctx   context.Context
	name  string
	// remainingBytes is ToEnd until the first response.
	offset, remainingBytes int64
	body                   io.ReadCloser
	// entityTag is that of the first response.
	entityTag *string
}

func (r *rangeReader) requestRange() error {
	request := &s3.GetObjectInput{Bucket: &r.store.bucket, Key: new(r.store.prefix + r.name), IfMatch: r.entityTag}
	if r.remainingBytes != ToEnd {
		request.Range = new(fmt.Sprintf("bytes=%d-%d", r.offset, r.offset+r.remainingBytes-1))
	} else if r.offset > 0 {
		request.Range = new(fmt.Sprintf("bytes=%d-", r.offset))
	}
	response, err := r.store.client.GetObject(r.ctx, request)
	switch code := getErrorCode(err); {
	case code == "InvalidRange" && r.body == nil:
		r.body, r.remainingBytes = http.NoBody, 0
		return nil
	case code == "PreconditionFailed":
		err = errors.New("the object was replaced while it was read")
	case err == nil && response.ContentLength == nil:
		err = errors.Join(errors.New("the response has no Content-Length"), response.Body.Close())
	case err == nil:
		r.body, r.remainingBytes, r.entityTag = response.Body, *response.ContentLength, response.ETag
	}
	return r.store.wrapError(r.ctx, "read", r.name, err)
}

func (r *rangeReader) Read(buffer []byte) (int, error) {
	for attemptCount := 1; r.remainingBytes > 0; attemptCount++ {
		byteCount, err := r.body.Read(buffer)
		r.offset, r.remainingBytes = r.offset+int64(byteCount), r.remainingBytes-int64(byteCount)
		switch {
		case r.remainingBytes == 0 && err != nil && !errors.Is(err, io.EOF), attemptCount == maxReadAttemptCount && err != nil:
			return byteCount, r.store.wrapError(r.ctx, "read", r.name, err)
		case byteCount > 0 || err == nil: // The next call of body.Read repeats an error.
			return byteCount, nil
		}
		_ = r.body.Close()
		if err := r.requestRange(); err != nil {
			return 0, err
		}
	}
	return 0, io.EOF
}

func (r *rangeReader) Close() error { return r.body.Close() }

// visitPages lists the keys below directory. With a delimiter, it lists those of subdirectories as common prefixes.
func (s *bucketStore) visitPages(
	ctx context.Context, directory string, delimiter *string, visit func([]types.Object, []types.CommonPrefix) error,
) error {
	request := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + directory), Delimiter: delimiter}
	for pages := s3.NewListObjectsV2Paginator(s.client, request); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return s.wrapError(ctx, "list", directory, err)
		}
		if err := visit(page.Contents, page.CommonPrefixes); err != nil {
			return err
		}
	}
	return nil
}

func (s *bucketStore) ListDirectory(ctx context.Context, directory string) (names []string, err error) {
	addKey := func(key *string) {
		if name := strings.TrimPrefix(aws.ToString(key), s.prefix+directory); name != "" { // Consoles store a directory as an object.
			names = append(names, name)
		}
	}
	err = s.visitPages(ctx, directory, new("/"), func(objects []types.Object, subdirectories []types.CommonPrefix) error {
		for _, object := range objects {
			addKey(object.Key)
		}
		for _, subdirectory := range subdirectories {
			addKey(subdirectory.Prefix)
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

func (s *bucketStore) DeleteObjects(ctx context.Context, name string) error {
	deleteKey := func(key *string) error {
		_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: key})
		return s.wrapError(ctx, "delete", name, err)
	}
	if !strings.HasSuffix(name, "/") {
		return deleteKey(new(s.prefix + name))
	}
	return s.visitPages(ctx, name, nil, func(objects []types.Object, _ []types.CommonPrefix) error {
		var group errgroup.Group
		group.SetLimit(deleteConcurrency)
		for _, object := range objects {
			group.Go(func() error { return deleteKey(object.Key) })
		}
		return group.Wait()
	})
}
