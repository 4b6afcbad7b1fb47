// What a run's copy of its model says of where it came from, in files beside model.toml:
//
// - given.toml is the user's file, before --set and --seed. With it, a branch that has another file finds
//   what those options changed, and asks for that.
// - origin.toml and origin-given.toml are a branch's copies of its origin's model.toml and given.toml. With
//   them, the same command is recognised when the origin is gone.
// - saved-with.toml has the values under which the checkpoint of a branch's first step was saved, and the
//   initial values that the branch sets anew.
// - edges_N_set.rows is an edge file that --set named, and which such a branch therefore keeps.
// - recorded-before.toml: see recordings.hpp.
#pragma once

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

inline constexpr std::string_view set_edges_ending = "_set.csv";
inline constexpr const char* given_name = "given.toml";
inline constexpr const char* origin_name = "origin.toml";
inline constexpr const char* origin_given_name = "origin-given.toml";
inline constexpr const char* saved_with_name = "saved-with.toml";

/// Whether a copy of a model may have an edge file of this name.
bool is_stored_edge_file(std::string_view name);
/// Whether a copy of a model has an edge file of this name because --set named it.
bool is_set_edge_file(const std::filesystem::path& file);

/// The model that a branch's first checkpoint was saved with. It has no stimuli and no recorders.
struct OriginModel {
  Step step = 0;
  Model model;
  std::set<Restart> restarts;
  /// Each projection's gain, in this run and all that it descends from, by the last step in which it held.
  std::map<Step, std::vector<Gain>> gains_until;
  std::vector<std::vector<Gain>> scalings = {};  ///< Each projection's learned_scalings().
};

/// Replaces a file of `saved_with_name` by one in which these projections' gains are 1, for all origins.
void erase_saved_gains(const std::filesystem::path& file, const std::set<std::size_t>& projections);

/// Whether a stored run's projection has a `rescale` that is not of an origin's time, and yet has not acted.
/// Releases up to 0.7.1 accepted such a one.
bool has_idle_rescale(const Model& model, std::size_t projection);

/// For a branch from the run whose copy is in the folder `copy`. `model` is that copy's, and
/// `first_step` is the step at which that run began.
Inheritance inheritance_from(const std::filesystem::path& copy, const Model& model, Step first_step);

/// What the branch whose copy is in that folder inherited. Empty if it has no origin.toml.
std::optional<Inheritance> inheritance_of(const std::filesystem::path& copy);

/// Writes these files, but for the last, into the folder that copy_model() has filled, and returns their
/// names. Nothing is synced.
std::vector<std::string> copy_lineage(const std::filesystem::path& file, const ModelOverrides& overrides,
                                      const std::filesystem::path& folder);

/// For a branch that began after `step`, and whose copy is in that folder. Null without saved-with.toml.
std::shared_ptr<const OriginModel> load_origin_model(const std::filesystem::path& copy, const Model& branch,
                                                     Step step);

/// The model with the gains that held in `step`, and with the last step in which they did. Empty for one of
/// its own steps.
std::optional<Model> with_gains_of(Step step, const Model& model);

}  // namespace spikemux::sim
