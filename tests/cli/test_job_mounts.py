"""A job of examples/slurm/job.sh on nodes that have lost the shared file system."""

from known_bugs import demand, open_bug
from test_job_faults import Job
from test_tasks import MPIEXEC, needs_mpi, variables_for_nodes


@needs_mpi
@open_bug(1031, "nodes without the mount keep the only copies of the record")
def test_a_job_that_ends_well_leaves_its_record_in_the_shared_folder(lab):
    starter = lab.path / "mpirun"
    starter.write_text(f'#!/bin/bash\nexec {MPIEXEC} --bind-to none --host "${{NODES// /,}}" "$@"\n')
    starter.chmod(0o755)
    for node in "ab":
        (lab.path / f"on-{node}").write_text('cd "$NODE"')  # as a mount point that can be written
    variables = variables_for_nodes(lab) | {"SPIKEMUX_MPIEXEC": str(starter)}
    status = Job(lab, "--duration", 60, "--timeout", 60, plugin="pmix", **variables).end()
    assert status == 0
    export = lab.start("spikes", "run")
    demand(export.end() == 0, export.log)
