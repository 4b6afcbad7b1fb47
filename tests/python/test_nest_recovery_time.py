"""What a script's run waits for in a recovery."""

import time

from known_bugs import demand, open_bug
from machine_trials import LONG
from script_machines import EVICTING, Machines, wait_until


@open_bug(2900, "a script's run stands until its recovery has checked and copied all slices")
def test_a_script_simulates_while_its_recovery_checks_the_slices(tmp_path):
    (tmp_path / "sync").symlink_to("slices/step000000[3-9]")
    saving = ("--checkpoint-every", "100", "--weights-every", "8checkpoints")
    with Machines(tmp_path, LONG, 3, *saving, *EVICTING) as machines:
        reached = tmp_path / "sync.reached"
        wait_until(reached.is_symlink)
        (run,) = machines.runs(0)
        ranks = set(run.status().pids)
        machines.lose(2)
        # The held save must go on, since ranks that all wait for their disks miss no machine.
        (tmp_path / "gate").symlink_to("slices/step000000[12]")
        (tmp_path / "gate").replace(tmp_path / "sync")
        wait_until(lambda: ranks.isdisjoint(machines.processes(0)))
        reached.unlink()
        wait_until(reached.is_symlink)
        time.sleep(5)
        status = run.status()
        assert status.last_saved_step > 0
        demand(status.done_step > status.last_saved_step)
