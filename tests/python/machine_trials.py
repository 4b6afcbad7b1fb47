"""Scripts of a few trials on several machines, and how to resume their runs."""

from concurrent.futures import ThreadPoolExecutor

from script_machines import NETWORK
from spikemux.program import attempt

AGAIN = "nest.ResetKernel()\nbuild()\ntrial()\ntrial()\n"
RESTING = NETWORK + "trial()\ntrial()\nrest()\ntrial()\ntrial()\n"
LONG = NETWORK + "trial()\ntrial(20000)\ntrial()\n"
SAVING = ("--checkpoint-every", "10")
AT_THE_START = """
rests = [rest]
def rest_once(event, given):
    if event == "subprocess.Popen" and "serve" in given[1] and rests:
        rests.pop()()
sys.addaudithook(rest_once)
"""


def resume(machines, indices, duration, *options):
    """Their kept runs, with them alone and in this order."""
    hosts = ",".join(machines.hosts[index] for index in indices)

    def on(index):
        own = machines.folders[index]
        words = f"--hosts {hosts} --host-index {indices.index(index)} --duration {duration}".split()
        return attempt("resume", own / "kept/run-1", "--secret-file", machines.secret, *words, *options)

    with ThreadPoolExecutor(len(indices)) as threads:
        return list(threads.map(on, indices))
