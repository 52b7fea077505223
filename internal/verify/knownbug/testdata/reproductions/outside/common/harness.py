"""Starts etcd and `jubilee up` as separate processes, and calls the HTTP/JSON API."""

import base64
import http.client
import json
import os
import pwd
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import uuid

EXIT_CORRECT, EXIT_FAULT, EXIT_SETUP_ERROR = 0, 1, 2
START_TIME = time.monotonic()


class SetupError(Exception):
    pass


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def encode_bytes(data):
    return base64.b64encode(data).decode()


def create_transaction_id():
    bits = int(time.time() * 1000) << 80 | int.from_bytes(os.urandom(10), "big")
    bits = bits & ~(0xF << 76) | 0x7 << 76
    return str(uuid.UUID(int=bits & ~(0x3 << 62) | 0x2 << 62))


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            result = predicate()
            if result:
                return result
        except (OSError, http.client.HTTPException, ValueError, KeyError, subprocess.SubprocessError):
            pass
        time.sleep(0.1)
    raise SetupError(f"timeout of {timeout_seconds} s while waiting for {description}")


def post_json(address, path, body, headers=None, timeout_seconds=10):
    connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
    try:
        connection.request("POST", path, json.dumps(body), {"Content-Type": "application/json", **(headers or {})})
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    finally:
        connection.close()


