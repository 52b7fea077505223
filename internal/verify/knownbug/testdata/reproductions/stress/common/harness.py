"""Starts a zoned cluster of real processes and runs checked load against it.

Environment: JUBILEE_BINARY (executable), BASE_PORT (first of at most 100 ports), TMPDIR (parent of all data).
"""
import json
import os
import shutil
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

ZONES = "abc"


class SetupError(Exception):
    """The scenario could not be established, so it has no verdict."""


def wait_until(predicate, timeout_seconds, interval_seconds=0.5):
    """Returns the seconds until predicate() is true, or None after timeout_seconds."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout_seconds:
        if predicate():
            return time.monotonic() - start_time
        time.sleep(interval_seconds)
    return None


class Cluster:
    """Node N is in zone ZONES[(N - 1) % 3] and listens on BASE_PORT + N.

    With is_pinned and at least 8 usable cores, nodes get one of the first 6 cores each, and clients get the rest.
    """

    def __init__(self, node_count=6, shard_count=30, is_pinned=True, storage_flags=(), memory_limit="1500MiB"):
        for name in ("JUBILEE_BINARY", "BASE_PORT"):
            if name not in os.environ:
                raise SetupError(f"environment variable {name} is not set")
        self.binary = os.path.abspath(os.environ["JUBILEE_BINARY"])
        self.base_port = int(os.environ["BASE_PORT"])
        self.node_count, self.shard_count = node_count, shard_count
        self.storage_flags = list(storage_flags)
        self.directory = tempfile.mkdtemp(prefix="jubilee-stress-")
        self.runtime_root = tempfile.mkdtemp(prefix="jubilee-runtime-", dir="/dev/shm")  # Sync records count only on tmpfs.
        self.config_path = os.path.join(self.directory, "cluster", "cluster.yaml")
        self.environment = {key: value for key, value in os.environ.items() if not key.startswith("JUBILEE_")}
        self.environment["XDG_CACHE_HOME"] = os.path.join(self.directory, "cache")
        self.node_environment = {"GOMEMLIMIT": memory_limit}
        self.cores = sorted(os.sched_getaffinity(0))
        self.is_pinned = is_pinned and len(self.cores) >= 8
        self.node_processes, self.processes = {}, []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
        for process in self.processes:
            process.wait()
        shutil.rmtree(self.runtime_root, ignore_errors=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_address(self, node_id):
        return f"127.0.0.1:{self.base_port + node_id}"

    def get_host_argument(self, node_id):
        return f"{self.get_address(node_id)}@{ZONES[(node_id - 1) % 3]}"

    def get_zone_node_ids(self, zone):
        return [node_id for node_id in range(1, self.node_count + 1) if ZONES[(node_id - 1) % 3] == zone]

    def get_node_prefix(self, node_id):
        return ["taskset", "-c", str(self.cores[(node_id - 1) % 6])] if self.is_pinned else []

    def get_client_prefix(self):
        return ["taskset", "-c", ",".join(map(str, self.cores[6:]))] if self.is_pinned else []

    def start_process(self, arguments, extra_environment=None, **options):
        process = subprocess.Popen([str(argument) for argument in arguments], stdin=subprocess.DEVNULL,
                                   env={**self.environment, **(extra_environment or {})}, **options)
        self.processes.append(process)
        return process

    def run_command(self, *arguments):
        """Runs a jubilee subcommand with --config, and returns (exit code, stdout, stderr)."""
        process = self.start_process(self.get_client_prefix() + [self.binary, *arguments, "--config", self.config_path],
                                     stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        output, error_output = process.communicate()
        return process.returncode, output, error_output

    def start_cluster(self):
        hosts = ",".join(self.get_host_argument(node_id) for node_id in range(1, self.node_count + 1))
        result = subprocess.run([self.binary, "init", "--output-dir", os.path.dirname(self.config_path), "--storage-hosts",
                                 hosts, "--shards", str(self.shard_count)], capture_output=True, text=True, env=self.environment)
        if result.returncode:
            raise SetupError(f"init exited with code {result.returncode}: {result.stderr}")
        self.start_nodes(range(1, self.node_count + 1))
        if wait_until(self.is_fully_replicated, 90) is None:
            raise SetupError(f"shard_count={self.shard_count}: not all shards had 3 voters within 90 s")

    def start_nodes(self, node_ids):
        for node_id in node_ids:
            with open(self.get_path("log", node_id), "a") as log_file:
                self.node_processes[node_id] = self.start_process(
                    self.get_node_prefix(node_id) + [self.binary, "storage", "--config", self.config_path, "--node-id", node_id,
                                                     "--data-dir", self.get_path("data", node_id), "--runtime-dir",
                                                     self.get_path("runtime", node_id), *self.storage_flags],
                    self.node_environment, stdout=log_file, stderr=log_file)

    def get_path(self, kind, node_id):
        return os.path.join(self.runtime_root if kind == "runtime" else self.directory, f"{kind}-{node_id}")

    def signal_nodes(self, node_ids, signal_number):
        """Sends signal_number to the nodes. After SIGKILL or SIGTERM, waits for their exit."""
        for node_id in node_ids:
            self.node_processes[node_id].send_signal(signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            for node_id in node_ids:
                self.node_processes[node_id].wait()

    def power_off_nodes(self, node_ids):
        """Kills the nodes and deletes their runtime directories, as a reboot does. Their disks stay intact."""
        self.signal_nodes(node_ids, signal.SIGKILL)
        for node_id in node_ids:
            shutil.rmtree(self.get_path("runtime", node_id), ignore_errors=True)

    def get_status(self, timeout="2s"):
        exit_code, output, _ = self.run_command("status", "--json", "--no-status-records", "--timeout", timeout)
        return json.loads(output) if exit_code == 0 else {"shards": [], "nodes": []}

    def is_fully_replicated(self):
        shards = self.get_status("10s")["shards"]
        return bool(shards) and all(shard.get("is_serving") and shard.get("voting_replica_count") == 3 for shard in shards)


class SlowDiskCluster(Cluster):
    """Every sync of a node takes sync_delay_ms longer, until set_sync_delay changes that."""

    def __init__(self, sync_delay_ms, **options):
        super().__init__(**options)
        self.set_sync_delay(range(1, self.node_count + 1), sync_delay_ms)

    def get_node_prefix(self, node_id):
        wrapper_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "slow_sync.py")
        return [sys.executable, wrapper_path, self.get_path("delay", node_id)] + super().get_node_prefix(node_id)

    def set_sync_delay(self, node_ids, sync_delay_ms):
        for node_id in node_ids:
            descriptor = os.open(self.get_path("delay", node_id), os.O_WRONLY | os.O_CREAT, 0o600)
            os.write(descriptor, struct.pack("i", sync_delay_ms * 1000))
            os.close(descriptor)


class Load:
    """One checked `jubilee bench` process. The constructor returns 1 s into the timed run."""

    def __init__(self, cluster, rate, duration_seconds, client_count=16, key_count=200000, workload="boards",
                 warmup_seconds=3, flags=()):
        self.events, self.log_lines, self.result, self.start_time = [], [], None, None
        self.output_file = tempfile.TemporaryFile("w+", dir=cluster.directory)
        self.process = cluster.start_process(
            cluster.get_client_prefix() + [cluster.binary, "bench", "--config", cluster.config_path, "--workload", workload,
                                           "--keys", key_count, "--rate", rate, "--duration", f"{duration_seconds}s",
                                           "--warmup", f"{warmup_seconds}s", "--clients", client_count, "--max-outstanding", 65536,
                                           "--data-dir", cluster.directory, "--progress", "--json", *flags],
            stdout=self.output_file, stderr=subprocess.PIPE, text=True)
        threading.Thread(target=self.read_log, daemon=True).start()
        wait_until(lambda: self.start_time or self.process.poll() is not None, 400, 0.02)
        if not self.start_time:
            raise SetupError("bench did not start its timed run: " + "".join(self.log_lines[-5:]))

    def read_log(self):
        for line in self.process.stderr:
            self.log_lines.append(line)
            if self.start_time is None and " txn/s " in line:
                self.start_time = time.monotonic() - float(line.split()[0])

    def get_elapsed_seconds(self):
        return time.monotonic() - self.start_time

    def sleep_until(self, elapsed_seconds):
        time.sleep(max(0, elapsed_seconds - self.get_elapsed_seconds()))

    def record_event(self, text):
        self.events.append((self.get_elapsed_seconds(), text))

    def wait_for_result(self):
        if self.process.wait():
            raise SetupError(f"bench exited with code {self.process.returncode}: " + "".join(self.log_lines[-5:]))
        self.output_file.seek(0)
        self.result = json.load(self.output_file)
        return self.result

    def summarize_window(self, start_second, end_second):
        """Aggregates the 1 s samples in (start_second, end_second]. Percentiles are the median and maximum sample."""
        samples = [sample for sample in self.result["timeline"] if start_second < round(sample["elapsed_seconds"]) <= end_second]
        failed_count = sum(sample["failed"] for sample in samples)
        succeeded_count = sum(sample["succeeded"] for sample in samples)
        failures = {}
        for sample in samples:
            for kind, count in sample["failures"].items():
                failures[kind] = failures.get(kind, 0) + count
        summary = {"rate": succeeded_count / len(samples), "failed_count": failed_count, "failures": failures,
                   "failed_fraction": failed_count / max(1, failed_count + succeeded_count)}
        for field in ("commit_p50_ms", "commit_p99_ms", "read_p50_ms", "read_p99_ms"):
            summary[field] = statistics.median(sample[field] for sample in samples)
            summary["max_" + field] = max(sample[field] for sample in samples)
        return summary

    def print_window(self, label, start_second, end_second):
        summary = self.summarize_window(start_second, end_second)
        print(f"{label:>10} {start_second:3}-{end_second:<3} s {summary['rate']:6.0f}/s commit p50 {summary['commit_p50_ms']:4.0f} "
              f"p99 {summary['commit_p99_ms']:4.0f} (max {summary['max_commit_p99_ms']:4.0f}) read p50 {summary['read_p50_ms']:3.0f} p99 "
              f"{summary['read_p99_ms']:4.0f} (max {summary['max_read_p99_ms']:4.0f}) ms failed {summary['failed_fraction']:.2%} "
              f"{summary['failures'] or ''}")
        return summary

    def print_timeline(self, window_seconds=5):
        end_second = round(self.result["timeline"][-1]["elapsed_seconds"])
        for start_second in range(0, end_second, window_seconds):
            for event_time, text in self.events:
                if start_second <= event_time < start_second + window_seconds:
                    print(f"  at {event_time:.1f} s: {text}")
            self.print_window("", start_second, min(end_second, start_second + window_seconds))
        print(f"checked {self.result['checked_transactions']} transactions: {self.result['violations']} violations, "
              f"{self.result['failed']} failed")


def run_scenario(scenario):
    """Exits with 0 if scenario() returns True, 1 if it returns False, and 2 on any exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_correct = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"setup error: {error}")
        sys.exit(2)
    sys.exit(0 if is_correct else 1)
