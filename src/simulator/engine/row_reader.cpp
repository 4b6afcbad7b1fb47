#include "simulator/engine/row_reader.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "simulator/engine/paced_prefetcher.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// A batch of so many synapses is prefetched in one go, two batches ahead. Each row needs a page of its own
/// to be found, and only prefetches that follow each other closely share that wait. But the processor stalls
/// on more lines than it can have under way.
constexpr std::size_t batch_synapses = 384;

/// Rows of this mean length have few pages, and come sooner if each prefetch keeps a fixed lead on the
/// reader.
constexpr std::size_t long_row = 192;
constexpr std::size_t lead_synapses = 512;

/// Reading a piece beyond its estimate costs a cache miss, so the estimate has this many deviations to spare.
constexpr float margin = 1.5;

void estimate_pieces(const SynapseStore& store, std::span<const RowSpike> rows, Interval arrivals,
                     std::uint32_t* likely) {
  for (const RowSpike& row : rows) {
    const float share = store.delays().share(row.step, arrivals);
    const float mean = share * static_cast<float>(row.count);
    const float most = mean + margin * std::sqrt(mean * (1 - share)) + 1;
    *likely++ =
        static_cast<std::uint32_t>(std::min<std::int64_t>(row.count, static_cast<std::int64_t>(most)));
  }
}

void prefetch_pieces(const SynapseStore& store, std::span<const RowSpike> rows, const std::uint32_t* likely) {
  const std::byte* records = store.record(0);
  const std::size_t record_bytes = store.record_bytes();
  for (const RowSpike& row : rows) {
    const std::byte* at = records + row.first * record_bytes;
    std::size_t bytes = DeliveryBatch::bytes_read(*likely++, record_bytes);
    for (; bytes > 256; bytes -= 256, at += 256) {
      for (std::size_t line = 0; line < 4; ++line) prefetch_once(at + 64 * line);
    }
    // Some of these hit the same line, which costs less than a branch that nothing can predict.
    for (std::size_t quarter = 0; quarter < 4; ++quarter) prefetch_once(at + bytes * quarter / 4);
    prefetch_once(at + bytes - 1);
  }
}

/// Returns the number of rests, which leave out the empty ones.
std::size_t cut(std::span<const RowSpike> rows, const std::uint32_t* counts, RowSpike* pieces,
                RowSpike* rests) {
  std::size_t kept = 0;
  for (const RowSpike& row : rows) {
    const std::uint32_t count = *counts++;
    const std::uint32_t left = row.count - count;
    *pieces = row;
    (pieces++)->count = count;
    rests[kept] = row;
    rests[kept].first = row.first + count;
    rests[kept].count = left;
    kept += left > 0 ? 1 : 0;
  }
  return kept;
}

}  // namespace

void RowReader::read_long_rows(const SynapseStore& store, std::span<const RowSpike> rows, const Take& take) {
  PacedPrefetcher records(rows, store.record(0), store.record_bytes(), lead_synapses);
  for (const RowSpike& row : rows) {
    batch_.unpack(store, {&row, 1});
    records.advance(row.count);
    take({&row, 1}, batch_);
  }
}

std::span<const RowSpike> RowReader::read(const SynapseStore& store, const InputGeometry& geometry,
                                          std::span<const RowSpike> rows, Interval arrivals,
                                          const Take& take) {
  const bool whole = arrivals.last == whenever.last;
  if (likely_.size() < rows.size()) {
    likely_.resize(rows.size());
    pieces_.resize(rows.size());
    rests_.resize(rows.size());
  }
  if (whole) {
    std::ranges::transform(rows, likely_.begin(), &RowSpike::count);
    if (std::accumulate(likely_.data(), likely_.data() + rows.size(), std::size_t{0}) >=
        long_row * rows.size()) {
      read_long_rows(store, rows, take);
      return {};
    }
  } else {
    estimate_pieces(store, rows, arrivals, likely_.data());
  }

  const auto prefetch_batch = [&](std::size_t first) {
    std::size_t end = first;
    for (std::size_t synapses = 0; end < rows.size() && synapses < batch_synapses; ++end)
      synapses += likely_[end];
    prefetch_pieces(store, rows.subspan(first, end - first), likely_.data() + first);
    return end;
  };
  std::size_t rests = 0;
  std::size_t end = prefetch_batch(0);
  std::size_t next_end = prefetch_batch(end);
  for (std::size_t first = 0; first < rows.size();) {
    std::span<const RowSpike> pieces = rows.subspan(first, end - first);
    if (whole) {
      batch_.unpack(store, pieces);
    } else {
      batch_.unpack_pieces(store, pieces, geometry, arrivals.last, &likely_[first]);
      rests += cut(pieces, &likely_[first], pieces_.data(), &rests_[rests]);
      pieces = std::span(pieces_).first(pieces.size());
    }
    first = std::exchange(end, std::exchange(next_end, prefetch_batch(next_end)));
    take(pieces, batch_);
  }
  return std::span(rests_).first(rests);
}

}  // namespace spikemux::sim
