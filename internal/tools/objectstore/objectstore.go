// Package objectstore stores whole, immutable objects in a directory or in an S3 bucket.
//
// A name is a relative path with slashes. An object appears atomically, once it is complete and durable.
package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
)

// ToEnd is the length of a range that ends with its object.
const ToEnd = -1

var (
	// ErrRequestFailed matches the errors of a server or file system that say nothing about the content of an object.
	ErrRequestFailed = errors.New("request failed")
	// ErrRequestRefused matches those of ErrRequestFailed that name a wrong bucket, credential or permission.
	ErrRequestRefused = fmt.Errorf("%w", ErrRequestFailed)
	// ErrLocked means that another process is writing the file.
	ErrLocked = errors.New("another process is writing")
	// ErrReplaced means that an unfinished output is no longer the one that this process has started.
	ErrReplaced = errors.New("another process has deleted or replaced")
)

// Store is safe for concurrent use. An absent object causes an error that matches fs.ErrNotExist.
type Store interface {
	// CreateObject stores the output of write, unless write fails. The error matches fs.ErrExist if name is in use.
	CreateObject(ctx context.Context, name string, write func(io.Writer) error) error
	// OpenRange reads length bytes from offset on, or fewer if the object ends first. length is positive, or ToEnd.
	OpenRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	GetSize(ctx context.Context, name string) (int64, error)
	// ListDirectory returns the sorted names in directory, which is empty or ends with a slash, relative to it. Those
	// of subdirectories end with a slash. The result may have empty subdirectories, and names that end with PartialSuffix.
	ListDirectory(ctx context.Context, directory string) ([]string, error)
	// DeleteObjects deletes the object name, or all objects below it if it ends with a slash. They may be absent.
	DeleteObjects(ctx context.Context, name string) error
	// GetLocation returns the path or URL of name.
	GetLocation(name string) string
}

var schemePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// IsURL reports whether location has a scheme. Any other location is a path.
func IsURL(location string) bool { return schemePattern.MatchString(location) }

// Open returns the Store at location, which is a directory or s3://BUCKET/PREFIX. It neither reads nor creates it.
func Open(ctx context.Context, location string) (Store, error) {
	if location == "" {
		return nil, errors.New("the directory name is empty")
	}
	if !IsURL(location) {
		return directoryStore(location), nil
	}
	scheme, rest, _ := strings.Cut(location, "://")
	bucket, prefix, _ := strings.Cut(rest, "/")
	if !strings.EqualFold(scheme, "s3") || !bucketPattern.MatchString(bucket) {
		return nil, fmt.Errorf("the URL with the scheme %q does not have the form s3://BUCKET/PREFIX, without credentials or a port", scheme)
	}
	return openBucket(ctx, bucket, prefix)
}

// OpenParent returns the Store that has the object at url, and its name there.
func OpenParent(ctx context.Context, url string) (store Store, name string, err error) {
	separator := strings.LastIndexByte(url, '/')
	if name = url[separator+1:]; name == "" || strings.Count(url, "/") < 3 {
		return nil, "", errors.New("the URL of a file must have the form s3://BUCKET/NAME")
	}
	store, err = Open(ctx, url[:separator])
	return store, name, err
}

// CheckListing fails if store does not list the objects that it stores. Some S3 servers normalize the key of an object as
// a path, but not the prefix of a listing. So for a prefix that this would change, it creates and deletes a test object.
func CheckListing(ctx context.Context, store Store) error {
	bucket, isBucket := store.(*bucketStore)
	if !isBucket || path.Clean("/"+bucket.prefix+"name") == "/"+bucket.prefix+"name" && !strings.Contains(bucket.prefix, `\`) {
		return nil
	}
	name := rand.Text() + PartialSuffix
	if err := store.CreateObject(ctx, name, func(io.Writer) error { return nil }); err != nil {
		return err
	}
	names, err := store.ListDirectory(ctx, "")
	if err == nil && !slices.Contains(names, name) {
		err = fmt.Errorf("the server does not list the objects that it stores under %s; "+
			`use a prefix without "//", "/./", "/../" and backslashes`, store.GetLocation(""))
	}
	return errors.Join(err, store.DeleteObjects(ctx, name))
}
