// The types under which the exchange files a model's synapses.
//
// Copies of a type differ only in name. Where sources have several of them, one long row for all is read many
// times faster than a short one for each. Types that learn stay apart: a checkpoint lists weights by type.
//
// All synapses of a row type lead to one port, so a type has a row type for each port that it reaches.
//
// A *late* synapse has a delay of two intervals or more, so the next update never needs its input. Where
// exchanges take long, late synapses get rows of their own, which are read during the next exchange.
//
// Where neurons come in blocks, each row type has a *pooled* part instead: see pool.hpp.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "simulator/engine/engine.hpp"

namespace spikemux::sim {

class RowTypes {
 public:
  static Step late_delay(const Model& model) { return 2 * model.interval_steps; }

  /// Compression::off keeps the model's types, since it stands for sending an entry for each. `waits` says
  /// that exchanges cross a network. Throws InputError if there would be too many.
  RowTypes(const Model& model, const EngineOptions& options, bool waits, const Placement& placement,
           Worker workers);

  /// The model's types, each by ascending port, and then the late or pooled parts.
  SynapseType size() const { return static_cast<SynapseType>(kinds_.size()); }
  /// For one of the model's types: its own, or those of an earlier one that is equal. Without parts.
  std::span<const SynapseType> all_of(SynapseType type) const { return owned_[owners_[type]]; }
  /// The one among those for a port that the type reaches.
  SynapseType of(SynapseType type, Port port) const {
    return *std::ranges::find(all_of(type), port, [&](SynapseType each) { return kinds_[each].port; });
  }
  SynapseType of(const Projection& projection) const {
    return of(projection.type, port_of(projection.receptor));
  }
  Port port(SynapseType row_type) const { return kinds_[row_type].port; }
  std::optional<SynapseType> late_part_of(SynapseType row_type) const { return kinds_[row_type].late_part; }
  bool has_late_parts() const {
    return std::ranges::any_of(kinds_, [](const Kind& kind) { return kind.late_part.has_value(); });
  }
  std::optional<SynapseType> pooled_part_of(SynapseType row_type) const {
    return kinds_[row_type].pooled_part;
  }
  /// Itself, and its pooled part if it has one.
  std::vector<SynapseType> with_pooled_part(SynapseType row_type) const {
    const std::optional<SynapseType> pooled = pooled_part_of(row_type);
    return pooled ? std::vector{row_type, *pooled} : std::vector{row_type};
  }
  /// The type whose pooled part it is, or else itself.
  SynapseType whole_of(SynapseType row_type) const { return kinds_[row_type].whole.value_or(row_type); }
  bool is_pooled(SynapseType row_type) const { return kinds_[row_type].whole.has_value(); }
  bool has_late_rows() const { return has_late_rows_; }
  /// The first of the model's types in its rows.
  SynapseType model_type(SynapseType row_type) const { return kinds_[row_type].model_type; }
  /// Whether its rows hold synapses of several of the model's types.
  bool is_mixed(SynapseType row_type) const { return kinds_[row_type].is_mixed; }
  bool is_late(SynapseType row_type) const { return kinds_[row_type].is_late; }

  friend bool operator==(const RowTypes&, const RowTypes&) = default;

 private:
  struct Kind {
    SynapseType model_type = 0;
    Port port = 0;
    bool is_mixed = false;
    bool is_late = false;
    std::optional<SynapseType> late_part = {};
    std::optional<SynapseType> pooled_part = {};
    std::optional<SynapseType> whole = {};

    friend bool operator==(const Kind&, const Kind&) = default;
  };

  void add_pooled_parts();
  void set_late_synapses_apart(const Model& model, Rank processes, Worker workers,
                               const DeliveryLimits& limits);

  std::vector<SynapseType> owners_;              // by type: the one in whose rows it is
  std::vector<std::vector<SynapseType>> owned_;  // by type: its row types
  std::vector<Kind> kinds_;
  bool has_late_rows_ = false;
};

}  // namespace spikemux::sim
