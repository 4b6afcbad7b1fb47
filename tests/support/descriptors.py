"""Reaches the open files and connections of a process that a test has started."""

import ctypes
import os

PIDFD_GETFD = 438  # The number of that system call, on all processors.


def copy_descriptor(pid, descriptor):
    with open(os.pidfd_open(pid), "rb") as process:
        copy = ctypes.CDLL(None, use_errno=True).syscall(PIDFD_GETFD, process.fileno(), descriptor, 0)
    if copy < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return copy