class Environment:
    """Owns a temporary directory and the process groups that it starts."""

    def __init__(self, default_base_port):
        self.binary = os.environ.get("JUBILEE_BINARY")
        if not self.binary or not os.access(self.binary, os.X_OK):
            raise SetupError("JUBILEE_BINARY does not name an executable")
        self.binary = os.path.abspath(self.binary)
        self.base_port = int(os.environ.get("BASE_PORT", default_base_port))
        self.is_control = "--control" in sys.argv[1:]
        self.directory = tempfile.mkdtemp(prefix="jubilee-outside-")
        os.chmod(self.directory, 0o755)
        self.processes = []

    def start_process(self, name, command, stop_signal=signal.SIGKILL, **options):
        if not shutil.which(command[0]):
            raise SetupError(f"{command[0]} is not in PATH")
        with open(os.path.join(self.directory, name + ".log"), "ab") as log_file:
            options.setdefault("stdout", log_file)
            process = subprocess.Popen(command, stderr=log_file, start_new_session=True, cwd=self.directory, **options)
        self.processes.append((process, stop_signal))
        return process

    def read_log(self, name):
        with open(os.path.join(self.directory, name + ".log"), errors="replace") as log_file:
            return log_file.read()

    def stop_processes(self):
        for process, stop_signal in reversed(self.processes):
            if process.poll() is not None:
                continue
            os.killpg(process.pid, signal.SIGCONT)
            process.send_signal(stop_signal)
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.directory, file=sys.stderr)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario, default_base_port):
    """Runs scenario(environment), which returns (is_correct, figure), prints the figure and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_SETUP_ERROR))
    environment = None
    try:
        environment = Environment(default_base_port)
        is_correct, figure = scenario(environment)
        exit_code = EXIT_CORRECT if is_correct else EXIT_FAULT
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        exit_code, figure = EXIT_SETUP_ERROR, f"setup error: {error}"
    finally:
        if environment:
            environment.stop_processes()
    print(figure, flush=True)
    os._exit(exit_code)


class EtcdCluster:
    """Uses 2 * member_count ports from first_port."""

    def __init__(self, environment, first_port, member_count=1, flags=(), host="127.0.0.1", command_prefix=()):
        self.environment = environment
        self.addresses = [f"{host}:{first_port + 2 * index}" for index in range(member_count)]
        peer_urls = [f"http://127.0.0.1:{first_port + 2 * index + 1}" for index in range(member_count)]
        self.names = [f"etcd-{first_port + 2 * index}" for index in range(member_count)]
        initial_cluster = ",".join(f"{name}={url}" for name, url in zip(self.names, peer_urls))
        self.commands = [
            [*command_prefix, "etcd", "--name", name, "--data-dir", name, "--listen-client-urls", f"http://{address}",
             "--advertise-client-urls", f"http://{address}", "--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url,
             "--initial-cluster", initial_cluster, "--auto-compaction-retention=10s", *flags]
            for name, address, peer_url in zip(self.names, self.addresses, peer_urls)]
        self.processes = [None] * member_count
        self.url = "etcd://" + ",".join(self.addresses)
        for index in range(member_count):
            self.start_member(index)
        wait_until(lambda: all(self.get_status(index).get("leader") for index in range(member_count)), 60, "an etcd leader")

    def start_member(self, index):
        self.processes[index] = self.environment.start_process(self.names[index], self.commands[index])

    def call_method(self, path, body, index=0, headers=None):
        return post_json(self.addresses[index], "/v3/" + path, body, headers)[1]

    def get_status(self, index=0):
        return self.call_method("maintenance/status", {}, index)

    def is_healthy(self, index=0):
        """Reports whether the member completes a linearizable read."""
        connection = http.client.HTTPConnection(self.addresses[index], timeout=5)
        try:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
        finally:
            connection.close()


class JubileeCluster:
    """Runs `jubilee up` with two coordinators and three nodes, on 5 ports from first_port."""

    def __init__(self, environment, first_port, store_urls=(), flags=(), name="jubilee", start_timeout_seconds=60):
        self.environment = environment
        self.directory = os.path.join(environment.directory, name)
        command = [environment.binary, "up", "--json", "--data-dir", self.directory, "--base-port", str(first_port), *flags]
        for url in store_urls:
            command += ["--store", url]
        self.process = environment.start_process(name, command, signal.SIGTERM, stdout=subprocess.PIPE)
        line = self.process.stdout.readline() if select.select([self.process.stdout], [], [], start_timeout_seconds)[0] else b""
        if not line:
            with open(self.directory + ".log") as log_file:
                raise SetupError(f"jubilee up printed no ready line within {start_timeout_seconds} s: {log_file.read()[-1000:]}")
        self.info = json.loads(line)
        self.agents = self.info["storage_nodes"]
        self.addresses = [coordinator["url"].split("//")[1] for coordinator in self.info["coordinators"]]

    def call_method(self, method, body, timeout_seconds=8, coordinator_index=0):
        """Returns ("ok", reply), (error code, error), or ("transport", error) if there is no reply."""
        headers = {"Connect-Timeout-Ms": str(int(timeout_seconds * 1000)), "Authorization": "Bearer " + self.info["api_token"]}
        try:
            status, reply = post_json(self.addresses[coordinator_index], "/jubilee.v1.TransactionService/" + method, body, headers, timeout_seconds + 5)
        except (OSError, http.client.HTTPException, ValueError) as error:
            return "transport", {"message": str(error)}
        return ("ok" if status == 200 else reply.get("code", "unknown")), reply

    def commit_writes(self, writes, timeout_seconds=8):
        return self.call_method("Commit", {"transactionId": create_transaction_id(), "writes": writes}, timeout_seconds)

    def put_value(self, key, value, timeout_seconds=8):
        return self.commit_writes([{"key": key, "put": {"value": encode_bytes(value)}}], timeout_seconds)

    def run_command(self, *arguments, timeout_seconds=60, variables=None):
        command = [self.environment.binary, *arguments, "--config", self.info["config"]]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds, env=variables)

    def import_random_items(self, item_count, value_bytes):
        path = os.path.join(self.environment.directory, "items.jsonl")
        with open(path, "w") as output:
            for index in range(item_count):
                print(json.dumps({"key": f"item/{index}", "value_base64": encode_bytes(os.urandom(value_bytes))}), file=output)
        result = self.run_command("import", "--source=other", "--rate-per-shard=0", path, timeout_seconds=150)
        os.remove(path)
        if result.returncode:
            raise SetupError(f"import exited with code {result.returncode}: {result.stderr[-500:]}")

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)
