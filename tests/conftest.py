import os
import shutil
import site
import tempfile

import pytest
from inherited import reset_signals

OWN_FOLDER = pytest.StashKey()


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config):
    reset_signals()
    # Processes that share the default folder remove its old subfolders, and by a race one that is in use.
    if not config.option.basetemp:
        config.option.basetemp = config.stash[OWN_FOLDER] = tempfile.mkdtemp(prefix="pytest-")


@pytest.fixture(autouse=True)
def own_home(tmp_path_factory, monkeypatch):
    """Runs leave pointers to their witnesses there. The user's packages and caches stay in use."""
    monkeypatch.setenv("PYTHONUSERBASE", site.getuserbase())
    monkeypatch.setenv("XDG_CACHE_HOME", os.environ.get("XDG_CACHE_HOME", os.path.expanduser("~/.cache")))
    monkeypatch.setenv("HOME", str(home := tmp_path_factory.mktemp("home")))
    return home


def pytest_sessionfinish(session):
    """A failed test's files stay, with the whole logs."""
    if OWN_FOLDER in session.config.stash and not session.testsfailed:
        shutil.rmtree(session.config.stash[OWN_FOLDER], ignore_errors=True)


def pytest_terminal_summary(terminalreporter, exitstatus, config):
    if exitstatus == pytest.ExitCode.TESTS_FAILED:
        terminalreporter.write_line(f"The tests' files and logs are in {config.option.basetemp}")
