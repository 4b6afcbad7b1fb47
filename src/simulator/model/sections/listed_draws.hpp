// Random values that a script has drawn, and that its model lists. They belong to one seed.
// See journal/bugs/1425-another-seed-keeps-listed-draws.md.
#pragma once

#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

inline constexpr std::string_view listed_draws_key = "listed_draws";

/// Of a list with a law beside it, the one that holds under this seed. Otherwise the field itself.
Field value_under_seed(const Field& field, std::uint64_t seed);

/// Throws InputError if the model lists draws of another seed, and has no law for them.
void require_seed_of_listed_draws(const Table& document, std::uint64_t seed);

}  // namespace spikemux::sim
