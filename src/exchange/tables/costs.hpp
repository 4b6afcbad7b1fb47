// What each layout costs in time and bytes, and so which one to take.
#pragma once

#include "spikemux/exchange.hpp"

namespace spikemux::tables {

inline constexpr double strip_bytes = 256 * 4 + 16;
/// Start and source at the receiver, and the sender's entry.
inline constexpr double uncompressed_row_bytes = 4 + 4 + 8;

/// Sizes of one process, counted or expected.
struct Shape {
  double workers = 1;
  double connections = 0;
  double wanted_sources = 0;
  double rows_by_target = 0;  ///< (source, type, worker) triples.
  double rows_by_source = 0;  ///< (source, type) pairs.
};

Sharing cheaper_sharing(const Shape& shape);

/// Into how many ranges workers that share by source should divide the types, if their rows lie in strips.
/// 0 if they should divide the spikes instead.
std::size_t type_claims_for(Worker workers, double rows_per_source);

/// Whether to count straight into one table for the process, which settles on Sharing::by_source.
bool counts_per_process(const ExchangeOptions& options, Worker workers);

}  // namespace spikemux::tables
