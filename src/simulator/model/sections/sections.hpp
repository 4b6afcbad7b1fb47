// Reads the sections of a model file, each into the model as far as it has been read.
#pragma once

#include <set>
#include <span>
#include <unordered_map>

#include "simulator/model/model.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

// Keys that `branch` writes at the top of a model.
inline constexpr std::string_view first_twin_key = "first_twin";
inline constexpr std::string_view passed_streams_key = "passed_streams";

/// Gives the names of one section the positions 0, 1, ...
class NameIndex {
 public:
  /// The `remedy` follows the refusal of an unknown name.
  explicit NameIndex(std::string_view kind, std::string_view remedy = {}) : kind_(kind), remedy_(remedy) {}

  /// Keeps `name` by reference. False if it is taken.
  bool add(std::string_view name);
  /// Refuses a name that is empty, taken or not printable.
  void declare(const Field& name);
  std::size_t position_of(const Field& name) const;
  bool contains(std::string_view name) const { return positions_.contains(name); }

 private:
  std::string_view kind_;
  std::string_view remedy_;
  Names names_;
  std::unordered_map<std::string_view, std::size_t> positions_;
};

/// A branch has handed these on to `draws`, or has only kept them, so they ask for nothing any more.
std::set<Stream> read_passed_streams(const Table& document);
/// Empty unless the section has a `stream` whose place its `draws` take.
std::string describe_overruled_stream(const Table& section, const std::set<Stream>& passed);

/// Reads the `stream` of each section of one kind, in their order.
class StreamNumbers {
 public:
  StreamNumbers(const Model& model, std::size_t sections, std::set<Stream> passed = {})
      : by_name_(model.draws_by_name), sections_(sections), passed_(std::move(passed)) {}

  /// Refuses one that is taken, since both sections would get the same random numbers. Also a high one that
  /// `draws` overrule, by which a run with Quirk::ignored_streams is known. For low ones, see
  /// vain_streams.hpp.
  Stream read(const Table& section);

 private:
  bool by_name_;
  std::size_t sections_;
  std::size_t next_position_ = 0;
  std::set<Stream> passed_;
  std::unordered_map<Stream, std::string> origins_;
};

struct ModelDraft {
  Model model;
  std::filesystem::path folder;  ///< Edge files are relative to it.
  NameIndex synapse_types{"synapse type",
                          "; to use another synapse model, give it a name in a [[synapse_type]]"};
  NameIndex populations{"population"};

  NeuronRange neurons_of(const Field& name) const {
    return model.populations[populations.position_of(name)].neurons;
  }
};

/// In the order in which they must be called.
void read_synapse_types(const Table& document, ModelDraft& draft);
void read_populations(const Table& document, ModelDraft& draft);
void read_volume_transmitters(const Table& document, ModelDraft& draft);
void read_synapse_values(const Table& document, ModelDraft& draft);
void read_recorders(const Table& document, ModelDraft& draft);
void read_stimuli(const Table& document, ModelDraft& draft);
void read_projections(const Table& document, std::span<const Projection> surveyed, ModelDraft& draft);

/// What a synapse model's parameter must be, and this value is not. Empty if it will do.
std::string_view broken_demand(double value, SynapseCondition condition);
/// A type's `individual`, once all else of it is read.
void read_individual(const Field& names, SynapseTypeSpec& type);

/// The keys that a section of that model may have. For an unknown one, those of all models.
Names keys_of_stimulus(std::string_view model);
Names keys_of_recorder(std::string_view model);

/// These three are for a running model's edits.
void add_projections(std::span<const Table> tables, ModelDraft& draft);
/// Reads all of a stimulus but its model and synapses.
void read_signal(const Table& table, const Model& model, Stimulus& stimulus);
double read_parameter(const Field& field, const NeuronParameter& parameter, double step_ms);
/// From its settings.
void make_signal(const Model& model, Stimulus& stimulus);

Digest model_digest(const Model& model);
Digest projection_digest(const Projection& projection);

}  // namespace spikemux::sim
