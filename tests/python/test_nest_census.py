"""What a script learns of a rule without listing it."""

import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options())


@pytest.mark.parametrize(
    "rule",
    [
        {"rule": "pairwise_bernoulli", "p": 0.1, "allow_autapses": False},
        {"rule": "fixed_indegree", "indegree": 30},
        {"rule": "fixed_total_number", "N": 5000},
        {"rule": "one_to_one"},
    ],
    ids=lambda rule: rule["rule"],
)
def test_the_number_and_the_extreme_delays_are_those_of_the_listed_connections(rule):
    neurons = nest.Create("iaf_psc_exp", 300) + nest.Create("iaf_psc_exp", 401)
    nest.Connect(neurons, neurons, rule, {"delay": nest.random.normal(20.0, 2.0)})
    counted = nest.num_connections, nest.min_delay, nest.max_delay
    delays = nest.GetConnections().delay
    assert counted == pytest.approx((len(delays), min(delays), max(delays)), rel=1e-12)


def test_a_rule_too_large_to_list_has_the_number_of_connections_that_a_run_builds(tmp_path):
    kernel.start(Options(out=tmp_path))
    neurons = nest.Create("iaf_psc_exp", 6500)
    nest.Connect(neurons, neurons, {"rule": "pairwise_bernoulli", "p": 0.5})
    nest.Simulate(1)
    assert len(nest.GetConnections()) == (count := nest.num_connections)
    nest.ResetKernel()
    assert count == spikemux.Run(tmp_path / "run-1").report()["synapses"] != 6500**2 // 2


def test_new_delays_of_a_rule_widen_its_extremes():
    neurons = nest.Create("iaf_psc_exp", 100)
    nest.Connect(neurons, neurons, syn_spec={"delay": nest.random.normal(20.0, 1.0)})
    shortest = nest.min_delay
    nest.GetConnections().delay = nest.random.normal(40.0, 1.0)
    assert (nest.min_delay, nest.max_delay) == pytest.approx((shortest, max(nest.GetConnections().delay)))


@pytest.mark.parametrize("delay", [2.0, 8.0, "drawn"])
def test_a_rule_that_draws_no_connection_has_no_delay(delay):
    neurons = nest.Create("iaf_psc_exp", 3)
    delay = nest.random.uniform(2.0, 3.0) if delay == "drawn" else delay
    nest.Connect(neurons, neurons, {"rule": "pairwise_bernoulli", "p": 1e-9}, {"delay": delay})
    assert (nest.min_delay, nest.max_delay) == (0.1, 0.1)
    nest.Connect(neurons, neurons, {"rule": "pairwise_bernoulli", "p": 0.9}, {"delay": 5.0})
    nest.Simulate(20)
    assert (nest.min_delay, nest.max_delay) == (5.0, 5.0)


@pytest.mark.parametrize(
    "values",
    [{"min_delay": 3.0, "max_delay": 2.0}, {"min_delay": 0.05, "max_delay": 2.0}, {"resolution": 0.5}],
    ids=str,
)
def test_limits_that_hold_no_step_are_refused(values):
    nest.set(min_delay=0.2, max_delay=4.0)
    with pytest.raises(nest.NESTError, match="min_delay must be"):
        nest.set(**values)
    assert (nest.min_delay, nest.max_delay, nest.resolution) == (0.2, 4.0, 0.1)
