"""A disk that has missed a script's later job still has the end that this job took back."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
import spikemux
from live_scripts import assert_equals_reference
from machine_trials import SAVING, resume
from script_commands import run_text
from script_machines import EVICTING, KILLED, NETWORK, SERVED, Machines, alone
from spikemux.program import call

FIRST = NETWORK + "trial()\ntrial()\n"
SECOND = FIRST + "trial()\ntrial()\n"
THIRD = SECOND + "trial()\nrest()\ntrial()\n"
KEPT = (*EVICTING, *SAVING, "--out", "kept")


def backup_of(folder):
    """Gives the call that puts it back."""
    copy = shutil.copytree(folder, folder.with_name("backup-of-" + folder.name))

    def put_back():
        shutil.rmtree(folder)
        copy.rename(folder)

    return put_back


def miss_the_second_job(machines, index):
    machines.ends()
    put_back = backup_of(machines.folders[index] / "kept")
    machines.start_again(SECOND)
    assert machines.ends()[1:] == [SERVED] * 2
    put_back()


@pytest.mark.parametrize("spares", [0, 1])
def test_the_script_goes_on_with_it(spares, tmp_path):
    with Machines(tmp_path, FIRST, 3, *KEPT) as machines:
        miss_the_second_job(machines, 2)
        machines.start_again(THIRD, "--spares", str(spares))
        with machines.resting():
            machines.lose(1)
        assert machines.ends() == [alone(THIRD, tmp_path), KILLED, SERVED]
        assert "starts anew" not in machines.errors(0)
    assert_equals_reference(machines.folders[0] / "kept/run-1")


@pytest.mark.parametrize("old", [0, 2])
def test_resume_goes_on_with_it(old, tmp_path):
    with Machines(tmp_path, FIRST, 3, *KEPT) as machines:
        miss_the_second_job(machines, old)
        ends = resume(machines, [0, 1, 2], 150)
        assert [each.returncode for each in ends] == [0] * 3, ends
    assert_equals_reference(machines.folders[0] / "kept/run-1", "--duration", "150")


@pytest.mark.parametrize("old", [0, 2])
def test_gather_takes_it(old, tmp_path):
    with Machines(tmp_path, FIRST, 3, *KEPT) as machines:
        miss_the_second_job(machines, old)
    first, *others = (own / "kept/run-1" for own in machines.folders)
    call("gather", first, *reversed(others))
    last = run_text(THIRD, "--threads", "1", "--out", "kept", folder=machines.folders[0])
    assert (last.returncode, last.stdout) == alone(THIRD, tmp_path)
    assert json.loads((first / "report.json").read_text())["first_step"] > 1000
    assert_equals_reference(first)


def test_a_branch_begins_with_it_at_the_step_that_the_refusal_names(tmp_path):
    def branch(index, out):
        own = machines.folders[index]
        words = f"--hosts {','.join(machines.hosts)} --host-index {index} --duration 150 --from-step 1212"
        words += f" --timeout 30 --secret-file {machines.secret}"
        call("branch", own / "kept/run-1", "--out", own / out, *words.split())

    with Machines(tmp_path, FIRST, 3, *KEPT) as machines, ThreadPoolExecutor(3) as threads:
        machines.ends()
        put_back = backup_of(machines.folders[2] / "kept")
        machines.start_again(SECOND)
        machines.ends()
        list(threads.map(branch, range(3), ["expected"] * 3))
        put_back()
        list(threads.map(branch, range(3), ["branch"] * 3))
    assert spikemux.compare(machines.folders[0] / "branch", machines.folders[0] / "expected")


def test_the_end_of_a_script_that_went_another_way_is_still_refused(tmp_path):
    with Machines(tmp_path, FIRST, 3, *KEPT) as machines:
        machines.ends()
        folders = [*(own / "kept" for own in machines.folders), *tmp_path.glob("spikemux-witness-*")]
        backups = [backup_of(folder) for folder in folders]
        machines.start_again(FIRST + "neurons.I_e = 900.0\ntrial()\n")
        machines.ends()
        other = folders[2].rename(tmp_path / "other")
        folders[2].mkdir()
        for put_back in backups:
            put_back()
        machines.start_again(SECOND)
        assert machines.ends()[1:] == [SERVED] * 2
        shutil.rmtree(folders[2])
        other.rename(folders[2])
        logs = {log: log.read_bytes() for log in tmp_path.glob("machine-*/kept/run-1/model/changes.log")}
        machines.start_again(THIRD)
        assert machines.ends()[0][0] == 2 and "gone on in two ways" in machines.errors(0)
        ends = resume(machines, [0, 1, 2], 150)
        assert all(each.returncode != 0 and "gone on in two ways" in each.stderr for each in ends), ends
        with pytest.raises(spikemux.InputError, match="gone on in two ways"):
            call("gather", folders[0] / "run-1", folders[2] / "run-1")
        assert len(logs) == 3 and all(log.read_bytes() == before for log, before in logs.items())
