// The neuron models. Parsing, the engine, the reference and Python all follow this list.
//
// To add one, write a file like iaf_psc_exp-inl.hpp and append its struct here. The struct has:
//   name, parameters       What a model file may say. A parameter of its own needs only a name and a default.
//   weight_effect          What a weight is added to.
//   Variable, recordables  Its state beyond the common variables, and what a multimeter can read. A
//                          parameter made by NeuronParameter::initial() sets a recordable at step 0.
//   Coefficient            What its equations need beyond the common coefficients ...
//   coefficients_for()     ... and their values. One that is left unset is an error.
//   advance()              One step. It returns the potential of the neurons that are not refractory.
// A model that divides long steps has a coefficient `substeps`, and advance_undivided() for where that is 1.
#if defined(SPIKEMUX_NEURONS_LIST_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_LIST_INL
#undef SPIKEMUX_NEURONS_LIST_INL
#else
#define SPIKEMUX_NEURONS_LIST_INL
#endif

#include <tuple>

#include "simulator/neurons/iaf_cond_exp-inl.hpp"
#include "simulator/neurons/iaf_psc_alpha-inl.hpp"
#include "simulator/neurons/iaf_psc_delta-inl.hpp"
#include "simulator/neurons/iaf_psc_exp-inl.hpp"
#include "simulator/neurons/parrot_neuron.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// Digests and checkpoints hold a model's position, so a new one goes to the end.
using NeuronModelList = std::tuple<IafPscExp, IafPscAlpha, IafPscDelta, ParrotNeuron, IafCondExp>;

/// An array with `make(Model())` for each model, to be indexed by NeuronModel::number.
template <class Make>
constexpr auto for_each_neuron_model(Make make) {
  return std::apply([make](auto... models) { return std::array{make(models)...}; }, NeuronModelList());
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
