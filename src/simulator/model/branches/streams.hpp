// Which random numbers a branch's stimuli get.
#pragma once

#include "simulator/model/document/document_difference.hpp"

namespace spikemux::sim {

/// A stimulus's draws go by its `stream`, which is its position unless it is given. So one that has moved
/// gets its old position as that, and a new one gives way to it, and to the streams of all `draws`.
void keep_streams(const std::vector<SectionPair>& pairs, const std::vector<toml::table*>& ran,
                  const std::vector<toml::table*>& now);

/// Another `stream` asks for other noise, but `draws` would take its place. So they get it too, unless the
/// branch has changed their stream as well. Throws InputError if other `draws` have it.
/// A high `stream` that is only kept from the origin asks for nothing, and so becomes a low one.
/// The document lists all that ask for nothing more as `passed_streams`, so that a copy of it is not refused.
void pass_new_streams_to_draws(toml::table& origin, bool by_name, toml::table& document);

}  // namespace spikemux::sim
