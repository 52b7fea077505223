package objectstore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
)

// minReloadInterval lets the requests that are refused together share one reload.
const minReloadInterval = time.Second

var errNoCredentials = errors.New("no AWS credentials")

// loadSettings reads the AWS variables and files. Its HTTP client and retryer serve the providers of credentials.
func loadSettings(ctx context.Context) (aws.Config, error) {
	return config.LoadDefaultConfig(ctx, config.WithHTTPClient(awshttp.NewBuildableClient().WithReadTimeout(maxStallTimeout)),
		config.WithRetryer(newRetryer), config.WithDefaultRegion("us-east-1"))
}

// reloadingCredentials can replace the SDK's provider, which reads the files only once, and renews temporary
// credentials only by the local clock.
type reloadingCredentials struct {
	provider atomic.Pointer[aws.CredentialsProvider]
	// mutex guards reloadTime, and is held during a reload.
	mutex      sync.Mutex
	reloadTime time.Time
}

func (c *reloadingCredentials) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := (*c.provider.Load()).Retrieve(ctx)
	if err != nil {
		err = fmt.Errorf("%w: %w", errNoCredentials, err)
	}
	return credentials, err
}

// reloadProvider keeps the previous provider unless the new one has credentials, because a file may be partly written.
// The endpoint and the region never change.
func (c *reloadingCredentials) reloadProvider(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.reloadTime) < minReloadInterval {
		return
	}
	settings, err := loadSettings(ctx)
	if err == nil {
		_, err = settings.Credentials.Retrieve(ctx)
	}
	if c.reloadTime = time.Now(); err == nil {
		c.provider.Store(&settings.Credentials)
	}
}
