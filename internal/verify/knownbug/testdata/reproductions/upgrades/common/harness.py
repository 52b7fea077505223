"""Runs a Jubilee cluster of either release as separate processes on loopback."""

import base64
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid


class SetupError(Exception):
    """A failure that is not the fault under test. run_scenario maps it to exit code 2."""


def log_step(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def encode_bytes(value):
    return base64.b64encode(value if isinstance(value, bytes) else value.encode()).decode()


def create_transaction_id():
    bits = int(time.time() * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    bits = bits & ~(0xF << 76) | 0x7 << 76
    return str(uuid.UUID(int=bits & ~(0x3 << 62) | 0x2 << 62))


def wait_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        result = predicate()
        if result or time.monotonic() > deadline:
            return result or None
        time.sleep(interval_seconds)


def get_executable(variable):
    path = os.environ.get(variable)
    if not path or not os.access(path, os.X_OK):
        raise SetupError(f"{variable} must name a jubilee executable")
    return os.path.abspath(path)


def format_result(result):
    return f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()[-600:]}"


class Workspace:
    """Owns a temporary directory, a runtime directory in memory, 100 ports and all started processes."""

    def __init__(self):
        self.binary = get_executable("JUBILEE_BINARY")
        self.next_port = int(os.environ.get("BASE_PORT", 14000))
        self.directory = tempfile.mkdtemp(prefix="jubilee-repro-")
        self.runtime_directory = tempfile.mkdtemp(prefix="jubilee-repro-", dir="/dev/shm")
        self.processes = []
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("JUBILEE_")}
        self.environment.update(XDG_CACHE_HOME=self.get_path("cache"), GOMAXPROCS="2", GOMEMLIMIT="1GiB")

    def get_previous_binary(self):
        return get_executable("JUBILEE_PREVIOUS_BINARY")

    def get_path(self, *names):
        return os.path.join(self.directory, *names)

    def allocate_port(self):
        self.next_port += 1
        return self.next_port - 1

    def allocate_address(self):
        return f"127.0.0.1:{self.allocate_port()}"

    def start_process(self, command, log_name, environment=None):
        with open(self.get_path(log_name), "ab") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       env={**self.environment, **(environment or {})}, start_new_session=True)
        self.processes.append(process)
        return process

    def run_command(self, command, timeout_seconds=300, input_text=None):
        return subprocess.run(list(map(str, command)), input=input_text, capture_output=True, text=True, errors="replace",
                              env=self.environment, timeout=timeout_seconds)

    def read_log(self, log_name):
        with open(self.get_path(log_name), errors="replace") as log:
            return log.read()

    def release_resources(self):
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        shutil.rmtree(self.runtime_directory, ignore_errors=True)
        if not os.environ.get("KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)


class Cluster:
    """A cluster from `jubilee init`. zones has one entry per storage node; an empty entry is no zone."""

    def __init__(self, workspace, name="cluster", shard_count=6, zones=("", "", ""), binary=None, init_flags=(), storage_flags=()):
        self.workspace, self.name, self.binary = workspace, name, binary or workspace.binary
        self.shard_count, self.storage_flags = shard_count, list(storage_flags)
        self.directory = workspace.get_path(name)
        self.config_path = os.path.join(self.directory, "cluster.yaml")
        self.coordinator_ports = {1: workspace.allocate_port(), 2: workspace.allocate_port()}
        self.addresses = {index + 1: workspace.allocate_address() for index in range(len(zones))}
        self.storage_hosts = ",".join(self.addresses[index + 1] + (zone and "@" + zone) for index, zone in enumerate(zones))
        self.nodes, self.coordinators, self.metrics_ports = {}, {}, {}
        result = self.run_init(self.directory, *init_flags)
        if result.returncode != 0:
            raise SetupError("init: " + format_result(result))

    def run_init(self, directory, *flags):
        return self.workspace.run_command([
            self.binary, "init", "--output-dir", directory, "--shards", self.shard_count, "--storage-hosts", self.storage_hosts,
            "--coordinator-hosts", ",".join(f"127.0.0.1:{port}" for port in self.coordinator_ports.values()), *flags])

    def get_data_directory(self, node_id):
        return os.path.join(self.directory, f"storage-{node_id}")

    def get_runtime_directory(self, node_id):
        return os.path.join(self.workspace.runtime_directory, f"{self.name}-{node_id}")

    def read_log(self, node_id):
        return self.workspace.read_log(f"{self.name}-storage-{node_id}.log")

    def start_node(self, node_id, *flags, binary=None, config_path=None):
        os.makedirs(self.get_runtime_directory(node_id), 0o700, exist_ok=True)
        if node_id not in self.metrics_ports:
            self.metrics_ports[node_id] = self.workspace.allocate_port()
        self.nodes[node_id] = self.workspace.start_process(
            [binary or self.binary, "storage", "--config", config_path or self.config_path, "--node-id", str(node_id),
             "--data-dir", self.get_data_directory(node_id), *self.storage_flags, *flags], f"{self.name}-storage-{node_id}.log",
            {"JUBILEE_RUNTIME_DIR": self.get_runtime_directory(node_id), "JUBILEE_METRICS_ADDRESS": f"127.0.0.1:{self.metrics_ports[node_id]}"})

    def stop_node(self, node_id, signal_number=signal.SIGTERM):
        self.nodes[node_id].send_signal(signal_number)
        self.nodes[node_id].wait(60)

    def restart_node(self, node_id, binary=None):
        """One step of the documented rolling restart."""
        self.require_cli("node", "wait-stoppable", node_id, "--timeout=60s", binary=self.workspace.binary)
        self.stop_node(node_id)
        self.start_node(node_id, binary=binary)

    def upgrade_nodes(self):
        self.binary = self.workspace.binary
        for node_id in list(self.nodes):
            self.restart_node(node_id)
        self.require_cli("node", "wait-stoppable", min(self.nodes), "--timeout=60s")

    def add_node(self, zone="", replaced_id=None, is_started=True):
        address = self.workspace.allocate_address()
        command = ("replace", replaced_id) if replaced_id else ("add",)
        node_id = json.loads(self.require_cli("node", *command, address + (zone and "@" + zone), "--json").stdout)["nodes"][0]["id"]
        self.addresses[node_id] = address
        if is_started:
            self.start_node(node_id)
        return node_id

    def start_coordinator(self, coordinator_id=1, binary=None, config_path=None):
        self.coordinators[coordinator_id] = self.workspace.start_process(
            [binary or self.binary, "coordinator", "--config", config_path or self.config_path, "--node-id", str(coordinator_id)],
            f"{self.name}-coordinator-{coordinator_id}.log")
        if not wait_until(lambda: self.call_method("NewTransactionId", {}, coordinator_id=coordinator_id)[0] == "ok", 30):
            raise SetupError(f"coordinator {coordinator_id} of {self.name} did not answer within 30 s")

    def start_all(self):
        for node_id in self.addresses:
            self.start_node(node_id)
        if not self.wait_until_serving(60):
            raise SetupError(f"{self.name} did not serve within 60 s: {self.read_log(1)[-600:]}")
        return self

    def run_cli(self, *arguments, binary=None, config_path=None, **options):
        return self.workspace.run_command([binary or self.binary, *arguments, "--config", config_path or self.config_path], **options)

    def require_cli(self, *arguments, **options):
        result = self.run_cli(*arguments, **options)
        if result.returncode != 0:
            raise SetupError(f"jubilee {' '.join(map(str, arguments))}: {format_result(result)}")
        return result

    def get_status(self, **options):
        result = self.run_cli("status", "--json", "--no-status-records", "--timeout=3s", **options)
        return json.loads(result.stdout) if result.returncode == 0 else {}

    def count_serving_shards(self):
        return sum(bool(shard.get("is_serving")) for shard in self.get_status().get("shards", []))

    def wait_until_serving(self, timeout_seconds):
        return wait_until(lambda: self.count_serving_shards() == self.shard_count, timeout_seconds)

    def get_page(self, node_id, path):
        """Returns (HTTP status, body) of a monitoring page, or (0, "") for a transport error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.metrics_ports[node_id], timeout=5)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def get_metric(self, node_id, name):
        return sum(float(line.rsplit(" ", 1)[1]) for line in self.get_page(node_id, "/metrics")[1].splitlines() if line.startswith(name + "{"))

    def call_method(self, method, body, timeout_seconds=10, coordinator_id=1, token=None):
        """Returns ("ok", reply), (error code, error), or ("unknown", {}) for a transport error."""
        if token is None:
            with open(os.path.join(self.directory, "credentials", "api-token")) as token_file:
                token = token_file.read().strip()
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + token, "Connect-Timeout-Ms": str(int(timeout_seconds * 1000))}
        connection = http.client.HTTPConnection("127.0.0.1", self.coordinator_ports[coordinator_id], timeout=timeout_seconds + 3)
        try:
            connection.request("POST", "/jubilee.v1.TransactionService/" + method, json.dumps(body), headers)
            response = connection.getresponse()
            reply = json.loads(response.read())
            return ("ok" if response.status == 200 else reply.get("code", "unknown")), reply
        except (OSError, http.client.HTTPException, ValueError):
            return "unknown", {}
        finally:
            connection.close()

    def import_items(self, item_count, value_bytes, prefix="fill/"):
        path = self.workspace.get_path("items.jsonl")
        with open(path, "w") as output:
            for index in range(item_count):
                output.write(json.dumps({"key": f"{prefix}{index}", "value": encode_bytes(os.urandom(value_bytes * 3 // 4))}) + "\n")
        self.require_cli("import", path, *(["--source=other"] if self.binary == self.workspace.binary else []))
        os.remove(path)


class AgentCluster(Cluster):
    """Agent nodes in front of the outside store that init_flags names."""

    def start_node(self, node_id, *flags, binary=None, config_path=None):
        os.makedirs(self.get_data_directory(node_id), exist_ok=True)
        if node_id not in self.metrics_ports:
            self.metrics_ports[node_id] = self.workspace.allocate_port()
        self.nodes[node_id] = self.workspace.start_process(
            [binary or self.binary, "agent", "--config", config_path or self.config_path, "--node-id", str(node_id),
             "--state-dir", self.get_data_directory(node_id), *flags], f"{self.name}-storage-{node_id}.log",
            {"JUBILEE_METRICS_ADDRESS": f"127.0.0.1:{self.metrics_ports[node_id]}"})


class CounterLoad:
    """Each worker adds 1 to its four counters in one commit, repeats the ID until it commits, and reads all four back."""

    def __init__(self, cluster, worker_count=3, pause_seconds=0.03):
        self.cluster, self.pause_seconds, self.is_stopped = cluster, pause_seconds, False
        self.violations, self.error_counts, self.commit_counts, self.max_delay_seconds = [], {}, [0] * worker_count, 0
        self.threads = [threading.Thread(target=self.run_worker, args=(index,), daemon=True) for index in range(worker_count)]
        for thread in self.threads:
            thread.start()

    def repeat_call(self, method, body):
        start = time.monotonic()
        while time.monotonic() - start < 300:
            coordinator_id = random.choice(list(self.cluster.coordinators))
            code, reply = self.cluster.call_method(method, body, 5, coordinator_id)
            if code == "ok":
                self.max_delay_seconds = max(self.max_delay_seconds, time.monotonic() - start)
                return reply
            error = f"coordinator {coordinator_id} {code} {reply.get('message', '')[:30]}"
            self.error_counts[error] = self.error_counts.get(error, 0) + 1
            time.sleep(0.1)
        raise SetupError(f"{method} failed for 300 s")

    def run_worker(self, index):
        keys = [f"counter/{index}/{number}" for number in range(4)]
        while not self.is_stopped:
            writes = [{"key": key, "addCounter": {"counter": "n", "delta": "1"}} for key in keys]
            self.repeat_call("Commit", {"transactionId": create_transaction_id(), "writes": writes})
            self.commit_counts[index] += 1
            items = self.repeat_call("Read", {"keys": [{"key": key} for key in keys]})["items"]
            values = [int(item.get("counters", {}).get("n", 0)) for item in items]
            if values != [self.commit_counts[index]] * len(keys):
                self.violations.append(f"worker {index}: expected {self.commit_counts[index]}, got {values}")
                return
            time.sleep(self.pause_seconds)

    def take_summary(self):
        summary = f"commits {sum(self.commit_counts)}, max delay {self.max_delay_seconds:.1f} s, errors {self.error_counts}, violations {self.violations}"
        self.error_counts, self.max_delay_seconds = {}, 0
        return summary

    def stop_workers(self):
        self.is_stopped = True
        for thread in self.threads:
            thread.join(30)


def run_scenario(scenario):
    """Calls scenario(workspace, is_control), which returns (has_fault, verdict), and exits with 0, 1 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    workspace = None
    try:
        workspace = Workspace()
        has_fault, verdict = scenario(workspace, "--control" in sys.argv[1:])
        exit_code, verdict = int(bool(has_fault)), ("FAULT: " if has_fault else "OK: ") + verdict
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"setup error: {error}"
    finally:
        if workspace:
            workspace.release_resources()
    print(verdict, flush=True)
    os._exit(exit_code)
