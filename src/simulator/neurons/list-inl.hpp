// The neuron models. Parsing, the engine, the reference and Python all follow this list.
//
// To add one, write a file like iaf_psc_exp-inl.hpp and append its struct here. The struct has:
//   name, parameters       What a model file may say. A parameter of its own needs only a name and a default.
//   conditions             The parameters that must be below others.
//   weight_effect          What a weight is added to.
//   Variable, recordables  Its state beyond the common variables, and what a multimeter can read. A
//                          parameter made by NeuronParameter::initial() sets a recordable at step 0.
//   Coefficient            What its equations need beyond the common coefficients ...
//   coefficients_for()     ... and their values. One that is left unset is an error.
//   advance()              One step. It returns the new potential.
//   fires(), reset()       Its spike rule. The first stores that potential, or holds another, and returns the
//                          lanes that fire. The second changes the variables of those.
// IntegrateAndFire has the usual conditions, fires() and reset().
//
// A model with numbered ports has a struct EachPort, with the parameters, Variable, recordables, Coefficient
// and coefficients_for() of one port. Those parameters are lists, whose length is the number of ports. Its
// advance() takes a further argument: see advance_neuron().
//
// A model that divides long steps has a coefficient `substeps`, and advance_undivided() for where that is 1.
// One that can fire several times in a step has a variable `spikes`, which says how often. One whose equation
// may have no solution has a member `may_fail`, and then stops the run by a potential of NaN.
#if defined(SPIKEMUX_NEURONS_LIST_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_LIST_INL
#undef SPIKEMUX_NEURONS_LIST_INL
#else
#define SPIKEMUX_NEURONS_LIST_INL
#endif

#include <tuple>

#include "simulator/neurons/aeif_cond_alpha-inl.hpp"
#include "simulator/neurons/aeif_cond_exp-inl.hpp"
#include "simulator/neurons/glif_psc-inl.hpp"
#include "simulator/neurons/iaf_cond_alpha-inl.hpp"
#include "simulator/neurons/iaf_cond_exp-inl.hpp"
#include "simulator/neurons/iaf_cond_exp_sfa_rr-inl.hpp"
#include "simulator/neurons/iaf_psc_alpha-inl.hpp"
#include "simulator/neurons/iaf_psc_alpha_multisynapse-inl.hpp"
#include "simulator/neurons/iaf_psc_delta-inl.hpp"
#include "simulator/neurons/iaf_psc_exp-inl.hpp"
#include "simulator/neurons/iaf_psc_exp_multisynapse-inl.hpp"
#include "simulator/neurons/izhikevich-inl.hpp"
#include "simulator/neurons/parrot_neuron.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// Digests and checkpoints hold a model's position, so a new one goes to the end.
using NeuronModelList = std::tuple<IafPscExp, IafPscAlpha, IafPscDelta, ParrotNeuron, IafCondExp,
                                   IafPscExpMultisynapse, IafPscAlphaMultisynapse, Izhikevich, IafCondAlpha,
                                   IafCondExpSfaRr, AeifCondExp, AeifCondAlpha, GlifPsc, VolumeTransmitter>;

template <class Model>
constexpr bool has_ports = requires {
  typename Model::EachPort;
};

/// An array with `make(Model())` for each model, to be indexed by NeuronModel::number.
template <class Make>
constexpr auto for_each_neuron_model(Make make) {
  return std::apply([make](auto... models) { return std::array{make(models)...}; }, NeuronModelList());
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
