// Reads model files. Every mistake is an InputError that names the file, the line and the cause.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// An initial value, such as a population's V_m, that a branch gives to the state at its first step.
struct Restart {
  std::string kind;  ///< As in [[kind]].
  std::size_t position = 0;
  std::string parameter;
  friend auto operator<=>(const Restart&, const Restart&) = default;
};

/// The files of a branch's origin, which lineage.hpp describes. A converted run may have only the first.
struct Inheritance {
  std::filesystem::path model;
  std::optional<std::filesystem::path> given = {};
  std::optional<std::filesystem::path> saved_with = {};
  std::filesystem::path copy = {};           ///< The folder of the origin's copy.
  Step first_step = 0;                       ///< Of the origin, if it is a branch too.
  std::set<Restart> restarts = {};           ///< What the branch does not take from the origin's state.
  std::vector<double> past_ranges = {};      ///< Of the origin's projections.
  std::set<std::size_t> idle_rescales = {};  ///< Those of them for which has_idle_rescale().
  bool keeps_trains = true;                  ///< See twin_trains.hpp. A branch of 0.8.0 did not.
};

struct ModelOverrides {
  std::optional<double> duration_ms = {};
  std::optional<std::uint64_t> seed = {};
  std::vector<std::string> assignments = {};    ///< KEY=VALUE, such as population.E.params.I_e=10.
  std::optional<Inheritance> inheritance = {};  ///< For a branch. The other overrides go on top.
  std::vector<std::string> restart_keys = {};   ///< For a branch: initial values that set the state again.
  /// If set, it takes the place of today's grammar for edge files that are text, as an earlier release's are.
  EdgeRowReader read_edge_text = {};
  Quirks quirks = {};  ///< Of the stored run that the text belongs to, beside those that the text names.
};

/// `surveyed` may be the projections of an equal model, such as the original of a copy. The edge files are
/// then not read again until they are wired, which also checks them.
Model load_model(const std::filesystem::path& file, const ModelOverrides& overrides = {},
                 std::span<const Projection> surveyed = {});

/// Only the time grid, the populations and the recorders, which is all that a reader of the record needs: it
/// reads no edge file.
Model load_populations(const std::filesystem::path& file);
Model parse_populations(std::string_view text, const std::filesystem::path& file);

/// As load_model, for text; `file` names it in messages, and edge files are relative to it.
Model parse_model(std::string_view text, const std::filesystem::path& file,
                  const ModelOverrides& overrides = {});

/// Writes `folder`/model.toml with the overrides applied, and its edge files' rows in binary beside it, so
/// that it loads to an equal model without the originals. Returns the files' names. Nothing is synced.
std::vector<std::string> copy_model(const std::filesystem::path& file, const ModelOverrides& overrides,
                                    const std::filesystem::path& folder);

}  // namespace spikemux::sim
