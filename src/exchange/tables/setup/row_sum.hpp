// Adds up connections by source, in a time that follows their number and not the sources' range.
#pragma once

#include <span>

#include "exchange/tables/lookup/packed_rows.hpp"

namespace spikemux::tables {

/// The rows of all `lists`, and one more connection for each of `unsorted`, which it reorders.
PackedRows sum_rows(std::span<const PackedRows* const> lists, std::span<SourceId> unsorted = {});

}  // namespace spikemux::tables
