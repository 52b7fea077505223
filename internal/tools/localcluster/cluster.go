// Package localcluster runs a cluster on one machine, with every node as its own process on loopback.
//
// A cluster's directory holds cluster.yaml, credentials/, logs/ and one data directory storage-N per
// storage node.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

// ErrInvalidOptions is matched by the errors of Start that a wrong option or configuration causes.
var ErrInvalidOptions = errors.New("invalid cluster options")

// releaseTimeout bounds the wait for a lock or a port that a process killed just before still holds.
const releaseTimeout = time.Second

// Options configures Start.
type Options struct {
	// BinaryPath is the jubilee executable. Default: the executable of this process.
	BinaryPath string
	// Directory holds the cluster's files. If empty, the cluster is temporary: Close deletes its
	// files, and on Linux its nodes are killed when this process ends.
	Directory string
	// KillWithParent gives a cluster with a Directory the same process lifetime as a temporary one.
	KillWithParent bool

	// The next seven options apply only if Directory has no cluster.yaml yet.
	ReplicaCount     int           // Default: 3.
	StorageNodeCount int           // Default: ReplicaCount.
	CoordinatorCount int           // Default: 0.
	ShardCount       int           // Default: 5 per storage node.
	IDRetention      time.Duration // Default: 10 minutes.
	Tuning           tuning.Values
	// BasePort is the first of consecutive ports: coordinators, then storage nodes. Default: free ports.
	BasePort int

	// Initialize, if set, replaces credentials.InitializeCluster for a new cluster. If it adds a
	// topology.Store, agent nodes replace the storage nodes.
	Initialize func(ctx context.Context, directory string, config *topology.Config) error

	// EnableFaultHooks starts the storage nodes with --enable-fault-hooks.
	EnableFaultHooks bool
	// MetricsBasePort, if not 0, gives each node a metrics port on loopback: this port plus the ID for a
	// storage node, and minus the ID for a coordinator.
	MetricsBasePort int
	// StorageArguments are appended to the command of each storage node.
	StorageArguments []string
	// Logger receives a warning when a node exits without a request to. Default: no logging.
	Logger *slog.Logger
}

// Cluster is a set of node processes. After Start, only AddStorageNode changes its fields.
type Cluster struct {
	Directory    string
	ConfigPath   string
	Config       *topology.Config
	APIToken     string
	StorageNodes []*Node
	Coordinators []*Node

	options Options
	lock    *flock.Flock
	admin   *admin.Client
	// initialNodeCount is the number of storage nodes that divide the cores and the memory.
	initialNodeCount int
	// portReleases end the reservations of ports.
	portReleases []context.CancelFunc
}

// Start creates or reopens a cluster, starts its nodes and returns once every shard and coordinator
// serves requests. ctx bounds only the start. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	cluster := &Cluster{options: options}
	if err := cluster.start(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.BinaryPath == "" {
		if c.options.BinaryPath, err = os.Executable(); err != nil {
			return err
		}
	}
	if err := c.lockDirectory(ctx); err != nil {
		return err
	}
	if err := c.loadConfig(ctx); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o700); err != nil {
		return err
	}
	if c.admin, err = admin.NewClient(c.Config); err != nil {
		return err
	}
	if c.createNodes(); len(c.StorageNodes) == 0 {
		return fmt.Errorf("%w: %s lists no storage node, and no data directory storage-N beside it has a placement table", ErrInvalidOptions, c.ConfigPath)
	}
	for _, node := range c.GetNodes() {
		if err := node.Start(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := c.waitForAllReplicas(ctx); err != nil {
		c.options.Logger.Warn("the cluster serves with reduced redundancy", "error", err)
	}
	return nil
}

func (c *Cluster) lockDirectory(ctx context.Context) (err error) {
	directory := c.options.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "jubilee-"); err != nil {
			return err
		}
	}
	if c.Directory, err = filepath.Abs(directory); err != nil {
		return err
	}
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	c.lock = flock.New(filepath.Join(c.Directory, "cluster.lock"))
	lockContext, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	_, err = c.lock.TryLockContext(lockContext, pollInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("directory %s is in use by another process", c.Directory)
	}
	return err
}

