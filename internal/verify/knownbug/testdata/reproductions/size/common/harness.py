"""Process and cluster functions of the reproductions.

JUBILEE_BINARY is the executable, JUBILEE_SOURCE a checkout, and BASE_PORT the first of 10 free ports on the addresses 127.16.0.0/16.
"""

import base64
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
import uuid

BINARY = os.path.abspath(os.environ.pop("JUBILEE_BINARY", "jubilee"))
os.environ.pop("JUBILEE_PREVIOUS_BINARY", None)
SOURCE = os.path.abspath(os.environ.pop("JUBILEE_SOURCE", "."))
BASE_PORT = int(os.environ.get("BASE_PORT") or 20000)
IS_CONTROL = "--control" in sys.argv[1:]
SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(sys.argv[0]))
PROCESSES = []
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def start_process(command, log_path=os.devnull, **options):
    """Starts command in its own process group, which run_reproduction kills at the end."""
    log_file = open(log_path, "ab")
    PROCESSES.append(subprocess.Popen(command, start_new_session=True, **{"stdout": log_file, "stderr": log_file, **options}))
    return PROCESSES[-1]


def run_jubilee(*arguments, is_checked=True, timeout_seconds=120, binary=BINARY, **options):
    result = subprocess.run([binary, *arguments], capture_output=True, text=True, timeout=timeout_seconds, **options)
    require_condition(not is_checked or result.returncode == 0, f"jubilee {' '.join(arguments)} exited with {result.returncode}: {result.stderr[-600:]}")
    return result


def wait_until(is_satisfied, timeout_seconds):
    """Returns the seconds until is_satisfied() was true, or None after timeout_seconds."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < timeout_seconds:
        if is_satisfied():
            return time.monotonic() - start_time
        time.sleep(0.1)
    return None


def require_condition(is_satisfied, message):
    if not is_satisfied:
        raise RuntimeError(message)


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def get_setting(name, default):
    return type(default)(os.environ.get(name, default))


def build_program(source_directory, output_path):
    """Builds the Go files of source_directory against JUBILEE_SOURCE."""
    module_directory = tempfile.mkdtemp(dir=".")
    for name in os.listdir(source_directory):
        if name.endswith(".go"):
            shutil.copy(f"{source_directory}/{name}", module_directory)
    shutil.copy(f"{SOURCE}/go.sum", module_directory)
    requirements = read_text(f"{SOURCE}/go.mod").split("\n", 1)[1]
    with open(f"{module_directory}/go.mod", "w") as file:
        file.write(f"module reproduction\n{requirements}\nrequire jubilee.example/jubilee v0.0.0\nreplace jubilee.example/jubilee => {SOURCE}\n")
    subprocess.run(["go", "build", "-trimpath", "-mod=mod", "-o", os.path.abspath(output_path), "."], cwd=module_directory, check=True, env={**os.environ, "GOWORK": "off"})
    return os.path.abspath(output_path)


class Cluster:
    """Storage nodes in three zones. Node N has the address 127.16.0.N, with base_port for storage and the next port for metrics."""

    def __init__(self, directory, node_count, shard_count, base_port=BASE_PORT, init_flags=(), node_flags=(), memory_mib=384):
        self.directory, self.node_count, self.shard_count, self.base_port = os.path.abspath(directory), node_count, shard_count, base_port
        self.config_path, self.node_flags, self.memory_mib, self.processes = f"{self.directory}/cluster.yaml", node_flags, memory_mib, {}
        if not os.path.exists(self.config_path):
            hosts = ",".join(f"127.16.0.{node_id}:{base_port}@{self.get_zone(node_id)}" for node_id in self.list_node_ids())
            run_jubilee("init", "--output-dir", self.directory, "--storage-hosts", hosts, "--coordinator-hosts", f"127.0.0.1:{base_port + 2}", "--shards", str(shard_count), *init_flags)

    def get_zone(self, node_id):
        return "abc"[(node_id - 1) % 3]

    def list_node_ids(self, zone=None):
        return [node_id for node_id in range(1, self.node_count + 1) if zone in (None, self.get_zone(node_id))]

    def start_node(self, node_id):
        command = [BINARY, "storage", "--config", self.config_path, "--node-id", str(node_id), "--data-dir", f"{self.directory}/storage-{node_id}",
                   "--metrics-address", f"127.16.0.{node_id}:{self.base_port + 1}", *self.node_flags]
        environment = {**os.environ, "GOMEMLIMIT": f"{self.memory_mib}MiB", "GOMAXPROCS": "2"}
        self.processes[node_id] = start_process(command, f"{self.directory}/storage-{node_id}.log", env=environment)

    def start_nodes(self):
        for node_id in self.list_node_ids():
            self.start_node(node_id)
        require_condition(wait_until(lambda: self.run_command("node", "bootstrap", is_checked=False).returncode == 0, 120), "node bootstrap did not succeed in 120 s")
        return self

    def run_command(self, *arguments, **options):
        return run_jubilee(*arguments, "--config", self.config_path, **options)

    def import_items(self, items, *flags):
        with open("items.jsonl", "w") as file:
            file.writelines(json.dumps(item) + "\n" for item in items)
        self.run_command("import", "--source=other", "items.jsonl", *flags, timeout_seconds=600)
        os.remove("items.jsonl")


def run_reproduction(check_behavior, timeout_seconds):
    """Exits with 0 for correct behavior, 1 for the fault and 2 for a setup error. check_behavior returns (is_correct, verdict)."""
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    signal.alarm(timeout_seconds)
    sys.stdout.reconfigure(line_buffering=True)
    directory = tempfile.mkdtemp(prefix="jubilee-")
    os.chdir(directory)
    runtime_directory = tempfile.mkdtemp(prefix="jubilee-", dir="/dev/shm")
    os.environ.update(JUBILEE_RUNTIME_DIR=runtime_directory, XDG_CACHE_HOME=f"{directory}/cache", AWS_EC2_METADATA_DISABLED="true")
    try:
        is_correct, verdict = check_behavior()
        exit_code, verdict = (0, f"PASS: {verdict}") if is_correct else (1, f"FAULT: {verdict}")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP ERROR: {error!r}"
    finally:
        signal.alarm(0)
        for process in reversed(PROCESSES):
            if process.poll() is None:
                os.killpg(process.pid, getattr(process, "stop_signal", signal.SIGKILL))
                os.killpg(process.pid, signal.SIGCONT)
                process.wait()
        shutil.rmtree(directory, ignore_errors=True)
        shutil.rmtree(runtime_directory, ignore_errors=True)
    print(verdict)
    os._exit(exit_code)


def start_delay_proxy(cluster, round_trip_seconds):
    """Returns the path of a cluster.yaml whose addresses lead to the nodes over lossless, ordered links with that round trip time."""
    proxy_port = cluster.base_port + 3
    start_process([sys.executable, f"{os.path.dirname(os.path.abspath(__file__))}/delayproxy.py", *map(str, (cluster.node_count, proxy_port, cluster.base_port, round_trip_seconds / 2))], "proxy.log")
    config_path = f"{cluster.directory}/delayed.yaml"
    with open(config_path, "w") as file:
        file.write(read_text(cluster.config_path).replace(f":{cluster.base_port}", f":{proxy_port}"))
    time.sleep(1)
    return config_path
