"""Common code of the reproductions: clusters, the Go and TypeScript board programs, and the verdict."""
import atexit, hashlib, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback

COMMON_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
BINARY = os.environ.get("JUBILEE_BINARY", "")
SOURCE = os.environ.get("JUBILEE_SOURCE", "")
BASE_PORT = int(os.environ.get("BASE_PORT", "0"))
IS_CONTROL = "--control" in sys.argv
WORK_DIRECTORY = tempfile.mkdtemp(prefix="board-")
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("JUBILEE_")}
RUNTIME_DIRECTORY = tempfile.mkdtemp(prefix="board-", dir="/dev/shm")  # The sync records of storage nodes must be on tmpfs.
COMMAND_ENVIRONMENT = dict(ENVIRONMENT, XDG_CACHE_HOME=os.path.join(WORK_DIRECTORY, "cache"), JUBILEE_RUNTIME_DIR=RUNTIME_DIRECTORY)
started_processes = []


class SetupError(Exception):
    pass


def clean_up():
    for process in reversed(started_processes):
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
    for process in started_processes:
        process.wait()
    time.sleep(0.3)
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    shutil.rmtree(RUNTIME_DIRECTORY, ignore_errors=True)


atexit.register(clean_up)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def get_path(*names):
    return os.path.join(WORK_DIRECTORY, *names)


class Process:
    """A child in its own process group. `lines` collects its standard output and standard error."""

    def __init__(self, *arguments, cwd=None):
        self.process = subprocess.Popen([str(a) for a in arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                        text=True, env=COMMAND_ENVIRONMENT, start_new_session=True, cwd=cwd)
        started_processes.append(self.process)
        self.lines = []
        self.reader = threading.Thread(target=lambda: [self.lines.append(line.rstrip("\n")) for line in self.process.stdout], daemon=True)
        self.reader.start()

    def is_running(self):
        return self.process.poll() is None

    def find_line(self, text, start_index=0):
        return next((line for line in self.lines[start_index:] if text in line), None)

    def wait_for_line(self, text, timeout=30, start_index=0):
        wait_until(lambda: self.find_line(text, start_index) or not self.reader.is_alive(), timeout)
        return self.find_line(text, start_index)

    def send_signal(self, number):
        if self.is_running():
            self.process.send_signal(number)


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def run_command(*arguments, check=True, input=None, timeout=150, cwd=None, env=None):
    result = subprocess.run([str(a) for a in arguments], capture_output=True, text=True, input=input, timeout=timeout, cwd=cwd, env=env or COMMAND_ENVIRONMENT)
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stdout[-1500:]}{result.stderr[-1500:]}")
    return result


class Cluster:
    """A cluster of `jubilee up` on the ports from BASE_PORT + port_offset."""

    def __init__(self, name, port_offset=0, *flags):
        self.directory, self.config = get_path(name), get_path(name, "cluster.yaml")
        self.up = Process(BINARY, "up", "--json", "--data-dir", self.directory, "--base-port", BASE_PORT + port_offset, *flags)
        line = self.up.wait_for_line('"api_token"', 90)
        if not line:
            raise SetupError(f"`up` printed no result: {self.up.lines[-5:]}")
        self.description = json.loads(line)
        self.urls = ",".join(coordinator["url"] for coordinator in self.description["coordinators"])
        self.token_file = os.path.join(self.directory, "credentials", "api-token")

    def run_cli(self, *arguments, **options):
        return run_command(BINARY, *arguments, "--config", self.config, **options)


def get_cache_directory(name, files):
    digest = hashlib.sha256(SOURCE.encode())
    for path in sorted(files):
        digest.update(open(path, "rb").read())
    return os.path.join(tempfile.gettempdir(), f"{name}-{digest.hexdigest()[:16]}")


def list_files(directory, suffix):
    return [os.path.join(root, name) for root, _, names in os.walk(directory) for name in names if name.endswith(suffix)]


def build_go_program(directory=os.path.join(COMMON_DIRECTORY, "board")):
    """Builds the Go files of `directory` together with the unchanged functions of examples/modeling."""
    module = get_path("module-" + os.path.basename(directory))
    os.makedirs(module)
    for path in list_files(os.path.join(SOURCE, "examples", "modeling"), ".go"):
        if not path.endswith("_test.go"):
            open(os.path.join(module, "recipe_" + os.path.basename(path)), "w").write(open(path).read().replace("package modeling", "package main"))
    for path in list_files(directory, ".go"):
        shutil.copy(path, module)
    requirements = open(os.path.join(SOURCE, "go.mod")).read().replace("module jubilee.example/jubilee", "module board", 1)
    open(os.path.join(module, "go.mod"), "w").write(f"{requirements}\nrequire jubilee.example/jubilee v0.0.0\nreplace jubilee.example/jubilee => {os.path.abspath(SOURCE)}\n")
    shutil.copy(os.path.join(SOURCE, "go.sum"), module)
    run_command("go", "build", "-o", "program", ".", cwd=module, env=ENVIRONMENT, timeout=600)
    return os.path.join(module, "program")


def install_typescript_client(*scripts):
    """Builds and installs the package as its README says, and copies `scripts` beside it. The build is cached in TMPDIR."""
    client = os.path.join(SOURCE, "clients", "typescript")
    cache = get_cache_directory("typescript-client", list_files(os.path.join(client, "src"), ".ts"))
    if not os.path.exists(cache):
        build = get_path("typescript-build")
        shutil.copytree(client, os.path.join(build, "client"), ignore=shutil.ignore_patterns("node_modules"))
        run_command("npm", "ci", cwd=os.path.join(build, "client"), env=ENVIRONMENT)
        archive = run_command("npm", "pack", cwd=os.path.join(build, "client"), env=ENVIRONMENT).stdout.split()[-1]
        open(os.path.join(build, "package.json"), "w").write("{}")
        run_command("npm", "install", os.path.join(build, "client", archive), cwd=build, env=ENVIRONMENT)
        if not os.path.exists(cache):
            os.rename(os.path.join(build, "node_modules"), cache)
    shutil.copytree(cache, get_path("typescript", "node_modules"))
    return [shutil.copy(script, get_path("typescript")) for script in scripts]


def require(condition, description):
    if not condition:
        raise SetupError(description)


def run_reproduction(check_case):
    """check_case returns (is_correct, expected, got)."""
    try:
        if not (BINARY and SOURCE and BASE_PORT):
            raise SetupError("JUBILEE_BINARY, JUBILEE_SOURCE and BASE_PORT must be set")
        is_correct, expected, got = check_case()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error}")
        sys.exit(2)
    print(f"{'CORRECT' if is_correct else 'FAULT'}: expected {expected}; got {got}")
    sys.exit(0 if is_correct else 1)
