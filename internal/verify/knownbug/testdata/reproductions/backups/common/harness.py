"""Process and cluster functions of the reproductions.

JUBILEE_BINARY is the executable, JUBILEE_SOURCE a checkout, and BASE_PORT the first of 40 free loopback ports.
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
PREVIOUS_BINARY = os.path.abspath(os.environ.pop("JUBILEE_PREVIOUS_BINARY", "jubilee-0.4.0"))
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


def require_condition(is_satisfied, message):
    if not is_satisfied:
        raise RuntimeError(message)


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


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

    def import_items(self, items):
        with open("items.jsonl", "w") as file:
            file.writelines(json.dumps(item) + "\n" for item in items)
        self.run_command("import", "--source=other", "items.jsonl")
        os.remove("items.jsonl")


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
