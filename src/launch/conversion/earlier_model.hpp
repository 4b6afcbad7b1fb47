// A stored run's model, as the release that began it understood it.
#pragma once

#include <toml++/toml.h>

#include "launch/conversion/release.hpp"
#include "launch/folder/files/manifest.hpp"
#include "simulator/model/document/model_file.hpp"

namespace spikemux::conversion {

/// With the rows that `edition` found in the edge files beside `file`.
sim::Model model_of(const toml::table& document, const Path& file, Release edition,
                    sim::ModelOverrides overrides = {});

/// Gives each value whose default has changed since `edition` its earlier one. Returns whether there was any.
bool spell_defaults_out(toml::table& document, Release edition);

struct EarlierModel {
  /// Only reads the folder `copy`. Throws InputError unless some reading has the manifest's digest.
  EarlierModel(const Path& copy, const launch::Manifest& manifest, Release edition);

  /// The model under each set of gains that the run or one of its origins has had.
  std::vector<sim::Model> with_all_gains() const;

  Release edition;       ///< As given, or v0_2 if that release's weights differ from those of the next.
  toml::table document;  ///< It means to today's release what model.toml meant to that one.
  bool has_todays_defaults = true;  ///< Also in the origin of a branch.
  sim::Model model;                 ///< Of the document, with today's digest.
};

/// Up to 0.4.0, a weight that a float32 holds never stayed a double. Infinity if none of the projection's
/// did.
double smallest_double_up_to_0_4(const sim::Model& model, const sim::Projection& projection);

}  // namespace spikemux::conversion
