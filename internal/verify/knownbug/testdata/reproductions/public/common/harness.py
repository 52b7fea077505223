"""Process and cluster functions of the reproductions.

JUBILEE_BINARY is the executable, and BASE_PORT the first of 40 free loopback ports.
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

BINARY = os.path.abspath(os.environ.pop("JUBILEE_BINARY", "jubilee"))
for name in ("JUBILEE_SOURCE", "JUBILEE_PREVIOUS_BINARY"):  # The executable warns of unknown JUBILEE_* variables.
    os.environ.pop(name, None)
BASE_PORT = int(os.environ.get("BASE_PORT") or 20000)
IS_CONTROL = "--control" in sys.argv[1:]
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


def encode_value(value):
    return base64.b64encode(value if isinstance(value, bytes) else value.encode()).decode()


def get_metric(port, name):
    with HTTP_OPENER.open(f"http://127.0.0.1:{port}/metrics", timeout=20) as reply:
        return sum(float(line.rsplit(" ", 1)[1]) for line in reply.read().decode().splitlines() if line.startswith((name + "{", name + " ")))


class Cluster:
    """A cluster of `jubilee up`. Its coordinators take the first ports from base_port, and its nodes the next."""

    def __init__(self, directory, *flags, base_port=BASE_PORT, coordinator_count=1, binary=BINARY):
        directory = os.path.abspath(directory)
        command = [binary, "up", "--json", "--data-dir", directory, "--base-port", str(base_port), "--coordinators", str(coordinator_count), *flags]
        self.process = start_process(command, f"{directory}.log", stdout=subprocess.PIPE)
        self.process.stop_signal = signal.SIGTERM
        ready_line = self.process.stdout.readline()
        require_condition(b"storage_nodes" in ready_line, f"jubilee up failed: {ready_line} {read_text(f'{directory}.log')[-1000:]}")
        self.description = json.loads(ready_line)
        self.node_pids = [node["pid"] for node in self.description["storage_nodes"]]
        self.directory, self.base_port, self.config_path = directory, base_port, f"{directory}/cluster.yaml"
        self.api_token = read_text(f"{directory}/credentials/api-token").strip()

    def run_command(self, *arguments, **options):
        return run_jubilee(*arguments, "--config", self.config_path, **options)

    def start_command(self, log_path, *arguments, **options):
        return start_process([BINARY, *arguments, "--config", self.config_path], log_path, **options)

    def open_call(self, method, body, timeout_seconds, api_token=None, extra_headers=None):
        headers = {"Authorization": f"Bearer {api_token or self.api_token}", "Content-Type": "application/json", "Connect-Timeout-Ms": str(int(min(timeout_seconds, 60) * 1000))}
        request = urllib.request.Request(f"http://127.0.0.1:{self.base_port}/jubilee.v1.TransactionService/{method}", json.dumps(body).encode(), headers | (extra_headers or {}))
        return HTTP_OPENER.open(request, timeout=timeout_seconds + 2)

    def call_api(self, method, body, timeout_seconds=8, api_token=None):
        """Returns the HTTP status and the decoded reply. The status is 0 after a transport error."""
        try:
            with self.open_call(method, body, timeout_seconds, api_token) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as error:
            return error.code, {"message": error.read().decode()}
        except OSError as error:
            return 0, {"message": repr(error)}

    def commit_writes(self, writes, timeout_seconds=8):
        """Returns whether the commit is acknowledged. Its status record is on the shard of the first key."""
        status, reply = self.call_api("NewTransactionId", {"homeKey": writes[0]["key"]}, timeout_seconds)
        return status == 200 and self.call_api("Commit", {"transactionId": reply["transactionId"], "writes": writes}, timeout_seconds)[0] == 200

    def put_value(self, key, value, timeout_seconds=8):
        return self.commit_writes([{"key": key, "put": {"value": encode_value(value)}}], timeout_seconds)


def run_reproduction(check_behavior, timeout_seconds):
    """Exits with 0 for correct behavior, 1 for the fault and 2 for a setup error. check_behavior returns (is_correct, verdict)."""
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    signal.alarm(timeout_seconds)
    sys.stdout.reconfigure(line_buffering=True)
    directory = tempfile.mkdtemp(prefix="jubilee-")
    os.chdir(directory)
    os.mkdir("runtime", 0o700)
    os.environ.update(JUBILEE_RUNTIME_DIR=f"{directory}/runtime", XDG_CACHE_HOME=f"{directory}/cache", AWS_EC2_METADATA_DISABLED="true")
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
    print(verdict)
    os._exit(exit_code)
