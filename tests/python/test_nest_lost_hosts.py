"""What a script still gets after hosts have failed or have been evicted."""

import threading
import time
from contextlib import ExitStack, suppress

import pytest
from ports import reserve_ports
from spikemux.nest.round import Caller, Desk, Round
from test_nest_host_faults import FIRST, OTHER, REST, START
from test_nest_hosts import EVICTING, PATIENCE_S, Hosts, alone

QUICK = ("--evict-after", "3")
AGES_S = 100 * PATIENCE_S  # A wait for even a small part of it fails the test.
BEYOND_PATIENCE = ("--timeout", str(AGES_S + 20))


def test_the_state_can_be_read_after_two_neighbours_were_evicted_in_turn(tmp_path):
    text = f"""{START}
for current in (510.0, 520.0, 530.0):
    neuron.I_e = current
    nest.Simulate(10)
neuron.I_e = 600.0
for victim in (1, 2):
    if HOST == victim:
        os._exit(9)
    nest.Simulate(50)
print(neuron.V_m)
nest.Simulate(30)
print(nest.Rank() == 0 and recorder.events["times"])
"""
    expected = alone(text, tmp_path)
    other = (0, expected.split()[0] + "\nFalse\n")
    with Hosts(tmp_path, text, 5, *QUICK) as hosts:
        assert hosts.ends() == [(0, expected), (9, ""), (9, ""), other, other]


def test_the_past_is_repeated_with_the_spikes_that_a_longer_tau_plus_needs(tmp_path):
    text = START.replace(
        "nest.Simulate", 'nest.Connect(neuron, neuron, syn_spec="stdp_pl_synapse_hom")\nnest.Simulate'
    )
    text += """
for current in (510.0, 520.0, 530.0):
    neuron.I_e = current
    nest.Simulate(10)
nest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 30.0})
nest.Simulate(10)
if HOST > 2:
    os._exit(9)
nest.Simulate(50)
print(nest.Rank() == 0 and recorder.events["times"])
"""
    with Hosts(tmp_path, text, 5, *QUICK) as hosts:
        assert hosts.ends() == [(0, alone(text, tmp_path)), *[(0, "False\n")] * 2, *[(9, "")] * 2]


def test_a_new_first_host_writes_each_simulates_events_where_they_were_to_go(tmp_path):
    text = f"""{START}
nest.overwrite_files = True
files = nest.Create("spike_recorder", 2, {{"record_to": "ascii"}})
nest.Connect(neuron, files)
for label, precision in (("first", 1), ("second", 2), ("second", 3)):
    files.set(label=label, precision=precision)
    nest.Simulate(30)
files.label = "emptied"
nest.Simulate(30)
nest.Simulate(0)
files[0].label = "last"
files[1].record_to = "memory"
nest.Simulate(20000)
print(files.n_events, files[1].events["times"][:3])
"""
    (single := tmp_path / "single").mkdir()
    expected = alone(text, single)
    with Hosts(tmp_path, text, 3, *EVICTING, held=True) as hosts:
        hosts.kill_in_the_long_run(0, beyond_step=2000)
        assert hosts.ends()[1] == (0, expected)
    written = [
        {each.name: each.read_text() for each in own.glob("*.dat")} for own in (single, hosts.folders[1])
    ]
    assert len(written[0]) == 7
    assert written[1] == written[0]


@pytest.mark.parametrize("is_evicting", [False, True])
def test_a_script_that_fails_before_a_reset_is_not_waited_for(is_evicting, tmp_path):
    text = f"{START}if HOST == 2:\n    1 / 0\nnest.ResetKernel()\n{START}{REST}"
    evicting = ("--evict-after", str(AGES_S)) * is_evicting
    with Hosts(tmp_path, text, 3, *BEYOND_PATIENCE, *evicting) as hosts:
        assert hosts.ends() == [*([FIRST, OTHER] if is_evicting else [(3, "")] * 2), (1, "")]
        assert is_evicting or "the script on host 2 has failed" in hosts.errors[0]


def test_a_script_that_fails_before_the_first_host_listens_is_not_waited_for(tmp_path):
    (tmp_path / "late").mkdir()
    (tmp_path / "late" / "sitecustomize.py").write_text("""
import os, sys, time
def bind_late(event, _):
    if event == "socket.bind" and os.getcwd().endswith("host-0") and not os.path.exists("../binding"):
        open("../binding", "w").close()
        while not os.path.exists("../failing"):
            time.sleep(0.05)
        time.sleep(3)
sys.addaudithook(bind_late)
""")
    text = f"""
import os, sys, time
if sys.argv[1] == "1":
    while not os.path.exists("../binding"):
        time.sleep(0.05)
    open("../failing", "w").close()
    1 / 0
{START}"""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path / "late"), prepend=":")
        with Hosts(tmp_path, text, 2, *BEYOND_PATIENCE) as hosts:
            assert hosts.ends() == [(3, ""), (1, "")]
            assert "the script on host 1 has failed" in hosts.errors[0]


def test_hosts_that_are_cut_off_again_make_no_majority():
    """Host 1 comes, answers any roll call, and is then as silent as host 2, until both are back."""
    with ExitStack() as stack:
        own = Round(1, {0: f"127.0.0.1:{reserve_ports(1, stack)}", 1: "", 2: ""}, b"a secret", PATIENCE_S)
        desk, is_back = Desk(own), threading.Event()

        def speak_once(caller):
            """On a new link if need be, as a host does: a late thread finds its last one timed out."""
            while True:
                with suppress(OSError):
                    return caller._call(["meet", "here"])

        def come(index, is_heard):
            caller = Caller(own, index)
            caller._closed.set()  # It shows no life of its own.
            if is_heard:
                speak_once(caller)
                time.sleep(4)
                speak_once(caller)
                threading.Timer(6, is_back.set).start()
            is_back.wait()
            caller.request(["meet", "here"])
            caller.close()

        comers = [threading.Thread(target=come, args=each, daemon=True) for each in [(1, True), (2, False)]]
        for each in comers:
            each.start()
        present = desk.gather(3, lambda _: False, lambda others: len(others) > 0)
        desk.close(["go"], [1, 2], PATIENCE_S)
        assert sorted(present) == [1, 2]
