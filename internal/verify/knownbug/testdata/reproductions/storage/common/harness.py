"""Runs unchanged storage nodes as separate processes on loopback, with a checked load."""

import json
import os
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BINARY = os.environ.get("JUBILEE_BINARY", "")
COMMON_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


class SetupError(Exception):
    pass


def log_event(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}s]", *parts, flush=True)


def wait_until(predicate, timeout, interval=0.2):
    """Returns whether predicate became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def build_load(directory):
    """Builds common/load against the library in JUBILEE_SOURCE, unless LOAD_BINARY names a build."""
    if "LOAD_BINARY" in os.environ:
        return os.environ["LOAD_BINARY"]
    source, module = os.path.abspath(os.environ["JUBILEE_SOURCE"]), os.path.join(directory, "load")
    if not os.path.exists(module):
        shutil.copytree(os.path.join(COMMON_DIRECTORY, "load"), module)
        os.chmod(module, 0o700)
        shutil.copyfile(os.path.join(source, "go.sum"), os.path.join(module, "go.sum"))
        with open(os.path.join(source, "go.mod")) as original, open(os.path.join(module, "go.mod"), "w") as copy:
            copy.write(original.read().replace("module jubilee.example/jubilee", "module load", 1))
            copy.write(f"\nrequire jubilee.example/jubilee v0.0.0\nreplace jubilee.example/jubilee => {source}\n")
        subprocess.run(["go", "build", "-mod=mod", "-o", "load", "."], cwd=module, check=True)
    return os.path.join(module, "load")


class Load:
    def __init__(self, cluster, options):
        command = [build_load(cluster.directory), "--config", cluster.config, *map(str, options)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env={**os.environ, "GOMAXPROCS": "2"})

    def send_command(self, command, timeout=300):
        self.process.stdin.write(command + "\n")
        self.process.stdin.flush()
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            raise SetupError(f"load command {command!r} did not finish within {timeout} s")
        return json.loads(self.process.stdout.readline())


class Cluster:
    def __init__(self, default_port, shard_count=15, node_count=3, node_options=(), environment=None, tuning="", init_options=()):
        if not BINARY:
            raise SetupError("JUBILEE_BINARY is not set")
        self.base_port = int(os.environ.get("BASE_PORT", default_port))
        self.directory = tempfile.mkdtemp(prefix="jubilee-storage-")
        self.config = os.path.join(self.directory, "cluster", "cluster.yaml")
        self.node_ids, self.node_options = list(range(1, node_count + 1)), list(map(str, node_options))
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("JUBILEE_")}
        self.environment.update({"GOMAXPROCS": "3", "XDG_CACHE_HOME": os.path.join(self.directory, "cache"), **(environment or {})})
        self.processes, self.loads, self.cleanups, self.disk_resumers = {}, [], [], []
        self.runtime_root, self.replica_count = tempfile.mkdtemp(prefix="jubilee-runtime-", dir="/dev/shm"), 3
        hosts = ",".join(f"127.0.0.1:{self.base_port + node_id}" for node_id in self.node_ids)
        subprocess.run([BINARY, "init", "--output-dir", os.path.dirname(self.config), "--storage-hosts", hosts, "--shards", str(shard_count), *init_options],
                       check=True, stdout=subprocess.DEVNULL, env=self.environment)
        if tuning:
            with open(self.config, "a") as config:
                config.write(f"tuning:\n  {tuning}\n")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        processes = [load.process for load in self.loads] + list(self.processes.values())
        for process in processes:
            process.kill()
        for resume_disk in self.disk_resumers:
            resume_disk()
        for process in processes:
            process.wait()
        for cleanup in reversed(self.cleanups):
            cleanup()
        if "LOG_DIRECTORY" in os.environ:
            os.makedirs(os.environ["LOG_DIRECTORY"], exist_ok=True)
            for node_id in self.processes:
                shutil.copy(self.get_log_path(node_id), os.environ["LOG_DIRECTORY"])
        shutil.rmtree(self.directory, ignore_errors=True)
        shutil.rmtree(self.runtime_root, ignore_errors=True)

    def get_runtime_directory(self, node_id):
        return os.path.join(self.runtime_root, str(node_id))

    def get_data_directory(self, node_id):
        return os.path.join(self.directory, f"storage-{node_id}")

    def get_log_path(self, node_id):
        return os.path.join(self.directory, f"storage-{node_id}.log")

    def start_node(self, node_id, options=(), data_directory=None, **popen_options):
        command = [BINARY, "storage", "--config", self.config, "--node-id", str(node_id), "--data-dir", data_directory or self.get_data_directory(node_id),
                   "--runtime-dir", self.get_runtime_directory(node_id), *self.node_options, *options]
        with open(self.get_log_path(node_id), "a") as log:
            self.processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment, **popen_options)

    def start_all_nodes(self):
        for node_id in self.node_ids:
            if not self.is_running(node_id):
                self.start_node(node_id)
        if not wait_until(self.is_healthy, 60):
            raise SetupError(f"the cluster is not healthy after 60 s: {self.run_command('status').stdout}")

    def is_running(self, node_id):
        return node_id in self.processes and self.processes[node_id].poll() is None

    def start_load(self, *options):
        self.loads.append(Load(self, options))
        return self.loads[-1]

    def run_command(self, *arguments, timeout=300):
        return subprocess.run([BINARY, *map(str, arguments), "--config", self.config], capture_output=True, text=True, errors="replace", env=self.environment, timeout=timeout)

    def get_status(self):
        try:
            return json.loads(self.run_command("status", "--json").stdout)
        except ValueError:
            return {}

    def is_healthy(self):
        """Reports whether every shard serves and has replica_count current voters."""
        status = self.get_status()
        nodes = [node.get("status") for node in status.get("nodes") or []]
        if not nodes or not all(nodes) or status["unavailable_shards"]:
            return False
        return all(replica["role"] in ("leader", "follower") and len(replica["voters"]) == self.replica_count and not replica["lagging_nodes"]
                   for node in nodes for replica in node["replicas"] or [])

    def get_peak_memory_mib(self, node_id):
        with open(f"/proc/{self.processes[node_id].pid}/status") as status:
            return next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))


def run_main(main):
    """Exits with the result of main, or with 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        exit_code = main()
    except Exception:
        traceback.print_exc()
        print("setup error")
        exit_code = 2
    sys.exit(exit_code)


def report_verdict(is_correct, expected, got):
    print(f"{'PASS' if is_correct else 'FAIL'}: expected {expected}; got {got}")
    return 0 if is_correct else 1
