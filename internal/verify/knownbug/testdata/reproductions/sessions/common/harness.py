"""A cluster of three storage nodes and one coordinator on loopback, as separate processes."""
import base64, contextlib, json, os, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request

BINARY, BASE_PORT = os.environ["JUBILEE_BINARY"], int(os.environ["BASE_PORT"])
IS_CONTROL = "--control" in sys.argv


def encode(text):
    return base64.b64encode(text.encode()).decode()


class Cluster:
    def __init__(self, stack, shard_count=6, init_flags=(), coordinator_flags=()):
        self.stack, self.directory = stack, tempfile.mkdtemp(prefix="jubilee-history-")
        runtime_directory = tempfile.mkdtemp(dir="/dev/shm")
        stack.callback(shutil.rmtree, self.directory)
        stack.callback(shutil.rmtree, runtime_directory)
        self.config = f"{self.directory}/config/cluster.yaml"
        hosts = ",".join(f"127.0.0.1:{BASE_PORT + 10 + index}" for index in range(3))
        subprocess.run([BINARY, "init", "--output-dir", f"{self.directory}/config", "--storage-hosts", hosts, "--shards", str(shard_count),
                        "--coordinator-hosts", f"127.0.0.1:{BASE_PORT}", *init_flags], check=True, capture_output=True)
        self.nodes = [self.start_process("storage", "--node-id", str(id), "--data-dir", f"{self.directory}/{id}", "--runtime-dir", f"{runtime_directory}/{id}",
                                         "--enable-fault-hooks") for id in (1, 2, 3)]
        self.coordinator = self.start_process("coordinator", "--node-id", "1", *coordinator_flags)
        self.api_token = open(f"{self.directory}/config/credentials/api-token").read().strip()
        self.wait_for_shards()

    def start_process(self, *arguments):
        process = subprocess.Popen([BINARY, *arguments, "--config", self.config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.stack.callback(lambda: (process.kill(), process.wait()))
        return process

    def run_command(self, *arguments):
        return subprocess.run([BINARY, *arguments, "--config", self.config], check=True, capture_output=True, text=True).stdout

    def wait_for_shards(self):
        for _ in range(100):
            with contextlib.suppress(OSError):
                if "items" in self.call("Read", {"keys": [{"key": f"probe/{index}"} for index in range(100)]}, 2000)[0]:
                    return
            time.sleep(0.3)
        raise RuntimeError("the shards do not serve")

    def signal_nodes(self, number):
        for node in self.nodes:
            node.send_signal(number)

    def call(self, method, request, timeout_ms=8000):
        """Returns the JSON reply, and the header Jubilee-Session-Token."""
        headers = {"Authorization": "Bearer " + self.api_token, "Content-Type": "application/json", "Connect-Timeout-Ms": str(timeout_ms)}
        try:
            response = urllib.request.urlopen(urllib.request.Request(
                f"http://127.0.0.1:{BASE_PORT}/jubilee.v1.TransactionService/{method}", json.dumps(request).encode(), headers), timeout=70)
        except urllib.error.HTTPError as error:
            response = error
        return json.load(response), response.headers.get("Jubilee-Session-Token", "")

    def generate_id(self, key):
        return self.call("NewTransactionId", {"homeKey": key})[0]["transactionId"]


def run_script(has_fault):
    """Exits with 1 if has_fault(stack) is true, and with 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with contextlib.ExitStack() as stack:
            is_faulty = has_fault(stack)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("FAULT" if is_faulty else "correct")
    sys.exit(int(is_faulty))


def build_typescript_client(directory):
    """Returns the directory of a built copy of the TypeScript client of JUBILEE_SOURCE."""
    module_directory = f"{directory}/typescript"
    shutil.copytree(os.environ["JUBILEE_SOURCE"] + "/clients/typescript", module_directory, ignore=shutil.ignore_patterns("node_modules", "dist"))
    subprocess.run("npm ci --prefer-offline --no-audit && npm run build", shell=True, cwd=module_directory, check=True, capture_output=True)
    return module_directory