// loadConfig reads cluster.yaml. It creates the file only after it has found the ports free, so
// that a failed start can be repeated with other ports.
func (c *Cluster) loadConfig(ctx context.Context) error {
	c.ConfigPath = filepath.Join(c.Directory, topology.FileName)
	config, err := LoadConfig(c.Directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		config, err = c.newConfig()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if err := waitUntilPortsFree(ctx, config); err != nil {
		return err
	}
	if isNew {
		if err := c.createFiles(ctx, config); err != nil {
			return err
		}
	}
	if c.Config, err = topology.Load(c.ConfigPath); err != nil {
		return err
	}
	if hasFile(c.Directory, creationMarkerName) && c.Config.Store == nil {
		if err := bootstrap.CreatePermit(c.Config.CredentialsDirectory); err != nil {
			return err
		}
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(c.Directory, creationMarkerName)), atomicfile.SyncDirectory(c.Directory)); err != nil {
		return err
	}
	c.APIToken, err = credentials.LoadAPIToken(c.Config)
	return err
}

// creationMarkerName exists from before the credentials are created until before the first node starts.
const creationMarkerName = "creating"

func hasFile(directory, name string) bool {
	_, err := os.Lstat(filepath.Join(directory, name))
	return err == nil
}

// LoadConfig reads the cluster.yaml in directory. The error matches fs.ErrNotExist also after an interrupted creation.
func LoadConfig(directory string) (*topology.Config, error) {
	path := filepath.Join(directory, topology.FileName)
	if info, err := os.Stat(path); err == nil && hasFile(directory, creationMarkerName) && (info.Size() == 0 || hasFile(directory, lease.PendingIDFileName)) {
		return nil, fs.ErrNotExist
	}
	return topology.Load(path)
}

// createFiles writes the credentials and cluster.yaml. It replaces those of an interrupted creation.
func (c *Cluster) createFiles(ctx context.Context, config *topology.Config) (err error) {
	markerPath, credentialsPath := filepath.Join(c.Directory, creationMarkerName), filepath.Join(c.Directory, config.CredentialsDirectory)
	if _, err = os.Lstat(markerPath); err == nil {
		err = errors.Join(os.RemoveAll(c.ConfigPath), os.RemoveAll(credentialsPath))
	} else if _, err = os.Lstat(credentialsPath); errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.Write(markerPath, nil)
	}
	if err != nil {
		return err
	}
	if c.options.Initialize != nil {
		return c.options.Initialize(ctx, c.Directory, config)
	}
	_, err = credentials.InitializeCluster(c.Directory, config)
	return err
}

func (c *Cluster) newConfig() (*topology.Config, error) {
	options := c.options
	storageNodeCount := cmp.Or(options.StorageNodeCount, options.ReplicaCount, topology.DefaultReplicaCount)
	if min(storageNodeCount, options.CoordinatorCount) < 0 || max(storageNodeCount, options.CoordinatorCount) > maxNodeCount {
		return nil, fmt.Errorf("storage node count %d or coordinator count %d is outside the range 0 to %d",
			storageNodeCount, options.CoordinatorCount, maxNodeCount)
	}
	addresses, err := c.chooseAddresses(options.BasePort, options.CoordinatorCount+storageNodeCount)
	if err != nil {
		return nil, err
	}
	config := topology.NewConfig(cmp.Or(options.ShardCount, 5*storageNodeCount), cmp.Or(options.IDRetention, 10*time.Minute),
		addresses[options.CoordinatorCount:], addresses[:options.CoordinatorCount])
	config.Tuning, config.ReplicaCount = options.Tuning, topology.EncodeReplicaCount(options.ReplicaCount)
	return config, config.Validate()
}

