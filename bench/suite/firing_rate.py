"""The mean input at which a leaky integrate-and-fire neuron has a wanted rate, by Siegert's formula."""

import math

TAU_M_MS = 10.0
REFRACTORY_MS = 2.0
THRESHOLD_MV = 20.0  # above the reset and the resting potential


def scaled_erfc(x: float) -> float:
    """exp(x²)·erfc(x), whose factors leave the range of doubles for large x."""
    return math.exp(x * x) * math.erfc(x) if x < 20 else 1 / (x * math.sqrt(math.pi))


def rate_hz(mean_mv: float, sigma_mv: float, tau_syn_ms: float) -> float:
    # A synaptic filter acts like a higher threshold and reset (Fourcaud and Brunel, 2002).
    shift = 1.033 * math.sqrt(tau_syn_ms / TAU_M_MS)
    low, high = -mean_mv / sigma_mv + shift, (THRESHOLD_MV - mean_mv) / sigma_mv + shift
    if high > 20:
        return 0.0
    slices = 400
    width = (high - low) / slices
    integral = width * sum(scaled_erfc(-(low + (i + 0.5) * width)) for i in range(slices))
    return 1000 / (REFRACTORY_MS + TAU_M_MS * math.sqrt(math.pi) * integral)


def mean_for(wanted_hz: float, sigma_mv: float, tau_syn_ms: float) -> float:
    low, high = -200.0, 400.0
    while high - low > 1e-3:
        middle = (low + high) / 2
        low, high = (middle, high) if rate_hz(middle, sigma_mv, tau_syn_ms) < wanted_hz else (low, middle)
    return low
