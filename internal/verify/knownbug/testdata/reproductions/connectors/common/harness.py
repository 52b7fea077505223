"""Starts `jubilee up` as separate processes, and calls the HTTP/JSON API."""

import base64
import http.client
import json
import os
import pwd
import select
import shlex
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
        self.directory = tempfile.mkdtemp(prefix="jubilee-connectors-")
        os.chmod(self.directory, 0o755)
        self.processes = []
        self.variables = {name: value for name, value in os.environ.items() if not name.startswith("JUBILEE_")}
        self.variables["XDG_CACHE_HOME"] = os.path.join(self.directory, "cache")

    def start_process(self, name, command, stop_signal=signal.SIGKILL, **options):
        if not shutil.which(command[0]):
            raise SetupError(f"{command[0]} is not in PATH")
        with open(os.path.join(self.directory, name + ".log"), "ab") as log_file:
            options.setdefault("stdout", log_file)
            options.setdefault("env", self.variables)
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


class JubileeCluster:
    """Runs `jubilee up`. Coordinators take the first ports from first_port, and nodes the next."""

    def __init__(self, environment, first_port, store_urls=(), flags=(), name="jubilee", start_timeout_seconds=60):
        self.environment, self.name, self.first_port = environment, name, first_port
        self.directory = os.path.join(environment.directory, name)
        command = [environment.binary, "up", "--json", "--data-dir", self.directory, "--base-port", str(first_port), *flags]
        for url in store_urls:
            command += ["--store", url]
        self.process = environment.start_process(name, command, signal.SIGTERM, stdout=subprocess.PIPE)
        line = self.process.stdout.readline() if select.select([self.process.stdout], [], [], start_timeout_seconds)[0] else b""
        if not line:
            raise SetupError(f"jubilee up printed no ready line within {start_timeout_seconds} s: {environment.read_log(name)[-1000:]}")
        self.info = json.loads(line)
        self.config_path, self.api_token = self.info["config"], self.info["api_token"]
        self.nodes, self.coordinators = self.info["storage_nodes"], self.info["coordinators"]
        self.urls = [coordinator["url"] for coordinator in self.coordinators]
        self.addresses = [url.split("//")[1] for url in self.urls]

    def call_method(self, method, body, token=None, timeout_seconds=8, coordinator_index=0):
        """Returns ("ok", reply), (error code, error), or ("transport", error) if there is no reply."""
        headers = {"Connect-Timeout-Ms": str(int(timeout_seconds * 1000)), "Authorization": "Bearer " + (token or self.api_token)}
        try:
            status, reply = post_json(self.addresses[coordinator_index], "/jubilee.v1.TransactionService/" + method, body, headers, timeout_seconds + 5)
        except (OSError, http.client.HTTPException, ValueError) as error:
            return "transport", {"message": str(error)}
        return ("ok" if status == 200 else reply.get("code", "unknown")), reply

    def commit_writes(self, writes, **options):
        return self.call_method("Commit", {"transactionId": create_transaction_id(), "writes": writes}, **options)

    def put_value(self, key, value, **options):
        return self.commit_writes([{"key": key, "put": {"value": encode_bytes(value)}}], **options)

    def read_keys(self, keys, **options):
        return self.call_method("Read", {"keys": [{"key": key} for key in keys]}, **options)

    def open_stream(self, method, body, token=None, timeout_seconds=30, coordinator_index=0):
        """Returns the HTTP response of a server stream, whose lines are JSON."""
        connection = http.client.HTTPConnection(self.addresses[coordinator_index], timeout=timeout_seconds)
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + (token or self.api_token)}
        connection.request("POST", "/jubilee.v1.TransactionService/" + method, json.dumps(body), headers)
        return connection.getresponse()

    def get_readiness_status(self, coordinator_index=0):
        connection = http.client.HTTPConnection(self.addresses[coordinator_index], timeout=5)
        try:
            connection.request("GET", "/readyz")
            return connection.getresponse().status
        finally:
            connection.close()

    def run_command(self, *arguments, timeout_seconds=60, config_path=None, standard_input=None):
        command = [self.environment.binary, *arguments, "--config", config_path or self.config_path]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds, input=standard_input, env=self.environment.variables)

    def require_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise SetupError(f"jubilee {' '.join(arguments)} exited with code {result.returncode}: {result.stderr[-500:]}")
        return result.stdout

    def add_credential(self, name, *flags):
        return json.loads(self.require_command("credential", "add", name, *flags, "--json"))["api_token"]

    def cut_off_nodes(self, node_ids, other_node_ids):
        faults = {"blocked_destinations": other_node_ids, "blocked_sources": other_node_ids}
        self.require_command("set-faults", "--node-ids=" + ",".join(map(str, node_ids)), json.dumps(faults))

    def write_partitioned_config(self, name, unreachable_node_ids):
        """Returns the path of a cluster.yaml in which those nodes have closed ports."""
        path = os.path.join(self.directory, name)
        with open(self.config_path) as config, open(path, "w") as output:
            text = config.read()
            for node_id in unreachable_node_ids:
                port = self.first_port + len(self.coordinators) + node_id - 1
                text = text.replace(f"127.0.0.1:{port}", f"127.0.0.1:{port + 10}")
            output.write(text)
        return path

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def list_replica_nodes(self, shard):
        return [node["id"] for node in self.get_status()["nodes"] if any(replica["shard"] == shard for replica in node["status"]["replicas"])]

    def stop_member(self, member, stop_signal=signal.SIGKILL):
        """member is an element of nodes or coordinators."""
        os.kill(member["pid"], stop_signal)
        wait_until(lambda: not is_running(member["pid"]), 30, f"the exit of process {member['pid']}")

    def start_member(self, member, extra_flags=()):
        command = member["command"] if isinstance(member["command"], list) else shlex.split(member["command"])
        member["pid"] = self.environment.start_process(f"{self.name}-restarted", [*command, *extra_flags]).pid


