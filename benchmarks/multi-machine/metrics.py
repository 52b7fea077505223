"""Records the metrics of every storage node during a benchmark, and compares the nodes.

  record FILE SECONDS HOST:PORT,...    append each node's gauges and the rates of its counters, until SIGTERM
  select FILE                          print the IDs of the nodes that are now worth a profile
  compare FILE FIRST_TIME LAST_TIME    print each metric's mean between two Unix times, for the median node and those nodes

A line of FILE is a JSON array: either the names of further columns, or the time, the node ID and the columns.
"""

import collections
import gzip
import http.client
import json
import re
import statistics
import sys
import threading
import time

SAMPLE_PATTERN = re.compile(
    r"^(?:jubilee_)?((?:agent_|cycle_(?!wait_seconds_bucket)|transport_|relay_|node_(?!id|cl|old|rel|trust)|credential_(?:requests|read|written)"
    r"|storage_(?:unapplied|installed|degraded)|process_(?:cpu|resident)|go_gc_duration_seconds_count)\w*)(?:\{(.*)\})? (\S+)$",
    re.MULTILINE,
)
LABEL_PATTERN = re.compile(r'(?<!cluster_id)="([^"]*)"')
QUEUEING, REQUESTS = "node_queueing_seconds", "credential_requests_total default"


def fetch_metrics(connection):
    connection.request("GET", "/metrics")
    samples = SAMPLE_PATTERN.findall(connection.getresponse().read().decode())
    return {" ".join([name, *LABEL_PATTERN.findall(labels)]): float(value) for name, labels, value in samples if value != "0"}


def is_counter(name):
    return name.split()[0].endswith(("_total", "_sum", "_count"))


class Recorder:
    def __init__(self, path, interval):
        self.file, self.interval = open(path, "w", buffering=1), interval
        self.names, self.lock = {}, threading.Lock()

    def write_row(self, sample_time, node_id, values):
        with self.lock:
            if new_names := [name for name in values if name not in self.names]:
                self.names.update(dict.fromkeys(new_names))
                print(json.dumps(new_names), file=self.file)
            columns = ",".join(f"{values.get(name, 0):.3g}" for name in self.names)
            print(f"[{sample_time:.1f},{node_id},{columns}]", file=self.file)

    def record_node(self, node_id, address, offset):
        connection, previous, previous_time = http.client.HTTPConnection(address, timeout=5), None, 0
        while True:
            time.sleep((offset - time.time()) % self.interval)
            try:
                current, now = fetch_metrics(connection), time.time()
            except (OSError, http.client.HTTPException):  # The node is down, and its counters will start again.
                connection.close()
                previous = None
                continue
            if previous:
                rates = {name: max(0, value - previous.get(name, 0)) / (now - previous_time) for name, value in current.items() if is_counter(name)}
                self.write_row(now, node_id, current | rates)
            previous, previous_time = current, now


def record_nodes(path, interval, address_list):
    recorder, addresses = Recorder(path, float(interval)), address_list.split(",")
    for index, address in enumerate(addresses):
        threading.Thread(target=recorder.record_node, args=(index + 1, address, recorder.interval * index / len(addresses))).start()


def read_rows(path, first_time=0, last_time=float("inf")):
    """Yields the time, the node ID and the values of each row in the interval."""
    names = []
    with (gzip.open if path.endswith(".gz") else open)(path, "rt") as file:
        for line in file:
            if line.startswith('["'):
                names += json.loads(line)
            elif line.endswith("\n") and first_time <= float(line[1 : line.index(",")]) <= last_time:
                sample_time, node_id, *values = json.loads(line)
                yield sample_time, node_id, dict(zip(names, values))


def compute_means(rows):
    sums, counts = collections.defaultdict(collections.Counter), collections.Counter()
    for _, node_id, values in rows:
        sums[node_id].update(values)
        counts[node_id] += 1
    return {node_id: collections.Counter({name: total / counts[node_id] for name, total in totals.items()}) for node_id, totals in sums.items()}


def select_nodes(means):
    """Returns the three nodes with the most queueing, the three with the most requests, and the median one."""
    by_queueing, by_requests = (sorted(means, key=lambda node_id: -means[node_id][name]) for name in (QUEUEING, REQUESTS))
    return list(dict.fromkeys([*by_queueing[:3], *by_requests[:3], by_requests[len(means) // 2]]))


def print_selection(path):
    print(*select_nodes(compute_means(read_rows(path, time.time() - 5))))


def print_comparison(path, first_time, last_time):
    means = compute_means(read_rows(path, float(first_time), float(last_time)))
    node_ids = select_nodes(means)
    print(f"{'':52}{'median':>9}{'mean':>9}" + "".join(f"{node_id:>9}" for node_id in node_ids))
    for name in sorted({name for values in means.values() for name, value in values.items() if value}):
        column = [values[name] for values in means.values()]
        row = [statistics.median(column), statistics.mean(column), *(means[node_id][name] for node_id in node_ids)]
        label = name.replace("agent_events_total ", "").replace("_total", "")
        print(f"{label[:52]:52}" + "".join(f"{value:9.0f}" if 100 <= value < 1e8 else f"{value:9.3g}" for value in row))


if __name__ == "__main__":
    COMMANDS = {"record": record_nodes, "select": print_selection, "compare": print_comparison}
    if len(sys.argv) < 3 or sys.argv[1] not in COMMANDS:
        sys.exit(__doc__)
    COMMANDS[sys.argv[1]](*sys.argv[2:])
