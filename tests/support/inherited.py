"""Undoes what a test's process inherits from whoever started it, and would pass on to the program."""

import signal

IGNORED_BY_PYTHON = (signal.SIGPIPE, signal.SIGXFSZ)  # `subprocess` restores these


def reset_signals() -> None:
    """A shell's background job ignores SIGINT and SIGQUIT, and one under `nohup` ignores SIGHUP."""
    for number in signal.valid_signals().difference(IGNORED_BY_PYTHON):
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler if number == signal.SIGINT else signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