def is_running(pid):
    """A zombie counts as ended once it has no other thread, and so has closed its sockets."""
    try:
        with open(f"/proc/{pid}/stat") as stat_file:
            return stat_file.read().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def get_source_directory():
    source = os.environ.get("JUBILEE_SOURCE", "")
    if not os.path.exists(os.path.join(source, "go.mod")):
        raise SetupError("JUBILEE_SOURCE does not name a checkout")
    return os.path.abspath(source)


def run_build_step(command, directory):
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode:
        raise SetupError(f"{' '.join(command)} exited with code {result.returncode}: {result.stdout[-300:]} {result.stderr[-900:]}")


def build_typescript_script(environment, script_path):
    """Returns the command that runs script_path, which imports ./dist/src/index.js."""
    package = os.path.join(environment.directory, "typescript")
    shutil.copytree(os.path.join(get_source_directory(), "clients", "typescript"), package, ignore=shutil.ignore_patterns("node_modules", "dist"))
    run_build_step(["npm", "ci", "--silent"], package)
    run_build_step(["npx", "tsc"], package)
    return ["node", shutil.copy(script_path, os.path.join(package, "script.mjs"))]


def build_go_program(environment, main_path):
    """Builds main_path as a module outside the checkout, and returns the executable."""
    source, module = get_source_directory(), tempfile.mkdtemp(dir=environment.directory)
    shutil.copy(main_path, os.path.join(module, "main.go"))
    shutil.copy(os.path.join(source, "go.sum"), module)
    with open(os.path.join(source, "go.mod")) as source_module, open(os.path.join(module, "go.mod"), "w") as output:
        output.write(source_module.read().replace("module jubilee.example/jubilee", "module reproduction", 1))
        output.write(f"\nrequire jubilee.example/jubilee v0.0.0\nreplace jubilee.example/jubilee => {source}\n")
    run_build_step(["go", "build", "-mod=mod", "-o", "program", "."], module)
    return os.path.join(module, "program")