func (c *Cluster) createNodes() {
	entries := c.listStorageNodes()
	c.initialNodeCount = max(len(entries), 1)
	for _, entry := range entries {
		c.StorageNodes = append(c.StorageNodes, c.newStorageNode(entry))
	}
	for _, entry := range c.Config.Coordinators {
		node := c.newNode("coordinator", entry)
		node.URL = "http://" + entry.Address
		c.Coordinators = append(c.Coordinators, node)
	}
}

func (c *Cluster) newStorageNode(entry topology.Node) *Node {
	node := c.newNode("agent", entry)
	if c.Config.Store == nil {
		node = c.newNode("storage", entry)
		node.DataDirectory = filepath.Join(c.Directory, node.Name)
		node.Command = append(node.Command, "--data-dir", node.DataDirectory)
	}
	if c.options.EnableFaultHooks {
		node.Command = append(node.Command, "--enable-fault-hooks")
	}
	node.Command = append(node.Command, c.options.StorageArguments...)
	return node
}

// minBudgetBytes is the least memory budget of a node, however many share the machine.
const minBudgetBytes = 256 << 20

func (c *Cluster) newNode(commandName string, entry topology.Node) *Node {
	name := fmt.Sprintf("%s-%d", commandName, entry.ID)
	// With one scheduler thread per core in every process, idle threads spin on cores that other
	// nodes need. Each storage node gets twice its share; GOMAXPROCS in the environment overrides it.
	coreCount := runtime.GOMAXPROCS(0)
	threadCount := min(coreCount, max(2, 2*coreCount/c.initialNodeCount))
	// The storage nodes share the memory too, and one share is left for all other processes.
	budgetBytes := max(memlimit.GetBudgetBytes()/int64(c.initialNodeCount+1), minBudgetBytes)
	node := &Node{
		ID:             entry.ID,
		Name:           name,
		Address:        entry.Address,
		LogPath:        filepath.Join(c.Directory, "logs", name+".log"),
		Command:        []string{c.options.BinaryPath, commandName, "--config", c.ConfigPath, "--node-id", fmt.Sprint(entry.ID)},
		variables:      append([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount), fmt.Sprint("GOMEMLIMIT=", budgetBytes)}, os.Environ()...),
		killWithParent: c.options.KillWithParent || c.options.Directory == "",
		logger:         c.options.Logger,
	}
	if port := c.options.MetricsBasePort; port != 0 {
		offset := int(entry.ID)
		if commandName == "coordinator" {
			offset = -offset
		}
		node.Command = append(node.Command, "--metrics-address", fmt.Sprint("127.0.0.1:", port+offset))
	}
	return node
}

// GetNodes returns the storage nodes followed by the coordinators.
func (c *Cluster) GetNodes() []*Node { return slices.Concat(c.StorageNodes, c.Coordinators) }

// GetCoordinatorURLs returns the base URL of each coordinator.
func (c *Cluster) GetCoordinatorURLs() (urls []string) {
	for _, node := range c.Coordinators {
		urls = append(urls, node.URL)
	}
	return urls
}

// Close stops the coordinators, then the storage nodes. It deletes the files of a temporary cluster.
func (c *Cluster) Close() error {
	isTemporary := c.options.Directory == ""
	stopNode := (*Node).Stop
	if isTemporary {
		stopNode = (*Node).Kill
	}
	var errs []error
	for _, nodes := range [][]*Node{c.Coordinators, c.StorageNodes} {
		nodeErrors := make([]error, len(nodes))
		var group sync.WaitGroup
		for index, node := range nodes {
			group.Go(func() { nodeErrors[index] = stopNode(node) })
		}
		group.Wait()
		errs = append(errs, nodeErrors...)
	}
	for _, release := range c.portReleases {
		release()
	}
	if c.admin != nil {
		errs = append(errs, c.admin.Close())
	}
	if c.lock != nil {
		errs = append(errs, c.lock.Close())
	}
	if isTemporary {
		errs = append(errs, os.RemoveAll(c.Directory))
	}
	return errors.Join(errs...)
}
