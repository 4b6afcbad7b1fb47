// Turns one worker's hits, of any types, into batches of one type.
#pragma once

#include <span>
#include <vector>

#include "exchange/tables/tables.hpp"
#include "spikemux/exchange.hpp"

namespace spikemux::tables {

class Batcher {
 public:
  explicit Batcher(const Tables& tables);

  /// Drops what is left, and returns the list to append new hits to.
  std::vector<Hit>& restart();
  /// Whether there are enough hits for long batches.
  bool full() const { return hits_.size() >= enough_hits_; }
  /// Ends the appending. The hits of one type keep their order.
  void sort_by_type();
  /// Without rows once all hits are used. Valid until the next call.
  detail::RowBatch next();

  std::uint64_t deliveries() const { return deliveries_; }
  std::size_t bytes() const;
  /// About what bytes() comes to with so many hits an interval and few types.
  static double bytes_for(double hits);

 private:
  const Section& section_of(const Hit& hit) const { return tables_.rows[hit.table].sections()[hit.section]; }
  void prefetch_rows(std::size_t end);
  std::size_t resolve(std::span<const Hit> hits);

  const Tables& tables_;
  std::size_t enough_hits_;
  std::vector<Hit> hits_;
  std::vector<Hit> sorted_;
  std::vector<SynapseType> types_;   // those among the hits
  std::vector<std::uint32_t> ends_;  // by type: where its hits end; 0 for the others
  std::size_t next_type_ = 0;
  std::size_t next_hit_ = 0;
  std::size_t fetched_hits_ = 0;
  std::vector<RowSpike> rows_;
  std::uint64_t deliveries_ = 0;
};

}  // namespace spikemux::tables
