"""Shifts the wall clock of a child process, in its private copy of the vDSO on x86-64. The machine's clock is unchanged."""

import contextlib
import ctypes
import functools
import os
import platform
import struct
import subprocess

from harness import SetupError

PTRACE_TRACEME, PTRACE_DETACH, SHT_DYNSYM = 0, 17, 11


def find_symbol_offset(image, name):
    section_offset, = struct.unpack_from("<Q", image, 0x28)
    section_count, = struct.unpack_from("<H", image, 0x3C)
    sections = [struct.unpack_from("<IIQQQQIIQQ", image, section_offset + 64 * index) for index in range(section_count)]
    symbols = next(section for section in sections if section[1] == SHT_DYNSYM)
    for offset in range(symbols[4], symbols[4] + symbols[5], 24):
        name_offset, _, _, _, value, _ = struct.unpack_from("<IBBHQQ", image, offset)
        if image[sections[symbols[6]][4] + name_offset:].startswith(name + b"\0"):
            return value
    raise SetupError(f"the vDSO has no symbol {name}")


def write_clock_function(pid, offset_seconds):
    with open(f"/proc/{pid}/maps") as maps:
        start, end = (int(address, 16) for address in next(line for line in maps if "[vdso]" in line).split()[0].split("-"))
    # mov eax, SYS_clock_gettime; syscall; cmp edi, CLOCK_REALTIME; jne end; add qword [rsi], offset_seconds; end: ret
    code = bytes.fromhex("b8e4000000 0f05 83ff00 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), code, start + find_symbol_offset(os.pread(memory.fileno(), end - start, start), b"__vdso_clock_gettime"))


def start_with_offset(workspace, offset_seconds, command, log_name, environment=None):
    if platform.machine() != "x86_64":
        raise SetupError("the clock function is for x86-64")
    libc = ctypes.CDLL(None)
    with open(workspace.get_path(log_name), "ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**workspace.environment, **(environment or {})},
                                   start_new_session=True, preexec_fn=lambda: libc.ptrace(PTRACE_TRACEME, 0, 0, 0))
    workspace.processes.append(process)
    os.waitpid(process.pid, 0)  # A traced process stops after exec.
    write_clock_function(process.pid, offset_seconds)
    libc.ptrace(PTRACE_DETACH, process.pid, 0, 0)
    return process


@contextlib.contextmanager
def shift_wall_clock(workspace, offset_seconds):
    """Applies offset_seconds to the processes that workspace starts within the context."""
    workspace.start_process = functools.partial(start_with_offset, workspace, offset_seconds)
    try:
        yield
    finally:
        del workspace.start_process
