// Finds out which quirks of its release matter to a stored run, by reading its texts with and without each.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "simulator/model/document/document.hpp"

namespace spikemux::conversion {

/// All that 0.7.1 had. Only 0.7.0 had biased redraws as well.
inline constexpr sim::Quirks quirks_up_to_0_7_1 = {
    sim::Quirk::inexact_powers,         sim::Quirk::shared_port_draws,
    sim::Quirk::clamped_lognormals,     sim::Quirk::nest_masks,
    sim::Quirk::undelayed_twins,        sim::Quirk::shared_streams,
    sim::Quirk::weights_of_either_sign, sim::Quirk::redrawn_populations,
    sim::Quirk::ignored_streams};

/// A run's model.toml in today's terms.
struct StoredText {
  toml::table document;
  Path copy;
  sim::EdgeRowReader read_edge_text = {};

  sim::Model model(sim::Quirks quirks, std::span<const sim::Projection> surveyed = {}) const;
  /// Whether a section of this kind has that `model`, which is quicker to tell than to load the whole.
  bool has_model(std::string_view section, std::string_view name) const;
};

/// Those of `model`'s without which its `text` has another digest, or is refused.
sim::Quirks quirks_that_matter(const StoredText& text, const sim::Model& model, Digest digest);

/// The same among the `candidates`, for what a branch has kept of its origins' models.
sim::Quirks quirks_of_origins(const Path& copy, const launch::Manifest& manifest, sim::Quirks candidates);

/// Whether a script has set a value that 0.7.0 drew with a bias.
bool has_nested_redraw_in_log(const Path& copy);

}  // namespace spikemux::conversion
