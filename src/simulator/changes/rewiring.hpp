// The part of an edit that adds neurons, and adds and removes connections. It acts first, so the edit's other
// parts see the model that it leaves. See journal/rewiring.md.
//
// Removed connections are gone at once. New ones are dormant until the spikes up to the edit's
// `connected_after` have passed, since NEST builds its tables anew only when its next slice begins.
#pragma once

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

class Rewiring {
 public:
  /// Takes its keys out of the edit.
  explicit Rewiring(toml::table& edit);

  bool is_empty() const { return keys_.empty(); }
  bool adds_neurons() const { return keys_.contains("population"); }
  /// Throws InputError.
  Model applied_to(const Model& model) const;
  /// To a model's text, in which no projection is dormant.
  void apply(toml::table& document);

 private:
  toml::table keys_;
};

/// Once the spikes up to `dormant_until` have passed. The synapses must then be built anew.
void wake_projections(Model& model);

/// For the last entry of a log: no projection stays dormant beyond the step at which the script has ended.
inline void wake_by(Step last, Model& model) {
  if (model.dormant_until != max_step) model.dormant_until = std::min(model.dormant_until, last);
}

}  // namespace spikemux::sim
