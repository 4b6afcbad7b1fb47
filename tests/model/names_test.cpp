#include "simulator/model/values/names.hpp"

#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string refusal_of_parameter(const std::string& model, const std::string& name) {
  return refusal_of([&] {
    model_with("[[population]]\nname = 'N'\nsize = 1\nmodel = '" + model + "'\nparams = { " + name +
               " = 1 }");
  });
}

TEST(Hints, SayHowToGiveAQuantityThatHasAnotherForm) {
  EXPECT_THAT(refusal_of_parameter("iaf_cond_exp", "tau_m"), HasSubstr("takes g_L = C_m / tau_m"));
  EXPECT_THAT(refusal_of_parameter("iaf_psc_exp", "g_L"), HasSubstr("takes tau_m = C_m / g_L"));
  EXPECT_THAT(refusal_of_parameter("iaf_psc_exp", "V_rest"), HasSubstr("did you mean 'E_L'?"));
  EXPECT_THAT(refusal_of_parameter("iaf_psc_exp", "cm"), HasSubstr("in pF"));
  EXPECT_THAT(refusal_of_parameter("iaf_psc_exp", "tau_syn_I"), HasSubstr("did you mean 'tau_syn_in'?"));
}

TEST(Hints, MendASlipInAWord) {
  for (const char* name : {"V_rset", "V_resett", "V_reest", "v_reset", "Vreset"})
    EXPECT_THAT(refusal_of_parameter("iaf_psc_exp", name), HasSubstr("did you mean 'V_reset'?"));
}

TEST(Hints, NeverLeadToAnotherQuantity) {
  for (const char* name : {"tau_w", "tau_syn", "E_K", "g_ex", "V_max", "V_peak", "tau_minus_stdp", "I_0"})
    EXPECT_THAT(refusal_of_parameter("iaf_psc_exp", name), Not(HasSubstr("did you mean")));
  EXPECT_THAT(refusal_of_parameter("parrot_neuron", "tau_m"), Not(HasSubstr("did you mean")));
  const Names keys = {"name", "model", "target", "start", "record_from", "amplitude_times", "E_ex"};
  for (const char* name : {"offset", "record_to", "amplitudes", "params", "rate", "g_ex"})
    EXPECT_THAT(describe_unknown("key", name, keys), Not(HasSubstr("did you mean")));
}

}  // namespace
}  // namespace spikemux::sim
