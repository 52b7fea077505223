"""Runs a continuous backup of a cluster on the bundled store or on PostgreSQL."""

import os
import re
import shutil
import subprocess
import time

from harness import SetupError, format_result, wait_until


def start_backup(cluster, directory, *flags):
    return cluster.workspace.start_process(
        [cluster.binary, "backup", directory, "--continuous", "--point-interval=1s", "--config", cluster.config_path, *flags], "backup.log")


def list_points(workspace):
    """Returns the times of the restore points that the processes of start_backup have logged."""
    return re.findall(r'restore point is complete" as_of=(\S+)', workspace.read_log("backup.log"))


def wait_for_points(workspace, point_count):
    expected_count = len(list_points(workspace)) + point_count
    if not wait_until(lambda: len(list_points(workspace)) >= expected_count, 60):
        raise SetupError(f"fewer than {point_count} new restore points after 60 s: {workspace.read_log('backup.log')[-600:]}")


def start_postgres(workspace):
    """Returns the URL of a new PostgreSQL server on loopback."""
    if not shutil.which("initdb"):
        raise SetupError("initdb is not in PATH")
    port, directory, prefix = workspace.allocate_port(), workspace.get_path("postgres"), []
    os.mkdir(directory)
    if os.geteuid() == 0:  # PostgreSQL refuses to run as root.
        os.chmod(workspace.directory, 0o755)
        shutil.chown(directory, "nobody")
        prefix = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    result = workspace.run_command([*prefix, "initdb", "-D", directory, "-U", "jubilee", "-A", "trust", "--no-sync"])
    if result.returncode != 0:
        raise SetupError("initdb: " + format_result(result))
    workspace.start_process([*prefix, "postgres", "-D", directory, "-p", str(port), "-k", "", "-h", "127.0.0.1"], "postgres.log")
    if not wait_until(lambda: workspace.run_command(["pg_isready", "-h", "127.0.0.1", "-p", port]).returncode == 0, 30):
        raise SetupError("PostgreSQL did not start within 30 s: " + workspace.read_log("postgres.log")[-600:])
    return f"postgres://jubilee@127.0.0.1:{port}/postgres?sslmode=disable"


def stop_agents(cluster):
    for node_id in cluster.addresses:
        cluster.stop_node(node_id)


def save_table(cluster, url):
    """Stops the agents, and copies their PostgreSQL table."""
    stop_agents(cluster)
    subprocess.run(["psql", "-q", url, "-c", "DROP TABLE IF EXISTS copy; CREATE TABLE copy AS TABLE jubilee"], check=True)


def restore_table(cluster, url):
    """Stops the agents, and returns their table to the copy of save_table."""
    stop_agents(cluster)
    subprocess.run(["psql", "-q", url, "-c", "TRUNCATE jubilee; INSERT INTO jubilee OVERRIDING SYSTEM VALUE TABLE copy"], check=True)


def start_on_older_copy(cluster, url):
    """Leaves the agents running on a table that lacks their last terms."""
    save_table(cluster, url)
    cluster.start_all()
    restore_table(cluster, url)
    for node_id in cluster.addresses:
        cluster.start_node(node_id)


def accept_loss_by_restart(cluster, url):
    """Lets agents of 0.4.0 halt on a loss, and start a new history."""
    start_on_older_copy(cluster, url)
    time.sleep(5)  # They mark the leases.
    stop_agents(cluster)
    cluster.start_all()
