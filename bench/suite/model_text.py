"""Writes a Shape as a model file whose neurons fire at about the shape's rate."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from firing_rate import TAU_M_MS, THRESHOLD_MV, mean_for
from shapes import Shape

CAPACITANCE_PF = 250.0
TAU_SYN_MS = 0.5
INHIBITION = 5.5  # an inhibitory weight over an excitatory one
NETWORK_NOISE_MV = 3.0
DRIVE_HZ, DRIVE_MV = 4000, 0.4
RELEASE = 0.2  # U of the depressing synapses


@dataclass(frozen=True)
class Pathway:
    source: str
    area: int
    indegree: int
    delays_ms: tuple[float, float]


class ModelText:
    def __init__(self, shape: Shape) -> None:
        self.shape = shape
        size = shape.neurons // shape.areas
        self.sizes = {"E": size - size // 5, "I": size // 5}
        if shape.hub_fan_out:
            self.sizes["H"] = max(1, size // 500)
        # Scaled so that the network's own noise is the same in all shapes, and no single spike is strong.
        self.jump_mv = 1.0
        self.jump_mv = min(0.25, NETWORK_NOISE_MV / math.sqrt(self.network_input(0)[1]))

    def rate_of(self, area: int) -> float:
        shape = self.shape
        is_idle = shape.busy_areas > 0 and area % (shape.areas // shape.busy_areas) != 0
        return shape.rate_hz / 50 if is_idle else shape.rate_hz

    def pathways_into(self, area: int) -> Iterator[Pathway]:
        shape, (shortest, longest) = self.shape, self.shape.delays_ms
        distant = 0.3 if shape.neighbours else 0.0
        hubs = shape.hub_fan_out / 500
        for source, share in {"E": 0.8 - distant - hubs, "I": 0.2, "H": hubs}.items():
            if share > 0:
                yield Pathway(source, area, math.ceil(share * shape.indegree), shape.delays_ms)
        for nth in range(shape.neighbours):
            distance = nth // 2 + 1
            source_area = (area + distance * (-1) ** nth) % shape.areas
            indegree = math.ceil(distant * shape.indegree / shape.neighbours)
            yield Pathway("E", source_area, indegree, (shortest + distance, longest + 8 + distance))

    def jump_of(self, source: str) -> float:
        return self.jump_mv * (-INHIBITION if source == "I" else 1)

    def network_input(self, area: int) -> tuple[float, float]:
        """Its mean and variance, in mV."""
        is_wide = self.shape.weights == "lognormal"
        mean = variance = 0.0
        for each in self.pathways_into(area):
            events = each.indegree * self.rate_of(each.area) * TAU_M_MS / 1000
            excess = math.exp(self.shape.log_spread**2) if is_wide and each.source != "I" else 1
            mean += events * self.jump_of(each.source)
            variance += events * self.jump_of(each.source) ** 2 * excess
        return mean, variance

    def weight_for(self, jump_mv: float) -> float:
        """The weight that carries the charge of such a jump."""
        current = jump_mv * CAPACITANCE_PF / TAU_SYN_MS
        return {
            "iaf_psc_delta": jump_mv,
            "iaf_psc_exp": current,
            "iaf_psc_alpha": current / math.e,
            "iaf_cond_exp": current / (55 if jump_mv > 0 else 30),  # mV to the reversal potentials
        }[self.shape.neuron_model]

    def weights_around(self, mean: float) -> str:
        shape = self.shape
        if shape.weights == "constant":
            return f"{mean:.4g}"
        if shape.weights == "lognormal" and mean > 0:
            log_mean = math.log(mean) - shape.log_spread**2 / 2
            return f'{{ distribution = "lognormal", mean = {log_mean:.4f}, std = {shape.log_spread} }}'
        bound = "min" if mean > 0 else "max"
        return f'{{ distribution = "normal", mean = {mean:.4g}, std = {abs(mean) / 10:.4g}, {bound} = 0 }}'

    def is_plastic(self, source: str, target: str) -> bool:
        return self.shape.plasticity != "static" and source != "I" and target in self.shape.plastic_targets

    def plastic_share(self) -> float:
        """Of the synapses."""
        counts = [
            (size * each.indegree, self.is_plastic(each.source, target))
            for target, size in self.sizes.items()
            for each in self.pathways_into(0)
        ]
        return sum(count for count, plastic in counts if plastic) / sum(count for count, _ in counts)

    def synapse_types(self) -> Iterator[str]:
        yield '[[synapse_type]]\nname = "inhibitory"\ncopy_of = "static_synapse"'
        if self.shape.plasticity == "stdp":
            # Potentiation and depression cancel at the mean weight.
            weight = self.weight_for(self.jump_mv)
            values = f"lambda = {0.002 * weight**0.6:.4g}, alpha = {0.8 * weight**-0.6:.4g}, tau_plus = 15"
            model = "stdp_pl_synapse_hom"
        elif self.shape.plasticity == "tsodyks":
            values, model = f"U = {RELEASE}, u = {RELEASE}, tau_rec = 100", "tsodyks2_synapse"
        else:
            return
        yield f'[[synapse_type]]\nname = "plastic"\nmodel = "{model}"\nparams = {{ {values} }}'

    def population(self, kind: str, area: int) -> Iterator[str]:
        shape, name = self.shape, f"{kind}{area}"
        mean, variance = self.network_input(area)
        drive_events = DRIVE_HZ * TAU_M_MS / 1000
        sigma = math.sqrt(variance + drive_events * DRIVE_MV**2)
        tau_syn = {"iaf_psc_delta": 0, "iaf_psc_alpha": 2 * TAU_SYN_MS}.get(shape.neuron_model, TAU_SYN_MS)
        missing_mv = mean_for(self.rate_of(area), sigma, tau_syn) - mean - drive_events * DRIVE_MV
        values = {
            "V_th": f"{THRESHOLD_MV - 70}",
            "V_reset": "-70",
            "V_m": '{ distribution = "uniform", min = -70, max = -53 }',
            "I_e": f"{missing_mv * CAPACITANCE_PF / TAU_M_MS:.2f}",
        }
        if shape.neuron_model != "iaf_psc_delta":
            values["tau_syn_ex"] = values["tau_syn_in"] = f"{TAU_SYN_MS}"
        if shape.neuron_model == "iaf_cond_exp":
            values["g_L"] = f"{CAPACITANCE_PF / TAU_M_MS}"
        elif shape.varied_neurons:
            values["tau_m"] = '{ distribution = "uniform", min = 9.5, max = 10.5 }'
        head = f'[[population]]\nname = "{name}"\nsize = {self.sizes[kind]}\nmodel = "{shape.neuron_model}"'
        yield "\n".join([head, *(f"params.{key} = {value}" for key, value in values.items())])
        yield (
            f'[[stimulus]]\nmodel = "poisson_generator"\ntarget = "{name}"\n'
            f"rate = {DRIVE_HZ}\nweight = {self.weight_for(DRIVE_MV):.4g}"
        )
        if kind == "E" and shape.bursts:
            yield (
                f'[[stimulus]]\nmodel = "spike_generator"\ntarget = "{name}"\n'
                f"neurons = {self.sizes[kind] // 4}\n"
                f"spike_times = {list(range(50, 20_000, 200))}\nweight = {self.weight_for(25):.4g}"
            )
        if kind == "E" and shape.sampled_neurons:
            yield (
                f'[[recorder]]\nname = "V{area}"\nmodel = "multimeter"\ntarget = "{name}"\n'
                f'neurons = {min(shape.sampled_neurons, self.sizes[kind])}\nrecord_from = ["V_m"]'
            )

    def projection(self, pathway: Pathway, kind: str, area: int) -> str:
        weight = self.weight_for(self.jump_of(pathway.source))
        synapse_type = "inhibitory" if pathway.source == "I" else "static_synapse"
        if self.is_plastic(pathway.source, kind):
            synapse_type = "plastic"
            if self.shape.plasticity == "tsodyks":
                weight *= (1 + RELEASE * self.rate_of(pathway.area) / 10) / RELEASE
        low, high = pathway.delays_ms
        delay = (
            f"{low:g}" if low == high else f'{{ distribution = "uniform", min = {low:g}, max = {high:g} }}'
        )
        return (
            f'[[projection]]\nsource = "{pathway.source}{pathway.area}"\ntarget = "{kind}{area}"\n'
            f'rule = "fixed_indegree"\nindegree = {pathway.indegree}\nsynapse_type = "{synapse_type}"\n'
            f"weight = {self.weights_around(weight)}\ndelay = {delay}"
        )

    def text(self, seed: int, duration_ms: int) -> str:
        sections = [f"[simulation]\nseed = {seed}\nduration_ms = {duration_ms}", *self.synapse_types()]
        for area in range(self.shape.areas):
            for kind in self.sizes:
                sections += self.population(kind, area)
                sections += [self.projection(each, kind, area) for each in self.pathways_into(area)]
        return "\n\n".join(sections) + "\n"
