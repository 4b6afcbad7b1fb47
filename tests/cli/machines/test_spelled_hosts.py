"""The commands of a run may spell the machines' names differently."""

import pytest
from cluster import Cluster


@pytest.mark.parametrize("second_host", ["127.0.0.1", "127.0.0.2"])
def test_all_agree_on_the_places_of_copies_however_they_spell_the_hosts(lab, second_host):
    def host_options(machine):
        names = ["localhost" if machine == 0 else "127.0.0.1", "127.0.0.1", second_host, second_host]
        hosts = ",".join(f"{name}:{port}" for name, port in zip(names, cluster.ports, strict=True))
        return "--hosts", hosts, "--host-index", machine, "--secret-file", cluster.secret

    cluster = Cluster(lab, 4)
    cluster.host_options = host_options
    cluster.run_until(60, "--processes", 4, "--checkpoint-every", 30, "--progress-timeout", 60)
    holders = {file.parts[-4] for file in lab.path.glob("*/checkpoints/step*/copy0.state")}
    assert holders == ({"disk2", "disk3"} if second_host == "127.0.0.1" else {"disk1", "disk2"})
