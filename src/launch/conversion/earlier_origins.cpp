#include "launch/conversion/earlier_origins.hpp"

#include "base/reading.hpp"
#include "launch/folder/files/spares.hpp"
#include "simulator/model/branches/lineage.hpp"
#include "simulator/model/branches/recordings.hpp"
#include "simulator/model/document/document.hpp"
#include "simulator/model/values/values.hpp"

namespace spikemux::conversion {

// origin.toml tells what the origin recorded from its own first step on. Releases up to 0.4.0 kept too little
// of the steps before, and later ones filled the gaps without saying so.
Step last_untold_step(const Path& copy, const launch::Manifest& branch, const EarlierManifest& earlier) {
  if (earlier.edition >= Release::v0_5) return 0;
  if (branch.has_file(sim::recorded_before_name))
    return sim::read_recordings(copy / sim::recorded_before_name).back().until;
  if (earlier.begun_by >= Release::v0_5) return 0;  // They wrote that file if the origin was a branch.
  const Step first_step = branch.origin.value().step;
  if (!branch.has_file(sim::saved_with_name)) return first_step;
  launch::require_intact(copy.parent_path(), branch.files, {sim::saved_with_name});
  if (const auto step = sim::load_document(copy / sim::saved_with_name, {})["earlier_step"].value<Step>())
    return *step;
  // Without that file, the origin is of 0.3.0, whose copy does not show whether it is a branch.
  return branch.has_file(sim::origin_given_name) ? 0 : first_step;
}

bool may_have_branched_up_to_0_4(const launch::Manifest& branch, const EarlierManifest& earlier) {
  return earlier.edition < Release::v0_5 &&
         (earlier.begun_by < Release::v0_5 || branch.has_file(sim::recorded_before_name));
}

Digest digest_of_origins_gains(const Path& copy) {
  if (!is_there(copy / sim::saved_with_name)) return 0;
  const toml::table document = sim::load_document(copy / sim::saved_with_name, {});
  std::vector<double> gains;
  for (const sim::Field& field : sim::Table(document, "the model").get("gains").elements())
    gains.push_back(sim::read_gain(field).factor());
  return checksum(std::as_bytes(std::span(gains)));
}

}  // namespace spikemux::conversion
