// From a neuron's parameters, given or drawn, to the coefficients of its equations.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Visits all of the neurons, a few at a time.
void for_batches_of(NeuronRange neurons, const std::function<void(std::span<const SourceId>)>& visit);

/// What some neurons of the population were given, or have drawn.
std::vector<double> parameter_values(const Model& model, const Population& population,
                                     const NeuronParameter& parameter, std::span<const SourceId> neurons);

/// For some neurons of the population. Throws InputError if one breaks a condition of its model.
std::vector<NeuronSetup> set_up_neurons(const Model& model, const Population& population,
                                        std::span<const SourceId> neurons);

/// In a step, a trace with this time constant falls by 2 to the power of the result.
double trace_exponent(double step_ms, double tau_ms);
/// A synapse reads a neuron's trace, and the neuron adds its spikes to it. Its slow trace is another one.
enum class TraceUse { reading, adding, slow };
/// The exponent of tau_minus, or of tau_minus_triplet, for neurons of any populations.
std::vector<double> trace_exponents(const Model& model, std::span<const SourceId> neurons,
                                    TraceUse use = TraceUse::reading);
/// How their slow traces count.
std::vector<Counting> slow_countings(const Model& model, std::span<const SourceId> neurons);

/// Throws InputError for a model in NESTML that no run may use, not even a stored one that is to go on.
void refuse_objections(const Model& model);

/// Before a run begins. Throws the InputError that some NeuronGroup of this model would, that of
/// refuse_objections(), and that of check_fine_thresholds(), which does not bind a stored run.
void check_neurons(const Model& model);

/// An expression's n-th random term and a population's stream n derive the same seed. Throws InputError if
/// two neurons would so share a number. A branch may keep the values that its `origin` has drawn.
void check_streams(const Model& model, const Model* origin = nullptr);

/// Returns a model that passes both and refuse_vain_keys(), for a forecast of a new run.
Model checked(Model model);

}  // namespace spikemux::sim
