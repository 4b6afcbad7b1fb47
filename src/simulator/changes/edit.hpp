// New connections, stimuli, recorders, parameters, initial values or gains for a running model.
// edit_text.hpp has its form.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "simulator/dynamics/groups/renewal.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/model/values/fields.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

class Edit {
 public:
  /// Throws InputError for all that a run would refuse in the edited model.
  Edit(const Model& unedited, ByteView text);
  ~Edit();

  const Renewal& renewal() const { return renewal_; }
  const std::set<Restart>& restarts() const { return restarts_; }
  /// Those with new common parameters. A type with a modulator has no others.
  const std::map<SynapseType, SynapseTypeSpec>& changed_types() const { return changed_types_; }
  /// The projections with a new gain. That leaves learned weights as they are.
  const std::vector<std::size_t>& reweighted() const { return reweighted_; }
  /// Whether the synapses must be built anew, since they, their weights or the grid of their sums differ.
  bool needs_build() const { return rewires_ || changes_grid_ || !reweighted_.empty(); }
  bool rewires() const { return rewires_; }
  /// Whether learned weights follow from the spikes just as before, so that a replay may pass over the edit.
  bool leaves_learning() const;

  /// Once, for the model that it was made for. Unless it needs a build, the projections and the addresses of
  /// the synapse types stay.
  void apply(Model& model);
  /// As they were parsed. Only leaves_learning() still needs them.
  toml::table& sections();

 private:
  struct Sections;

  void read_network(const Model& model);
  void read_individual_values(const Model& model, Model& network);
  void read_values(const Table& table, Model& network);
  void read_state(const Table& table, const Model& edited);
  void read_restarts(const Model& model);

  std::unique_ptr<Sections> sections_;
  Renewal renewal_;
  std::set<Restart> restarts_;
  std::map<SynapseType, SynapseTypeSpec> changed_types_;
  std::vector<std::size_t> reweighted_;
  bool changes_grid_ = false;
  bool rewires_ = false;
};

}  // namespace spikemux::sim
