"""A later start replaces the files of its earlier start's recorders, and only those."""

import signal

from later_jobs import PRELUDE, job, undisturbed

WRITING = (
    PRELUDE
    + """
neuron = nest.Create("iaf_psc_exp", params={"I_e": 600.0})
nest.Connect(neuron, nest.Create("spike_recorder", params={"record_to": "ascii"}))
at("start")
with nest.RunManager():
    for turn in range(4):
        at(turn)
        nest.Run(50)
"""
)
NAME = "spike_recorder-2-0.dat"


def assert_writes_all(folder):
    undisturbed(WRITING, folder)
    assert (folder / NAME).read_text() == (folder / "good" / NAME).read_text()


def test_a_files_name_is_synced_before_the_file_is_made(tmp_path):
    noting = f"""
def fsync(file, real=os.fsync):
    real(file)
    print(os.path.basename(os.readlink(f"/proc/self/fd/{{file}}")), os.path.exists("{NAME}"))
os.fsync = fsync
"""
    assert job(WRITING, tmp_path, {"start": noting}).stdout.startswith("recorders-files False\nkept False\n")


def test_a_job_may_end_before_its_first_run(tmp_path):
    assert job(WRITING, tmp_path, {"0": "kill_job()"}).returncode == -signal.SIGKILL
    assert (tmp_path / NAME).exists() and job(WRITING, tmp_path).returncode == 0
    assert_writes_all(tmp_path)


def test_events_whose_runs_were_removed_are_not_replaced(tmp_path):
    job(WRITING, tmp_path)
    (tmp_path / "kept/run-1").rename(tmp_path / "moved")
    for _ in range(2):
        assert "exists, and nest.overwrite_files is False" in job(WRITING, tmp_path).stderr
    assert_writes_all(tmp_path)


def test_a_second_start_on_another_client_of_a_file_server_leaves_them_alone(tmp_path):
    """NFS keeps the flock of a folder on each client."""
    second = """
import subprocess
faults = json.dumps({"start": "import fcntl; fcntl.flock = lambda *_: None"})
words = [sys.executable, "-m", "spikemux.nest", "--out", "kept", "--timeout", "1", "script.py"]
print(subprocess.run(words, env=os.environ | {"FAULTS": faults}, capture_output=True, text=True).stderr)
"""
    first = job(WRITING, tmp_path, {"2": second})
    assert first.returncode == 0 and "exists, and nest.overwrite_files is False" in first.stdout
    assert_writes_all(tmp_path)
