"""The keys of a whole status in NEST 3.11, as far as spikemux may have no values for them."""

from .names import KERNEL_ATTRIBUTES
from .values import ValueRules

OF_CONNECTION = frozenset({"port", "sizeof", "synapse_id", "target_thread"})
OF_BUILD = frozenset(
    {"built", "datadir", "docdir", "exitcode", "ndebug", "prefix", "test_exitcodes"}
    | {"host", "hostcpu", "hostos", "hostvendor"}
)
OF_KERNEL = KERNEL_ATTRIBUTES - {"cycle_time_log"}

_OF_NEURONS = {"t_spike", "post_trace", "archiver_length", "has_connections"}
_OF_GENERATORS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(["dc_generator", "step_current_generator", "ou_noise_generator"], ("recordables",)),
    **dict.fromkeys(
        ["ac_generator", "noise_generator", "sinusoidal_poisson_generator"], ("recordables", "y_0", "y_1")
    ),
}


def of_node(model: str, rules: ValueRules) -> set[str]:
    own = _OF_GENERATORS.get(model, rules.reported & _OF_NEURONS)
    return {"model_id", "node_uses_wfr", "thread_local_id", *own}


def of_defaults(model: str, rules: ValueRules) -> set[str]:
    if rules.role == "synapse":
        return {"requires_symmetric", "sizeof", "synapse_modelid"}
    of_model = {"available", "capacity", "elementsize", "instantiations", "global_id", "thread", "vp"}
    return of_node(model, rules) | of_model | (rules.reported & {"events", "n_events"})
