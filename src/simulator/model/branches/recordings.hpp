// What was recorded when. A branch's record begins with its origin's, which may be of other neurons and
// times.
#pragma once

#include <optional>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// In a branch's copy of its model: the recordings before its origin's, if that is a branch too.
inline constexpr const char* recorded_before_name = "recorded-before.toml";

/// What the record itself does not show of the steps after the recording before.
struct Recording {
  Step until = 0;
  std::vector<std::uint32_t> recorded;  ///< By population.
  std::vector<Recorder> samplers;       ///< Those of weights that do not learn, which leave no samples.
  bool is_known = true;  ///< If not, `recorded` is that of later steps, and `samplers` is empty.
  std::map<std::uint32_t, std::vector<std::string>> quantities =
      {};  ///< Of the multimeters, by Recorder::id.
  std::vector<Recorder> weight_recorders =
      {};  ///< Branches of earlier releases lack those of their origins' origins.
};

bool samples_fixed_weights(const Model& model, const Recorder& recorder);
Recording recording_of(const Model& model, Step until);

/// In order, up to `first_step`, for the run whose copy is in the folder `copy`. Its files do not count for
/// the steps up to `unknown_until`.
std::vector<Recording> load_past_recordings(const std::filesystem::path& copy, Step first_step,
                                            Step unknown_until = 0);

std::vector<Recording> read_recordings(const std::filesystem::path& file);

/// For a branch from that run. Joins those that are equal, so a long chain of branches makes no long file.
void write_recordings(std::span<const Recording> recordings, const std::filesystem::path& file);

}  // namespace spikemux::sim
