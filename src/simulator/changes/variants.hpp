// The short forms in which an edit changes many stimuli. docs/builders/formats.md describes them.
#pragma once

#include <functional>

#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

/// Each [[ending]] gives some of the model's so many `stimuli` a new `stop`.
void for_each_ending(const Table& edit, std::size_t stimuli,
                     const std::function<void(std::size_t position, const Table& ending)>& visit);

/// A variant is a new stimulus with the model and the synapses of an old one. `keys` has all else.
void for_each_variant(const Table& edit, std::size_t stimuli,
                      const std::function<void(std::size_t old_position, const toml::table& keys)>& visit);
/// Those `keys`, for one `row` of a [[variants]].
toml::table keys_of_variant(const toml::table& group, std::size_t row);
/// As a whole section.
toml::table variant_of(const toml::table& old, toml::table keys);

}  // namespace spikemux::sim
