// What each layout costs in time and bytes, and so which one to take.
#pragma once

#include "spikemux/exchange.hpp"

namespace spikemux::tables {

inline constexpr double dense_block_bytes = 256 * 4 + 16;
/// Start and source at the receiver, and the sender's entry.
inline constexpr double uncompressed_row_bytes = 4 + 4 + 8;

/// Those that are not empty.
struct RowCounts {
  double all = 0;
  double in_dense_blocks = 0;

  /// Adds one type's, of which there could be `room`.
  void add(double rows, double room);
};

/// Sizes of one process, counted or expected.
struct ProcessShape {
  double workers = 1;
  double connections = 0;
  double wanted_sources = 0;
  RowCounts by_target{};  ///< (source, type, worker) triples.
  RowCounts by_source{};  ///< (source, type) pairs.
};

/// The chance that a source has a synapse in one of `groups` equal groups of targets.
double chance_of_row(const FanOut& fan_out, double groups);
/// Of the rows of one such group, as PackedRows.
double packed_bytes(const FanOut& fan_out, double groups);
/// For counting the connections to one such group.
double tally_bytes(const FanOut& fan_out, double groups);
ProcessShape shape_of(const ExchangeOptions& options, Worker workers, std::span<const FanOut> fan_outs);

Sharing cheaper_sharing(const ExchangeOptions& options, const ProcessShape& shape);

/// Whether to count straight into one table for the process, which settles on Sharing::by_source.
bool counts_per_process(const ExchangeOptions& options, Worker workers);

}  // namespace spikemux::tables
